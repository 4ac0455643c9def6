package queue

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/amqp1"
)

// Order by key lets one message of a key out at a time, or one run (keyruns.go). That message holds the key from its first delivery until it is
// acked or dead, through every return and pause. A message whose key is busy leaves the head of FreshLine and is parked
// in the key's lane, so that other keys pass it. journal/order-by-key.md has the alternatives.
//
// Invariant: a key has a lane exactly while some message holds it, or the lane awaits a Load. All of a key's
// messages join FreshLine, whatever their priority, so the parked ones are older than the fresh ones.

// The bounds on memory. At either of the first two, FreshLine waits until a key is passed on.
const (
	busyKeysMax = 1 << 20
	listedMax   = 1 << 20
	// A lane of lineAfter messages moves into one of keyLinesMax lines, if one is free. It can then grow without bound.
	lineAfter   = 256
	keyLinesMax = 256
)

// sweepGrainMillis is the least time between two looks at every blocked lane for expired messages.
const sweepGrainMillis = 1000

// keys is the state of order by key.
type keys struct {
	table laneTable
	// lines are by rising ID, and owners has the key of each, or zero if it is empty.
	lines   []*furtherLine
	owners  []tag
	inLines othersCount
	// sweepMillis is when the first message of some lane will have expired.
	sweepMillis int64
	// mayHaveOrphans says that an operator has given up messages, which may have held keys.
	mayHaveOrphans bool
	// allowance is a lower bound than busyKeysMax and listedMax that the leader has set for want of memory, or zero.
	allowance int
	ages      laneAges
}

// keyOf returns the hash of a payload's key, or zero if it has none. Keys with equal hashes
// count as one, which keeps the order of both. Among a million, any two do so with a chance of 1 in 2 million.
func (r WorkRules) keyOf(payload []byte, isFourth bool) tag {
	if !r.OrdersByKey() {
		return 0
	}
	_, key, header, _ := amqp.Message(payload).Parts()
	switch {
	case r.KeyIsRoutingKey:
	case isFourth:
		key = amqp1.FieldIdentity(header, r.KeyHeader).Bytes
	default:
		key = header.FieldText(r.KeyHeader)
	}
	if len(key) == 0 {
		return 0
	}
	return max(tag(xxhash.Sum64(key)).key(), tagMarks+1)
}

// OrdersByKey reports whether new messages can have keys.
func (q *Queue) OrdersByKey() bool { return q.work != nil && q.settings.Work.Rules().OrdersByKey() }

// HasKey reports whether other messages may be waiting for this one's ack.
func (m *Message) HasKey() bool { return m.tag.key() != 0 }

func (k *keys) parked() int { return k.table.listed + k.inLines.sum() }

// admits reports whether a message that is next in the queue may be delivered.
func (q *Queue) admits(m *Message) bool {
	if !m.HasKey() || m.tag&holdsKey != 0 {
		return true
	}
	k := &q.work.keys
	_, isBusy := k.table.find(m.tag.key())
	return !isBusy && k.table.lanes.Len() < busyKeysMax && k.allows(q.idleKeys())
}

// parkNext parks the first fresh message if its key is busy and there is room, and reports whether it did.
func (q *Queue) parkNext() bool {
	k, m := &q.work.keys, q.fresh.first()
	if m == nil || !m.HasKey() {
		return false
	}
	i, isBusy := k.table.find(m.tag.key())
	if !isBusy || !k.allows(k.table.listed+k.inLines.atHand) {
		return false
	}
	if l := k.table.lanes.At(i); l.line == 0 && l.count >= lineAfter {
		k.moveToLine(i)
	}
	id := k.table.lanes.At(i).line
	if id == 0 && k.table.listed >= listedMax {
		return false
	}
	if q.watchExpiry(m); i >= k.table.blocked {
		k.noteFirst(m)
	}
	if id == 0 {
		k.table.push(k.table.block(i), q.popFresh())
	} else {
		k.pushToLine(id, q.popFresh())
	}
	return true
}

