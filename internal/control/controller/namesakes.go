package controller

import (
	"maps"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
)

// A temporary queue can be deleted while its node is out of reach. If that node is only cut off, its copy goes on confirming what
// is published to that name. So no replicated queue gets the name until the node has heard, or its lease on the name has run out.

const (
	// nameLeaseHold is how long the leader honours that lease. The margin is for clocks that run at different rates.
	nameLeaseHold = protocol.NameLeasePeriod + protocol.NameLeasePeriod/20
	// freedMax bounds a meta.FreeNames.
	freedMax = 256
)

// unsealed has those queues, with times by this node's clock. Every voter keeps it, so that it knows of them as a new leader.
type unsealed struct {
	byName           map[meta.Name]unsealedQueue
	sweptAt, freedAt time.Duration
}

type unsealedQueue struct {
	meta.Unsealed
	deletedAt time.Duration
}

// restore starts from a snapshot, which does not say when its queues were deleted.
func (u *unsealed) restore(s *meta.State, now time.Duration) {
	for name, stored := range s.Unsealed {
		u.byName[name] = unsealedQueue{Unsealed: stored, deletedAt: now}
	}
}

// note follows the application of an entry.
func (u *unsealed) note(outcomes []meta.Outcome, now time.Duration) {
	if now-u.sweptAt > nameLeaseHold {
		u.sweep(now)
	}
	for i := range outcomes {
		for _, q := range outcomes[i].Changes.Unsealed {
			earlier := u.byName[nameOf(q)]
			u.byName[nameOf(q)] = unsealedQueue{Unsealed: earlier.With(q), deletedAt: now}
		}
	}
}

// sweep forgets the queues that no holder can serve any more.
func (u *unsealed) sweep(now time.Duration) {
	u.sweptAt = now
	maps.DeleteFunc(u.byName, func(_ meta.Name, q unsealedQueue) bool { return !q.mayRunOn(now) })
}

// mayRunOn reports whether a holder that has not heard of the deletion may still serve the queue.
func (q unsealedQueue) mayRunOn(now time.Duration) bool { return now-q.deletedAt < nameLeaseHold }

// freeNames has the state forget the queues whose leases have run out.
func (tr *tracker) freeNames() {
	u, now := &tr.unsealed, tr.loop.Now()
	if now-u.freedAt < nameLeaseHold/4 {
		return
	}
	u.freedAt = now
	lapsed := slices.DeleteFunc(slices.Collect(maps.Keys(tr.state.Unsealed)), func(name meta.Name) bool {
		q, kept := u.byName[name]
		return kept && now-q.deletedAt < nameLeaseHold
	})
	slices.SortFunc(lapsed, meta.Name.Compare)
	for names := range slices.Chunk(lapsed, freedMax) {
		cmd := meta.FreeNames{Groups: map[meta.Name]ident.Group{}}
		for _, name := range names {
			cmd.Groups[name] = tr.state.Unsealed[name].Group
		}
		tr.proposer.propose(cmd, func(meta.Outcome) {})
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
	if displaced := a.state.Queues.Lookup(name); displaced != nil {
		a.tracker.delete(a.tracker.trackOf(displaced))
		return meta.StillExclusive(name)
	}
	for _, id := range former.Holders {
		n := a.tracker.roster.nodes[id]
		hasHeard := n.subscribed() && n.reported && a.mesh.AnsweredSince(id, max(former.deletedAt, n.syncedAt))
		if !hasHeard && former.mayRunOn(a.loop.Now()) {
			return meta.Errorf(meta.Unavailable, "node %s is out of reach, and may still take messages for an earlier queue '%s' in vhost '%s'. "+
				"The name is free once that node is back, or about two minutes after that queue was deleted", n.Name, c.Name, c.VHost)
		}
	}
	return nil
}
