package controller

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/placement"
)

const (
	// memberAnswerAge is how recent an answer spares an initial member another question.
	memberAnswerAge = 20 * time.Millisecond
	// InitialMembers that stay silent for memberPatience are chosen afresh, placeTries times.
	// That is time enough to mark a dead node down. Of the last only most must answer,
	// and they are given longer, in case it is the network that is slow.
	memberPatience     = 400 * time.Millisecond
	lastMemberPatience = 2 * time.Second
	placeTries         = 6
)

// declarer chooses the initial members of new queues. Its Placer costs a pass over all
// queues, so it is made off the loop, and only when a declaration needs it.
type declarer struct {
	placer               *placement.Placer
	placerStale, placing bool
	deletedSince         int
	awaitingPlacer       []func()
}

// queueDeleted retires the Placer once it counts too many copies that are gone.
func (r *leaderState) queueDeleted() {
	if r.deletedSince++; r.deletedSince > 64+r.tracks.Len()/20 {
		r.placerStale = true
	}
}

func (r *leaderState) withPlacer(use func()) {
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

// withInitialMembers passes on a command with the initial members of its new queues filled in.
func (r *leaderState) withInitialMembers(cmd meta.Command, asker ident.Node, dropped func(), next func(meta.Command)) {
	switch c := cmd.(type) {
	case meta.DeclareQueue:
		r.placeOnLiveNodes([]*meta.DeclareQueue{&c}, asker, memberAnswerAge, placeTries, dropped, func() { next(c) })
	case meta.Import:
		queues := slices.DeleteFunc(slices.Clone(c.Definitions.Queues), func(q *meta.Queue) bool { return q == nil })
		declared := make([]*meta.DeclareQueue, len(queues))
		for i, q := range queues {
			declared[i] = new(q.Declaration())
		}
		// Hundreds of queues share one round of questions, so no earlier answer need count.
		r.placeOnLiveNodes(slices.Clone(declared), 0, 0, placeTries, dropped, func() {
			for i, q := range queues {
				q.InitialMembers = declared[i].InitialMembers
			}
			next(c)
		})
	default:
		next(cmd)
	}
}

// placeOnLiveNodes fills in initial members, and goes on once each queue's have shown that
// they live. The detector takes a second, and a queue bootstrapped on two nodes that died
// in that second would never have a majority. If not even most of them answer, it
// drops the request, which its sender repeats. It consumes the slice.
func (r *leaderState) placeOnLiveNodes(queues []*meta.DeclareQueue, asker ident.Node, answerAge time.Duration, tries int, dropped, next func()) {
	r.withPlacer(func() {
		for _, c := range queues {
			c.InitialMembers = r.initialMembers(*c, asker)
		}
		chosen, patience := r.loop.Now(), memberPatience
		if tries == 0 {
			patience = lastMemberPatience
		}
		var look func()
		look = func() {
			queues = slices.DeleteFunc(queues, func(c *meta.DeclareQueue) bool {
				return r.answered(c.InitialMembers, chosen-answerAge, tries > 0)
			})
			switch waited := r.loop.Now() - chosen; {
			case len(queues) == 0:
				next()
			case waited < patience:
				r.after(max(waited/2, time.Millisecond), look)
			case tries > 0:
				r.placeOnLiveNodes(queues, asker, answerAge, tries-1, dropped, next)
			default:
				dropped()
			}
		}
		look()
	})
}

// answered reports whether most of the nodes have, and if fussy, all but any that
// was chosen although it is down. It puts the question to those that have not.
func (r *leaderState) answered(nodes []ident.Node, since time.Duration, fussy bool) bool {
	silent, missed := 0, false
	for _, n := range nodes {
		if !r.mesh.HeardSince(n, since) {
			silent, missed = silent+1, missed || !r.wasDown(n, since)
			r.question(n)
		}
	}
	return silent == 0 || 2*silent < len(nodes) && !(fussy && missed)
}

func (r *leaderState) wasDown(id ident.Node, at time.Duration) bool {
	n := r.nodes[id]
	return n == nil || n.Down && n.downSince <= at
}

// question asks a node for a sign of life, unless it still owes one. Otherwise the
// slower the network, the more it would be given to carry, until the heartbeats
// were late too. If a question is lost, the next heartbeat answers it.
func (r *leaderState) question(id ident.Node) {
	if n := r.nodes[id]; n != nil && r.mesh.HeardSince(id, n.questionedAt) {
		n.questionedAt = r.loop.Now()
		r.mesh.AnsweredSince(id, n.questionedAt)
	}
}

func (r *leaderState) initialMembers(c meta.DeclareQueue, asker ident.Node) []ident.Node {
	if r.state.Existing(c) != nil {
		return nil
	}
	resolved := r.state.Resolve(c)
	if !resolved.Local {
		asker = 0
	}
	return r.placer.Place(resolved.Copies, asker)
}
