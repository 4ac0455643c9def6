package broker

import "github.com/drover-mq/drover/internal/queue"

// A commit is wide if its letters would not fit one command with the names of their queues. It gives
// those names once, in a queue.AddressBook.
type wideAddresses struct {
	draft queue.BookDraft
	// routes has the number of each letter's, once its queues have answered.
	routes []int
}

// bookBytesMax bounds an address book. A commit that needs more stores its letters itself.
func (b *Broker) bookBytesMax() int64 { return b.atomicBytesMax() / 2 }

// answered follows the last answer to a letter.
func (a *atomicCommit) answered(letter uint64, f fate) {
	ts := &a.targets
	if ts.noteAnswer(letter, f); a.wide == nil || len(ts.ofLetter[letter]) == 0 {
		return
	}
	queues := ts.ofLetter[letter]
	a.wide.routes[letter], ts.ofLetter[letter] = a.wide.draft.Add(queues), []int32{queues[0]} // One shows that there is any.
	if a.bookBytes() > a.ch.b.bookBytesMax() {
		a.giveUpAddresses()
	}
}

func (a *atomicCommit) bookBytes() int64 { return a.wide.draft.Bytes() + a.targets.nameBytes }

func (a *atomicCommit) giveUpAddresses() {
	a.wide, a.storesItself = nil, true
	a.ch.warnOfSize()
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
