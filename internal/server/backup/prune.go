package backup

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"
)

// abandonedAfter is how long a backup that has its lease counts as running without a checkpoint. If that is wrong, the backup fails, and says so.
// endingTakes is the same for one that has stored its last summary, and only has to check the store.
const abandonedAfter, endingTakes = time.Hour, time.Minute

// series is the same for backups that replace one another.
func (s *Summary) series() [2]string { return [2]string{s.Cluster, s.VHost} }

// Outdated returns, of each series, the backups that are older than its newest few complete ones, unless they may still run.
// So backups of a new, empty cluster never push out those of the one that it replaces. It counts only those whose index it can read.
func (r *Repository) Outdated(ctx context.Context, all []*Summary, keep int) (outdated []*Summary, _ error) {
	kept := map[[2]string][]*Summary{}
	for _, s := range slices.Backward(all) {
		switch newer := kept[s.series()]; {
		case len(newer) >= max(keep, 1) && s.Format != 0 && !s.mayRunAt(newer[0].Ended):
			outdated = append(outdated, s)
		case s.State == Complete && !s.FailedVerify:
			isReadable, err := r.isReadable(ctx, s)
			if err != nil {
				return nil, err
			}
			if isReadable {
				kept[s.series()] = append(newer, s)
			}
		}
	}
	slices.Reverse(outdated)
	return outdated, nil
}

func (s *Summary) mayRunAt(t time.Time) bool {
	silence := t.Sub(cmp.Or(s.Saved, s.Began)).Abs()
	return s.hasLease && (silence < endingTakes || s.isRunning() && silence < abandonedAfter)
}

// Deletion is what Delete has removed, or would.
type Deletion struct {
	Backups    []string `json:"backups"`
	FreedBytes int64    `json:"freed_bytes"`
	// Unreadable names a backup that stays, and whose summary cannot be read. It may need any pack, so none is deleted.
	Unreadable string `json:"unreadable,omitempty"`
}

// Delete removes the backups that choose picks from all, and then the objects of deleted backups that no other needs.
// Each backup stands alone, so any may go. If it is interrupted, the next call frees the rest.
//
// That a backup is not listed never shows that it is deleted. Only its tombstone does, which stays for as long as any of its objects.
func (r *Repository) Delete(ctx context.Context, workers int, dryRun bool, choose func(all []*Summary) ([]*Summary, error)) (d Deletion, _ error) {
	all, err := r.List(ctx, workers)
	if err != nil {
		return d, err
	}
	chosen, err := choose(all)
	if err != nil {
		return d, err
	}
	staying := where(all, func(s *Summary) bool { return !slices.Contains(chosen, s) })
	buried := map[string]bool{}
	d.Backups = []string{}
	for _, s := range chosen {
		d.Backups, buried[s.ID] = append(d.Backups, s.ID), true
		for name := range s.Objects { // v0.4.0 has deleted the makers of some without tombstones.
			if id, _ := ownerOf(name); id != "" {
				buried[id] = true
			}
		}
	}
	for _, s := range staying {
		delete(buried, s.ID)
	}
	objects, err := r.store.List(ctx, dataFolder)
	for id := range buried {
		if has(objects, id+".index") && !slices.Contains(d.Backups, id) {
			delete(buried, id)
		}
	}
	for name := range objects {
		if id, _ := ownerOf(name); id != "" && name == tombstoneName(id) {
			buried[id] = true
		}
	}
	if d.garbage(objects, buried, staying); dryRun || err != nil {
		return d, err
	}
	if err := r.remove(ctx, workers, &d, objects, buried); err != nil {
		return d, fmt.Errorf("the deletion stopped part of the way, and is safe to repeat: %w", err)
	}
	return d, nil
}

// garbage returns the objects of some deleted backups that none of the others needs, and counts them as freed.
// spent are the tombstones of those that have no more objects then.
func (d *Deletion) garbage(objects map[string]int64, buried map[string]bool, staying []*Summary) (garbage, spent []string) {
	needed, isStillUsed := map[string]int64{}, map[string]bool{}
	d.FreedBytes, d.Unreadable = 0, ""
	for _, s := range staying {
		if maps.Copy(needed, s.Objects); s.Format == 0 {
			d.Unreadable = s.ID
			return nil, nil
		}
	}
	for _, name := range slices.Sorted(maps.Keys(objects)) {
		switch id, _ := ownerOf(name); {
		case !buried[id] || name == tombstoneName(id):
		case has(needed, markedObject(name)):
			isStillUsed[id] = true
		default:
			garbage, d.FreedBytes = append(garbage, dataName(name)), d.FreedBytes+max(objects[name], 0)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(buried)) {
		if !isStillUsed[id] {
			spent = append(spent, dataName(tombstoneName(id)))
		}
	}
	return garbage, spent
}

// remove takes the steps that lease.go describes.
func (r *Repository) remove(ctx context.Context, workers int, d *Deletion, objects map[string]int64, buried map[string]bool) error {
	err := each(ctx, workers, slices.Sorted(maps.Keys(buried)), func(ctx context.Context, id string) (err error) {
		if !has(objects, tombstoneName(id)) {
			err = r.store.Put(ctx, dataName(tombstoneName(id)), nil)
		}
		if err == nil && has(objects, leaseName(id)) {
			err = r.store.Delete(ctx, dataName(leaseName(id)))
		}
		return err
	})
	if err != nil {
		return err
	}
	summaries, err := r.store.List(ctx, summaryFolder)
	if err != nil {
		return err
	}
	err = each(ctx, workers, slices.Sorted(maps.Keys(summaries)), func(ctx context.Context, name string) error {
		if id, _ := ownerOf(name); !buried[id] {
			return nil
		}
		return r.store.Delete(ctx, summaryPath(name))
	})
	if err != nil {
		return err
	}
	if objects, err = r.store.List(ctx, dataFolder); err != nil { // One that was running may have stored more.
		return err
	}
	staying, err := r.List(ctx, workers)
	if err != nil {
		return err
	}
	garbage, spent := d.garbage(objects, buried, staying)
	err = each(ctx, workers, garbage, func(ctx context.Context, name string) error {
		if err := r.store.Delete(ctx, name); !isLost(err) { // Only a repair of the file system removes a rotten inode.
			return err
		}
		return nil
	})
	if err != nil {
		return err
	}
	return each(ctx, workers, spent, r.store.Delete)
}
