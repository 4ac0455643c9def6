package queuehost

import (
	"cmp"
	"iter"

	"github.com/drover-mq/drover/internal/base/fair"
	"github.com/drover-mq/drover/internal/queue"
)

const defaultReadBytesMax = 256 << 20

// readAheadShare lets leaders read ahead by a quarter of that limit.
const readAheadShare = 4

// newReadAccount returns what bounds the bodies that all of a node's leaders have read from
// disk and not yet got rid of. Each consumer's own window is small, but a thousand queues
// can have a backlog and gain a consumer at the same moment.
//
// The tenants are the gateways, so one that has stopped listening holds up only itself.
// Bodies that come from the log's cache need no bound: they are in memory already, and
// the senders' own limits pace them.
func newReadAccount(limit int64) *fair.Account {
	limit = cmp.Or(limit, defaultReadBytesMax)
	return fair.NewAccount(limit, min(fetchBytes/4, limit/16))
}

// readWindow is one reader's part of that account.
type readWindow struct {
	fair.Holder
	granted bool // the next read is paid for
}

// admit reports whether a read of some messages may start. If not, it calls ready when one
// may. Ready must only take note.
func (w *readWindow) admit(messages iter.Seq[*queue.Message], ready func()) bool {
	if w.granted {
		w.granted = false
		return true
	}
	if w.Waiting() {
		return false
	}
	var size int64
	for m := range messages {
		if size += int64(queue.Cost(int(m.Length))); size >= fetchBytes {
			break
		}
	}
	if w.Take(size) {
		return true
	}
	w.Wait(size, func() {
		w.granted = true
		ready()
	})
	return false
}

// release gives back all that the reader has paid, unless it is still reading. When memory
// is short it also drops the bodies, which are otherwise kept in case they are needed again.
func (w *readWindow) release(b *bodies, account *fair.Account) {
	if b.fetching || w.Held() == 0 {
		return
	}
	if account.Spent() {
		b.drop()
	}
	w.granted = false
	w.Give(w.Held())
}

// releaseReads ends a leader's use of the account.
func (l *leader) releaseReads() {
	for _, k := range l.links { // First, lest one link's refund be granted to the next.
		k.reads.StopWaiting()
	}
	for _, k := range l.links {
		k.reads.Reset()
	}
	l.letters.close()
	l.results.close()
	l.dropColdReads(len(l.coldBodies.kept()))
}
