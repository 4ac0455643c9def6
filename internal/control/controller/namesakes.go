package controller

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
)

// A temporary queue can be deleted while its node is out of reach. If that node is only cut off, its copy goes on confirming what
// the node's clients publish to that name. So no replicated queue gets the name until the node has heard, or has been given up.

// unsealedKept is for how long such a queue is remembered at least. A node that is cut off is marked down well before.
const unsealedKept = time.Minute

// unsealed has those queues. Every voter keeps it, so that it knows of them as a new leader.
type unsealed struct {
	byName  map[meta.Name]unsealedQueue
	sweptAt time.Duration
}

type unsealedQueue struct {
	holders   []ident.Node
	deletedAt time.Duration
}

// note follows the application of an entry.
func (u *unsealed) note(s *meta.State, outcomes []meta.Outcome, now time.Duration) {
	if now-u.sweptAt > unsealedKept {
		isAway := func(id ident.Node) bool { n, _ := s.Node(id); return n.Down && !n.Unwanted() }
		maps.DeleteFunc(u.byName, func(_ meta.Name, q unsealedQueue) bool {
			return q.deletedAt < u.sweptAt && !slices.ContainsFunc(q.holders, isAway)
		})
		u.sweptAt = now
	}
	for i := range outcomes {
		for _, q := range outcomes[i].Changes.Unsealed {
			if strings.HasPrefix(q.Name, "amq.gen-") { // No other queue gets such a name.
				continue
			}
			name := nameOf(q)
			holders := slices.Sorted(slices.Values(slices.Concat(u.byName[name].holders, q.Holders())))
			u.byName[name] = unsealedQueue{slices.Compact(holders), now}
		}
	}
}

// checkNamesakes refuses a command that would give a replicated queue a name under which a temporary one may still confirm.
func (a *answerer) checkNamesakes(cmd meta.Command) *meta.Error {
	switch c := cmd.(type) {
	case meta.DeclareQueue:
		return a.checkNamesake(c)
	case meta.Import:
		for _, q := range c.Definitions.Queues {
			if q == nil {
				continue
			}
			if err := a.checkNamesake(q.Declaration()); err != nil {
				return err
			}
		}
	}
	return nil
}

func (a *answerer) checkNamesake(c meta.DeclareQueue) *meta.Error {
	if a.state.Existing(c) != nil || a.state.WouldBeTemporary(c) {
		return nil
	}
	name := meta.Name{VHost: c.VHost, Name: c.Name}
	former := a.unsealed.byName[name]
	if displaced := a.state.Lookup(name); displaced != nil {
		a.tracker.delete(a.tracker.trackOf(displaced))
		return meta.StillExclusive(name)
	}
	for _, id := range former.holders {
		n := a.tracker.roster.nodes[id]
		hasHeard := n.subscribed() && n.reported && a.mesh.AnsweredSince(id, max(former.deletedAt, n.syncedAt))
		if isGivenUp := n.Down && n.Unwanted(); !hasHeard && !isGivenUp {
			return meta.Errorf(meta.Unavailable, "node %s is out of reach, and may still take messages for an earlier queue '%s' in vhost '%s'. "+
				"The name is free once that node is back, or has been given up or drained", n.Name, c.Name, c.VHost)
		}
	}
	return nil
}