// moveToLine gives a lane a line in place of its list, if one is free. Messages that were delivered stay listed, since a page keeps no serials.
func (k *keys) moveToLine(i int) {
	free := slices.Index(k.owners, 0)
	if free < 0 {
		if free = len(k.lines); free == keyLinesMax {
			return
		}
		k.lines, k.owners = append(k.lines, &furtherLine{id: firstKeyLine + LineID(free)}), append(k.owners, 0)
	}
	l := k.table.lanes.Edit(i)
	k.owners[free], l.line = l.key, k.lines[free].id
	for range l.count {
		if m := k.table.pop(i); m.wasDelivered() {
			k.table.push(i, m)
		} else {
			k.pushToLine(l.line, m)
		}
	}
}

func (k *keys) pushToLine(id LineID, m Message) {
	k.lines[id-firstKeyLine].add(m)
	k.inLines.atHand++
}

// first returns the first parked message of a lane, or nil if there is none or it waits for a Load.
func (k *keys) first(i int) *Message {
	if i >= k.table.blocked {
		return nil
	}
	l := k.table.lanes.At(i)
	if l.count == 0 {
		return k.lines[l.line-firstKeyLine].first()
	}
	return &k.table.nodes.At(int(l.first)).Message
}

// unpark removes what first has returned. If that was the lane's last message, the lane changes its position.
func (q *Queue) unpark(i int) (m Message) {
	k := &q.work.keys
	if l := k.table.lanes.At(i); l.count > 0 {
		m = k.table.pop(i)
	} else {
		m = k.lines[l.line-firstKeyLine].pop()
		k.inLines.atHand--
	}
	if isEmpty := k.unblockIfEmpty(i); !isEmpty {
		q.watchExpiry(k.first(i))
	}
	return m
}

func (k *keys) unblockIfEmpty(i int) (isEmpty bool) {
	l := k.table.lanes.At(i)
	if l.line != 0 && k.lines[l.line-firstKeyLine].len() == 0 {
		l = k.table.lanes.Edit(i)
		k.owners[l.line-firstKeyLine], l.line = 0, 0
	}
	if isEmpty = l.count == 0 && l.line == 0; isEmpty {
		k.table.unblock(i)
	}
	if k.table.blocked == 0 {
		k.ages = nil
	}
	return isEmpty
}

// finish follows the end of a message, by an ack or by its death.
func (q *Queue) finish(m *Message) {
	if q.requeues != nil {
		q.requeues.forget(m.ordinal())
	}
	if s := q.still; s != nil {
		s.setExcess(amount{s.excess.messages - 1, s.excess.bodyBytes - int64(m.bodyBytes)})
	}
	if q.work != nil && m.tag&holdsKey != 0 {
		q.releaseKey(m.tag.key())
	}
}

// passKey gives the key of a lane, which no message holds, to the first parked one, or else frees it.
func (q *Queue) passKey(i int) {
	k := &q.work.keys
	l := k.table.lanes.Edit(i)
	attempts := l.pausesAfter
	switch l.awaitsLoad, l.inRun, l.pausesAfter = false, 0, 0; {
	case i >= k.table.blocked:
		k.table.remove(i)
	case k.first(i) == nil:
		l.awaitsLoad = true
	default:
		q.giveKey(q.unpark(i), attempts)
	}
	k.table.shrink()
}

// giveKey makes a message that was parked its key's holder. It first pauses as after so many attempts, if it came back from a run.
func (q *Queue) giveKey(m Message, attempts uint32) {
	switch m.tag |= holdsKey; {
	case !m.wasDelivered():
		q.readmit(m)
	case attempts > 0:
		q.pause(m, q.settings.Work.Rules().Retry.pauseAfter(attempts))
	default:
		q.returned.push(m)
	}
}

// reviewKeyLine follows a Load into a key line, or a loss from it.
func (q *Queue) reviewKeyLine(id LineID) {
	k := &q.work.keys
	key := k.owners[id-firstKeyLine]
	i, isBusy := k.table.find(key)
	if !isBusy {
		return
	}
	awaitedLoad := k.table.lanes.At(i).awaitsLoad
	k.unblockIfEmpty(i)
	q.expireLane(key)
	if i, _ = k.table.find(key); awaitedLoad {
		q.passKey(i)
	}
}

