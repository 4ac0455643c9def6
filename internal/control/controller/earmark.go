package controller

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/placement"
)

const (
	// earmarksMax bounds the earmarks that name their queue, since every node is sent all. The smaller ones are summed by node.
	earmarksMax = 256
	// earmarkLasts is how long a copy that fits nowhere else keeps its room on a node that has died or filled. Either may pass.
	earmarkLasts = time.Minute
	// spillLasts is how long it does on one that has only lost room. A spill has a queue's bodies twice on a disk, which then looks fuller than it will be.
	spillLasts = 2 * freeingMax
	// noRoom is the least meta.Earmark.RoomBytes, since zero means unknown.
	noRoom = 1
)

// earmarks are the room that a drain still needs. They are never altered. See journal/earmarks.md.
type earmarks struct {
	marks []meta.Earmark
	// stuckSince has the queues among them that fit nowhere at present.
	stuckSince map[ident.Group]time.Duration
	// roomBytes is meta.Earmark.RoomBytes for every node. A new leader has no report of a node that is down.
	roomBytes map[ident.Node]int64
}

// after returns the earmarks that follow from a plan.
func (before earmarks) after(s survey, made *plan, o placement.Options, now time.Duration) earmarks {
	if !slices.ContainsFunc(s.nodes, func(n placement.Node) bool { return n.Draining }) {
		return earmarks{}
	}
	all, stuck := placement.Earmarks(s.nodes, made.queues, o, made.Result)
	roomBytes := before.lastRooms(s.nodes)
	stuckSince, ailing := map[ident.Group]time.Duration{}, map[ident.Node]bool{}
	for _, n := range s.nodes {
		ailing[n.ID] = !n.Departing && (n.Down || n.DiskBytes == 0 || n.Full || roomBytes[n.ID] == noRoom) // A report comes before its record.
	}
	for _, e := range before.marks {
		// A new leader of the metadata does not know the size of a queue that has had no leader since.
		v, since := s.view(e.Group), cmp.Or(before.stuckSince[e.Group], now)
		isLeaderless := v != nil && v.leader == 0 // It has not grown, so if it no longer fits, that may pass too.
		var lasts time.Duration
		switch {
		case ailing[e.Node] || isLeaderless:
			lasts = earmarkLasts
		case since < now || before.roomBytes[e.Node]-roomBytes[e.Node] > max(stuck[e.Group]-e.Bytes, 0): // The disk has changed more than the queue.
			lasts = spillLasts
		}
		isKept := isLeaderless && v.bytes == 0 || stuck[e.Group] > 0 && now-since < lasts
		if isKept && !slices.ContainsFunc(all, func(n placement.Earmark) bool { return n.Group == e.Group && n.Node == e.Node }) {
			all, stuckSince[e.Group] = append(all, placement.Earmark{Group: e.Group, Node: e.Node, Bytes: e.Bytes}), since
		}
	}
	return earmarks{s.abridge(all, roomBytes), stuckSince, roomBytes}
}

func (before earmarks) lastRooms(nodes []placement.Node) map[ident.Node]int64 {
	roomBytes := map[ident.Node]int64{}
	for _, e := range before.marks {
		roomBytes[e.Node] = max(roomBytes[e.Node], e.RoomBytes)
	}
	maps.Copy(roomBytes, before.roomBytes)
	for _, n := range nodes {
		if n.DiskBytes > 0 {
			roomBytes[n.ID] = max(n.DiskBytes-n.ReserveBytes-n.OtherBytes-n.HeldBytes+n.UnfetchedBytes, noRoom)
		}
	}
	return roomBytes
}

func (s survey) abridge(all []placement.Earmark, roomBytes map[ident.Node]int64) (marks []meta.Earmark) {
	slices.SortStableFunc(all, func(a, b placement.Earmark) int { return cmp.Compare(max(b.Bytes, -b.Bytes), max(a.Bytes, -a.Bytes)) })
	sums := map[ident.Node]int64{}
	for _, e := range all {
		// A node cannot tell when the last queue of a placement group has left it.
		if e.Group == 0 || len(marks) >= earmarksMax || e.Bytes < 0 && s.view(e.Group) == nil {
			sums[e.Node] += e.Bytes
		} else {
			marks = append(marks, meta.Earmark{Group: e.Group, Node: e.Node, Bytes: e.Bytes})
		}
	}
	for _, n := range slices.Sorted(maps.Keys(sums)) {
		marks = append(marks, meta.Earmark{Node: n, Bytes: sums[n], RoomBytes: roomBytes[n]})
	}
	return marks
}

// setEarmarks tells every node at once, so that they are ahead of the plan's records and of the answer to the drain.
func (p *publisher) setEarmarks(next earmarks) {
	if p.state.Upgrade.Active < version.Third {
		return
	}
	changed := !slices.Equal(next.marks, p.earmarks.marks)
	if p.earmarks = next; changed {
		p.clusterChanged()
		p.flushCluster()
	}
}
