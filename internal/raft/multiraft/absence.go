package multiraft

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/raft/cold"
)

// A member that returns to a snapshot must not drop what may be the last sound copy of a message. So it keeps
// what the snapshot replaces until it has the new blocks (cold/replaced.go). And while it is away, the others'
// checkpoints say how the entries that it may have were spilled, so that it can make those blocks (cold/recipe.go).

// returnGrace is how long a member that has returned may take to get its snapshot.
const returnGrace = time.Minute

// absence is what a replica has noticed of members that are away.
type absence struct {
	members int
	// through is the last entry that one of them may have, or zero. It holds until a time.
	through uint64
	until   time.Duration
}

// reviewAbsence asks for a checkpoint if the last has the wrong recipes. A disk that is nearly full keeps none.
func (cp *checkpointer) reviewAbsence() {
	r := cp.r
	a, now, members := &cp.absence, r.host.loop.Now(), 0
	for _, f := range r.members.remotes {
		if f.MayVote() && !r.members.present(f) {
			members++
		}
	}
	if members > a.members {
		a.through = r.LastIndex()
	}
	if a.members = members; members > 0 {
		a.until = now + returnGrace
	}
	if a.through != 0 && (now > a.until || r.host.log.Room().Low) {
		a.through = 0
	}
	if r.cold.KeepRecipes(a.through) {
		cp.checkpointSoon = true
		r.touch()
	}
}

// keepReplaced adds to a snapshot what the replica holds now, if the snapshot calls for blocks that it lacks.
func (cp *checkpointer) keepReplaced(d *decoded) {
	m := &d.image.manifest
	if len(m.Missing) == 0 {
		return
	}
	if m.Replaced = cp.r.cold.Replace(*m, cp.sourcesOf(d)); m.Replaced != nil {
		d.Live, d.Bodies = m.WithEntries(d.Live), nil // The bodies were the first of the old list.
	}
}

// sourcesOf returns all that the replica holds, and that may have gone into a snapshot's pages. Most
// queues never copy a message from one page to another, and then the old blocks need no room beside the new.
func (cp *checkpointer) sourcesOf(d *decoded) (held cold.Replaced) {
	r := cp.r
	if r.machine.LiveBytes() == 0 && !r.cold.KeepsReplaced() {
		return cold.Replaced{Entries: r.stream.Shared(d.Snapshot, r.applied)}
	}
	held.Entries = r.stream.Shared(d.Snapshot, 0)
	if cp.mayBeRespilledIn(d) {
		held.Blocks = r.cold.Manifest().Stored
		held.State, _ = loadedState(r.stream) // Without it the heads of the pages still name most messages.
	}
	return held
}

// mayBeRespilledIn reports whether a snapshot's pages may have messages from pages that the replica holds.
func (cp *checkpointer) mayBeRespilledIn(d *decoded) bool {
	return d.image.respilledAt > cp.r.applied || slices.ContainsFunc(cp.r.cold.Manifest().Pending, (*cold.Spill).CopiesBlocks)
}

// mayDropReplaced reports whether a checkpoint would now let go of what a snapshot replaced.
func (cp *checkpointer) mayDropReplaced() bool {
	return cp.hadReplaced && cp.r.cold.KeepsReplaced() && len(cp.r.cold.Unvouched()) == 0
}

// SetReplacedAside copies what a snapshot replaced to where an operator can salvage it, and then lets go of it.
// It fails while an earlier call is under way.
func (r *Replica) SetReplacedAside(done func(ok bool)) {
	if r.history.settingAside {
		done(false)
		return
	}
	r.history.settingAside = true
	unvouched := r.cold.Unvouched()
	finish := func(name string, err error) {
		if r.history.settingAside = false; err != nil {
			r.host.opts.Log.Warn("cannot set aside what a snapshot replaced", "queue", r.label, "cause", err)
		} else {
			r.host.opts.Log.Warn("set aside what a snapshot replaced; `drover inspect` can salvage its messages", "queue", r.label, "name", name)
			r.cold.Vouch(unvouched)
		}
		done(err == nil)
	}
	r.stream.SetAside("its messages in the state `replaced` may include those that were given up", func(name string, err error) {
		if err != nil {
			finish(name, err)
			return
		}
		r.cold.SetReplacedAside(name, func(err error) { finish(name, err) })
	})
}
