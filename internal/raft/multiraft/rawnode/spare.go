package rawnode

import (
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"
)

// A fast path and its lists of messages last for milliseconds, so all nodes take turns with a few of them.

// listLength holds the appends to the members of a group in mid-move, a write and an application.
const listLength = 7

var (
	spareLists = sync.Pool{New: func() any { return new([listLength]raftpb.Message) }}
	sparePaths = sync.Pool{New: func() any { return newFastPath() }}
)

// grow adds an empty message to a list.
func grow(list *[]raftpb.Message) *raftpb.Message {
	if *list == nil {
		*list = spareLists.Get().(*[listLength]raftpb.Message)[:0]
	}
	*list = slices.Grow(*list, 1)[:len(*list)+1]
	return &(*list)[len(*list)-1]
}

// Recycle takes the messages of a Ready, or the responses of one of them, once the caller has no more use for them.
func Recycle(list []raftpb.Message) {
	if cap(list) == listLength {
		clear(list)
		spareLists.Put((*[listLength]raftpb.Message)(list[:listLength]))
	}
}

// newFastPath begins with its lists beside it in memory. A step's time goes mostly to misses of the cache.
func newFastPath() *fastPath {
	b := new(struct {
		fastPath
		peerRoom  [4]peer
		entryRoom [4]raftpb.Entry
		inputRoom [16]input
	})
	b.peers, b.entries, b.inputs = b.peerRoom[:0], b.entryRoom[:0], b.inputRoom[:0]
	return &b.fastPath
}

func (f *fastPath) recycle() {
	f.drop(len(f.entries))
	clear(f.electorates)
	*f = fastPath{peers: f.peers[:0], tape: tape{inputs: f.inputs[:0], electorates: f.electorates[:0], entries: f.entries[:0]}}
	sparePaths.Put(f)
}
