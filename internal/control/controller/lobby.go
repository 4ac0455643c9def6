package controller

import (
	"slices"
	"time"
)

const (
	// syncingMax is how many nodes may be starting their subscriptions at once.
	syncingMax = 16
	// syncPatience is how long one that does not report keeps its place.
	syncPatience = 500 * time.Millisecond
)

// lobby lets subscribers in a few at a time. Each is sent every node and answers
// with every group, and a new leader is asked by all nodes at once. Served together,
// a thousand would keep it from its heartbeats until it was no longer the leader.
type lobby struct {
	inLobby, syncing []*node
}

func (r *leaderState) enterLobby(n *node) {
	if !n.waitsInLobby {
		n.waitsInLobby, n.stream = true, stream{}
		r.inLobby = append(r.inLobby, n)
	}
	r.admitSubscribers()
}

func (r *leaderState) admitSubscribers() {
	now := r.loop.Now()
	r.syncing = slices.DeleteFunc(r.syncing, func(n *node) bool {
		return n.reported || !n.subscribed() || now-n.admittedAt > syncPatience
	})
	for len(r.inLobby) > 0 && len(r.syncing) < syncingMax {
		n := r.inLobby[0]
		if r.inLobby, n.waitsInLobby = r.inLobby[1:], false; !n.Down {
			n.admittedAt, r.syncing = now, append(r.syncing, n)
			r.openStream(n)
		}
	}
}
