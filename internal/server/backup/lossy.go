package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/drover-mq/drover/internal/queue"
)

// Damage can hide how many messages it has taken. So a restore that passes over it counts only the others, and such a position
// means the same in a repeat only if the same chunks are lost. With AcceptLoss a restore therefore first finds all the damage
// of a queue, and keeps to that. The Term of each round has a digest of it, by which a repeat knows whether it can go on.

// The Term of such a round is odd, and has the digest in its lower half.
const termBits = 32

func isLossy(r queue.Receipt) bool { return r.Round.Term%2 == 1 }

// lossOf returns what a round says of the damage, as target.loss does.
func lossOf(r queue.Receipt) uint32 {
	if !isLossy(r) {
		return 0
	}
	return uint32(r.Round.Term)
}

// loss is zero unless the restore passes over some chunks.
func (t *target) loss() uint32 {
	if len(t.lost) == 0 {
		return 0
	}
	return uint32(checksum(fmt.Append(nil, slices.Sorted(maps.Keys(t.lost))))) | 1
}

func termAfter(latest uint64, loss uint32) uint64 {
	if loss == 0 {
		return latest/2*2 + 2
	}
	return (latest>>termBits+1)<<termBits | uint64(loss)
}

// findDamage reads all that is left to restore, and passes over a queue of which an earlier run has met other damage.
func (r *restoring) findDamage(ctx context.Context, s *Summary) error {
	if !r.AcceptLoss {
		return nil
	}
	return each(ctx, r.Parallel, where(r.targets, func(t *target) bool { return !t.isSettled }), func(ctx context.Context, t *target) (err error) {
		if t.lost, err = r.Repository.lostChunks(ctx, s, t.saved.Chunks); err != nil {
			return err
		}
		switch differs := slices.ContainsFunc(t.receipts[:], func(had queue.Receipt) bool { return isLossy(had) && lossOf(had) != t.loss() }); {
		case differs && r.Again:
			t.startOver()
		case differs:
			r.passOver(t, "the backup's damage is not what an earlier run has passed over, so it is not known which messages the queue lacks. "+startOverAdvice)
		}
		return nil
	})
}

const startOverAdvice = "Restore it alone with --queue, --again and --if-not-empty=append, which repeats those that it has"

// lostChunks also counts one for which the store has only errors, while it serves the backup's index.
func (r *Repository) lostChunks(ctx context.Context, s *Summary, chunks []chunk) (map[int]error, error) {
	lost := map[int]error{}
	for place, c := range chunks {
		_, err := r.readChunk(ctx, c)
		if err != nil && !errors.Is(err, ErrDamaged) {
			if _, down := r.store.Get(ctx, dataName(s.indexName()), 0, 1); down != nil || ctx.Err() != nil {
				return nil, err
			}
			_, err = r.readChunk(ctx, c)
		}
		switch {
		case errors.Is(err, ErrDamaged):
			lost[place] = err
		case err != nil:
			lost[place] = fmt.Errorf("%w: %v", ErrDamaged, err)
		}
	}
	return lost, ctx.Err()
}
