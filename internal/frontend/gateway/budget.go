package gateway

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-mq/drover/internal/base/fair"
)

const (
	// itemBytes is charged for every event and reply on top of its own size. It stands
	// for the records kept about it, and makes the budget bound their number too.
	itemBytes = 256
	// allowanceBytes is what a connection may hold whatever the others do, so that it
	// can always acknowledge. It is part of the price of being connected.
	allowanceBytes = 8 << 10
	// lightBytes is what a connection may hold without waiting behind heavier ones.
	lightBytes = 256 << 10
	// blockedBytesMax replaces ConnectionBytesMax while publishers are blocked. It is enough
	// to read past a few waiting publishes to the acknowledgements that may end the block.
	blockedBytesMax = 1 << 20
	// blockedV1BytesMax is the same for AMQP 1.0, whose consumers get nothing unless their credit is read.
	blockedV1BytesMax = 16 << 20
	// overloadedBytesMax replaces it while publishes wait for the cluster. It is enough for large batches, and leaves the rest in the client's socket.
	overloadedBytesMax = 4 << 20
	// turnBytesMax bounds what all readers have handed to the loop and it has yet to look
	// at. That bounds the length of a turn, which every confirm waits for several times.
	turnBytesMax = 4 << 20
	// pollPeriod is how often a waiting reader looks at what does not wake it.
	pollPeriod = 250 * time.Millisecond
	// catchUpTime is what a reader that has had a long wait gets for the input that has piled up.
	catchUpTime = 2 * time.Second
	// clientBufferBytes is the most that Linux takes from a client, by default, while its reader here has stopped.
	clientBufferBytes = 4 << 20
)

// accounts are what all connections share. A tenant is a user in a vhost.
type accounts struct {
	mu sync.Mutex
	// memory is charged from before a message or method is allocated until it is answered.
	memory *fair.Account
	turn   *fair.Account
}

// budget is one connection's part of the accounts. Only its reader waits.
type budget struct {
	server *Server
	done   <-chan struct{}
	wake   chan struct{}
	// beforeWait is called before the reader waits, and duringLongWait about once in each CloseTimeout of a wait.
	beforeWait, duringLongWait func()

	// These are guarded by accounts.mu.
	memory, turn fair.Holder
	granted      bool
	waiting      bool // the reader wants to hear of refunds
	// stalledAt is when the reader was last found to have waited for pollPeriod or more.
	stalledAt time.Time

	// pinnedBytes is the part of memory that only more input can free: unfinished
	// messages and transactions. It has been above zero since pinnedAt, in Unix nanoseconds.
	pinnedBytes, pinnedAt atomic.Int64
}

// join opens the budget, once it is known whose connection it is.
func (b *budget) join(tenant string) {
	a := &b.server.accounts
	a.mu.Lock()
	defer a.mu.Unlock()
	b.memory, b.turn = a.memory.Holder(tenant), a.turn.Holder(tenant)
}

// add charges the connection without waiting, or refunds it if n is negative.
func (b *budget) add(n int64) {
	if n == 0 {
		return
	}
	a := &b.server.accounts
	a.mu.Lock()
	defer a.mu.Unlock()
	if n > 0 {
		b.memory.Force(n)
		return
	}
	b.memory.Give(-n)
	if b.waiting {
		signal(b.wake)
	}
}

func (b *budget) heldBytes() int64 {
	a := &b.server.accounts
	a.mu.Lock()
	defer a.mu.Unlock()
	return b.memory.Held()
}

// pin notes that n more of what is charged, or less if it is negative, is pinned.
func (b *budget) pin(n int64) {
	if n != 0 && b.pinnedBytes.Add(n) == n {
		b.pinnedAt.Store(time.Now().UnixNano())
	}
}

// tryTake charges the connection if that needs no wait.
func (b *budget) tryTake(n int64) bool {
	a := &b.server.accounts
	a.mu.Lock()
	defer a.mu.Unlock()
	return b.memory.Take(n)
}

// take charges the connection in its turn. It reports false if the connection ends first.
func (b *budget) take(n int64) bool {
	return b.await(&b.memory, func() bool {
		withinAllowance := !b.granted && b.memory.Held()+n <= allowanceBytes
		if withinAllowance {
			b.memory.StopWaiting()
			b.memory.Force(n)
		}
		return withinAllowance || b.takeOrQueue(&b.memory, n)
	})
}

// takeTurn waits until the loop can be given events of that size, and endTurn says that it has had them.
func (b *budget) takeTurn(n int64) {
	b.await(&b.turn, func() bool { return b.takeOrQueue(&b.turn, n) })
}

func (b *budget) endTurn(n int64) {
	a := &b.server.accounts
	a.mu.Lock()
	defer a.mu.Unlock()
	b.turn.Give(n)
}

func (b *budget) takeOrQueue(h *fair.Holder, n int64) (taken bool) {
	switch {
	case b.granted:
		b.granted = false
		return true
	case h.Waiting():
		return false
	case h.Take(n):
		return true
	}
	h.Wait(n, func() {
		b.granted = true
		signal(b.wake)
	})
	return false
}

// awaitRoom returns when the connection is within its own limit, or has ended.
func (b *budget) awaitRoom(blocked func() bool, isV1 bool) {
	b.await(&b.memory, func() bool {
		limit := b.server.opts.ConnectionBytesMax
		if blocked() && b.server.accounts.memory.Spent() {
			limit = allowanceBytes // What is left is for those that can make progress.
		} else if blocked() && isV1 {
			limit = min(limit, blockedV1BytesMax)
		} else if blocked() {
			limit = min(limit, blockedBytesMax)
		} else if b.server.opts.IsOverloaded() {
			limit = min(limit, overloadedBytesMax)
		}
		return b.memory.Held()-b.pinnedBytes.Load() < limit
	})
}

// await calls try, under the accounts' lock, until it succeeds or the connection ends.
// Try may queue h.
func (b *budget) await(h *fair.Holder, try func() bool) bool {
	mu := &b.server.accounts.mu
	mu.Lock()
	defer mu.Unlock()
	if try() {
		return true
	}
	poll, began := time.NewTicker(pollPeriod), time.Now()
	defer poll.Stop()
	b.waiting = true
	lastCall := began
	defer func() { b.waiting = false }()
	for {
		starved := h.Waiting() && time.Since(began) >= b.server.opts.PinTimeout
		mu.Unlock()
		if starved {
			b.server.shed()
		}
		if b.beforeWait(); time.Since(lastCall) >= b.server.opts.CloseTimeout {
			lastCall = time.Now()
			b.duringLongWait()
		}
		open := b.sleep(poll.C)
		mu.Lock()
		if time.Since(began) >= pollPeriod {
			b.stalledAt = time.Now()
		}
		if try() {
			return true
		}
		if !open {
			h.StopWaiting()
			return false
		}
	}
}

// stalledLately reports whether the reader is in a long wait, or may still be catching up after one.
func (b *budget) stalledLately() bool {
	a := &b.server.accounts
	a.mu.Lock()
	defer a.mu.Unlock()
	return time.Since(b.stalledAt) < catchUpTime
}

// sleep reports whether the connection is still open.
func (b *budget) sleep(poll <-chan time.Time) bool {
	select {
	case <-b.wake:
	case <-poll:
	case <-b.done:
		return false
	}
	return true
}

// signal wakes whoever waits on c, now or next.
func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
