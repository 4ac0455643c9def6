package transaction

import (
	"github.com/drover-mq/drover/internal/frontend/publisher"
	"github.com/drover-mq/drover/internal/queue"
)

// A commit is wide if its messages would not fit one command with the names of their queues. It gives
// those names once, in a queue.AddressBook.
type wideAddresses struct {
	draft queue.BookDraft
	// routes has the number of each message's, once its queues have answered.
	routes []int
}

// bookBytesMax bounds an address book. A commit that needs more stores its messages itself.
func (b *Hub) bookBytesMax() int64 { return b.AtomicBytesMax / 2 }

// answered follows the last answer to a message.
func (a *atomicCommit) answered(message uint64, f publisher.Fate) {
	ts := &a.targets
	ts.noteAnswer(message, f)
	if a.wide == nil || len(ts.ofMessage[message]) == 0 {
		return
	}
	queues := ts.ofMessage[message]
	a.wide.routes[message], ts.ofMessage[message] = a.wide.draft.Add(queues), []int32{queues[0]} // One shows that there is any.
	if a.bookBytes() > a.tx.b.bookBytesMax() {
		a.giveUpAddresses()
	}
}

func (a *atomicCommit) bookBytes() int64 { return a.wide.draft.Bytes() + a.targets.nameBytes }

func (a *atomicCommit) giveUpAddresses() {
	a.wide, a.storesItself = nil, true
	a.tx.warnOfSize()
}

// finishBook returns the commit's address book, if it is wide, and gives back the memory that this has not needed.
func (a *atomicCommit) finishBook() (book []byte, id queue.BookID) {
	if a.wide == nil {
		return nil, id
	}
	if spareBytes := a.room.addresses.Held() - a.bookBytes(); spareBytes > 0 {
		a.room.addresses.Give(spareBytes)
	}
	queues := make([]queue.Addressee, len(a.targets.all))
	for i, t := range a.targets.all {
		queues[i] = t.Addressee
	}
	return a.wide.draft.Encode(queues)
}
