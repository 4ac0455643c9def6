package queue

// A leader bounds what its queue keeps in memory, by these figures and the ops Stow and Confine.

// What each of these takes on every copy, roughly.
const (
	messageMemoryBytes = 56
	listedMemoryBytes  = 64
	laneMemoryBytes    = 64
	furtherLineBytes   = 320
)

// EmptyLinesBytes is about what a copy's further lines take once it has made them all, without any message.
func (o Order) EmptyLinesBytes() int64 {
	if o.Delays {
		last, _ := firstWait(DelayMillisMax)
		return furtherLineBytes * int64(last-firstFurtherLine+1)
	}
	return furtherLineBytes * int64(o.MaxPriority)
}

// Memory is about what some parts of a queue take on each copy.
type Memory struct {
	// EndsBytes is for the head and the tail of a plain backlog, as far as a queue at rest keeps them.
	EndsBytes int64
	// FurtherBytes is for priorities and delays.
	FurtherBytes int64
	// WaitingBytes is what consumers have brought into memory and left there: messages that were given back,
	// set aside or read ahead, and busy keys. It is zero for so little that a dormant copy can keep it.
	WaitingBytes int64
	// IDBytes is for the remembered IDs. IDsMayGrow says that a further ID would add to it. Time alone then makes it shrink.
	IDBytes    int64
	IDsMayGrow bool
}

// endsBytes allows for slices that have doubled, and for each message's arrival and its place in the log.
func (b *backlog) endsBytes() int64 {
	const restingMessagesMax = 512
	return 2 * messageMemoryBytes * int64(min(b.fresh.head.len+b.fresh.tail.len, restingMessagesMax))
}

func (b *backlog) furtherBytes() int64 {
	return furtherLineBytes*int64(len(b.others.lines)) + messageMemoryBytes*int64(b.others.atHand)
}

func (b *backlog) waitingBytes() int64 {
	const uncountedBytes, usualHead = 16 << 10, 2 * pageMessages
	messages, bytes := b.returns.atHand.len()+max(b.fresh.head.len-usualHead, 0), 0
	if s := b.returns.stowed; s != nil {
		messages += s.atHand
	}
	if c := b.culling; c != nil {
		messages += len(c.messages)
	}
	if w := b.work; w != nil {
		messages += w.pauses.atHand + w.keys.atHand
		bytes = listedMemoryBytes*w.keys.table.listed + laneMemoryBytes*w.keys.table.lanes.Len()
	}
	return int64(max(bytes+messageMemoryBytes*messages-uncountedBytes, 0))
}

func (b *backlog) allowance(e *env) (items int, isHeeded bool) {
	if b.work == nil {
		return 0, false
	}
	return b.work.keys.allowance, e.isFourth && (b.ordersByKey(e) || b.work.keys.table.lanes.Len() > 0)
}

// confine applies a Confine.
func (b *backlog) confine(items uint64) {
	if b.work != nil {
		b.work.keys.allowance = int(min(items, listedMax))
	}
}

func (b *backlog) isConfined() bool {
	m := b.fresh.first()
	return b.work != nil && b.work.keys.allowance != 0 && m != nil && !b.admits(m)
}
