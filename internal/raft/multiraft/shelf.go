package multiraft

import (
	"iter"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/raft/cold"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/multiraft/seat"
	"github.com/drover-mq/drover/internal/raft/rejoin"
	"github.com/drover-mq/drover/internal/raft/wal"
)

// A shelf's log begins at this index and this term, which stand for each seat's own.
const shelfIndex, shelfTerm = 2, 2

// Shelf is one node's copy of a shelf: an ordinary Replica that stands for up to seat.Max idle copies with the same members.
// While a copy has a seat, it is defined as follows.
//
//	log    the seat's snapshot, and then the shelf's entries, with the seat's index and term added
//	term   the shelf's, with the seat's added
//	vote, commit index, role, members and doubt   the shelf's
//
// So each step of the shelf is that step of every copy aboard. A copy wakes by having that definition written out, which
// needs no other node (waking.go). Seen from one queue, any run is a run of ordinary Raft in which some messages were lost.
// docs/internals/shelves.md has the five rules that keep it so.
type Shelf struct {
	replica *Replica
	shelfState
	keeper     Keeper
	slot       uint32 // in Shelves.slots
	storedMark []byte

	// aboard are the seats that are taken on this node. Invariant: it never gains one.
	aboard                seat.Set
	bodyBytes, blockBytes int64 // of those
	stateBytes            int64 // likewise
	// unfilled are those of them that lack cold blocks: see seatfiles.go.
	unfilled      seat.Set
	unfilledBytes int64

	// seatless are the members whose answers in the present round of questions name no seat: see reviewSeatless.
	seatless []member.Member
	held     map[heldQuestion][]byte

	erased       seat.Set // in this run
	isDissolving bool
}

// shelfState is what a shelf replicates.
type shelfState struct {
	table *seat.Table
	// history has every entry that was applied. They are only changes of members, and the empty entries of new leaders.
	history []raftpb.Entry
}

func (st shelfState) encode() []byte {
	b := wire.Count(make([]byte, 0, 48*len(st.history)+len(st.table.Encoded())+2), len(st.history))
	for _, e := range st.history {
		b = wire.Bytes(wire.Uint(b, e.Term), e.Data)
	}
	return append(b, st.table.Encoded()...)
}

// decodeShelf takes the state of a shelf that has applied its log up to an entry.
func decodeShelf(state []byte, applied rejoin.EntryID) (st shelfState, err error) {
	in, last := wire.NewReader(state), rejoin.EntryID{Index: shelfIndex, Term: shelfTerm}
	for range in.Count() {
		e := raftpb.Entry{Index: last.Index + 1, Term: in.Uint(), Data: slices.Clone(in.Bytes())}
		if len(e.Data) > 0 {
			e.Type = raftpb.EntryConfChange
		}
		if e.Term < last.Term {
			in.Fail()
		}
		st.history, last = append(st.history, e), rejoin.EntryID{Index: e.Index, Term: e.Term}
	}
	if in.Err() != nil || last != applied {
		return st, wire.ErrMalformed
	}
	st.table, err = seat.Decode(in.Take(in.Len()))
	return st, err
}

// shelfMachine is a Shelf as its Replica sees it.
type shelfMachine struct{ *Shelf }

func (shelfMachine) Apply(uint64, []byte) {}
func (shelfMachine) LiveBytes() int64     { return 0 }
func (m shelfMachine) Restore(state any)  { m.shelfState = state.(shelfState) }
func (m shelfMachine) LeaderChanged()     { m.keeper.LeaderChanged() }
func (m shelfMachine) Mark() []byte       { return m.keeper.Mark() }
func (m shelfMachine) Resume(mark []byte) { m.storedMark = slices.Clone(mark) }
func (m shelfMachine) Close()             { m.keeper.Close() }

func (m shelfMachine) Snapshot() (int, func() ([]byte, []uint64, cold.Set)) {
	state := m.shelfState
	return len(state.table.Encoded()), func() ([]byte, []uint64, cold.Set) { return state.encode(), nil, nil }
}

// applied takes each entry that the replica applies.
func (s *Shelf) applied(e raftpb.Entry) {
	e.Data = slices.Clone(e.Data)
	s.history = append(s.history, e)
}

// Replica returns the one that runs the shelf.
func (s *Shelf) Replica() *Replica { return s.replica }

// GroupID names the shelf.
func (s *Shelf) GroupID() ident.Group { return s.replica.id }

// Config is that of every seat.
func (s *Shelf) Config() member.Config { return s.replica.Config() }

// Term is the shelf's own.
func (s *Shelf) Term() uint64 { return s.replica.Term() }

// Leading is as in Replica, for every seat.
func (s *Shelf) Leading() bool { return s.replica.leading }

// Leader is as in Replica, for every seat.
func (s *Shelf) Leader() ident.Node { return s.replica.leader }

