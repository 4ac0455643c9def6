package multiraft

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/trust"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/raft/cold"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/multiraft/seat"
	"github.com/drover-mq/drover/internal/raft/rejoin"
	"github.com/drover-mq/drover/internal/raft/wal"
)

// A leader forms a shelf from its own copies, and offers it to the other members as a snapshot. No entry is needed: to board
// changes how a node stores a copy, and not what the copy is. Shelves merge in the same way, since a seat is a copy too.

const (
	// seatStateBytesMax bounds what a seat keeps in memory.
	seatStateBytesMax = 2 << 10
	// While memory is short a seat may be larger, since the copy takes many times as much. shelfStateBytesMax keeps its shelf small.
	crowdedStateBytesMax = 16 << 10
	shelfStateBytesMax   = seat.Max * seatStateBytesMax
	// A seat's bodies stay on disk, and travel with the offer to a new member. These bound them for a seat, and for a shelf.
	seatBodyBytesMax  = 128 << 10
	shelfBodyBytesMax = 2 << 20
	// historyMax is the number of entries at which a shelf is worth forming anew. Each adds to the cost of a wake.
	historyMax = 48
)

// isAtRest reports whether a copy is whole and in good standing, and has applied and answered all of a log that ends in its
// present term. A group that an operator has recovered never is, which keeps eras off shelves.
func isAtRest(r *Replica) bool {
	owesAnswers := slices.ContainsFunc(r.writer.unsynced, func(responses []raftpb.Message) bool { return len(responses) > 0 })
	if r.dirty || owesAnswers || r.loader.loads != nil || r.history.settingAside || r.id == ident.MetaGroup || r.Status() != rejoin.Active {
		return false
	}
	isWhole := r.fill.spell == nil && !r.stream.HasHoles() && hasSettledFiles(r)
	isApplied := r.applied == r.LastIndex() && r.appliedTerm == r.hard.Term && r.lineage.expected.applied.Index <= r.applied
	return isWhole && isApplied && member.Era(r.hard.Term) == 0 && !r.node.Caretaking()
}

// leadsAtRest also requires that all members vote, and that each has the whole log or is out of reach.
func leadsAtRest(r *Replica) bool {
	mesh := r.host.mesh
	if !r.leading || !isAtRest(r) || r.lead.changing || r.Config().Voters() < len(r.Config().Members) || mesh.Windows.Full(mesh.Self()) {
		return false
	}
	return !slices.ContainsFunc(r.members.remotes, func(f *remote) bool {
		hasAll := r.members.present(f) && f.caughtUp() && f.match == r.applied && f.offer == nil && !f.missing && !mesh.Windows.Full(f.Node)
		return f.lost || r.members.reachable(f) && !hasAll
	})
}

// IdleFor is how long a copy has applied nothing.
func IdleFor(r *Replica) time.Duration { return r.host.loop.Now() - r.appliedAt }

// MayBoard reports whether a copy leads a small group that could be put on a shelf now.
func MayBoard(r *Replica) bool {
	m, isBoarder := r.machine.(Boarder)
	isSmall := r.checkpoints.liveBytes-r.cold.Bytes() <= seatBodyBytesMax && r.cold.Bytes() <= seatBlockBytesMax
	return isBoarder && isSmall && leadsAtRest(r) && m.MayBoard()
}

// MayMerge reports whether the seats could pass to a new shelf now. A member that is away, and has this shelf, would have to
// wake them all when it returned.
func (s *Shelf) MayMerge() bool {
	r := s.replica
	hasItAway := func(f *remote) bool { return !r.members.reachable(f) && !f.missing }
	return !s.isDissolving && leadsAtRest(r) && !slices.ContainsFunc(r.members.remotes, hasItAway) && s.keeper.MayMerge()
}

// IsWorn reports whether the shelf would be much smaller, or quicker to wake from, if it were formed anew.
func (s *Shelf) IsWorn() bool { return 2*s.Len() < s.table.Len() || len(s.history) > historyMax }

// Load is what some seats ask of a shelf.
type Load struct {
	Seats int
	// BodyBytes are in the log, and BlockBytes in cold files.
	BodyBytes, BlockBytes int64
	// StateBytes is zero for a copy, whose state has yet to be encoded.
	StateBytes int64
}

// Plus returns the sum of two.
func (l Load) Plus(o Load) Load {
	return Load{l.Seats + o.Seats, l.BodyBytes + o.BodyBytes, l.BlockBytes + o.BlockBytes, l.StateBytes + o.StateBytes}
}

