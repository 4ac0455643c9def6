package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

const (
	// looksMax is how often a backup must look damaged before it is called so. A store is not read at one moment,
	// so one that ends or is deleted meanwhile can look so once.
	looksMax = 3
	// followedMax is how many of the latest backups a new one names.
	followedMax = 64
)

// List returns every backup, oldest first. It finds the damage that the names and sizes of objects show.
func (r *Repository) List(ctx context.Context, workers int) (all []*Summary, _ error) {
	var doubted map[string]bool
	for look := 1; look == 1 || len(doubted) > 0; look++ {
		found, err := r.look(ctx, workers, doubted)
		if err != nil {
			return nil, err
		}
		doubted = map[string]bool{}
		for _, s := range found {
			if s.State == Damaged && look < looksMax {
				doubted[s.ID] = true
			} else {
				all = append(all, s)
			}
		}
	}
	putInOrder(all)
	return all, nil
}

// look reads some backups, or with nil all. One is absent only if neither folder has a trace of it, or if it has a tombstone.
func (r *Repository) look(ctx context.Context, workers int, only map[string]bool) ([]*Summary, error) {
	files, err := r.store.List(ctx, summaryFolder)
	if err != nil {
		return nil, err
	}
	latest := map[string]*Summary{}
	for name := range files {
		id, checkpoint := ownerOf(name)
		if id == "" || !strings.HasSuffix(name, ".json") || only != nil && !only[id] {
			continue
		}
		if s := latest[id]; s == nil || checkpoint == 0 || s.Checkpoint != 0 && checkpoint > s.Checkpoint {
			latest[id] = &Summary{ID: id, Checkpoint: checkpoint}
		}
	}
	err = each(ctx, workers, slices.Sorted(maps.Keys(latest)), func(ctx context.Context, id string) error {
		return r.readSummary(ctx, latest[id], files[latest[id].objectName(".json")])
	})
	if err != nil {
		return nil, err
	}
	objects, err := r.store.List(ctx, dataFolder)
	for name := range objects {
		if id, _ := ownerOf(name); name == id+".index" && id != "" && latest[id] == nil && (only == nil || only[id]) {
			latest[id] = unreadable(id, summaryName(id)+" is missing")
		}
	}
	maps.DeleteFunc(latest, func(id string, _ *Summary) bool { return has(objects, tombstoneName(id)) })
	for _, s := range latest {
		s.checkObjects(objects)
	}
	return slices.Collect(maps.Values(latest)), err
}

func unreadable(id, damage string) *Summary {
	s := &Summary{ID: id, State: Damaged, Damage: damage}
	s.Began, _ = time.Parse(idTime, id[:len(idTime)]) // It only breaks ties.
	return s
}

// readSummary fills in one that has only its ID and its Checkpoint.
func (r *Repository) readSummary(ctx context.Context, s *Summary, listedBytes int64) error {
	const growthMax = 1 << 20 // A running backup of v0.4.0 may have replaced it since the listing.
	id, name := s.ID, s.objectName(".json")
	text, err := r.store.Get(ctx, summaryPath(name), 0, listedBytes+growthMax)
	if err != nil && !isLost(err) {
		return err
	}
	var file summaryFile
	if json.Unmarshal(text, &file) != nil || digest(file.Backup) != file.SHA256 || json.Unmarshal(file.Backup, s) != nil || s.objectName(".json") != name {
		*s = *unreadable(id, summaryPath(name)+" cannot be read")
	}
	if s.Format > format {
		return fmt.Errorf("backup %s was made by a newer release of Drover. Use that one", id)
	}
	return nil
}

func (s *Summary) checkObjects(found map[string]int64) {
	s.hasLease, s.FailedVerify = has(found, leaseName(s.ID)), s.needsMarked(found)
	for _, name := range slices.Sorted(maps.Keys(s.Objects)) {
		if size, exists := found[name]; !s.isRunning() && (!exists || size != s.Objects[name]) {
			s.State, s.Damage = Damaged, dataName(name)+" is missing, or has the wrong size"
		}
	}
}

// follow puts a new backup after all that the store has, which are in order.
func (s *Summary) follow(all []*Summary) {
	s.Serial = 1
	for i, earlier := range all {
		if s.Serial = max(s.Serial, earlier.Serial+1); earlier.Serial == 0 || i >= len(all)-followedMax {
			s.Follows = append(s.Follows, earlier.ID)
		}
	}
}

// putInOrder sorts backups by their serials. One without, which is of v0.4.0 or unreadable, comes just before the first
// that follows it, or else last. The commands' clocks decide only between backups of which neither has seen the other.
func putInOrder(all []*Summary) {
	before := map[string]uint64{}
	for _, s := range all {
		for _, id := range s.Follows {
			before[id] = min(cmp.Or(before[id], s.Serial), s.Serial)
		}
	}
	place := func(s *Summary) uint64 { return cmp.Or(s.Serial, before[s.ID], math.MaxUint64) }
	slices.SortFunc(all, func(a, b *Summary) int {
		return cmp.Or(cmp.Compare(place(a), place(b)), cmp.Compare(a.Serial, b.Serial), a.Began.Compare(b.Began), cmp.Compare(a.ID, b.ID))
	})
}
