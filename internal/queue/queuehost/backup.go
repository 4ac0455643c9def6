package queuehost

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/sched"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/raft/cold"
)

// This file answers `drover backup`. It keeps next to no data alive for it, so a read fails if its messages have
// moved or gone since the snapshot. Package backup then asks for a newer one.

const (
	// BackupItemsMax bounds the snapshots or the reads of a BackupQuestion, and BackupHeldMax its other lists.
	BackupItemsMax, BackupHeldMax = 256, 1024
	// BackupReadBytes bounds a cold read, and is when an answer takes no more reads.
	BackupReadBytes = 128 * cold.BlockBytes
	// BackupHoldMax bounds BackupQuestion.Hold.
	BackupHoldMax = time.Minute
	// backupSnapshotBytes is when an answer takes no more snapshots.
	backupSnapshotBytes = 2 << 20
)

// BackupQuestion is about queues that the asked node leads. Only one of its lists is set.
type BackupQuestion struct {
	// Snapshots are to have all that was confirmed before the question.
	Snapshots []ident.Group
	// Freeze has those queues' states kept for a while, under the number Frozen. That is far quicker than to send them.
	// Snapshots with that number then gives each of them once. If they are Marks, their leader need not lead any more.
	Freeze []ident.Group `cbor:",omitempty"`
	Frozen uint64        `cbor:",omitempty"`
	Marks  bool          `cbor:",omitempty"`
	// Hold keeps those queues from passing on dead letters, and from logging acks, for so long, or until they are in Release.
	Hold    time.Duration
	Release []ident.Group
	Reads   []BackupRead
	// Sums asks only for the checksum of each read.
	Sums bool `cbor:",omitempty"`
	// IsUrgent has the reads keep to no pace, since clients would be held again if their messages were freed first.
	IsUrgent bool `cbor:",omitempty"`
}

// BackupRead asks for a whole log entry or, if Entry is zero, for cold blocks. Term is that of the snapshot which refers to them.
type BackupRead struct {
	Group ident.Group
	Term  uint64
	cold.Piece
}

// BackupAnswer is empty if the node did not answer.
type BackupAnswer struct {
	Snapshots []BackupSnapshot
	// Data answers the first few reads. It is empty for one that failed.
	Data [][]byte
	// Ends answers a release. It has the queues that were sealed while this node led and held them.
	Ends map[ident.Group]QueueEnd
	// Frozen answers a Freeze.
	Frozen []ident.Group `cbor:",omitempty"`
	// Run comes with Snapshots. It is a random number that lasts for as long as the node's process.
	Run     uint64 `cbor:",omitempty"`
	HasSums bool   `cbor:",omitempty"`
}

// Summed returns the answer with the XXH64 of each read that has succeeded in place of its bytes.
func (a BackupAnswer) Summed() BackupAnswer {
	for i, data := range a.Data {
		if len(data) > 0 && !a.HasSums {
			a.Data[i] = binary.BigEndian.AppendUint64(nil, xxhash.Sum64(data))
		}
	}
	a.HasSums = true
	return a
}

// QueueEnd is the term in which a queue was sealed, and how many messages it had passed on by then.
type QueueEnd struct{ Term, Departed uint64 }

// BackupSnapshot is a queue's state or, without that, the node to ask next if one is known.
type BackupSnapshot struct {
	_      struct{} `cbor:",toarray"`
	Leader ident.Node
	State  []byte
	Term   uint64
	// NowMillis is the queue's time, if anything in it depends on that. UnixMillis is the leader's.
	NowMillis, UnixMillis int64
}

// backups is what a host keeps for backups under way.
type backups struct {
	heldUntil map[ident.Group]time.Duration
	ends      map[ident.Group]QueueEnd // of held queues
	frozen    map[frozenKey]frozenState
	kept      map[ident.Group]keptEntries
	keptBytes int
	checks    map[ident.Group][]*leadCheck
	line      *sched.Line // nil if reads are not paced
	run       uint64      // zero until the first snapshot
}

// PaceBackups has reads of cold blocks wait in a line.
func (h *Host) PaceBackups(line *sched.Line) { h.backups.line = line }

