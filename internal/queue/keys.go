package queue

import (
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/amqp1"
)

// Order by key lets one message of a key out at a time, or one run (keyruns.go). That message owns the key from its first delivery until it is
// acked or dead, through every return and pause. A message whose key is busy leaves the head of FreshLine and is parked
// in the key's lane, so that other keys pass it. journal/order-by-key.md has the alternatives.
//
// Invariant: a key has a lane exactly while some message owns it, or the lane awaits a Load. All of a key's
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
	// The lines are by rising ID, and lineKeys has the key of each, or zero if it is empty.
	lineSet
	lineKeys []tag
	// sweepMillis is when the first message of some lane will have expired.
	sweepMillis int64
	// mayHaveOrphans says that an operator has given up messages, which may have owned keys.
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

// HasKey reports whether other messages may be waiting for this one's ack.
func (m *Message) HasKey() bool { return m.tag.key() != 0 }

func (k *keys) parked() int { return k.table.listed + k.len() }

// allows reports whether there may be more than so many parked messages in memory, or idle keys.
func (k *keys) allows(items int) bool { return k.allowance == 0 || items < k.allowance }

// isFree reports whether a message may take a key, while consumers hold so many messages.
// All but so many of the busy keys are idle: no consumer holds their messages.
func (k *keys) isFree(key tag, held int) bool {
	_, isBusy := k.table.find(key)
	busy := k.table.lanes.Len()
	return !isBusy && busy < busyKeysMax && k.allows(max(busy-held, 0))
}

// makeRoom returns the position of a message's lane, if its key is busy and it can be parked. park must then follow.
func (k *keys) makeRoom(t ttlClock, m *Message) (position int, ok bool) {
	i, isBusy := k.table.find(m.tag.key())
	if !isBusy || !k.allows(k.table.listed+k.atHand) {
		return 0, false
	}
	if l := k.table.lanes.At(i); l.line == 0 && l.count >= lineAfter {
		k.moveToLine(i)
	}
	if k.table.lanes.At(i).line == 0 && k.table.listed >= listedMax {
		return 0, false
	}
	k.watchExpiry(t, m)
	if i >= k.table.blocked {
		k.noteFirst(m)
	}
	return i, true
}

func (k *keys) park(position int, m Message) {
	if id := k.table.lanes.At(position).line; id != 0 {
		k.pushToLine(id, m)
	} else {
		k.table.push(k.table.block(position), m)
	}
}

// moveToLine gives a lane a line in place of its list, if one is free. Messages that were delivered stay listed, since a page keeps no serials.
func (k *keys) moveToLine(i int) {
	free := slices.Index(k.lineKeys, 0)
	if free < 0 {
		free = len(k.lines)
		if free == keyLinesMax {
			return
		}
		k.lines, k.lineKeys = append(k.lines, &furtherLine{id: firstKeyLine + LineID(free)}), append(k.lineKeys, 0)
	}
	l := k.table.lanes.Edit(i)
	k.lineKeys[free], l.line = l.key, k.lines[free].id
	for range l.count {
		m := k.table.pop(i)
		if m.wasDelivered() {
			k.table.push(i, m)
		} else {
			k.pushToLine(l.line, m)
		}
	}
}

func (k *keys) pushToLine(id LineID, m Message) {
	k.push(k.lines[id-firstKeyLine], m)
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
func (k *keys) unpark(t ttlClock, i int) (m Message) {
	if l := k.table.lanes.At(i); l.count > 0 {
		m = k.table.pop(i)
	} else {
		m = k.pop(&k.lines[l.line-firstKeyLine].line)
	}
	isEmpty := k.unblockIfEmpty(i)
	if !isEmpty {
		k.watchExpiry(t, k.first(i))
	}
	return m
}

func (k *keys) unblockIfEmpty(i int) (isEmpty bool) {
	l := k.table.lanes.At(i)
	if l.line != 0 && k.lines[l.line-firstKeyLine].len() == 0 {
		l = k.table.lanes.Edit(i)
		k.lineKeys[l.line-firstKeyLine], l.line = 0, 0
	}
	isEmpty = l.count == 0 && l.line == 0
	if isEmpty {
		k.table.unblock(i)
	}
	if k.table.blocked == 0 {
		k.ages = nil
	}
	return isEmpty
}

// pass is for a lane whose key no message owns. It removes the first parked message, which then owns the key, or else
// frees the key. attempts is the pause that the lane's run has earned, as in lane.pausesAfter.
func (k *keys) pass(t ttlClock, i int) (m Message, attempts uint32, ok bool) {
	l := k.table.lanes.Edit(i)
	attempts = l.pausesAfter
	l.awaitsLoad, l.inRun, l.pausesAfter = false, 0, 0
	switch {
	case i >= k.table.blocked:
		k.table.remove(i)
	case k.first(i) == nil:
		l.awaitsLoad = true
	default:
		m, ok = k.unpark(t, i), true
		m.tag |= ownsKey
	}
	k.table.shrink()
	return m, attempts, ok
}

// reviewLine follows a Load into a line, or a loss from it. If its lane awaited that, its key is free, and must be passed.
func (k *keys) reviewLine(t ttlClock, id LineID, expire func(Message)) (position int, isFree bool) {
	key := k.lineKeys[id-firstKeyLine]
	i, isBusy := k.table.find(key)
	if !isBusy {
		return 0, false
	}
	isFree = k.table.lanes.At(i).awaitsLoad
	k.unblockIfEmpty(i)
	k.expireLane(t, key, expire)
	position, _ = k.table.find(key)
	return position, isFree
}

// watchExpiry has the lanes swept soon after a parked message, which may be nil, expires.
func (k *keys) watchExpiry(t ttlClock, m *Message) {
	if m != nil && m.expiresMillis != 0 {
		k.sweepMillis = min(k.sweepMillis, (min(max(m.expiresMillis, t.nowMillis), millisMax)/sweepGrainMillis+1)*sweepGrainMillis)
	}
}

// sweep removes the expired messages at the head of every lane.
func (k *keys) sweep(t ttlClock, expire func(Message)) {
	k.sweepMillis = Never
	for i := k.table.blocked - 1; i >= 0; i-- { // A lane that empties is replaced by a later one.
		if m := k.first(i); m != nil && t.hasExpired(m) {
			k.expireLane(t, k.table.lanes.At(i).key, expire)
		} else {
			k.watchExpiry(t, m)
		}
	}
	k.table.shrink()
}

// expireLane does that for one busy key.
func (k *keys) expireLane(t ttlClock, key tag, expire func(Message)) {
	for {
		i, _ := k.table.find(key)
		if m := k.first(i); m == nil || !t.hasExpired(m) {
			k.watchExpiry(t, m)
			return
		}
		expire(k.unpark(t, i))
	}
}

// purge follows the clearing of every line. Only the keys of held messages stay busy.
func (k *keys) purge(held iter.Seq[*Delivery]) {
	*k = keys{lineSet: lineSet{lines: k.lines}, lineKeys: make([]tag, len(k.lines)), sweepMillis: Never, allowance: k.allowance}
	for d := range held {
		if d.tag&ownsKey != 0 { // A single message may pass for a run.
			k.table.lanes.Edit(k.table.add(lane{key: d.tag.key()})).inRun++
		}
	}
}
