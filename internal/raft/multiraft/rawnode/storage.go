package rawnode

import (
	"errors"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/drover-mq/drover/internal/base/ident"
)

// ErrNotLoaded is how a Log says that it will have an entry later. The node does without it, and asks again
// at the next Ready if it is to be applied, or at SendFrom if it is to be sent.
var ErrNotLoaded = errors.New("the entry is being loaded")

// purpose is why the library reads entries. It knows of no storage that has to wait, and each of its readers needs another answer.
type purpose uint8

const (
	toSend purpose = iota
	toApply
	toStand // It looks for changes of members that have yet to be applied.
)

type storage struct {
	Log
	node *Node
	hard raftpb.HardState
	conf raftpb.ConfState
}

func (s *storage) InitialState() (raftpb.HardState, raftpb.ConfState, error) {
	return s.hard, s.conf, nil
}

// Snapshot never obliges. The leader's caller sees the need in EachProgress, and sends one.
func (s *storage) Snapshot() (raftpb.Snapshot, error) {
	return raftpb.Snapshot{}, raft.ErrSnapshotTemporarilyUnavailable
}

func (s *storage) Entries(lo, hi, maxBytes uint64) ([]raftpb.Entry, error) {
	entries, err := s.Log.Entries(lo, hi, maxBytes)
	if err == nil || !errors.Is(err, ErrNotLoaded) {
		return entries, err
	}
	switch s.node.reads {
	case toApply:
		s.node.lacksCommitted = true
		return nil, nil
	case toStand:
		return []raftpb.Entry{{Index: lo, Type: raftpb.EntryConfChange}}, nil // It may be one, so the node must not stand.
	}
	return nil, raft.ErrCompacted // The library asks for a snapshot, gets none, and changes nothing.
}

// LacksCommitted reports whether the last Ready left out entries to be applied, as they were not loaded.
// HasReady then stays true, and a Ready may be empty.
func (n *Node) LacksCommitted() bool { return n.lacksCommitted }

// SendFrom has a leader send what it can to the members that are waiting for the entry at an index.
func (n *Node) SendFrom(index uint64) {
	last, _ := n.log.LastIndex()
	for _, m := range n.electorate.Members {
		for next := index; next <= last && n.nextToSend(m.Replica) == next; {
			n.Step(raftpb.Message{Type: raftpb.MsgHeartbeatResp, From: uint64(m.Replica), Term: n.Status().Term})
			sent := next
			if next = n.nextToSend(m.Replica); next <= sent {
				break
			}
		}
	}
}

// nextToSend returns zero if the leader may send a member nothing now.
func (n *Node) nextToSend(to ident.Replica) (next uint64) {
	n.EachProgress(func(id ident.Replica, p tracker.Progress) {
		if id == to && uint64(id) != n.id && !p.IsPaused() {
			next = p.Next
		}
	})
	return next
}