// AnswerBackup calls done at most once.
func (h *Host) AnswerBackup(q BackupQuestion, done func(BackupAnswer)) {
	switch {
	case max(len(q.Snapshots), len(q.Reads)) > BackupItemsMax || max(len(q.Freeze), len(q.Release)) > BackupHeldMax:
		done(BackupAnswer{})
	case len(q.Freeze) > 0:
		h.holdLetters(q.Freeze, min(q.Hold, BackupHoldMax))
		h.freezeAll(q, done)
	case len(q.Snapshots) > 0 && q.Marks:
		h.snapshotAll(q, make([]uint64, len(q.Snapshots)), done)
	case len(q.Snapshots) > 0:
		h.holdLetters(q.Snapshots, min(q.Hold, BackupHoldMax))
		h.checkLeads(q.Snapshots, func(terms []uint64) { h.snapshotAll(q, terms, done) })
	case len(q.Reads) > 0 && q.Sums:
		h.readForBackup(q, func(a BackupAnswer) { h.loop.Go(func() { a = a.Summed() }, func() { done(a) }) })
	case len(q.Reads) > 0:
		h.readForBackup(q, done)
	default:
		ends := map[ident.Group]QueueEnd{}
		for _, g := range q.Release {
			if end, hasEnded := h.backups.ends[g]; hasEnded {
				ends[g] = end
			}
			h.releaseLetters(g)
		}
		done(BackupAnswer{Ends: ends})
	}
}

func (h *Host) holdLetters(groups []ident.Group, d time.Duration) {
	if d <= 0 {
		return
	}
	if h.backups.heldUntil == nil {
		h.backups.heldUntil, h.backups.ends = map[ident.Group]time.Duration{}, map[ident.Group]QueueEnd{}
	}
	until := h.loop.Now() + d
	for _, g := range groups {
		h.backups.heldUntil[g] = until
	}
	h.loop.After(d, func() {
		for _, g := range groups {
			if h.backups.heldUntil[g] == until {
				h.releaseLetters(g)
			}
		}
	})
}

func (h *Host) releaseLetters(g ident.Group) {
	if delete(h.backups.heldUntil, g); len(h.backups.heldUntil) == 0 {
		h.backups.heldUntil, h.backups.ends = nil, nil
	}
	if m := h.machines[g]; m != nil && m.leader != nil && (m.stats().Dead > 0 || len(m.leader.log.ops) > 0) {
		m.leader.stepSoon()
	}
}

func (l *leader) lettersAreHeld() bool { return l.host.backups.heldUntil[l.id] != 0 }

// unheldOps returns how many of the ops that wait may be logged, and whether an entry is worth making of those.
// A hold keeps back the first that has an ack, and so all behind it but for other nodes' publishes.
func (l *leader) unheldOps() (count int, makesEntry bool) {
	if !l.lettersAreHeld() {
		return len(l.log.ops), true
	}
	for count < len(l.log.ops) && !l.log.ops[count].Acknowledges() {
		count++
	}
	count += l.advancePublishes(l.log.ops[count:])
	awaitsEntry := func(c *leadCheck) bool { return c.writer == l && c.entries > l.log.inFlight }
	return count, count > 0 || len(l.log.ops) == 0 || slices.ContainsFunc(l.host.backups.checks[l.id], awaitsEntry)
}

// advancePublishes moves to the front of some held ops the publishes of gateways that have nothing ahead of them, and counts those.
// Under a length limit they wait too, since the acks would have made room for them.
func (l *leader) advancePublishes(held []queue.Op) (count int) {
	if s, _, _ := l.state().Settings(); s.MaxLength.Set || s.MaxBytes.Set {
		return 0
	}
	var waiting []ident.Node
	for i, op := range held {
		switch {
		case op.Kind != queue.Batch:
			return count
		case slices.Contains(waiting, op.Gateway):
		case op.OnlyPublishes():
			copy(held[count+1:i+1], held[count:i])
			held[count] = op
			count++
		default:
			waiting = append(waiting, op.Gateway)
		}
	}
	return count
}

// noteEnd follows a Seal. The queue may be gone when the backup that holds it asks again.
func (l *leader) noteEnd() {
	if l.lettersAreHeld() {
		l.host.backups.ends[l.id] = QueueEnd{l.term, l.state().Departed()}
	}
}

