package controller

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/ident"
	"github.com/drover-mq/drover/internal/meta"
	"github.com/drover-mq/drover/internal/placement"
)

const (
	// founderAnswerAge is how recent an answer spares a founder another question.
	founderAnswerAge = 20 * time.Millisecond
	// Founders that stay silent for founderPatience are chosen afresh, placeTries times.
	founderPatience = 400 * time.Millisecond
	placeTries      = 6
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
		r.declareOnLiveNodes(c, asker, placeTries, next)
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

// declareOnLiveNodes goes on once most of the founders have shown that they live.
// The detector takes a second, and a queue founded on two nodes that died in that
// second would never have a majority.
func (r *reign) declareOnLiveNodes(c meta.DeclareQueue, asker ident.Node, tries int, next func(meta.Command)) {
	r.withPlacer(func() {
		c.Founders = r.founders(c, asker)
		chosen := r.loop.Now()
		var look func()
		look = func() {
			silent := slices.DeleteFunc(slices.Clone(c.Founders), func(n ident.Node) bool {
				return r.mesh.AnsweredSince(n, chosen-founderAnswerAge)
			})
			switch waited := r.loop.Now() - chosen; {
			case len(silent) == 0 || 2*len(silent) < len(c.Founders) || tries == 0:
				next(c)
			case waited < founderPatience:
				r.after(max(waited/2, time.Millisecond), look)
			default:
				r.declareOnLiveNodes(c, asker, tries-1, next)
			}
		}
		look()
	})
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
