package backup

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/frontend/courier"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/deadletter"
)

// A queue keeps a message that it passes on until every target has it, and all before it. So a backup can find it in both.
// The source's plan says who has had it, except for the parcels that are on their way. For those the targets' receipts do.
// A pass ends only if no plan has changed between the marks and the captures, so each target's capture is the later one.

// outflows are in the order in which a queue exports them.
var outflows = [...]queue.LineID{queue.DeadLine, queue.ResultLine}

// arrivals has, for each outflow of a saved queue, how many messages each target had taken of its parcel.
type arrivals [len(outflows)]map[ident.Group]uint64

// plans has the version of each outflow's plan.
type plans [len(outflows)]uint64

func plansOf(q *queue.Queue) (p plans) {
	for i, id := range outflows {
		p[i] = q.Store().Outflow(id).Outbox().Version
	}
	return p
}

// isAhead reports whether a queue's capture has had a parcel that its source's capture had yet to make.
func (t *taking) isAhead(q *tracked) bool {
	return slices.ContainsFunc(q.parcels, func(p queue.Parcel) bool {
		source := t.byGroup[p.Source]
		return source != nil && source.answers() && p.Version > source.plans[slices.Index(outflows[:], p.Line)]
	})
}

// arrivalsOf is for the captures of a pass in which nothing leaked. It takes what has arrived out of their counts of messages.
func (t *taking) arrivalsOf(sources []*tracked) (all map[ident.Group]*arrivals, err error) {
	all, states := map[ident.Group]*arrivals{}, map[ident.Group]*queue.Queue{}
	stateOf := func(g ident.Group) *queue.Queue {
		if q := t.byGroup[g]; states[g] == nil && q != nil && q.answers() && err == nil {
			states[g], err = queue.Restore(q.state)
		}
		if states[g] == nil {
			return new(queue.Queue)
		}
		return states[g]
	}
	for _, q := range where(sources, func(q *tracked) bool { return q.hasLetters }) {
		all[q.Group] = new(arrivals)
		for i, id := range outflows {
			flow, counts := stateOf(q.Group).Store().Outflow(id), map[ident.Group]uint64{}
			progress := deadletter.ProgressOf(flow, func(target ident.Group, round queue.Round) uint64 {
				if receipt := stateOf(target).Inbox().Receipt(flow.Source(q.Group)); receipt.Round == round {
					counts[target] = receipt.Taken
				}
				return counts[target]
			})
			all[q.Group][i], q.saved.Messages = counts, q.saved.Messages-progress.Finished()
		}
	}
	return all, err
}

// progress is what had become of a saved queue's Leaving messages. It is empty if its backup does not say.
type progress []flowProgress

type flowProgress struct {
	*deadletter.Progress
	length int
}

// progressOf may be called on nil.
func (a *arrivals) progressOf(state *queue.Queue) (p progress) {
	for i := 0; a != nil && i < len(outflows); i++ {
		flow := state.Store().Outflow(outflows[i])
		arrived := func(target ident.Group, _ queue.Round) uint64 { return a[i][target] }
		p = append(p, flowProgress{deadletter.ProgressOf(flow, arrived), int(flow.Line().End - flow.Line().HeadFrom)})
	}
	return p
}

func (p progress) finished() (count int) {
	for _, flow := range p {
		count += flow.Finished()
	}
	return count
}

// restOf returns the payload of the nth Leaving message, from zero, for the targets that still lack it. That is nil if none does.
func (p progress) restOf(nth int, payload []byte) []byte {
	for _, flow := range p {
		if nth >= flow.length {
			nth -= flow.length
			continue
		}
		if isFinished, takers := flow.Of(nth); !isFinished {
			return courier.NotFor(payload, takers)
		}
		return nil
	}
	return payload
}
