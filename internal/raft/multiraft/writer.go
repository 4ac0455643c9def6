package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/raft/multiraft/rawnode"
)

// writer puts what a replica's Raft has decided into the log, and holds back the messages that rest on it until it is durable.
type writer struct {
	r *Replica
	// unsynced holds, for each write still on its way to disk, the messages that must wait for it.
	unsynced   [][]raftpb.Message
	syncedFunc func()
	unhurried  bool // no client waits for the latest write
}

// persist writes entries together with the commit index, so that whoever has
// stored a membership change also knows that the one before it is committed.
func (w *writer) persist(m *raftpb.Message, promised bool) {
	r := w.r
	if m.Snapshot != nil {
		r.in.installOffer()
	}
	if len(m.Entries) > 0 || promised && m.Snapshot == nil {
		r.stream.Append(r.hard, m.Entries)
		r.members.noteWritten(m.Entries...)
		if r.lead != nil {
			r.lead.appended()
			w.unhurried = w.isMove(m.Entries)
		}
	}
	w.unhurried = w.unhurried && !promised
	r.fill.limitAcknowledgements(m.Responses)
	if !promised && m.Snapshot == nil && w.commitEarly(m) {
		return
	}
	w.afterSync(m.Responses, promised || m.Snapshot != nil || len(m.Entries) > 0)
}

// afterSync releases messages once all that the replica has written is durable.
func (w *writer) afterSync(responses []raftpb.Message, wrote bool) {
	switch last := len(w.unsynced) - 1; {
	case wrote && w.unhurried:
		w.unsynced = append(w.unsynced, responses)
		w.r.host.log.SyncSoon(w.syncedFunc)
	case wrote:
		w.unsynced = append(w.unsynced, responses)
		w.r.host.log.Sync(w.syncedFunc)
	case last >= 0:
		w.unsynced[last] = append(w.unsynced[last], responses...)
	default:
		w.release(responses)
	}
}

// hurry ends the wait of a write that was unhurried.
func (w *writer) hurry() {
	if w.unhurried && len(w.unsynced) > 0 {
		w.r.host.log.Sync(func() {})
	}
	w.unhurried = false
}

func (w *writer) synced() {
	responses := w.unsynced[0]
	w.unsynced = slices.Delete(w.unsynced, 0, 1)
	w.release(responses)
}

func (w *writer) release(responses []raftpb.Message) {
	r := w.r
	for i := range responses {
		switch m := &responses[i]; {
		case r.stopped():
		case m.To == uint64(r.replica):
			r.step(*m)
		default:
			r.out.sendRaft(m)
		}
	}
	rawnode.Recycle(responses)
}