// watchExpiry has the lanes swept soon after a parked message, which may be nil, expires.
func (q *Queue) watchExpiry(m *Message) {
	if k := &q.work.keys; m != nil && m.expiresMillis != 0 {
		k.sweepMillis = min(k.sweepMillis, (min(max(m.expiresMillis, q.ttlNowMillis()), millisMax)/sweepGrainMillis+1)*sweepGrainMillis)
	}
}

func (q *Queue) hasExpired(m *Message) bool {
	return m.expiresMillis != 0 && q.ttlHasReached(m.expiresMillis)
}

func (q *Queue) expireParked() {
	k := &q.work.keys
	k.sweepMillis = Never
	for i := k.table.blocked - 1; i >= 0; i-- { // A lane that empties is replaced by a later one.
		if m := k.first(i); m != nil && q.hasExpired(m) {
			q.expireLane(k.table.lanes.At(i).key)
		} else {
			q.watchExpiry(m)
		}
	}
	k.table.shrink()
}

// expireLane kills the expired messages at the head of a busy key's lane.
func (q *Queue) expireLane(key tag) {
	for k := &q.work.keys; ; {
		i, _ := k.table.find(key)
		if m := k.first(i); m == nil || !q.hasExpired(m) {
			q.watchExpiry(m)
			return
		}
		q.expireAside(q.unpark(i))
	}
}

// purgeKeys follows the purge of every line. Only the keys of delivered messages stay busy.
func (q *Queue) purgeKeys() {
	k := &q.work.keys
	for m := range k.table.messages {
		q.bytes -= int64(m.Length)
	}
	*k = keys{lines: k.lines, owners: make([]tag, len(k.lines)), sweepMillis: Never, allowance: k.allowance}
	for _, s := range q.sessions {
		for d := range s.Deliveries(0) {
			if d.tag&holdsKey != 0 { // A single message may pass for a run.
				k.table.lanes.Edit(k.table.add(lane{key: d.tag.key()})).inRun++
			}
		}
	}
}

// giveUpParked follows a GiveUp's changes to the lines.
func (q *Queue) giveUpParked(h Holes) {
	k := &q.work.keys
	k.table.rebuild(func(m *Message) bool {
		isLost := h.Touch(m.Piece())
		if isLost {
			q.forget(FreshLine, totals{1, int64(m.Length), int64(m.bodyBytes)})
		}
		return !isLost
	})
	for _, l := range k.lines {
		q.reviewKeyLine(l.id)
	}
	k.mayHaveOrphans = k.table.lanes.Len() > 0
}

// passOrphanedKeys passes on the keys whose holders were given up. A lost page does not say which keys
// it had, so that is known only once every paused or returned message is in memory. Until then none of those is spilled.
func (q *Queue) passOrphanedKeys() {
	w := q.work
	if w == nil || !w.keys.mayHaveOrphans || w.pauses.count.paged > 0 || q.stowed.len() > 0 && q.stowed.count.paged > 0 {
		return
	}
	holders := q.deliveredMessages()
	for _, l := range slices.Concat(w.pauses.lines, q.stowed.all()) {
		holders = slices.AppendSeq(slices.AppendSeq(holders, l.head.all), l.tail.all)
	}
	isHeld := map[tag]bool{}
	for _, m := range holders {
		isHeld[m.tag.key()] = true
	}
	for _, l := range slices.Collect(w.keys.table.lanes.All) {
		if i, _ := w.keys.table.find(l.key); !isHeld[l.key] {
			q.passKey(i)
		}
	}
	w.keys.mayHaveOrphans = false
}

// withholdsSpills reports whether a line must stay in memory for passOrphanedKeys.
func (w *work) withholdsSpills(id LineID) bool {
	return w != nil && w.keys.mayHaveOrphans && (id.isPauseLine() || id.isReturnLine())
}
