package backup

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/queue"
)

// Earlier releases wrote such indexes, and could not read them.
func TestAnIndexOfVeryManyQueuesIsRead(t *testing.T) {
	const queues = 1<<17 + 1
	r, written := newRig(t), &index{Definitions: []byte("{}"), Spells: map[ident.Group]spell{}}
	for g := range ident.Group(queues) {
		written.Spells[g] = spell{}
	}
	s := r.take()
	r.must(r.repository.save(t.Context(), s, written, nil))
	read, err := r.repository.readIndex(t.Context(), s)
	if r.must(err); len(read.Spells) != queues {
		t.Errorf("it has %d of %d queues", len(read.Spells), queues)
	}
}

func TestABackupWhoseIndexCannotBeReadIsNotComplete(t *testing.T) {
	r := newRig(t)
	q := r.declare("q", queue.Settings{})
	want := q.fill("a", 1)
	sound := r.repository.store
	r.repository.store = oddStore{Store: sound, put: func(name string, data []byte) {
		if strings.HasSuffix(name, ".index") {
			data[len(data)-1]++
		}
	}}
	if report, err := r.job().Take(t.Context(), TakeOptions{}); err == nil {
		t.Fatalf("it is %s", report.State)
	}
	r.repository.store = sound
	all, err := r.repository.List(t.Context(), 1)
	if r.must(err); slices.ContainsFunc(all, func(s *Summary) bool { return s.State == Complete }) {
		t.Error("it is listed as complete")
	}
	r.expect(r.take(), want)
}

func TestAPruneCountsOnlyTheBackupsThatItCanRead(t *testing.T) {
	for _, secret := range []string{"", "a key that the prune lacks"} {
		r := newRig(t)
		r.useKey(secret)
		want := r.declare("q", queue.Settings{}).fill("a", 1)
		first, second := r.take(), r.take()
		r.must(os.WriteFile(filepath.Join(r.dir, dataName(second.indexName())), make([]byte, second.Objects[second.indexName()]), 0o600))
		r.useKey("")
		if deleted := r.prune(1).Backups; len(deleted) > 0 {
			t.Fatalf("with the secret %q it deletes %v", secret, deleted)
		}
		r.useKey(secret)
		r.expect(first, want)
	}
}

// The commands of v0.4.0 to v0.7.0 refuse a store that has a backup of a later format than 1.
func TestOlderCommandsDoNotTakeABackupForTheirOwn(t *testing.T) {
	if s := newRig(t).take(); s.Format <= 1 {
		t.Errorf("its format is %d", s.Format)
	}
}
