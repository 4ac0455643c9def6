package controller

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/flat"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
	"github.com/drover-mq/drover/internal/raft/member"
)

// absorber takes one report, of a queue or of a shelf, into the rows of placement groups. The outcome is what onReport and fold
// would have given for each queue. What the report makes of a class is worked out once, so a seat costs little more than finding its row.
type absorber struct {
	rowEditor
	from   *node
	report *meta.Report

	// The last step that was worked out, and what it means.
	step    step
	meaning meaning
	// removals are for the seats whose copy on that node is proved to have been removed.
	removals []protocol.SeatRemoval
}

// step is all that decides which class a report leads to. The zero value is none.
type step struct {
	isKnown bool
	class   int32 // or unheardClass
	news    news
	offset  uint64 // see generationOffset
}

// meaning is what a report means for the queues of one step.
type meaning struct {
	known *view // their class before it
	// isRemoved says that the sender's copy is no longer a member.
	isRemoved, isNews, needsTrack bool
	// next is the class that it leads to, once that has been needed.
	next    int32
	hasNext bool
}

const (
	unheardClass = -1
	// needsTrack takes the place of the next class if a queue needs more than a row.
	needsTrack = -2
)

var noView view

func (tr *tracker) absorberOf(from *node, report *meta.Report) absorber {
	return absorber{rowEditor: rowEditor{tr: tr}, from: from, report: report}
}

// onShelf takes the report of a shelf. It returns the work in seats, of which one that needs a track counts as several.
func (tr *tracker) onShelf(n *node, shelf *meta.Report) (seats int) {
	const trackWeight = 16
	var others []meta.ListedSeat
	a := tr.absorberOf(n, shelf)
	for seat := range shelf.Seats.All {
		if seats++; n.missing != nil {
			n.missing.Delete(seat.Group)
		}
		if !a.take(seat) {
			others = append(others, seat)
		}
	}
	a.leaveGroup()
	if len(a.removals) > 0 {
		tr.publisher.tell(n.ID, func(u *protocol.Update) { u.RemovedSeats = append(u.RemovedSeats, a.removals...) })
	}
	for _, seat := range others {
		tr.onReport(n, new(shelf.OfSeat(seat)), n.missing != nil)
	}
	return seats + trackWeight*len(others)
}

// absorb takes the report of one queue, unless that calls for a track. It reports whether it has.
func (tr *tracker) absorb(n *node, report *meta.Report) bool {
	a := tr.absorberOf(n, report)
	isTaken := a.take(meta.ListedSeat{Group: report.Group, Revision: report.Revision})
	a.leaveGroup()
	return isTaken
}

func (a *absorber) leaveGroup() {
	if a.g != nil && len(a.touched) > 0 {
		a.finish()
		a.tr.settleGroup(a.g)
	}
	a.g, a.step = nil, step{}
}

// find returns a member's row. Only if that takes its record is that returned too, since reading one is a cache miss.
// A member that is unheard has unheardClass. There is nothing for a queue that has a track, or is in no group.
func (a *absorber) find(id ident.Group) (r flat.Item[row], q *meta.Queue, found bool) {
	if a.g != nil {
		if r, found = a.rows.Get(id); found {
			return r, nil, true
		}
	}
	if q = a.like(id); !q.IsGrouped() {
		return r, nil, false
	}
	if a.g == nil || a.g.record.Group != q.Shared.Group {
		a.leaveGroup()
		a.rowEditor = a.tr.editorOf(a.tr.groups.Get(q.Shared.Group))
		if r, found = a.rows.Get(id); found {
			return r, q, true
		}
	}
	r.Value = row{class: unheardClass, isUnattended: q.Unattended}
	return r, q, a.g.tracks.Get(id) == nil
}

// take reports whether it has taken what the report says of one queue. If not, it has changed nothing.
func (a *absorber) take(seat meta.ListedSeat) bool {
	id, report := seat.Group, a.report
	old, q, found := a.find(id)
	if !found {
		return false
	}
	s := step{isKnown: true, class: old.Value.class, news: newsIn(report, report.Term+seat.Term, old.Value.term, old.Value.version)}
	if s.class == unheardClass {
		s.offset = generationOffset(q)
	} else {
		s.offset = a.g.classes[s.class].offset
	}
	if s != a.step {
		a.step, a.meaning = s, a.meaningOf(s)
	}
	if a.meaning.needsTrack || a.meaning.isNews && !a.advance(q, &old, &seat) {
		return false
	}
	if a.meaning.isRemoved {
		a.remove(id, old.Value.version, s.offset, a.meaning.known.config)
	}
	return true
}

