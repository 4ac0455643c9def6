package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/frontend/courier"
	"github.com/drover-mq/drover/internal/queue"
)

// spoil changes the messages with some labels in a backup's first pack, and returns what mends that.
func (r *rig) spoil(s *Summary, labels ...string) (mend func()) {
	pack := filepath.Join(r.dir, dataName(s.ID+".000000"))
	sound, err := os.ReadFile(pack)
	r.must(err)
	damaged := sound
	for _, label := range labels {
		damaged = bytes.Replace(damaged, []byte(label+" "), []byte(label+"!"), 1)
	}
	r.must(os.WriteFile(pack, damaged, 0o600))
	return func() { r.must(os.WriteFile(pack, sound, 0o600)) }
}

func (r *rig) verifyNewest(want State) {
	r.t.Helper()
	report, err := r.job().Verify(r.t.Context(), r.newest(), nil)
	if r.must(err); report.State != want {
		r.t.Fatalf("the newest backup is %s", report.State)
	}
}

func TestALossyRestoreGoesOnOnlyPastTheSameDamage(t *testing.T) {
	r := newRig(t)
	q := r.declare("q", queue.Settings{})
	q.fill("m", 4)
	s := r.take()
	q.do(queue.Command{Verb: queue.Purge})
	mend := r.spoil(s, "m1")
	r.restore(s, RestoreOptions{AcceptLoss: true})
	mend()
	if gaps := r.restore(s, RestoreOptions{AcceptLoss: true}).Gaps; fmt.Sprint(q.labels()) != "[m0 m2 m3]" || len(gaps) != 1 {
		t.Fatalf("once the backup is mended the queue has %v, and the gaps are %v", q.labels(), gaps)
	}
	if gaps := r.restore(s, RestoreOptions{AcceptLoss: true, Again: true, Occupied: Append}).Gaps; fmt.Sprint(q.labels()) != "[m0 m2 m3 m0 m1 m2 m3]" || len(gaps) > 0 {
		t.Errorf("after it has started over the queue has %v, and the gaps are %v", q.labels(), gaps)
	}
}

func TestDamageBehindARestoreMakesItSkipNoSoundMessage(t *testing.T) {
	r := newRig(t)
	q := r.declare("q", queue.Settings{})
	q.fill("m", 4)
	s := r.take()
	q.do(queue.Command{Verb: queue.Purge})
	r.beforeRestore = func(batch *courier.Restoration) error {
		batch.Messages, r.beforeRestore = batch.Messages[:2], func(*courier.Restoration) error { return errors.New("interrupted") }
		return nil
	}
	if _, err := r.job().Restore(t.Context(), s, RestoreOptions{}); err == nil {
		t.Fatal("it was not interrupted")
	}
	r.beforeRestore = nil
	mend := r.spoil(s, "m0")
	if report := r.restore(s, RestoreOptions{AcceptLoss: true}); fmt.Sprint(q.labels()) != "[m0 m1]" || !report.Holds {
		t.Fatalf("the queue has %v, and the gaps are %v", q.labels(), report.Gaps)
	}
	mend()
	if r.restore(s, RestoreOptions{}); fmt.Sprint(q.labels()) != "[m0 m1 m2 m3]" {
		t.Errorf("in the end the queue has %v", q.labels())
	}
}

func TestNoPruneCountsABackupThatSharesADamagedPack(t *testing.T) {
	r := newRig(t)
	want := r.declare("q", queue.Settings{}).fill("m", 2)
	sound := r.take()
	full, err := r.job().Take(t.Context(), TakeOptions{Full: true})
	r.must(err)
	r.take()
	r.take()
	mend := r.spoil(&full.Summary, "m1")
	r.verifyNewest(Damaged)
	r.prune(2)
	r.expect(sound, want)

	mend()
	r.verifyNewest(Complete)
	if deleted := r.prune(2).Backups; len(deleted) != 2 {
		t.Errorf("once the pack is mended it deletes %v", deleted)
	}
}

func TestNoBackupBuildsOnAPackThatWasFoundDamaged(t *testing.T) {
	r := newRig(t)
	want := r.declare("q", queue.Settings{}).fill("m", 2)
	first, second := r.take(), r.take()
	r.spoil(first, "m1")
	r.verifyNewest(Damaged)
	_, err := r.repository.Delete(t.Context(), 1, false, func(all []*Summary) ([]*Summary, error) {
		return where(all, func(s *Summary) bool { return s.ID == second.ID }), nil
	})
	r.must(err)
	r.expect(r.take(), want)

	r.prune(1)
	objects, err := r.repository.store.List(t.Context(), dataFolder)
	if r.must(err); has(objects, damageMarkName(first.ID+".000000")) {
		t.Errorf("the mark has outlasted its pack: %v", objects)
	}
}

