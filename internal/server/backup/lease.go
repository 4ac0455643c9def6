package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
)

// A store has no locks, so a backup and a deletion each write first and then read what the other has written.
// A backup stores a lease once, before anything else. A deletion stores tombstones, removes leases and summaries, reads the summaries
// again, and only then removes data. So a backup that still has its lease after its last summary is seen by that reading,
// or is deleted whole. In the same way, reused packs are safe if the base still has them after the backup's first summary.

var errDeleted = errors.New("it was deleted while it ran, by `drover backup prune` or `delete`. Make another")

// begin stores the lease and the first summary. It reuses nothing of a base that a deletion may have begun to remove.
func (t *taking) begin(ctx context.Context) error {
	if err := t.Repository.store.Put(ctx, dataName(leaseName(t.summary.ID)), []byte("running\n")); err != nil {
		return fmt.Errorf("cannot store the backup: %w", err)
	}
	if err := t.checkpoint(ctx); err != nil || t.base == nil {
		return err
	}
	if stands, err := t.baseStands(ctx); stands || err != nil {
		return err
	}
	t.base = nil
	for _, q := range t.queues {
		q.chunks, q.heritage = nil, nil
	}
	return t.checkpoint(ctx)
}

func (t *taking) baseStands(ctx context.Context) (bool, error) {
	all, err := t.Repository.List(ctx, t.Parallel)
	i := slices.IndexFunc(all, func(s *Summary) bool { return s.ID == t.baseID })
	if err != nil || i < 0 {
		return false, err
	}
	objects, err := t.Repository.store.List(ctx, dataFolder)
	for name, bytes := range t.summary.Objects {
		if name != t.summary.indexName() && (all[i].Objects[name] != bytes || objects[name] != bytes) {
			return false, err
		}
	}
	return true, err
}

// listUnlessDeleted returns the objects in the data folder, or errDeleted.
func (t *taking) listUnlessDeleted(ctx context.Context) (map[string]int64, error) {
	store, id := t.Repository.store, t.summary.ID
	objects, err := store.List(ctx, dataFolder)
	if err != nil || has(objects, leaseName(id)) && !has(objects, tombstoneName(id)) {
		return objects, err
	}
	// The deletion may have missed what this backup has stored since. The next frees its packs, unless others need them.
	return nil, errors.Join(errDeleted,
		store.Put(ctx, dataName(tombstoneName(id)), nil), store.Delete(ctx, summaryName(id)), store.Delete(ctx, dataName(id+".index")))
}

// end follows the last summary. It fails unless the backup is whole, and no deletion that is under way can damage it.
func (t *taking) end(ctx context.Context, s *Summary) error {
	summaries, err := t.Repository.store.List(ctx, summaryFolder)
	if err != nil {
		return err
	}
	objects, err := t.listUnlessDeleted(ctx)
	if err != nil {
		return err
	}
	if s.checkObjects(objects); s.State == Damaged {
		return fmt.Errorf("%s, perhaps because backups were deleted meanwhile", s.Damage)
	}
	if s.FailedVerify {
		return errors.New("a verification has meanwhile found damage in a file that it reuses. Make another")
	}
	if !has(summaries, s.objectName(".json")) {
		return fmt.Errorf("the store has accepted %s, and does not list it", summaryName(s.ID))
	}
	t.discardCheckpoint(ctx, 1)
	t.discardCheckpoint(ctx, t.summary.Checkpoint)
	t.discard(ctx, dataName(leaseName(s.ID)))
	return nil
}

func (t *taking) discardCheckpoint(ctx context.Context, number int) {
	old := Summary{ID: t.summary.ID, Checkpoint: number}
	t.discard(ctx, summaryPath(old.objectName(".json")))
	t.discard(ctx, dataName(old.indexName()))
}

// discard ignores a failure, since a store may forbid deletes. The object then goes with its backup.
func (t *taking) discard(ctx context.Context, path string) { _ = t.Repository.store.Delete(ctx, path) }
