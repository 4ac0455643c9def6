package steward

import (
	"maps"
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
)

// earmarks indexes meta.Cluster.Earmarks. The planner's word keeps a drain's room where no leader's reservation
// can: while a copy has no target yet, while its queue has no leader, and while its target is down.
type earmarks struct {
	all     []meta.Earmark
	byGroup map[ident.Group][]meta.Earmark
	// needed are the machines whose room the drain counts on.
	needed map[ident.Machine]bool
	// spareBytes is what each of those would have left after the drain, by its last report, if that is known.
	spareBytes map[ident.Machine]int64
	// booked is what each group has yet to gain on this node, and bookedBytes is the sum.
	booked      map[ident.Group]int64
	bookedBytes int64
}

// takeEarmarks follows each change of the cluster.
func (s *Steward) takeEarmarks(all []meta.Earmark) {
	before := s.earmarks.all
	if slices.Equal(all, before) {
		return
	}
	s.earmarks = earmarks{
		all: all, byGroup: map[ident.Group][]meta.Earmark{}, needed: map[ident.Machine]bool{}, spareBytes: spares(all), booked: map[ident.Group]int64{},
	}
	for _, e := range all {
		s.earmarks.byGroup[e.Group] = append(s.earmarks.byGroup[e.Group], e)
		if e.Bytes > 0 {
			s.earmarks.needed[e.Node.Machine()] = true
		}
	}
	s.reviewEarmarked()
	for _, e := range slices.Concat(before, all) {
		if w := s.groups[e.Group]; w != nil {
			s.agenda.touch(w)
		}
	}
	for _, id := range s.reserved.groups() { // The members of a placement group are not named.
		s.Changed(id)
	}
}

// spares leaves each machine a sixteenth of its room at least, so that small queues keep a floor.
func spares(all []meta.Earmark) map[ident.Machine]int64 {
	sums, spare := map[ident.Machine]int64{}, map[ident.Machine]int64{}
	for _, e := range all {
		sums[e.Node.Machine()] += e.Bytes
	}
	for _, e := range all {
		if m := e.Node.Machine(); e.RoomBytes > 0 {
			spare[m] = max(e.RoomBytes-sums[m], e.RoomBytes/16)
		}
	}
	return spare
}

func (s *Steward) reviewEarmarked() {
	s.keepEarmarked(slices.Collect(maps.Keys(s.earmarks.byGroup))...)
}

// keepEarmarked books what has yet to happen on this node, after some groups have changed.
func (s *Steward) keepEarmarked(changed ...ident.Group) {
	e := &s.earmarks
	for _, id := range changed {
		bytes := s.yetToGain(id)
		e.bookedBytes += bytes - e.booked[id]
		e.booked[id] = bytes
	}
	s.reserved.ledger.Earmark(e.bookedBytes)
}

// yetToGain is negative for a copy that is to leave. One that has left frees its room at once,
// and not at the next plan, so from then on it no longer offsets one that is to come.
func (s *Steward) yetToGain(id ident.Group) (bytes int64) {
	for _, e := range s.earmarks.byGroup[id] {
		if e.Node != s.mesh.Self() {
			continue
		}
		switch g := s.host.Replica(id); {
		case id == 0, g == nil && e.Bytes > 0, g != nil && e.Bytes < 0:
			bytes += e.Bytes
		case g != nil && g.Leader() == 0: // Otherwise its leader reserves the rest.
			bytes += max(g.MissingBytes(), e.Bytes-g.Bytes())
		}
	}
	return bytes
}

// earmarked returns the bytes that are kept for a queue's copy on each node that is to get one.
func (e *earmarks) earmarked(record *meta.Queue) (arrivals []arrival) {
	for _, mark := range e.byGroup[record.PlacedAs()] {
		if mark.Bytes > 0 {
			arrivals = append(arrivals, arrival{mark.Node, mark.Bytes})
		}
	}
	return arrivals
}
