package controller

import (
	"github.com/drover-mq/drover/internal/ident"
	"github.com/drover-mq/drover/internal/meta"
	"github.com/drover-mq/drover/internal/placement"
)

// declarer chooses the founders of new queues. Its Placer costs a pass over all
// queues, so it is made off the loop, and only when a declaration needs it.
type declarer struct {
	placer               *placement.Placer
	placerStale, placing bool
	deletedSince         int
	awaitingPlacer       []func()
}

// queueDeleted retires the Placer once it counts too many copies that are gone.
func (r *reign) queueDeleted() {
	if r.deletedSince++; r.deletedSince > 64+r.tracks.Len()/20 {
		r.placerStale = true
	}
}

func (r *reign) withPlacer(use func()) {
	if !r.placerStale && !r.placing {
		use()
		return
	}
	r.awaitingPlacer = append(r.awaitingPlacer, use)
	if r.placing {
		return
	}
	r.placing, r.placerStale, r.deletedSince = true, false, 0
	input := r.survey()
	var placer *placement.Placer
	r.offLoop(func() {
		placer = placement.NewPlacer(input.nodes, input.queues(), placement.Options{Neighbours: input.neighbours})
	}, func() {
		// If it is stale already it still serves those who waited, or steady
		// change would starve them. The planner corrects what it gets wrong.
		waiting := r.awaitingPlacer
		r.placer, r.placing, r.awaitingPlacer = placer, false, nil
		for _, use := range waiting {
			use()
		}
	})
}

// withFounders passes on a command with the founders of its new queues filled in.
func (r *reign) withFounders(cmd meta.Command, asker ident.Node, next func(meta.Command)) {
	switch c := cmd.(type) {
	case meta.DeclareQueue:
		r.withPlacer(func() {
			c.Founders = r.founders(c, asker)
			next(c)
		})
	case meta.Import:
		r.withPlacer(func() {
			for _, q := range c.Definitions.Queues {
				if q != nil {
					q.Founders = r.founders(q.Declaration(), 0)
				}
			}
			next(c)
		})
	default:
		next(cmd)
	}
}

func (r *reign) founders(c meta.DeclareQueue, asker ident.Node) []ident.Node {
	if r.state.Existing(c) != nil {
		return nil
	}
	resolved := r.state.Resolve(c)
	if !resolved.Local {
		asker = 0
	}
	return r.placer.Place(resolved.Copies, asker)
}