// Fits reports whether one shelf can take it.
func (l Load) Fits() bool {
	return l.Seats <= seat.Max && l.BodyBytes <= shelfBodyBytesMax && l.BlockBytes <= shelfBlockBytesMax && l.StateBytes <= shelfStateBytesMax
}

// Load is that of the seats that are taken.
func (s *Shelf) Load() Load { return Load{s.Len(), s.bodyBytes, s.blockBytes, s.stateBytes} }

// LoadOf is roughly that of a copy's seat.
func LoadOf(r *Replica) Load {
	const headersOneIn = 8
	bodyBytes := max(r.checkpoints.liveBytes-r.cold.Bytes(), 0)
	return Load{1, bodyBytes + bodyBytes/headersOneIn, r.cold.Bytes(), 0}
}

// Form makes a shelf of the seats of some shelves that MayMerge, and of some copies that MayBoard. All are
// Alike. It passes over those that do not fit, and returns nil if that leaves nothing worth doing.
// figures returns what the owner wants to be kept in a copy's seat.
func (ss *Shelves) Form(tag seat.Tag, shelves []*Shelf, copies []*Replica, figures func(*Replica) []byte) *Shelf {
	var f forming
	for _, s := range shelves {
		f.addShelf(s)
	}
	for _, r := range copies {
		f.addCopy(r, figures)
	}
	if f.pilot == nil {
		return nil
	}
	slices.SortFunc(f.seats, func(a, b seat.Seat) int { return cmp.Compare(a.Group, b.Group) })
	return ss.found(tag, f.seats, f.pilot.replica, f.pilot.members.prior, f.pilot.Config(), false)
}

// found makes a shelf that this node leads, as it does or may lead each of the seats.
func (ss *Shelves) found(tag seat.Tag, seats []seat.Seat, self ident.Replica, prior, config member.Config, areNew bool) *Shelf {
	table, err := seat.Decode(seat.Encode(tag, seats))
	if err != nil {
		panic(err)
	}
	h, state := ss.host, shelfState{table: table}
	im := image{label: Label{Name: "a set of idle queues", VHost: seats[0].VHost}, prior: prior, config: config, mark: h.opts.NewShelfMark(), state: state.encode()}
	id := ident.FirstShelf | ident.Group(h.loop.Rand().Uint64())
	o := &offered{
		envelope: envelope{kindSnapshot, id, self, self, shelfTerm, h.mesh.Self()}, seats: table.All(),
		decoded: decoded{Snapshot: wal.Snapshot{Checkpoint: wal.Checkpoint{Index: shelfIndex, Term: shelfTerm}}, image: im, state: state},
	}
	b := boarders{held: o.seats}
	if areNew {
		b = boarders{fresh: o.seats}
	}
	s := ss.create(o, b)
	beginLeading(s.replica, true)
	return s
}

// Alike reports whether two replicas could share a shelf. One that rejoins goes by the configuration before the last, too.
func Alike(a, b *Replica) bool {
	return a.replica == b.replica && a.members.config.Equal(b.members.config) && a.members.prior.Equal(b.members.prior)
}

// forming gathers the seats of a new shelf.
type forming struct {
	pilot *Replica // any of those that it stands for
	seats []seat.Seat
	load  Load
}

func (f *forming) mustBeAlike(r *Replica) {
	if f.pilot != nil && !Alike(f.pilot, r) {
		panic(fmt.Sprintf("groups %d and %d cannot share a shelf", f.pilot.id, r.id))
	}
}

func (f *forming) addShelf(s *Shelf) {
	if f.mustBeAlike(s.replica); !f.load.Plus(s.Load()).Fits() {
		return
	}
	for i := range s.Aboard() {
		now, _ := s.current(i)
		now.Note = s.keeper.SeatNote(i)
		f.seats = append(f.seats, now)
	}
	f.pilot, f.load = s.replica, f.load.Plus(s.Load())
}