// Poke is as in Replica.
func (s *Shelf) Poke() { s.replica.Poke() }

// Hasten is as in Replica.
func (s *Shelf) Hasten(clientWaits bool) { s.replica.Hasten(clientWaits) }

// StoredMark is that of the last checkpoint that was restored. See Timekeeper.
func (s *Shelf) StoredMark() []byte { return s.storedMark }

// Tag is what the shelf was formed with.
func (s *Shelf) Tag() seat.Tag { return s.table.Tag }

// Len counts the seats that are taken.
func (s *Shelf) Len() int { return s.aboard.Len() }

// copies is how many queues' copies a replica stands for.
func (r *Replica) copies() int {
	if r.shelf != nil {
		return r.shelf.Len()
	}
	return 1
}

// Aboard yields the seats that are still taken when their turn comes, and their groups.
func (s *Shelf) Aboard() iter.Seq2[int, ident.Group] {
	return func(yield func(int, ident.Group) bool) {
		for i := range s.aboard.All() {
			if s.aboard.Has(i) && !yield(i, s.table.Group(i)) {
				return
			}
		}
	}
}

// SeatNote is what the machine left in a seat.
func (s *Shelf) SeatNote(i int) []byte { return s.table.Seat(i).Note }

// SeatVHost is that of its queue.
func (s *Shelf) SeatVHost(i int) string { return s.table.Seat(i).VHost }

// SeatState is the machine's snapshot.
func (s *Shelf) SeatState(i int) []byte { return s.table.Seat(i).State }

// FetchSeat is Replica.Fetch for the entries that a seat's state refers to.
func (s *Shelf) FetchSeat(i int, indexes []uint64, maxBytes int, done func(data [][]byte, err error)) {
	if stream := s.replica.host.log.Stream(s.table.Group(i)); stream != nil {
		stream.Fetch(indexes, maxBytes, done)
	} else {
		done(nil, wal.ErrGone)
	}
}

// SeatFigures is what the owner left in a seat.
func (s *Shelf) SeatFigures(i int) []byte {
	_, _, figures := s.table.Head(i)
	return figures
}

// SeatTerm is the present term of a seat's copy.
func (s *Shelf) SeatTerm(i int) uint64 { return s.offset(i).term(s.replica.hard.Term) }

// SeatIndex returns the index that an entry of the shelf has in the log of a seat's copy.
func (s *Shelf) SeatIndex(i int, index uint64) uint64 { return s.offset(i).index(index) }

// SeatLabel is that of a seat's copy.
func (s *Shelf) SeatLabel(i int) Label { return labelOf(s.table.Seat(i)) }

func labelOf(st seat.Seat) Label { return Label{st.VHost, string(st.Name), st.Declaration} }

// offset turns the shelf's indexes and terms into those of one copy. It is where that copy's log ended when the shelf was formed.
type offset rejoin.EntryID

func (s *Shelf) offset(i int) offset {
	index, term, _ := s.table.Head(i)
	return offset{Index: index, Term: term}
}

func (o offset) index(index uint64) uint64 { return max(index, shelfIndex) - shelfIndex + o.Index }
func (o offset) term(term uint64) uint64   { return max(term, shelfTerm) - shelfTerm + o.Term }

func (o offset) entry(e raftpb.Entry) raftpb.Entry {
	e.Index, e.Term = o.index(e.Index), o.term(e.Term)
	return e
}

// current returns a seat as of the last entry that the shelf has applied, with the terms of the entries since it was formed.
func (st shelfState) current(i int) (now seat.Seat, terms wal.Terms) {
	now = st.table.Seat(i)
	o, hash := offset{Index: now.Index, Term: now.Term}, lineage{hash: now.Hash}
	terms = terms.Then(now.Index, now.Term)
	for _, e := range st.history {
		e = o.entry(e)
		_ = hash.extend(rejoin.EntryID{Index: now.Index, Term: now.Term}, &e) // It expects no hash.
		now.Index, now.Term, terms = e.Index, e.Term, terms.Then(e.Index, e.Term)
	}
	now.Hash = hash.hash
	return now, terms
}

// snapshotOf returns the copy that a seat stands for, as of the last entry that the shelf has applied. Its state is not yet decoded.
func (s *Shelf) snapshotOf(i int) decoded {
	r := s.replica
	return s.snapshotWith(i, image{prior: r.members.prior, config: r.members.config, filling: r.fill.spell != nil, mark: s.keeper.SeatMark(i), manifest: s.manifestOf(i)})
}

// snapshotWith completes an image that has what the table and the history do not say.
func (st shelfState) snapshotWith(i int, im image) decoded {
	now, terms := st.current(i)
	im.label, im.lineage, im.respilledAt, im.state = labelOf(now), lineage{hash: now.Hash}, now.RespilledAt, now.State
	return decoded{Snapshot: wal.Snapshot{Checkpoint: wal.Checkpoint{Index: now.Index, Term: now.Term, State: im.encode(), Live: now.Live()}, Terms: terms}, image: im}
}

