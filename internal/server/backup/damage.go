package backup

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/drover-mq/drover/internal/server/backup/store"
)

// Backups share packs. So a verification marks the pack in which it finds damage, and not only the backup that it reads.
// No prune then counts on a backup that needs that pack, and no later backup builds on it. The mark lists the chunks, and goes
// once they can be read again, or with its pack.

const damageSuffix = ".damaged"

// isLost reports whether the store will not give an object's bytes, however often it is asked. A bad sector is such a case.
func isLost(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || store.IsDamage(err)
}

// needsMarked reports whether it, or one of its packs, has a mark among some objects.
func (s *Summary) needsMarked(found map[string]int64) bool {
	for name := range s.Objects {
		if has(found, damageMarkName(name)) {
			return true
		}
	}
	return has(found, damageMarkName(s.ID))
}

// markedObject returns the pack of a mark, or any other object itself.
func markedObject(name string) string { return strings.TrimSuffix(name, damageSuffix) }

// damagedChunks gathers them, by pack, from several goroutines.
type damagedChunks struct {
	mu     sync.Mutex
	byPack map[string][]chunk
}

func (d *damagedChunks) add(r *reader) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, place := range slices.Sorted(maps.Keys(r.lost)) {
		c := r.saved.Chunks[place]
		d.byPack[c.Pack] = append(d.byPack[c.Pack], c)
	}
}

// updateMarks follows a verification, and reports whether the backup still needs anything that is marked.
// It ignores a failure to write, since a verifier may only be allowed to read.
func (r *Repository) updateMarks(ctx context.Context, s *Summary, isDamaged bool, damaged map[string][]chunk) (isMarked bool, _ error) {
	if !isDamaged && !s.FailedVerify {
		return false, nil
	}
	found, err := r.store.List(ctx, dataFolder)
	if err != nil {
		return false, err
	}
	switch own := damageMarkName(s.ID); {
	case isDamaged && s.State != Damaged && !has(found, own):
		_ = r.store.Put(ctx, dataName(own), nil)
	case !isDamaged && has(found, own):
		isMarked = r.store.Delete(ctx, dataName(own)) != nil
	}
	for _, pack := range slices.Sorted(maps.Keys(s.Objects)) {
		mark := damageMarkName(pack)
		switch {
		case has(found, mark) && len(damaged[pack]) == 0:
			isMarked = !r.isMended(ctx, mark, found[mark]) || r.store.Delete(ctx, dataName(mark)) != nil || isMarked
		case !has(found, mark) && len(damaged[pack]) > 0 && has(found, pack):
			var list bytes.Buffer
			_ = errors.Join(Encode(&list, damaged[pack]), r.store.Put(ctx, dataName(mark), r.seal(list.Bytes())))
		}
	}
	return isMarked || isDamaged, nil
}

// isMended reports whether every chunk that a mark lists can be read.
func (r *Repository) isMended(ctx context.Context, mark string, size int64) bool {
	data, err := r.store.Get(ctx, dataName(mark), 0, max(size, 0))
	if err == nil && r.cipher != nil {
		data, err = r.cipher.Open(nil, nil, data, nil)
	}
	var chunks []chunk
	if err != nil || Decode(data, &chunks) != nil {
		return false
	}
	return !slices.ContainsFunc(chunks, func(c chunk) bool {
		_, err := r.readChunk(ctx, c)
		return err != nil
	})
}