func (f *forming) addCopy(r *Replica, figures func(*Replica) []byte) {
	f.mustBeAlike(r)
	most := seatStateBytesMax
	if isCrowded := r.host.opts.IsCrowded; isCrowded != nil && isCrowded() {
		most = crowdedStateBytesMax
	}
	roughBytes, encode := r.machine.Snapshot()
	if roughBytes > 4*most {
		return
	}
	state, live, blocks := encode()
	if len(state) > most || !r.cold.Holds(blocks) {
		return
	}
	st := seat.Seat{
		Group: r.id, Index: r.applied, Term: r.appliedTerm, Hash: r.lineage.hash, RespilledAt: r.checkpoints.respilledAt, Figures: figures(r), State: state,
		VHost: r.label.VHost, Declaration: r.label.Declaration, Name: []byte(r.label.Name), Blocks: blocks.Encode(), BlockBytes: blocks.DiskBytes(),
	}
	if len(live) > 0 {
		live = slices.Compact(live)
		st.Bodies, st.BodyBytes = wire.Ascending(nil, live), r.stream.BytesOf(live)
	}
	if load := f.load.Plus(Load{1, st.BodyBytes, st.BlockBytes, int64(len(state))}); st.BodyBytes <= offeredBytesMax && load.Fits() {
		st.Note = r.machine.(Boarder).SeatNote()
		f.pilot, f.seats, f.load = r, append(f.seats, st), load
	}
}

// considerOffer makes this node's copy of a shelf, with the seats that may board here. It returns nil if none may.
//
// To a copy that the node has, the offer is a snapshot from a leader. Any other seat boards only as a new copy would be made.
// The seats share one doubt from then on, so they must have the same.
func (ss *Shelves) considerOffer(o *offered) *Replica {
	h, table := ss.host, o.state.(shelfState).table
	var b boarders
	for i := range o.seats.Minus(o.seats.Minus(table.All())).All() {
		switch id := table.Group(i); {
		case !h.Has(id):
			if o.to > h.log.Erased(id) && h.decoding[id] == nil && h.evidence.disk.Of(id).Level == trust.Sound && o.bringsBodies(i) {
				b.fresh.Add(i)
			}
		case b.doubt.Level == trust.Sound && ss.isAtStartOf(o, i):
			b.held.Add(i)
		case ss.isBehind(o, i) && (b.held.IsEmpty() || b.doubt.Equal(h.evidence.disk.Of(id))):
			b.held.Add(i)
			b.doubt = h.evidence.disk.Of(id)
		}
	}
	self, _ := o.image.config.Find(o.to)
	switch onCreation := h.evidence.disk.OnCreation(self.AddedIn); {
	case b.held.IsEmpty():
		b.doubt = onCreation
	case b.doubt.Equal(onCreation):
		b.fresh = b.fresh.Minus(table.Filed()) // Those would have the shelf filling.
	default:
		b.fresh = seat.Set{}
	}
	if !b.all().IsEmpty() {
		return ss.create(o, b).replica
	}
	gone := o.reply(kindGone, o.term)
	h.send(gone, h.begin(gone))
	return nil
}

// boarders are the seats of a new shelf on one node. Those that are held take the place of copies that it has.
type boarders struct {
	held, fresh seat.Set
	doubt       trust.Doubt
}

func (b *boarders) all() seat.Set { return b.held.Plus(b.fresh) }

func (o *offered) bringsBodies(i int) bool {
	st := o.state.(shelfState).table.Seat(i)
	return len(o.bodies[i]) == len(st.Live())
}

// isAtStartOf is matches for a seat of the offer. It starts no copy that can do without.
func (ss *Shelves) isAtStartOf(o *offered, i int) bool {
	st := o.state.(shelfState).table.Seat(i)
	if r := ss.host.groups[st.Group]; r != nil && r.unstarted && ss.isBehind(o, i) {
		return false
	}
	return ss.matches(o, &st)
}

// isBehind reports whether a seat may replace this node's copy, as a snapshot would. The copy's log ends no later than the seat's, its term
// is no higher than that of the seat's last entry, which so stands in for any vote, and the offer has all the bodies.
// That is how a member that was away catches up without waking anything.
func (ss *Shelves) isBehind(o *offered, i int) bool {
	h, state := ss.host, o.state.(shelfState)
	index, term, _ := state.table.Head(i)
	id, off := state.table.Group(i), offset{Index: index, Term: term}
	end := rejoin.EntryID{Index: off.index(o.Index), Term: off.term(o.Term)}
	if filed := state.table.Filed(); filed.Has(i) || !o.bringsBodies(i) {
		return false
	}
	if old, j := ss.Seat(id); old != nil && old.SeatIndex(j, old.replica.LastIndex()) < index {
		old.WakeSeat(j) // It has left that shelf on the other members.
	}
	r := h.groups[id]
	if r == nil || r.replica != o.to || r.stopped() {
		return false
	}
	if r.lead != nil && r.hard.Term < end.Term {
		r.raft().RaiseTerm(end.Term)
		r.touch()
	}
	if r.dirty {
		r.process()
	}
	_, isBoarder := r.machine.(Boarder)
	isBusy := h.groups[id] != r || r.stopped() || r.lead != nil || r.loader.loads != nil || r.history.settingAside || h.decoding[id] != nil
	if !isBoarder || isBusy || h.evidence.disk.Diverged(id) || r.history.mayBeOfOther() || r.Salvages() > 0 {
		return false
	}
	if r.hard.Term > end.Term || r.LastIndex() > end.Index {
		return false
	}
	if r.applied < end.Index {
		return true
	}
	now, _ := state.current(i)
	return r.lineage.hash == now.Hash
}

