package queue

// A leader bounds what its queue keeps in memory, by these figures and the ops Stow and Confine.

// What each of these takes on every copy, roughly.
const (
	messageMemoryBytes = 56
	listedMemoryBytes  = 64
	laneMemoryBytes    = 64
	furtherLineBytes   = 320
)

// FurtherMemoryBytes is about what priorities and delays take on each copy.
func (q *Queue) FurtherMemoryBytes() int64 {
	return furtherLineBytes*int64(len(q.others)) + messageMemoryBytes*int64(q.inOthers.atHand)
}

// EmptyLinesBytes is about what a copy's further lines take once it has made them all, without any message.
func (o Order) EmptyLinesBytes() int64 {
	if o.Delays {
		last, _ := firstWait(DelayMillisMax)
		return furtherLineBytes * int64(last-firstFurtherLine+1)
	}
	return furtherLineBytes * int64(o.MaxPriority)
}

// WaitingMemoryBytes is about what consumers have brought into each copy's memory and left there: messages that were given back,
// set aside or read ahead, and busy keys. It is zero for so little that a dormant copy can hold it.
func (q *Queue) WaitingMemoryBytes() int64 {
	const uncountedBytes, usualHead = 16 << 10, 2 * pageMessages
	messages, bytes := q.returned.len()+max(q.fresh.head.len-usualHead, 0), 0
	if s := q.stowed; s != nil {
		messages += s.count.atHand
	}
	if c := q.culling; c != nil {
		messages += len(c.messages)
	}
	if w := q.work; w != nil {
		messages += w.pauses.count.atHand + w.keys.inLines.atHand
		bytes = listedMemoryBytes*w.keys.table.listed + laneMemoryBytes*w.keys.table.lanes.Len()
	}
	return int64(max(bytes+messageMemoryBytes*messages-uncountedBytes, 0))
}

// idleKeys is at most the number of busy keys whose messages no consumer holds.
func (q *Queue) idleKeys() int { return max(q.work.keys.table.lanes.Len()-q.unacked, 0) }

// Allowance returns what the last Confine said, and whether the queue has any use for one.
func (q *Queue) Allowance() (items int, isHeeded bool) {
	if q.work == nil {
		return 0, false
	}
	return q.work.keys.allowance, q.isFourth && (q.OrdersByKey() || q.work.keys.table.lanes.Len() > 0)
}

func (q *Queue) confine(items uint64) {
	if q.work != nil {
		q.work.keys.allowance = int(min(items, listedMax))
	}
}

// allows reports whether there may be more than so many parked messages in memory, or idle keys.
func (k *keys) allows(items int) bool { return k.allowance == 0 || items < k.allowance }

// IsHeldUp reports whether messages wait behind another key's only because of the allowance.
func (q *Queue) IsHeldUp() bool {
	if q.work == nil || q.work.keys.allowance == 0 {
		return false
	}
	m := q.fresh.first()
	return m != nil && !q.admits(m)
}
