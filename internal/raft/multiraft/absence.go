package multiraft

import "time"

// A member that returns to a snapshot must not drop entries which may be the last sound copy of a message.
// So while one is away, checkpoints say how the entries that it may have were spilled (cold/recipe.go).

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
func (r *Replica) reviewAbsence() {
	a, now, members := &r.absence, r.host.loop.Now(), 0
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
		r.checkpointSoon = true
		r.touch()
	}
}

// keepSpilledEntries has the replica write for itself the pages of a snapshot that it has entries for.
// It needs the room for those entries beside all that it lacks, since they stay until their page is whole.
func (r *Replica) keepSpilledEntries(d *decoded) {
	m := d.image.manifest
	if len(m.Missing) == 0 || !r.host.log.Room().Allows(m.MissingBytes()) {
		return
	}
	d.image.manifest = r.cold.Remake(m, r.stream.Shares(d.Snapshot))
	if len(d.image.manifest.Pending) > len(m.Pending) {
		d.Live, d.Bodies = d.image.manifest.WithEntries(d.Live), nil // The bodies were the first of the old list.
	}
}
