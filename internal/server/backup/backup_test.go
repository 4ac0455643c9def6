package backup

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/queuehost"
	"github.com/drover-mq/drover/internal/raft/cold"
)

func TestABackupCopiesOnlyWhatIsNewAndStandsAlone(t *testing.T) {
	r := newRig(t)
	q := r.declare("q", queue.Settings{})
	want := q.fill("old", 2000)
	q.spill()
	r.take()
	if r.take(); r.readBytes > 0 {
		t.Errorf("%d bytes were read of a queue that has not changed", r.readBytes)
	}
	want = append(want, q.fill("new", 10)...)
	last := r.take()
	if last.NewBytes > 110_000 || r.readBytes > 110_000+queuehost.BackupReadBytes {
		t.Errorf("for 100 kB of new messages it read %d bytes, and stored %d", r.readBytes, last.NewBytes)
	}
	if d := r.prune(1); len(d.Backups) != 2 {
		t.Errorf("the prune did %+v", d)
	}
	r.expect(last, want)

	q.do(queue.Command{Verb: queue.Purge})
	r.take()
	if d := r.prune(1); d.FreedBytes < 20e6 {
		t.Errorf("the last backup of 20 MB freed %d bytes", d.FreedBytes)
	}
}

func TestMessagesThatMoveDuringABackupAreFollowed(t *testing.T) {
	r := newRig(t)
	q := r.declare("q", queue.Settings{})
	want := q.fill("m", 100)
	r.beforeRead = func() error {
		q.spill()
		return nil
	}
	r.expect(r.take(), want)
}

// The cluster's disks were all put back from copies, so the same queue has other messages at the same addresses.
func TestNothingIsReusedOfAnotherHistory(t *testing.T) {
	for _, spills := range []bool{false, true} {
		r := newRig(t)
		for i, prefix := range []string{"a", "b"} {
			r.queues = nil
			q := r.declare("q", queue.Settings{})
			want := q.fill(prefix, 200+i)
			if spills {
				q.spill()
			}
			r.expect(r.take(), want)
		}
	}
}

func TestAnInterruptedBackupIsNamedAndItsWorkIsKept(t *testing.T) {
	r := newRig(t)
	q := r.declare("q", queue.Settings{})
	want := q.fill("m", 1000)
	q.spill()
	r.beforeRead = func() error {
		if r.readBytes > 8e6 {
			return errors.New("the cluster has gone")
		}
		return nil
	}
	_, failure := r.job().Take(t.Context(), TakeOptions{})
	all, err := r.repository.List(t.Context(), 1)
	if r.must(err); failure == nil || all[0].State != Unfinished {
		t.Fatalf("it ended with %v, and is %s", failure, all[0].State)
	}
	if _, err := r.job().Restore(t.Context(), all[0], RestoreOptions{AcceptLoss: true}); !errors.Is(err, ErrRefused) {
		t.Errorf("its restore gives %v", err)
	}
	r.beforeRead = nil
	r.prune(1)
	if r.expect(r.take(), want); r.readBytes > 5e6 {
		t.Errorf("the next read %d of 10 million bytes", r.readBytes)
	}
}

func TestEmptyQueuesCostAQuestionForHundreds(t *testing.T) {
	r := newRig(t)
	for n := range 10_000 {
		r.declare(fmt.Sprint(n), queue.Settings{})
	}
	r.queues[77].fill("m", 1)
	if s := r.take(); r.questions > 50 || len(s.Objects) != 2 || s.Queues != 10_000 {
		t.Errorf("%d queues took %d questions and %d objects", s.Queues, r.questions, len(s.Objects))
	}
}

func TestDamageToAnyFileIsNamed(t *testing.T) {
	for _, secret := range []string{"", "a secret"} {
		r := newRig(t)
		r.useKey(secret)
		r.declare("q", queue.Settings{}).fill("m", 3)
		s := r.take()
		files, _ := filepath.Glob(r.dir + "/*/*")
		for _, name := range files {
			sound, err := os.ReadFile(name)
			if r.must(err); secret != "" && (bytes.Contains(sound, []byte("m0   ")) || bytes.Contains(sound, []byte("vhosts"))) {
				t.Errorf("%s is not encrypted", name)
			}
			flipped := slices.Clone(sound)
			flipped[len(sound)/2] ^= 1
			for _, damaged := range [][]byte{flipped, sound[:len(sound)/2], nil} {
				r.must(os.WriteFile(name, damaged, 0o600))
				found, err := r.repository.Find(t.Context(), 1, "", NewestOf(""))
				r.must(err)
				if report, err := r.job().Verify(t.Context(), found, nil); err != nil || report.State != Damaged || report.ID != s.ID {
					t.Errorf("with %d bytes of %s: %+v, %v", len(damaged), name, report, err)
				}
			}
			r.must(os.WriteFile(name, sound, 0o600))
		}
		r.useKey("another")
		if _, err := r.job().Verify(t.Context(), s, nil); len(files) != 3 || !strings.Contains(fmt.Sprint(err), "--key-file") {
			t.Errorf("%d files; with another key: %v", len(files), err)
		}
	}
}