// matches reports whether this node's copy of a group, which may be a seat of another shelf, is at rest where a seat begins.
func (ss *Shelves) matches(o *offered, st *seat.Seat) bool {
	r, last := ss.host.groups[st.Group], rejoin.EntryID{Index: st.Index, Term: st.Term}
	old, i := ss.Seat(st.Group)
	if old != nil {
		r = old.replica
		off := old.offset(i)
		if st.Index < off.Index || st.Term < off.Term {
			return false
		}
		last = rejoin.EntryID{Index: st.Index - off.Index + shelfIndex, Term: st.Term - off.Term + shelfTerm}
	}
	if r.replica != o.to {
		return false
	}
	if r.startNow(); r.dirty {
		r.process()
	}
	if r.Status() == rejoin.Active && r.lead == nil && r.hard.Term == last.Term && r.hard.Commit < last.Index && r.holds(last) {
		if old != nil {
			old.wake(old.aboard.Minus(o.seatsAt(old, last))) // The offer says nothing of the others' entry.
		}
		r.node.Follow(ident.Replica(r.soft.Lead), last.Term, last.Index) // The offer says that it is committed.
		r.process()
	}
	if r.lead != nil || !isAtRest(r) || r.lastApplied() != last {
		return false
	}
	if old == nil {
		_, isBoarder := r.machine.(Boarder)
		return isBoarder && r.lineage.hash == st.Hash && r.cold.Holds(cold.DecodeSet(st.Blocks))
	}
	now, _ := old.current(i)
	return now.Hash == st.Hash && bytes.Equal(now.Blocks, st.Blocks)
}

// seatsAt returns those seats of an earlier shelf that the offer names, and that begin at one entry of that shelf.
func (o *offered) seatsAt(old *Shelf, last rejoin.EntryID) (seats seat.Set) {
	table := o.state.(shelfState).table
	for i := range old.aboard.All() {
		if at, found := table.Find(old.table.Group(i)); found && o.seats.Has(at) {
			index, term, _ := table.Head(at)
			if off := old.offset(i); index == off.index(last.Index) && term == off.term(last.Term) {
				seats.Add(i)
			}
		}
	}
	return seats
}

// create makes a shelf from an offer.
func (ss *Shelves) create(o *offered, b boarders) *Shelf {
	h, seats := ss.host, b.all()
	self, _ := o.image.config.Find(o.to)
	hard := raftpb.HardState{Term: o.term, Commit: o.Index}
	if !b.held.IsEmpty() || o.from == o.to {
		hard.Vote = uint64(o.from) // It has won that term, so no other vote in it matters.
	}
	var s *Shelf
	var vacated []*Shelf
	h.log.Atomically(2*len(o.image.state)+o.bodyBytes+seats.Len()*wal.SeatBytes, func() {
		if b.doubt.Level != trust.Sound {
			h.evidence.disk.AddToAll([]ident.Group{o.group}, b.doubt)
		}
		r := newReplica(h, h.log.Create(o.group, o.to))
		if filed := o.state.(shelfState).table.Filed(); b.fresh.Minus(filed) != b.fresh {
			r.fill.spell = &filling{}
		}
		r.install(o.decoded, hard, false)
		h.add(r)
		s = r.shelf
		vacated = s.takeOver(seats)
		s.storeBodies(o.bodies)
		s.store()
	})
	r := s.replica
	for i, id := range s.Aboard() {
		if old := h.groups[id]; old != nil {
			s.replace(old, i)
		} else if b.fresh.Has(i) {
			h.opts.OnSeat(r.id, id)
		}
	}
	for _, old := range vacated {
		old.closeIfEmpty()
	}
	if h.evidence.disk.Of(r.id).Level == trust.Sound { // Unlike a copy that has restarted, it has ignored no message.
		r.rejoin.Start(r.replica, h.mesh.Self(), trust.Sound)
		r.rejoin.testify()
	} else {
		h.evidence.applyWaivers(r, self.AddedIn)
	}
	r.writer.unhurried, r.election.heardLeader = true, true
	r.writer.afterSync(nil, true)
	r.changed()
	return s
}

