package steward

import (
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/raft/member"
)

// A plan reaches all nodes at once, and may concern many thousands of small copies that are awake. Most will board a shelf for the move,
// and never need their new records. So those are put off, which to the copies is as if the feed were late.
//
//   - A follower in good standing gets its record when it is next looked at.
//   - Of a placement group's idle leaders, only the first gets it, as their pilot. It waits in line for all of them, and takes them
//     along if it can. The rest are looked at once it waits no more. Like seats, they reserve no room until they get a message.

// deferrals has the pilots, by placement group.
type deferrals struct {
	steward *Steward
	pilots  map[ident.Group]*group
}

// putsOff reports whether a copy can do without its placement group's new placement for now, and notes that it lacks it.
func (d *deferrals) putsOff(w *group, like *meta.Queue) bool {
	s, placement := d.steward, like.Shared.Group
	g := s.host.Replica(w.id)
	isOrdinary := g != nil && w.record.IsGrouped() && w.record.Shared.Group == placement && member.Era(w.record.Revision) == member.Era(like.Revision)
	if !isOrdinary || !like.IsHeldBy(s.mesh.Self()) || g.Bytes() >= lightBytes {
		return false
	}
	if !g.Leading() {
		w.hasOldRecord = w.hasOldRecord || w.hasNoNews(g) && g.Leader() != 0
		return w.hasOldRecord
	}
	pilot := d.pilots[placement]
	switch isAtRest := !w.queued && !w.admitted && w.reason == 0 && s.shelver.isIdleForMove(g); {
	case !isAtRest || like.Settled == like.Generation || w == pilot:
		return false
	case pilot == nil:
		d.pilots[placement], w.pilots = w, placement
		s.agenda.awaitTurn(w)
		return false
	case !w.hasOldRecord:
		w.hasOldRecord, pilot.passengers = true, append(pilot.passengers, w)
	}
	return true
}

// catchUp gives a copy the record that was put off, if any.
func (d *deferrals) catchUp(w *group) {
	if w.hasOldRecord {
		w.hasOldRecord = false
		if !d.steward.IsAboard(w.id) {
			d.steward.pullRecord(w)
		}
	}
}

// hurry gives a passenger that is about to grow its new placement at once, since its targets must reserve the room. The rest follows in this turn.
func (d *deferrals) hurry(w *group) {
	if s := d.steward; w.hasOldRecord {
		s.takeRecord(w, s.Record(w.id))
		w.hasOldRecord = true
		s.agenda.touch(w)
	}
}

// review follows each look at a group, and lets a pilot's passengers go if it does not wait in line.
func (d *deferrals) review(w *group) {
	if w.pilots == 0 || w.queued {
		return
	}
	for _, passenger := range w.passengers {
		if passenger.hasOldRecord {
			d.steward.agenda.awaitTurn(passenger)
		}
	}
	delete(d.pilots, w.pilots)
	w.pilots, w.passengers = 0, nil
}
