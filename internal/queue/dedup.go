package queue

import (
	"crypto/sha256"
	"runtime"
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/amqp1"
	"github.com/drover-mq/drover/internal/base/wire"
)

// A queue with de-duplication remembers the ID of each message that it stores. It confirms a later message with
// the same ID, and does not store it. The IDs are replicated state, and an ID is added by the entry that stores its
// message, so no failure can keep one without the other. journal/deduplication.md has the alternatives.

// DedupHeader has a message's ID. The name is that of RabbitMQ's community plugin.
const DedupHeader = "x-deduplication-header"

// WillHeader has the ID of the will that a message of MQTT must not follow: see PrecedesWill.
const WillHeader = "x-mqtt-will-id"

// The greatest values that a Dedup may have.
const (
	DedupWindowMillisMax = 14 * 24 * 60 * 60 * 1000
	DedupIDsMax          = 2_000_000
)

const (
	// idMemoryBytes is about what a copy needs for one ID: 16 bytes in a chunk, and the rest in the table.
	idMemoryBytes = 40
	// idsUncounted is how many IDs are too few to account for. A dormant copy keeps them in its snapshot.
	idsUncounted = 128
	warmStride   = 32
	chunkIDs     = 1024
	// forgetStride bounds the IDs that one entry frees, beyond one for each that it adds.
	forgetStride = 8192
)

// Dedup says which IDs a queue remembers. The zero value turns de-duplication off.
type Dedup struct {
	// An ID is forgotten WindowMillis after its message was stored, or once IDsMax later ones are remembered.
	WindowMillis, IDsMax uint32
	// ByMessageID takes the ID from the property message-id, and not from DedupHeader.
	ByMessageID bool
}

func (d *Dedup) append(b []byte) []byte {
	return wire.Bool(wire.Uint(wire.Uint(b, d.WindowMillis), d.IDsMax), d.ByMessageID)
}

func (d *Dedup) read(r *wire.Reader) {
	*d = Dedup{uint32(r.Uint()), uint32(r.Uint()), r.Bool()}
}

// IsSet reports whether de-duplication is on.
func (d *Dedup) IsSet() bool { return d.IDsMax > 0 }

// digest is the first 96 bits of an ID's SHA-256. Against a million remembered IDs, one new ID in 10^23 matches by chance.
type digest [12]byte

// seenID is an ID, with the low bits of the queue's time at which its message was stored.
type seenID struct {
	digest digest
	at     uint32
}

// seenIDs is the state of de-duplication. A queue has it only while that is on.
type seenIDs struct {
	// chunks has the IDs, oldest first from head on. No element is written twice, so a snapshot can share them.
	chunks       [][]seenID
	head, len    int
	table        idTable
	oldestSerial uint32
	newestMillis int64
	repeats      uint64 // the messages that were dropped
}

// millis restores a time from its low bits. No ID is more than a few windows older than the newest.
func (s *seenIDs) millis(at uint32) int64 { return s.newestMillis - int64(uint32(s.newestMillis)-at) }

// at counts from the oldest ID.
func (s *seenIDs) at(i int) *seenID { return &s.chunks[(s.head+i)/chunkIDs][(s.head+i)%chunkIDs] }

func (s *seenIDs) oldestMillis() int64 { return s.millis(s.at(0).at) }

// hasSince reports whether a digest was added after some time. It may also be there from before, and have yet to be freed.
func (s *seenIDs) hasSince(d *digest, millis int64) bool {
	return s.table.has(d, func(serial uint32) bool {
		id := s.at(int(serial - s.oldestSerial))
		return id.digest == *d && s.millis(id.at) > millis
	})
}

func (s *seenIDs) push(id seenID) {
	s.table = s.table.fitted(s.len + 1)
	s.table.add(slotOf(&id.digest, s.oldestSerial+uint32(s.len)))
	s.pushUnindexed(id)
}

func (s *seenIDs) pushUnindexed(id seenID) {
	if s.head+s.len == len(s.chunks)*chunkIDs {
		s.chunks = append(s.chunks, make([]seenID, 0, min(s.len, chunkIDs)))
	}
	last := &s.chunks[len(s.chunks)-1]
	*last = append(*last, id)
	s.len++
}

// warm reads the slots of a few IDs, from one on. These reads overlap in the processor, where each use would wait for its own.
func (s *seenIDs) warm(from int) {
	var sum uint64
	for i := from; i < min(from+warmStride, s.len); i++ {
		sum += s.table[s.table.home(slotOf(&s.at(i).digest, 0))]
	}
	runtime.KeepAlive(sum)
}

func (s *seenIDs) pop() {
	if s.head%warmStride == 0 {
		s.warm(0)
	}
	s.table.remove(slotOf(&s.at(0).digest, s.oldestSerial))
	s.head, s.len, s.oldestSerial = s.head+1, s.len-1, s.oldestSerial+1
	s.table = s.table.fitted(s.len)
	if s.head == chunkIDs {
		s.chunks[0], s.chunks, s.head = nil, s.chunks[1:], 0
	}
}

// clear may be called on nil.
func (s *seenIDs) clear() {
	if s != nil {
		*s = seenIDs{repeats: s.repeats}
	}
}

// reconfigured returns the state that follows a change of settings. It may be called on nil.
func (s *seenIDs) reconfigured(old, next Dedup) *seenIDs {
	switch {
	case !next.IsSet():
		return nil
	case s == nil:
		return new(seenIDs)
	case next.ByMessageID != old.ByMessageID:
		s.clear()
	}
	return s
}

func (s *seenIDs) remembers(e *env, id *digest) bool {
	return s.hasSince(id, e.nowMillis-int64(e.settings.Dedup.WindowMillis))
}

