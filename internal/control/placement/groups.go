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

// offer notes a placement for later queues, if all of its nodes take copies.
func (p *Placer) offer(desired []ident.Node, copies, queues int) {
	j := joinable{desired: desired, copies: copies, queues: queues}
	for _, id := range desired {
		m := p.c.byID[id]
		if n := &p.c.nodes[m]; n.open() && !n.cellAmong(desired).bare {
			j.members.add(m)
		}
	}
	if len(desired) > 0 && int(j.members.size) == len(desired) {
		p.joinable[j.members.nodes[0]] = append(p.joinable[j.members.nodes[0]], j)
	}
}

// PlaceInGroup is Place for a queue that may share its placement with others, up to sizeMax in all.
// Its leader is chosen as for any queue, so queues that are declared in a row still go to different nodes. The result must not be changed.
func (p *Placer) PlaceInGroup(copies, sizeMax int) []ident.Node {
	c := p.c
	j := p.bestJoinable(copies, sizeMax)
	if j == nil {
		desired := p.Place(copies, 0)
		p.offer(desired, copies, 1)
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

// bestJoinable returns nil if the next leader has no placement with room for one more queue.
func (p *Placer) bestJoinable(copies, sizeMax int) (best *joinable) {
	if sizeMax < 2 || len(p.c.open) == 0 {
		return nil
	}
	candidates, least := p.joinable[p.c.survey()], math.Inf(1)
	for i := range candidates {
		j := &candidates[i]
		if j.copies != copies || j.queues >= sizeMax {
			continue
		}
		cost := float64(j.queues) / float64(sizeMax)
		for _, m := range j.members.all() {
			if n := &p.c.nodes[m]; !p.c.roomy(n) {
				cost += overfillPenalty
			} else if n.overShare() {
				cost += overSharePenalty
			}
		}
		if cost < least {
			best, least = j, cost
		}
	}
	return best
}
