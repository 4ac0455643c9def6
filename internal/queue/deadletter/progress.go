package deadletter

import (
	"maps"
	"slices"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/queue"
)

// Progress says which queues have had the letters that an outflow still holds. A restore gives them none of those again.
type Progress struct {
	oldest          uint64
	finished, taken roaring64.Bitmap
	had             map[string]*set
}

// ProgressOf reads an outflow's plan. arrived says how many letters a target has taken of its parcel in some round.
// The result says of no letter that it was taken if a salvage has left their positions in doubt.
func ProgressOf(flow queue.Outflow, arrived func(target ident.Group, round queue.Round) uint64) *Progress {
	p := &Progress{oldest: flow.Line().HeadFrom}
	if !flow.IsFixed() {
		return p
	}
	plan := readPlan(flow)
	for _, c := range plan.cursors {
		count := min(arrived(c.Group, c.round), uint64(len(c.parcel)))
		plan.hadBy(c.Name).AddMany(c.parcel[:count])
		c.parcel = c.parcel[count:]
	}
	p.finished.AddRange(p.oldest, plan.next)
	p.finished.AndNot(plan.prune())
	p.had = plan.had
	for _, had := range p.had {
		p.taken.Or(&had.Bitmap)
	}
	return p
}

// Finished counts the letters that all of their targets have had.
func (p *Progress) Finished() int { return int(p.finished.GetCardinality()) }

// Of says whether the outflow's nth letter, from zero, is one of those. If not, it names the targets that have had it.
func (p *Progress) Of(nth int) (isFinished bool, takers []string) {
	position := p.oldest + uint64(nth)
	if p.taken.Contains(position) {
		takers = slices.DeleteFunc(slices.Sorted(maps.Keys(p.had)), func(name string) bool { return !p.had[name].Contains(position) })
	}
	return p.finished.Contains(position), takers
}