// mayHaveForgotten reports whether an ID may have been pushed out before its window has ended. Any new message may then be a repeat.
// Such an ID is older than all that are left, so none of those has expired either.
func (s *seenIDs) mayHaveForgotten(e *env) bool {
	d := &e.settings.Dedup
	return e.isSeventh && s.len >= int(d.IDsMax) && s.oldestMillis() > e.nowMillis-int64(d.WindowMillis)
}

// remembersVetted is remembers for the IDs in the Data of a Vet. It may be called on nil.
func (s *seenIDs) remembersVetted(e *env, ids []byte) bool {
	for r := wire.NewReader(ids); s != nil && r.Len() > len(digest{}); {
		byMessageID, id := r.Byte() != 0, digest(r.Take(len(digest{})))
		if byMessageID == e.settings.Dedup.ByMessageID {
			return s.remembers(e, &id)
		}
	}
	return false
}

// remember follows the storing of a message whose ID it did not remember.
func (s *seenIDs) remember(e *env, id digest) {
	if s.len >= int(e.settings.Dedup.IDsMax) {
		s.pop()
	}
	s.newestMillis = e.nowMillis
	s.push(seenID{id, uint32(e.nowMillis)})
}

func (d *Dedup) idOf(m amqp.Message, isFourth bool) (_ digest, ok bool) {
	var id amqp1.Identity
	switch h := m.Header(); {
	case isFourth && d.ByMessageID:
		id = amqp1.MessageIdentity(h)
	case isFourth:
		id = amqp1.FieldIdentity(h, DedupHeader)
	case d.ByMessageID:
		id.Bytes = h.PublishedID()
	default:
		id.Bytes = h.FieldText(DedupHeader)
	}
	if len(id.Bytes) == 0 {
		return digest{}, false
	}
	sum := sha256.Sum256(id.Bytes)
	if id.IsEncoding { // A text may have the same bytes.
		sum[0] ^= 1
	}
	return digest(sum[:]), true
}

// willOf returns the ID that idOf gives for the will which a message names.
func (d *Dedup) willOf(m amqp.Message) (_ digest, ok bool) {
	id := m.Header().FieldText(WillHeader)
	sum := sha256.Sum256(id)
	return digest(sum[:]), len(id) > 0 && !d.ByMessageID
}

// isFromPublisher reports whether a message may be its publisher's repeat. A dead letter, or a message that
// an operator moves or restores, may be the only copy of one that has been in this queue before.
func (c *Command) isFromPublisher() bool {
	if c.Options&IsBrought != 0 {
		return false
	}
	if c.Verb == Forward {
		return c.Options&NeverDied != 0
	}
	return !c.RefuseIfFull && c.Options&IsRestored == 0
}

// forget frees some of the IDs that have expired, or that exceed a bound which was lowered. It may be called on nil.
func (s *seenIDs) forget(e *env) {
	if s == nil {
		return
	}
	d := &e.settings.Dedup
	expiredThrough := e.nowMillis - int64(d.WindowMillis)
	if s.newestMillis <= expiredThrough {
		s.clear()
	}
	for n := 0; n < forgetStride && s.len > 0 && (s.len > int(d.IDsMax) || s.oldestMillis() <= expiredThrough); n++ {
		s.pop()
	}
}

// deadline is when a queue without traffic frees IDs. It waits for an eighth of the window, so that one entry frees many. It may be called on nil.
func (s *seenIDs) deadline(e *env) int64 {
	switch d := &e.settings.Dedup; {
	case s == nil || s.len == 0:
		return Never
	case s.len > int(d.IDsMax):
		return e.nowMillis
	default:
		return s.oldestMillis() + int64(d.WindowMillis) + int64(d.WindowMillis/8)
	}
}

// memory returns the figures of that name in Memory. It may be called on nil.
func (s *seenIDs) memory(e *env) (idBytes int64, idsMayGrow bool) {
	if s == nil || s.len <= idsUncounted {
		return 0, false
	}
	return idMemoryBytes * int64(s.len), s.len < int(e.settings.Dedup.IDsMax)
}

// freeze returns what append needs, which later changes leave alone. It may be called on nil.
func (s *seenIDs) freeze() *seenIDs {
	if s == nil {
		return nil
	}
	return &seenIDs{chunks: slices.Clone(s.chunks), head: s.head, len: s.len, newestMillis: s.newestMillis, repeats: s.repeats}
}

func (s *seenIDs) roughBytes() int {
	if s == nil {
		return 0
	}
	return s.len * (len(digest{}) + 2)
}

// append writes nothing for nil.
func (s *seenIDs) append(b []byte) []byte {
	if s == nil {
		return b
	}
	b = wire.Count(wire.Int(wire.Uint(b, s.repeats), s.newestMillis), s.len)
	var last uint32
	for i := range s.len {
		id := s.at(i)
		b, last = wire.Uint(append(b, id.digest[:]...), id.at-last), id.at
	}
	return b
}

func readSeenIDs(r *wire.Reader) *seenIDs {
	s := &seenIDs{repeats: r.Uint(), newestMillis: r.Int()}
	var id seenID
	for count := r.Count(); count > 0 && r.Err() == nil; count-- {
		copy(id.digest[:], r.Take(len(id.digest)))
		id.at += uint32(r.Uint())
		s.pushUnindexed(id)
	}
	if s.len > 0 {
		s.table = s.table.fitted(s.len)
	}
	for i := range s.len {
		if i%warmStride == 0 {
			s.warm(i)
		}
		s.table.add(slotOf(&s.at(i).digest, uint32(i)))
	}
	return s
}
