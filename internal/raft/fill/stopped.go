package fill

import (
	"errors"
	"fmt"
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/rejoin"
	"github.com/drover-mq/drover/internal/raft/wal"
)

// This file is for a replica that has stopped at an entry which it cannot read. The
// package's comment has the rules.

// blocking returns the first hole that a stopped replica has yet to apply, or zero.
func (t *task) blocking() rejoin.EntryID {
	r := t.replica
	if !r.AwaitsRepair() {
		return rejoin.EntryID{}
	}
	holes := r.Stream().Holes()
	i, _ := slices.BinarySearch(holes, r.Applied()+1)
	if i == len(holes) {
		return rejoin.EntryID{}
	}
	return t.name(holes[i])
}

func (t *task) resumeIfAble() {
	if t.replica.AwaitsRepair() && t.blocking().Index == 0 {
		t.replica.Resume()
	}
}

// takeVerdict acts on a member's word about an entry, if the replica is still stopped there.
func (t *task) takeVerdict(from ident.Node, a answer, blocking rejoin.EntryID) {
	r, log := t.replica, t.service.opts.Log
	switch {
	case blocking.Index == 0 || blocking != t.blocking():
	case a.verdict == absent:
		t.countAbsent(a, blocking)
	case a.verdict == noVerdict || a.ownEra < r.Era():
	case a.ownEra > member.Era(r.LastTerm()):
		// What the log holds may have been committed, and then given up by an operator.
		r.GiveUp(fmt.Errorf("entry %d is damaged, and the group has gone on without this copy", blocking.Index))
	case a.verdict == doomed && blocking.Index > committed(r):
		log.Info("discarding a damaged entry that its group has replaced", "queue", r.Label(), "entry", blocking.Index)
		r.Discard(blocking.Index)
		t.advanced()
	case a.verdict == checkpointed && a.snapshot.Index >= blocking.Index:
		if err := r.Adopt(a.snapshot); errors.Is(err, wal.ErrNotLoaded) {
			r.LoadFor(a.snapshot, member.Member{Replica: a.replica, Node: from}, func() {
				if !t.gone() {
					t.takeVerdict(from, a, blocking)
					t.resumeIfAble()
				}
			})
			return
		} else if err != nil {
			log.Error("refusing another copy's checkpoint", "queue", r.Label(), "cause", err)
			return
		}
		t.advanced()
	}
}

// countAbsent discards an entry once the voters that may have it are no majority. A replica
// that has stopped early in its log may know only voters that have since left.
func (t *task) countAbsent(a answer, blocking rejoin.EntryID) {
	r := t.replica
	if t.lacked != blocking {
		t.lacked, t.lacking = blocking, nil
	}
	t.lacking = append(t.lacking, a.replica)
	if a.config.Version > t.newest.Version {
		t.newest = a.config
	}
	mayHave := func(m member.Member) bool { return !slices.Contains(t.lacking, m.Replica) }
	if blocking.Index <= committed(r) || t.newest.Majority(mayHave) {
		return
	}
	t.service.opts.Log.Info("discarding a damaged entry that was never committed", "queue", r.Label(), "entry", blocking.Index)
	// The count may be wrong, if an old disk is among those voters, or if the members have changed
	// since that configuration. Rejoining allows for that.
	t.service.host.Distrust(r.GroupID())
	r.Discard(blocking.Index)
	t.advanced()
}