// snapshotAll answers for some groups, given the term in which this node has shown that it leads each, or zero.
func (h *Host) snapshotAll(q BackupQuestion, terms []uint64, done func(BackupAnswer)) {
	snapshots, bytes := make([]BackupSnapshot, len(q.Snapshots)), 0
	var encoders []func()
	if h.backups.run == 0 {
		h.backups.run = h.loop.Rand().Uint64()
	}
	for i, g := range q.Snapshots {
		s, l := &snapshots[i], h.leadOf(g)
		if members := h.membersOf(g); members != nil {
			if s.Leader = members.Leader(); terms[i] == 0 && !q.Marks {
				members.Hasten(false)
				members.Poke()
			}
		}
		key := frozenKey{q.Frozen, g}
		state, isKept := h.backups.frozen[key]
		switch {
		case bytes >= backupSnapshotBytes:
			continue
		case isKept && (q.Marks || state.leader != nil && state.leader.toldSealed): // That leader has led until the queue's end.
		case terms[i] != l.term || !l.isReady():
			continue
		case state.term != l.term:
			state = l.freeze()
		}
		delete(h.backups.frozen, key)
		s.Term, s.NowMillis, s.UnixMillis = state.term, state.nowMillis, state.unixMillis
		bytes += state.roughBytes
		encoders = append(encoders, func() { s.State, _, _ = state.encode() })
	}
	h.loop.Go(func() {
		for _, encode := range encoders {
			encode()
		}
	}, func() { done(BackupAnswer{Snapshots: snapshots, Run: h.backups.run}) })
}

// membersOf returns this node's copy of a queue, or the shelf that it is aboard, or nil.
func (h *Host) membersOf(g ident.Group) Members {
	if m := h.machines[g]; m != nil {
		return m.members
	}
	if s, _ := h.shelves.find(g); s != nil {
		return s.members
	}
	return nil
}

// readForBackup does not pace log entries, which may soon be freed.
func (h *Host) readForBackup(q BackupQuestion, done func(BackupAnswer)) {
	r := &backupReader{host: h, reads: q.Reads, done: done}
	if h.backups.line == nil || q.Reads[0].Entry != 0 || q.IsUrgent {
		r.step()
		return
	}
	h.backups.line.Wait(func(charge func(sched.Cost)) {
		r.done = func(a BackupAnswer) {
			charge(sched.Bytes(int64(r.bytes)) / 2) // The node writes none of them.
			done(a)
		}
		r.step()
	})
}

// backupReader does some reads, one after the other.
type backupReader struct {
	host  *Host
	reads []BackupRead // those that are left
	data  [][]byte
	bytes int
	done  func(BackupAnswer)
}

func (r *backupReader) step() {
	if len(r.reads) == 0 || r.bytes >= BackupReadBytes {
		r.done(BackupAnswer{Data: r.data})
		return
	}
	next := r.reads[0]
	if next.Entry == 0 {
		r.host.awake(next.Group) // Only a copy that is awake reads cold files.
	}
	switch l := r.host.leadOf(next.Group); {
	case r.host.keptEntry(next) != nil:
		r.add(r.host.keptEntry(next))
	// In another term, after a recovery, the same address may hold other bytes.
	case l.term == 0 || l.term != next.Term:
		r.add(nil)
	case next.Entry != 0:
		r.readEntries(l)
	case next.From >= next.To || next.Len() > BackupReadBytes:
		r.add(nil)
	default:
		r.readBlocks(l.leader, next.Extent, nil)
	}
}

// add answers the next few reads, and goes on.
func (r *backupReader) add(first []byte, more ...[]byte) {
	for _, data := range append([][]byte{first}, more...) {
		r.reads, r.data, r.bytes = r.reads[1:], append(r.data, data), r.bytes+len(data)
	}
	r.step()
}

func (r *backupReader) readEntries(l lead) {
	first := r.reads[0]
	if l.leader != nil {
		if entry, isCached := l.leader.group.Cached(first.Entry); isCached {
			r.add(entry)
			return
		}
	}
	indexes := []uint64{first.Entry}
	for _, next := range r.reads[1:] {
		if next.Group != first.Group || next.Entry <= indexes[len(indexes)-1] {
			break
		}
		indexes = append(indexes, next.Entry)
	}
	done := func(entries [][]byte, err error) {
		if err != nil || len(entries) == 0 || r.host.leadOf(first.Group).term != l.term {
			r.add(nil)
			return
		}
		r.add(entries[0], entries[1:]...)
	}
	if l.leader != nil {
		l.leader.group.Fetch(indexes, BackupReadBytes, done)
	} else {
		l.shelf.seats.FetchSeat(l.seat, indexes, BackupReadBytes, done)
	}
}

// readBlocks adds all of e to what has been read already, or fails. One read ends where a spill does that is not yet written.
func (r *backupReader) readBlocks(l *leader, e cold.Extent, read []byte) {
	l.group.ReadCold(e, func(data []byte, err error) {
		if e.From += uint64(len(data)); read != nil {
			data = append(read, data...)
		}
		switch {
		case err != nil || l.deposed():
			r.add(nil)
		case e.From == e.To:
			r.add(data)
		default:
			r.readBlocks(l, e, data[:len(data):len(data)])
		}
	})
}
