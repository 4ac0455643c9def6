package gateway

import (
	"sync/atomic"
	"time"
)

const (
	// itemBytes is charged for every event and reply on top of its own size. It stands
	// for the records kept about it, and makes the budget bound their number too.
	itemBytes = 256
	// allowanceBytes is what a connection may hold even when the node's budget is
	// spent, so that those which spent it are the ones that wait.
	allowanceBytes = 64 << 10
	// blockedBytesMax replaces the budget while publishers are blocked. It is enough
	// to read past a few waiting publishes to the acknowledgements that may end the block.
	blockedBytesMax = 1 << 20
)

// budget counts the bytes that the node holds for one connection.
type budget struct {
	server        *Server
	blockedReason func() *string
	heldBytes     atomic.Int64
	waiting       atomic.Bool
	released      chan struct{}
}

// add charges the connection, or refunds it if n is negative.
func (b *budget) add(n int64) {
	if n == 0 {
		return
	}
	b.heldBytes.Add(n)
	b.server.heldBytes.Add(n)
	if n < 0 && b.waiting.Load() {
		signal(b.released)
	}
}

func (b *budget) spent() bool {
	s, held := b.server, b.heldBytes.Load()
	return held >= s.opts.ConnectionBytesMax ||
		held >= allowanceBytes && s.heldBytes.Load() >= s.opts.NodeBytesMax ||
		held >= blockedBytesMax && b.blockedReason() != nil
}

// await returns when the reader may read again, or done is closed.
func (b *budget) await(done <-chan struct{}) {
	if !b.spent() {
		return
	}
	b.waiting.Store(true)
	defer b.waiting.Store(false)
	// Other connections' refunds wake nobody, or each would wake thousands.
	poll := time.NewTicker(250 * time.Millisecond)
	defer poll.Stop()
	for b.spent() {
		select {
		case <-b.released:
		case <-poll.C:
		case <-done:
			return
		}
	}
}

// signal wakes whoever waits on c, now or next.
func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
