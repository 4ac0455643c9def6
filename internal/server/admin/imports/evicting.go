package imports

import (
	"maps"
	"slices"

	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
)

// pauseLetters keeps dead letters from the queues that would make room for them by evicting what the staged policies let them keep.
func (in *importer) pauseLetters(existing *meta.Definitions, staged []meta.Policy) error {
	final, paused := map[string]*policy.Set{}, map[string]bool{}
	for _, p := range slices.Concat(existing.Policies, staged) {
		if _, isHeld := slices.BinarySearch(in.vhosts, p.VHost); !isHeld {
			continue
		}
		if compiled, err := p.Compile(); err == nil {
			final[p.VHost] = final[p.VHost].With(compiled)
		}
	}
	for _, q := range existing.Queues {
		if final[q.VHost] != nil && !paused[q.VHost] && evicts(q.Settings) {
			if evictsLess(q.Settings.LoosenedTo(resolve(final, q.Governed(), in.cluster.Version).Settings), q.Settings) {
				paused[q.VHost] = true
			}
		}
	}
	if len(paused) == 0 {
		return nil
	}
	return in.do(meta.Import{Ticket: in.ticket, PausesLetters: slices.Sorted(maps.Keys(paused)), By: in.cluster.By})
}

func evicts(s queue.Settings) bool {
	return (s.MaxLength.Set || s.MaxBytes.Set) && s.Overflow == queue.DropHead
}

func evictsLess(loosened, s queue.Settings) bool {
	return loosened.MaxLength != s.MaxLength || loosened.MaxBytes != s.MaxBytes || loosened.Overflow != s.Overflow || loosened.DeadLetter != s.DeadLetter
}

func evictsMore(before, after queue.Settings) bool {
	loosest := before.LoosenedTo(after)
	return evicts(after) && (!evicts(before) || loosest.MaxLength != after.MaxLength || loosest.MaxBytes != after.MaxBytes)
}