// takeOver gives a new shelf its seats, and takes them off the shelves that had them. It returns those.
func (s *Shelf) takeOver(seats seat.Set) (olds []*Shelf) {
	var leaving []seat.Set
	for i := range seats.All() {
		if old, j := s.replica.host.shelves.Seat(s.table.Group(i)); old != nil {
			if !slices.Contains(olds, old) {
				olds, leaving = append(olds, old), append(leaving, seat.Set{})
			}
			leaving[slices.Index(olds, old)].Add(j)
		}
	}
	s.take(seats)
	for i, old := range olds {
		old.vacate(leaving[i])
	}
	return olds
}

// storeBodies leaves each seat that has bodies with a stream that is a checkpoint of its copy, and holds those and no more.
func (s *Shelf) storeBodies(received map[int][][]byte) {
	h := s.replica.host
	for i := range s.withBodies(s.aboard).All() {
		if id := s.table.Group(i); h.log.Stream(id) == nil || h.groups[id] != nil { // Otherwise it was a seat already.
			s.storeSeat(i, received[i])
		}
	}
}

func (s *Shelf) storeSeat(i int, bodies [][]byte) {
	log, snapshot := s.replica.host.log, s.snapshotOf(i).Snapshot
	stream := log.Stream(s.table.Group(i))
	if stream == nil {
		stream = log.Create(s.table.Group(i), s.replica.replica)
	}
	snapshot.Bodies = bodies
	stream.Install(snapshot, raftpb.HardState{Term: s.SeatTerm(i), Vote: s.replica.stream.HardState().Vote, Commit: snapshot.Index})
}

// replace drops all of a copy that its seat now stands for.
func (s *Shelf) replace(r *Replica, i int) {
	h, bodied := r.host, s.table.Bodied()
	r.machine.(Boarder).Board(s.replica.id, i)
	r.stop(rejoin.Halted)
	if !bodied.Has(i) {
		r.stream.Forget()
	}
	if s.SeatCold(i) == nil {
		r.cold.Erase()
	}
	h.remove(r)
	delete(h.replays, r)
	if h.evidence.disk.Of(r.id).Level != trust.Sound && h.evidence.disk.Of(r.id).Equal(h.evidence.disk.Of(s.replica.id)) {
		h.evidence.clear(r.id) // The shelf has that doubt now.
	}
	r.members.set(member.Config{}, member.Config{})
	h.stats.Boardings++
}

// sendOffer sends a member a snapshot of the shelf, with the seats' bodies unless it is known to have them.
func (s *Shelf) sendOffer(f *remote, o *offer, snapshot wal.Snapshot) {
	send := func(bodies []byte) {
		if f.offer == o {
			s.replica.out.transmitOffer(f, func(b []byte) []byte { return append(snapshot.Append(b), bodies...) }, nil)
		}
	}
	if f.match > 0 && !f.hasForgotten {
		send(nil)
	} else {
		s.loadBodies(send)
	}
}

// loadBodies reads the bodies of all seats, and returns them as they follow a snapshot in an offer. A seat whose bodies
// are late or damaged goes without. It then cannot board a node that lacks them, and wakes.
func (s *Shelf) loadBodies(done func(encoded []byte)) {
	h, seats := s.replica.host, s.withBodies(s.aboard)
	for i := range seats.All() {
		if len(s.table.Seat(i).Bodies) == 0 {
			seats = seats.Minus(seat.Only(i))
		}
	}
	if seats.IsEmpty() {
		done(nil)
		return
	}
	encoded, unread := make([]byte, 0, s.bodyBytes), seats.Len()
	var timer *loop.Timer
	finish := func() {
		unread = -1
		timer.Stop()
		done(encoded)
	}
	timer = h.loop.After(inlineReadMax+s.replica.slack(), finish)
	for i := range seats.All() {
		st := s.table.Seat(i)
		h.log.Stream(st.Group).Fetch(st.Live(), 2*seatBodyBytesMax, func(bodies [][]byte, _ error) {
			if unread < 0 {
				return
			}
			encoded = wire.Count(wire.Count(encoded, i), len(bodies))
			for _, body := range bodies {
				encoded = wire.Bytes(encoded, body)
			}
			if unread--; unread == 0 {
				finish()
			}
		})
	}
}

// readBodies reverses loadBodies.
func readBodies(in *wire.Reader) map[int][][]byte {
	bodies := map[int][][]byte{}
	for in.Len() > 0 {
		i := int(in.Uint())
		for range in.Count() {
			bodies[i] = append(bodies[i], in.Bytes())
		}
	}
	return bodies
}