func TestARestorePassesOverDamageOnlyIfAsked(t *testing.T) {
	r := newRig(t)
	q := r.declare("q", queue.Settings{})
	q.fill("m", 3)
	s := r.take()
	q.do(queue.Command{Verb: queue.Purge})
	pack := filepath.Join(r.dir, "data", s.ID+".000000")
	sound, err := os.ReadFile(pack)
	r.must(err)
	damaged := bytes.Replace(sound, []byte("m1 "), []byte("m7 "), 1)
	for i, step := range []struct {
		pack []byte
		RestoreOptions
		want string
		gaps int
	}{
		{damaged, RestoreOptions{}, "[m0]", 1},
		{damaged, RestoreOptions{AcceptLoss: true}, "[m0 m2]", 1},
		{damaged, RestoreOptions{AcceptLoss: true}, "[m0 m2]", 1},
		{sound, RestoreOptions{}, "[m0 m2]", 1},
		{sound, RestoreOptions{Again: true, Occupied: Append}, "[m0 m2 m0 m1 m2]", 0},
		{sound, RestoreOptions{AcceptLoss: true}, "[m0 m2 m0 m1 m2]", 0},
	} {
		r.must(os.WriteFile(pack, step.pack, 0o600))
		if report := r.restore(s, step.RestoreOptions); fmt.Sprint(q.labels()) != step.want || len(report.Gaps) != step.gaps {
			t.Fatalf("step %d: the queue has %v, and the gaps are %v", i, q.labels(), report.Gaps)
		}
	}
}

func TestARestoreGoesOnOnceAFullQueueHasRoom(t *testing.T) {
	r := newRig(t)
	want := r.declare("q", queue.Settings{}).fill("m", 500)
	s := r.take()
	r.queues = nil
	q := r.declare("q", queue.Settings{MaxLength: queue.LimitOf(220)})
	var got []string
	for _, gaps := range []int{1, 1, 0, 0} {
		if report := r.restore(s, RestoreOptions{}); len(report.Gaps) != gaps || int(report.Earlier) != len(got) {
			t.Fatalf("after %d messages: %+v", len(got), report)
		}
		got = append(got, q.labels()...)
		q.do(queue.Command{Verb: queue.Purge})
	}
	if !slices.Equal(got, want) {
		t.Error(got)
	}
}

func TestAQueueWithMessagesIsLeftAloneUnlessAsked(t *testing.T) {
	r := newRig(t)
	used, emptied := r.declare("used", queue.Settings{}), r.declare("emptied", queue.Settings{})
	used.fill("u", 1)
	emptied.fill("e", 1)
	s := r.take()
	emptied.do(queue.Command{Verb: queue.Purge})
	for _, step := range [][2]string{{"refuse", "[u0] []"}, {"skip", "[u0] [e0]"}, {"append", "[u0 u0] [e0]"}} {
		_, err := r.job().Restore(t.Context(), s, RestoreOptions{Occupied: Occupied(step[0])})
		if got := fmt.Sprint(used.labels(), emptied.labels()); got != step[1] || errors.Is(err, ErrRefused) != (step[0] == "refuse") {
			t.Errorf("%s gives %s, %v", step[0], got, err)
		}
	}
}

func TestANewClustersBackupsDoNotDisplaceTheOldOnes(t *testing.T) {
	r := newRig(t)
	want := r.declare("q", queue.Settings{}).fill("m", 1)
	old := r.take()
	r.id, r.queues = "second", nil
	r.take()
	r.take()
	stranger := filepath.Join(r.dir, "data", "notes.txt")
	r.must(os.WriteFile(stranger, nil, 0o600))
	r.prune(1)
	r.expect(old, want)
	r.must(os.Remove(stranger))
	if _, err := r.repository.Find(t.Context(), 1, "", NewestOf("")); !errors.Is(err, ErrRefused) {
		t.Errorf("the choice between two clusters gives %v", err)
	}

	r.must(os.WriteFile(filepath.Join(r.dir, summaryName(old.ID)), []byte("{"), 0o600))
	if d := r.prune(1); d.Unreadable != old.ID {
		t.Errorf("beside an unreadable summary, a prune does %+v", d)
	}
	r.expect(old, want)
}

func TestNothingIsReusedOfAnotherHistoryWhoseEndIsAlike(t *testing.T) {
	r := newRig(t)
	for _, prefix := range []string{"a", "b"} {
		r.queues = nil
		r.restarts++
		q := r.declare("q", queue.Settings{})
		want := append(q.fill(prefix, 100), q.fill("alike", 100)...)
		q.spill()
		r.expect(r.take(), want)
	}
	if r.restarts++; r.take().NewBytes > 0 {
		t.Error("a mere restart has the backlog stored again")
	}
}

func TestMessagesThatASalvageHasGivenUpAreNoDamage(t *testing.T) {
	r := newRig(t)
	q := r.declare("q", queue.Settings{})
	want := q.fill("head", 100)
	q.spill()
	want = append(want, q.fill("paged", 100)...)
	q.spill()
	lost := uint64(bytes.Index(q.cold, []byte("paged50 ")))
	q.apply(queue.Op{Kind: queue.GiveUp, Loss: &queue.Loss{Holes: queue.Holes{Bytes: cold.SetOf(cold.Extent{From: lost, To: lost + 1})}}})
	if counted := q.state.Count(queue.Queued); counted != len(want) {
		t.Fatalf("the queue counts %d messages, so the lost one was in no page", counted)
	}
	r.expect(r.take(), slices.Delete(want, 150, 151))
}