func (a *absorber) meaningOf(s step) meaning {
	known, report := &noView, a.report
	if s.class != unheardClass {
		known = a.g.classes[s.class].view
	}
	m := meaning{known: known, isRemoved: a.sender().isRemovedBy(known.config), isNews: report.Leaderless || known.isChangedBy(a.from.ID, report, s.news)}
	if m.isRemoved {
		m.needsTrack = !report.IsOfShelf() || s.news.isNewer
	} else {
		m.needsTrack = report.Replica != 0 && !a.g.record.IsHeldBy(a.from.ID)
	}
	m.needsTrack = m.needsTrack || report.Leading && !s.news.leads
	return m
}

func (a *absorber) sender() holder { return holder{a.from.ID, a.report.Replica} }

// advance gives a queue of the present step its next row, and reports whether a row is enough.
func (a *absorber) advance(q *meta.Queue, old *flat.Item[row], seat *meta.ListedSeat) bool {
	s, m := &a.step, &a.meaning
	lags := s.class == unheardClass && (a.report.Lags || seat.Revision < q.SettingsSince.Latest())
	if lags || a.needsAttention(old.Value, seat, s.offset) {
		return false
	}
	if !m.hasNext {
		m.next, m.hasNext = a.classAfter(*s), true
	}
	if m.next == needsTrack {
		return false
	}
	a.putRow(q, old, seat)
	return true
}

func (a *absorber) putRow(q *meta.Queue, old *flat.Item[row], seat *meta.ListedSeat) {
	next, n := *old, a.step.news
	if next.Value.class = a.meaning.next; n.isNewer {
		next.Value.version = a.report.Config.Version
	}
	switch {
	case n.leads && a.report.IsOfShelf():
		next.Value.term, next.Value.form, next.Bytes = a.report.Term+seat.Term, atRest, seat.Figures
		if a.report.BytesLeft > 0 {
			next.Value.form = inTransit
		}
	case n.leads:
		f := old.Value.form.read(old.Bytes)
		f.takeFromLeader(a.report, a.tr.loop.Now())
		next.Value.term = a.report.Term
		next.Value.form, next.Bytes = appendFigures(a.tr.scratch[:0], &f)
	}
	if old.Value.class == unheardClass {
		old = nil
	}
	a.put(seat.Group, q, old, next)
}

// needsAttention reports whether the queue has ended, or shows that its record lacks something.
func (a *absorber) needsAttention(old row, seat *meta.ListedSeat, offset uint64) bool {
	r, term := a.report, a.report.Term+seat.Term
	if r.Sealed || !r.Leading {
		return r.Sealed
	}
	if r.Outrun != 0 || r.Config.Generation > a.g.record.Generation+offset || r.Unattended != old.isUnattended {
		return true
	}
	if isOrdinary := !r.Closed && member.Era(term) == 0 && member.Era(r.Config.Version) == 0; isOrdinary {
		return false
	}
	q := a.tr.state.Queues.Like(seat.Group)
	return r.Closed && !q.Closed || beginsEra(q, term, r.Config.Version) != nil
}

// classAfter returns the class that the report leads to, or needsTrack.
func (a *absorber) classAfter(s step) int32 {
	before := class{view: new(a.tr.unheardView())}
	if s.class != unheardClass {
		before = a.g.classes[s.class]
	}
	v := *before.view
	v.shiftGeneration(s.offset)
	v.believe(a.from, a.report, s.news)
	v.shiftGeneration(-s.offset)
	if s.news.leads {
		v.term = 1
	}
	reporters := slices.DeleteFunc(slices.Clone(before.reporters), func(h holder) bool { return h.node == a.from.ID })
	if slices.ContainsFunc(reporters, func(h holder) bool { return h.isRemovedBy(v.config) }) {
		return needsTrack
	}
	switch own := a.sender(); {
	case own.isRemovedBy(v.config) && s.news.isNewer:
		return needsTrack
	case own.replica != 0 && !own.isRemovedBy(v.config):
		reporters = append(reporters, own)
	}
	next := a.tr.classFor(a.g, v, s.offset, reporters)
	a.tr.noteChange(before.view, a.g.classes[next].view)
	return next
}

// remove has the node told that a seat is no longer a member. The proof is as its class has it.
func (a *absorber) remove(id ident.Group, version, offset uint64, proof member.Config) {
	proof.Version, proof.Generation = version, proof.Generation+offset
	i := slices.IndexFunc(a.removals, func(other protocol.SeatRemoval) bool {
		c := other.Config
		return c.Version == proof.Version && c.Generation == proof.Generation && c.NextReplica == proof.NextReplica && slices.Equal(c.Members, proof.Members)
	})
	if i < 0 {
		i, a.removals = len(a.removals), append(a.removals, protocol.SeatRemoval{Shelf: a.report.Group, Config: proof})
	}
	a.removals[i].Seats = append(a.removals[i].Seats, id)
}
