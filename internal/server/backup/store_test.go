package backup

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/queue"
)

// oddStore leaves the paths that match a pattern out of its listings, and shows each write to put.
type oddStore struct {
	Store
	hidden string
	put    func(name string, data []byte)
}

func (s oddStore) List(ctx context.Context, folder string) (map[string]int64, error) {
	sizes, err := s.Store.List(ctx, folder)
	maps.DeleteFunc(sizes, func(name string, _ int64) bool {
		return s.hidden != "" && regexp.MustCompile(s.hidden).MatchString(folder+"/"+name)
	})
	return sizes, err
}

func (s oddStore) Put(ctx context.Context, name string, data []byte) error {
	if s.put != nil {
		s.put(name, data)
	}
	return s.Store.Put(ctx, name, data)
}

func (r *rig) newest() *Summary {
	s, err := r.repository.Find(r.t.Context(), 1, "", NewestOf(""))
	r.must(err)
	return s
}

func TestABackupThatAListingOmitsIsNeitherDeletedNorPassedOver(t *testing.T) {
	r := newRig(t)
	q := r.declare("q", queue.Settings{})
	want := q.fill("a", 1)
	r.take()
	want = append(want, q.fill("b", 1)...)
	last, sound := r.take(), r.repository.store
	for _, hidden := range []string{"backups/", "backups/" + last.ID, last.ID + ".(json|index)"} {
		r.repository.store = oddStore{Store: sound, hidden: hidden}
		if r.prune(14); strings.HasPrefix(hidden, "backups/") && r.newest().ID != last.ID {
			t.Errorf("without %s, a restore takes the older backup", hidden)
		}
		r.expect(last, want)
	}
}

func TestNoNameIsGivenTwoContents(t *testing.T) {
	r, first := newRig(t), map[string]string{}
	r.repository.store = oddStore{Store: r.repository.store, put: func(name string, data []byte) {
		if earlier, isKnown := first[name]; isKnown && earlier != string(data) {
			t.Errorf("a late write could undo %s", name)
		}
		first[name] = string(data)
	}}
	q := r.declare("q", queue.Settings{})
	q.fill("m", 300)
	q.spill()
	r.beforeRead = func() error {
		r.now = r.now.Add(checkpointEvery)
		return nil
	}
	job := r.job()
	job.Parallel = 1
	_, err := job.Take(t.Context(), TakeOptions{})
	if left, _ := filepath.Glob(r.dir + "/*/*"); err != nil || len(first) < 10 || len(left) != 3 {
		t.Errorf("of %d objects, these are left: %v; %v", len(first), left, err)
	}
}

func TestBackupsAreInOrderWhateverTheClocksSay(t *testing.T) {
	r := newRig(t)
	r.declare("q", queue.Settings{})
	for i := range 6 {
		r.now = r.now.Add(-24 * time.Hour)
		s := r.take()
		if i%2 == 0 { // v0.4.0 has made this one.
			s.Serial, s.Follows = 0, nil
			r.must(r.repository.putSummary(t.Context(), s))
		}
		if r.prune(2); r.newest().ID != s.ID {
			t.Fatalf("backup %d is not the newest", i)
		}
	}
}

func TestAPruneSparesABackupUntilItIsAbandoned(t *testing.T) {
	for _, stall := range []time.Duration{time.Minute, 2 * abandonedAfter} {
		r, other := newRig(t), newRig(t)
		r.declare("q", queue.Settings{}).fill("m", 1)
		r.beforeRead = func() error {
			other.repository, other.now = r.repository, r.now.Add(stall)
			other.take()
			other.prune(1)
			return nil
		}
		if _, err := r.job().Take(t.Context(), TakeOptions{}); (err == nil) != (stall < abandonedAfter) || err != nil && !errors.Is(err, errDeleted) {
			t.Errorf("after %v it ended with %v", stall, err)
		}
		other.prune(1)
		if left, _ := filepath.Glob(r.dir + "/*/*"); len(left) != 2 {
			t.Errorf("in the end the store has %v", left)
		}
	}
}

func TestAPruneDoesNotCountOnABackupThatFailedItsVerification(t *testing.T) {
	r := newRig(t)
	q := r.declare("q", queue.Settings{})
	want := q.fill("a", 1)
	first := r.take()
	all := append(want[:1:1], q.fill("b", 1)...)
	second := r.take()
	pack := second.ID + ".000000"
	r.must(os.WriteFile(filepath.Join(r.dir, dataName(pack)), make([]byte, second.Objects[pack]), 0o600))
	report, err := r.job().Verify(t.Context(), second, nil)
	if r.must(err); report.State != Damaged {
		t.Fatalf("it is %s", report.State)
	}
	r.prune(1)
	r.expect(first, want)
	r.expect(r.take(), all)
}
