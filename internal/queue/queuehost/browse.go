package queuehost

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/raft/cold"
)

// A browse ends once it has read or kept this much.
const (
	browseReadBytesMax = 64 << 20
	browseKeptBytesMax = 4 << 20
)

// BrowseQuery asks for the first ready messages of a queue.
type BrowseQuery struct {
	Group ident.Group
	Count int
	// BodyBytesMax is how much of each body is wanted.
	BodyBytesMax int
}

// Browsed answers a BrowseQuery.
type Browsed struct {
	// OK is false if the node does not lead the queue, is busy with another browse, or could
	// not read the first message. Asking again may help.
	OK    bool
	Ready int
	// LastSerial is as in queue.Queue.LastSerial.
	LastSerial uint64 `cbor:",omitempty"`
	// Messages has no gaps. It ends early at one that has been consumed meanwhile, or is unreadable.
	Messages []BrowsedMessage
	// CutShort says that it has so ended, or that the leader was deposed. Asking again may show more.
	CutShort bool
}

// BrowsedMessage is a copy of a ready message.
type BrowsedMessage struct {
	// Payload lacks the end of its body, if that is longer than was wanted.
	Payload             []byte
	BodyBytes, Attempts int
	Redelivered         bool
}

// Browse shows people the first ready messages of a queue that this node leads. It proposes no
// entry, so their order, flags and attempts stay as they are, and consumers do not wait for it.
// A node runs one at a time, which bounds the memory and the reads that they take.
func (h *Host) Browse(q BrowseQuery, done func(Browsed)) {
	m := h.awake(q.Group)
	if m == nil || m.leader == nil || h.browsing {
		done(Browsed{})
		return
	}
	h.browsing = true
	b := &browse{leader: m.leader, query: q, cursor: m.state().Cursor(), done: done}
	if m.state().OrdersByKey() {
		b.cursor.PutFreshLast()
	}
	b.found.Ready, b.found.LastSerial = m.state().Stats().Ready, m.state().Store().LastSerial()
	b.step()
}

type browse struct {
	leader *leader
	query  BrowseQuery
	cursor *queue.Cursor
	found  Browsed
	done   func(Browsed)

	readBytes, keptBytes int
	// entry is the last that was fetched, and has that index. It may hold many messages.
	index uint64
	entry []byte
}

// step goes on until it must wait for the disk.
func (b *browse) step() {
	for len(b.found.Messages) < b.query.Count && b.readBytes < browseReadBytesMax && b.keptBytes < browseKeptBytesMax {
		m, ok := b.cursor.Next()
		if !ok {
			b.nextPage()
			return
		}
		if m.Index() == 0 || m.Index() != b.index {
			b.read(m)
			return
		}
		payload, _ := m.Payload(b.entry)
		if !b.keep(m, payload) {
			break
		}
	}
	b.finish()
}

// goOnIf follows every read.
func (b *browse) goOnIf(succeeded bool) {
	if succeeded && !b.leader.deposed() {
		b.step()
	} else {
		b.found.CutShort = true
		b.finish()
	}
}

func (b *browse) finish() {
	b.leader.host.browsing = false
	b.found.OK = len(b.found.Messages) > 0 || b.found.Ready == 0
	b.done(b.found)
}

func (b *browse) nextPage() {
	address, ok := b.cursor.NextPage()
	if !ok {
		b.finish()
		return
	}
	load := func(head []byte) { b.goOnIf(b.cursor.Load(head)) }
	b.readCold(address, cold.BlockBytes, func(block []byte) {
		if page, ok := queue.PeekPage(block); ok && page.HeadBytes > len(block) && !b.leader.deposed() {
			b.readCold(address, page.HeadBytes, load)
		} else {
			load(block)
		}
	})
}

func (b *browse) read(m queue.Message) {
	if e, spilled := m.Cold(); spilled {
		b.readCold(e.From, b.wantedBytes(m), func(payload []byte) { b.goOnIf(b.keep(m, payload)) })
		return
	}
	b.leader.group.Fetch([]uint64{m.Index()}, 1, func(entries [][]byte, _ error) {
		b.index, b.entry = m.Index(), nil
		if len(entries) > 0 {
			b.entry = entries[0]
		}
		b.readBytes += len(b.entry)
		payload, _ := m.Payload(b.entry)
		b.goOnIf(b.keep(m, payload))
	})
}

// readCold gives too few bytes if the read fails.
func (b *browse) readCold(address uint64, bytes int, done func([]byte)) {
	b.readBytes += bytes
	b.leader.group.ReadCold(cold.Extent{From: address, To: address + uint64(bytes)}, func(data []byte, _ error) { done(data) })
}

func (b *browse) wantedBytes(m queue.Message) int {
	return max(int(m.Length)-max(m.BodyBytes()-b.query.BodyBytesMax, 0), 0)
}

// keep adds a message to the answer, and reports whether enough of it was read for that.
func (b *browse) keep(m queue.Message, payload []byte) bool {
	bytes := b.wantedBytes(m)
	if len(payload) < bytes {
		return false
	}
	b.keptBytes += bytes
	b.found.Messages = append(b.found.Messages, BrowsedMessage{slices.Clone(payload[:bytes]), m.BodyBytes(), int(m.Attempts), m.Redelivered})
	return true
}
