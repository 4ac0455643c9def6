package controller

import (
	"slices"
	"time"
)

const (
	// So many nodes may be starting their subscriptions at once that they are sent syncingRecordsMax records of nodes, and syncingMin
	// in any case. Each takes a round trip, and a new leader can neither plan nor answer for the cluster before the last.
	syncingRecordsMax, syncingMin = 20_000, 16
	// syncPatience is how long one that does not report keeps its place.
	syncPatience = 500 * time.Millisecond
)

// lobby lets subscribers in a few at a time. Each is sent every node and answers
// with every group, and a new leader is asked by all nodes at once. Served together,
// a thousand would keep it from its heartbeats until it was no longer the leader.
type lobby struct {
	*term
	publisher *publisher
	waiting   []*node
	syncing   []*node // admitted, and yet to begin their reports. The inbox paces the rest of those.
}

func (l *lobby) enter(n *node) {
	if !n.waitsInLobby {
		n.waitsInLobby, n.stream = true, stream{}
		l.waiting = append(l.waiting, n)
	}
	l.admit()
}

func (l *lobby) admit() {
	now := l.loop.Now()
	l.syncing = slices.DeleteFunc(l.syncing, func(n *node) bool {
		return n.reported || n.missing != nil || !n.subscribed() || now-n.admittedAt > syncPatience
	})
	for len(l.waiting) > 0 && len(l.syncing) < l.syncingMax() {
		n := l.waiting[0]
		l.waiting, n.waitsInLobby = l.waiting[1:], false
		if !n.Down {
			n.admittedAt, l.syncing = now, append(l.syncing, n)
			l.publisher.openStream(n)
		}
	}
}

func (l *lobby) syncingMax() int { return max(syncingRecordsMax/len(l.state.Nodes.All()), syncingMin) }