// failingStore has one error for every read that begins in a range of its packs.
type failingStore struct {
	Store
	from, to int64
	err      error
}

func (s failingStore) Get(ctx context.Context, name string, offset, bytes int64) ([]byte, error) {
	if strings.HasSuffix(name, ".000000") && s.from <= offset && offset < s.to {
		return nil, s.err
	}
	return s.Store.Get(ctx, name, offset, bytes)
}

func TestALossyRestorePassesOverABadSector(t *testing.T) {
	for _, failure := range []error{&os.PathError{Op: "read", Err: syscall.EIO}, errors.New("500 Internal Server Error")} {
		r := newRig(t)
		q := r.declare("q", queue.Settings{})
		all := q.fill("m", 3)
		s := r.take()
		q.do(queue.Command{Verb: queue.Purge})
		r.repository.store = failingStore{r.repository.store, 5_000, 15_000, failure}
		if errors.Is(failure, syscall.EIO) {
			r.verifyNewest(Damaged)
		}
		if gaps := r.restore(s, RestoreOptions{AcceptLoss: true}).Gaps; !slices.Equal(q.labels(), slices.Delete(all, 1, 2)) || len(gaps) != 1 {
			t.Errorf("with %v the queue has %v, and the gaps are %v", failure, q.labels(), gaps)
		}
	}
}

func TestARepeatFillsAQueueThatALossyRestoreLeftEmpty(t *testing.T) {
	for _, settings := range []queue.Settings{{}, {Expires: time.Hour}} {
		r := newRig(t)
		q := r.declare("q", settings)
		want := q.fill("m", 2)
		s := r.take()
		q.do(queue.Command{Verb: queue.Purge})
		mend := r.spoil(s, want...)
		for range 2 {
			if gaps := r.restore(s, RestoreOptions{AcceptLoss: true}).Gaps; len(gaps) != 1 || len(r.metadata.OpenRestores()) > 0 {
				t.Fatalf("the gaps are %v, and these are unfinished: %v", gaps, r.metadata.OpenRestores())
			}
		}
		mend()
		for range 2 {
			if gaps := r.restore(s, RestoreOptions{}).Gaps; !slices.Equal(q.labels(), want) || len(gaps) > 0 {
				t.Fatalf("once the backup is mended the queue has %v, and the gaps are %v", q.labels(), gaps)
			}
		}
	}
}

// The record of a queue that can expire then calls it filled.
func TestBeforeTheFinalizeARepeatNamesAQueueThatALossyRestoreLeftEmpty(t *testing.T) {
	r := newRig(t)
	r.metadata.Upgrade.Active = version.Sixth
	q := r.declare("q", queue.Settings{Expires: time.Hour})
	want := q.fill("m", 2)
	s := r.take()
	q.do(queue.Command{Verb: queue.Purge})
	mend := r.spoil(s, want...)
	r.restore(s, RestoreOptions{AcceptLoss: true})
	mend()
	if gaps := r.restore(s, RestoreOptions{}).Gaps; len(gaps) != 1 {
		t.Fatalf("the queue has %v, and the gaps are %v", q.labels(), gaps)
	}
	if r.restore(s, RestoreOptions{Again: true}); !slices.Equal(q.labels(), want) {
		t.Errorf("after a new start the queue has %v", q.labels())
	}
}

func TestADryRunForeseesDamageThatIsKnown(t *testing.T) {
	r := newRig(t)
	q := r.declare("q", queue.Settings{})
	q.fill("m", 4)
	s := r.take()
	q.do(queue.Command{Verb: queue.Purge})
	r.spoil(s, "m1")
	plan := r.restore(s, RestoreOptions{DryRun: true, AcceptLoss: true})
	r.want([]any{plan.Messages, len(plan.Gaps)}, "[3 1]")
	s.FailedVerify = true
	plan = r.restore(s, RestoreOptions{DryRun: true})
	r.want([]any{plan.Messages, len(plan.Gaps), len(q.labels())}, "[1 1 0]")
}