// take gives a new shelf its seats. The caller stores them.
func (s *Shelf) take(seats seat.Set) {
	s.aboard, s.stateBytes = seats, s.stateBytesOf(seats)
	s.bodyBytes, s.blockBytes = s.bodyBytesOf(seats), s.blockBytesOf(seats)
	s.replica.host.shelves.add(s)
	s.openFiles()
}

// vacate takes some seats off the shelf. The caller has seen to their copies, within the same batch of the log.
func (s *Shelf) vacate(seats seat.Set) {
	s.aboard, s.bodyBytes = s.aboard.Minus(seats), s.bodyBytes-s.bodyBytesOf(seats)
	s.blockBytes, s.stateBytes = s.blockBytes-s.blockBytesOf(seats), s.stateBytes-s.stateBytesOf(seats)
	s.awaitNoMore(seats)
	s.replica.host.shelves.forgetSeats(s, seats)
	s.store()
}

func (s *Shelf) bodyBytesOf(seats seat.Set) (bytes int64) {
	for i := range s.withBodies(seats).All() {
		bytes += s.table.Seat(i).BodyBytes
	}
	return bytes
}

func (s *Shelf) stateBytesOf(seats seat.Set) (bytes int64) {
	for i := range seats.All() {
		bytes += int64(len(s.SeatState(i)))
	}
	return bytes
}

func (s *Shelf) withBodies(seats seat.Set) seat.Set {
	return seats.Minus(seats.Minus(s.table.Bodied()))
}

// store tells the log which groups are aboard.
func (s *Shelf) store() {
	s.replica.stream.SetSeats(s.groupsOf(s.aboard), s.groupsOf(s.withBodies(s.aboard)))
}

func (s *Shelf) groupsOf(seats seat.Set) []uint64 {
	groups := make([]uint64, 0, seats.Len())
	for i := range seats.All() {
		groups = append(groups, uint64(s.table.Group(i)))
	}
	return groups
}

// eraseSeats deletes some copies, each behind a tombstone. The caller has committed proof for them.
func (s *Shelf) eraseSeats(seats seat.Set) {
	h := s.replica.host
	h.log.Atomically(seats.Len()*wal.SeatBytes, func() {
		for i := range seats.All() {
			h.log.EraseReplica(s.table.Group(i), s.replica.replica)
			s.erased.Add(i)
		}
		s.vacate(seats)
	})
	s.eraseFiles(seats)
	for i := range seats.All() {
		h.opts.OnSeat(s.replica.id, s.table.Group(i))
	}
}

// closeIfEmpty drops a shelf that has no seat left. It needs no tombstone, since it holds no promise but those of its seats.
func (s *Shelf) closeIfEmpty() {
	if r := s.replica; s.aboard.IsEmpty() && r.host.groups[r.id] == r {
		r.host.Erase(r.id)
	}
}

// StoredSeat describes a seat in the log of a stopped node.
type StoredSeat struct {
	Stored
	// Checkpoint is what its copy would have written at the shelf's last.
	Checkpoint wal.Checkpoint
	Figures    []byte
	// HasStream says that the log also has a stream for the group, with its bodies.
	HasStream bool
}

// StoredSeats reads the seats that are taken on a shelf, without running it.
func StoredSeats(stream *wal.Stream) ([]StoredSeat, error) {
	shelf, err := Describe(stream)
	if err != nil {
		return nil, err
	}
	c, err := stream.ReadCheckpoint()
	if err != nil {
		return nil, err
	}
	im, _ := decodeImage(c.State) // Describe has read it.
	state, err := decodeShelf(im.state, rejoin.EntryID{Index: c.Index, Term: c.Term})
	if err != nil {
		return nil, err
	}
	var seats []StoredSeat
	for i := range storedSet(stream, state.table).All() {
		st := state.table.Seat(i)
		commit := offset{Index: st.Index}.index(shelf.Commit)
		own := state.snapshotWith(i, image{prior: im.prior, config: im.config, filling: im.filling, manifest: manifestAtStart(st, im.filling)})
		seats = append(seats, StoredSeat{Stored{st.Group, shelf.Replica, labelOf(st), shelf.Config, commit}, own.Checkpoint, st.Figures, len(st.Bodies)+len(st.Blocks) > 0})
	}
	return seats, nil
}

// storedSet returns the seats that a shelf's stream has as taken.
func storedSet(stream *wal.Stream, table *seat.Table) (seats seat.Set) {
	groups, _ := stream.Seats()
	for _, g := range groups {
		if i, found := table.Find(ident.Group(g)); found {
			seats.Add(i)
		}
	}
	return seats
}
