package controller

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/placement"
)

const (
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
	isPlanned := make(map[placement.Earmark]bool, len(all))
	for _, e := range all {
		isPlanned[placement.Earmark{Group: e.Group, Node: e.Node}] = true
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
		if isKept && !isPlanned[placement.Earmark{Group: e.Group, Node: e.Node}] {
			all, stuckSince[e.Group] = append(all, placement.Earmark{Group: e.Group, Node: e.Node, Bytes: e.Bytes}), since
		}
	}
	return earmarks{s.abridge(all, roomBytes), stuckSince, roomBytes}
}

// handedDown gives the queues that are about to leave their placement groups their parts of those groups' earmarks.
// A group is split when it fits nowhere, which is just when its room must be kept.
func (before earmarks) handedDown(s survey, leaving []ident.Group) earmarks {
	if len(before.marks) == 0 || len(leaving) == 0 {
		return before
	}
	isLeaving, heirs := setOf(leaving), map[ident.Group][]meta.Earmark{}
	isSplit := map[ident.Group]bool{}
	for _, id := range leaving {
		isSplit[s.views.records.Get(id).Shared.Group] = true
	}
	for _, g := range s.groups() {
		if !isSplit[g.record.Group] {
			continue
		}
		for _, part := range g.parts {
			for id, d := range part.demands {
				if isLeaving[id] {
					heirs[g.record.Group] = append(heirs[g.record.Group], meta.Earmark{Group: id, Bytes: max(d.bytes, 1)})
				}
			}
		}
	}
	next := earmarks{stuckSince: maps.Clone(before.stuckSince), roomBytes: before.roomBytes}
	for _, e := range before.marks {
		since, isStuck := before.stuckSince[e.Group]
		for _, heir := range heirs[e.Group] {
			heir.Node, e.Bytes = e.Node, max(e.Bytes-heir.Bytes, 1)
			if next.marks = append(next.marks, heir); isStuck {
				next.stuckSince[heir.Group] = since
			}
		}
		next.marks = append(next.marks, e)
	}
	return next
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
	sums := map[ident.Node]int64{}
	for _, e := range all {
		// A node cannot tell when the last queue of a placement group has left it.
		if e.Group == 0 || e.Bytes < 0 && s.view(e.Group) == nil {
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
	named := nameEarmarks(next.marks, p.holdersOf)
	isSame := slices.Equal(next.marks, p.earmarks.marks) && maps.EqualFunc(named.byReceiver, p.named.byReceiver, slices.Equal)
	if p.earmarks, p.named = next, named; !isSame {
		p.clusterChanged()
		p.flushCluster()
	}
}

// holdersOf takes a queue or a placement group.
func (p *publisher) holdersOf(id ident.Group) []ident.Node {
	if g := p.state.Queues.PlacementGroup(id); g != nil {
		return g.Record.Holders()
	}
	if q := p.state.Queues.Record(id); q != nil {
		return q.Holders()
	}
	return nil
}

// earmarksFor gives a voter of the metadata all earmarks, since it may have to carry on as the planner.
func (p *publisher) earmarksFor(n ident.Node) []meta.Earmark {
	if slices.Contains(p.sentVoters, n) {
		return p.earmarks.marks
	}
	return p.named.forNode(n)
}

// namedEarmarks says which earmarks each node must know by name: those of the queues that it holds or is to get.
// Of the others it needs only the sums for each disk. So what a node is sent follows what it hosts.
type namedEarmarks struct {
	byReceiver map[ident.Node][]meta.Earmark
	unnamed    []meta.Earmark
	// gains and losses sum up the named ones, by the node whose disk they concern.
	gains, losses map[ident.Node]int64
}

func nameEarmarks(marks []meta.Earmark, holdersOf func(ident.Group) []ident.Node) namedEarmarks {
	named := namedEarmarks{byReceiver: map[ident.Node][]meta.Earmark{}, gains: map[ident.Node]int64{}, losses: map[ident.Node]int64{}}
	receivers := map[ident.Group][]ident.Node{}
	for _, e := range marks {
		if e.Group == 0 {
			named.unnamed = append(named.unnamed, e)
			continue
		}
		named.gains[e.Node] += max(e.Bytes, 0)
		named.losses[e.Node] += min(e.Bytes, 0)
		if receivers[e.Group] == nil {
			receivers[e.Group] = slices.Clone(holdersOf(e.Group))
		}
		if !slices.Contains(receivers[e.Group], e.Node) {
			receivers[e.Group] = append(receivers[e.Group], e.Node)
		}
	}
	for _, e := range marks {
		for _, n := range receivers[e.Group] {
			named.byReceiver[n] = append(named.byReceiver[n], e)
		}
	}
	return named
}

// forNode keeps gains apart from losses, since any gain shows that the drain counts on a disk.
func (named namedEarmarks) forNode(receiver ident.Node) []meta.Earmark {
	marks := slices.Concat(named.byReceiver[receiver], named.unnamed)
	gains, losses := maps.Clone(named.gains), maps.Clone(named.losses)
	for _, e := range named.byReceiver[receiver] {
		gains[e.Node] -= max(e.Bytes, 0)
		losses[e.Node] -= min(e.Bytes, 0)
	}
	for _, n := range slices.Sorted(maps.Keys(gains)) {
		for _, bytes := range [...]int64{gains[n], losses[n]} {
			if bytes != 0 {
				marks = append(marks, meta.Earmark{Node: n, Bytes: bytes})
			}
		}
	}
	return marks
}
