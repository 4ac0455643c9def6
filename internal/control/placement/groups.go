package placement

import (
	"math"

	"github.com/drover-mq/drover/internal/base/ident"
)

// joinable is a placement that new queues may share, so that they form a placement group.
type joinable struct {
	desired        []ident.Node
	members        set
	copies, queues int
}

func (j *joinable) takes(copies, sizeMax int) bool { return j.copies == copies && j.queues < sizeMax }

// offer notes a placement for later queues. It returns nil unless all of its nodes take copies.
func (p *Placer) offer(desired []ident.Node, copies, queues int) *joinable {
	j := &joinable{desired: desired, copies: copies, queues: queues}
	for _, id := range desired {
		m := p.c.byID[id]
		if n := &p.c.nodes[m]; n.open() && !n.cellAmong(desired).bare {
			j.members.add(m)
		}
	}
	if len(desired) == 0 || int(j.members.size) != len(desired) {
		return nil
	}
	p.joinable[j.members.nodes[0]] = append(p.joinable[j.members.nodes[0]], j)
	return j
}

// PlaceInGroup is Place for a queue that may share its placement with others, up to sizeMax in all.
// Up to runMax queues in a row get the same nodes. The next leader is then chosen as for any queue. The result must not be changed.
func (p *Placer) PlaceInGroup(copies, sizeMax, runMax int) []ident.Node {
	c, j := p.c, p.last
	if p.run++; j == nil || p.run > runMax || !j.takes(copies, sizeMax) {
		j, p.run = p.bestJoinable(copies, sizeMax, min(runMax, sizeMax/runsPerGroup)), 1
	}
	if p.last = j; j == nil {
		desired := p.Place(copies, 0)
		p.last = p.offer(desired, copies, 1)
		return desired
	}
	j.queues++
	q := queue{leader: none, cramped: none}
	for i, m := range j.members.all() {
		c.join(&q, m)
		c.occupy(c.nodes[m].cellAmong(j.desired), &q, i, +1)
	}
	return j.desired
}

// A run begins only where all of it fits, or this part of a full placement. The size limit grows with the queues,
// so otherwise each placement would have room for one at a time, and no queues would be born together.
const runsPerGroup = 4

// bestJoinable returns nil if the next leader has no placement with room for a run of some length.
func (p *Placer) bestJoinable(copies, sizeMax, run int) (best *joinable) {
	if sizeMax < 2 || len(p.c.open) == 0 {
		return nil
	}
	candidates, least := p.joinable[p.c.survey()], math.Inf(1)
	for _, j := range candidates {
		if !j.takes(copies, sizeMax) || j.queues+run > sizeMax {
			continue
		}
		cost := float64(j.queues) / float64(sizeMax)
		for _, m := range j.members.all() {
			if n := &p.c.nodes[m]; n.Slow {
				cost += slowPenalty
			} else if !p.c.roomy(n) {
				cost += overfillPenalty
			} else if n.overShare() {
				cost += overSharePenalty
			}
		}
		if cost < least {
			best, least = j, cost
		}
	}
	if least >= slowPenalty && p.c.soundNodes() >= copies {
		return nil
	}
	return best
}
