package steward

import (
	"maps"
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/room"
	"github.com/drover-mq/drover/internal/raft/member"
)

// A voter that lags is left behind, but must still have room for all that it lacks: it could not help otherwise, if another then failed.
// Its own offer counts only what it has stored. So each leader counts the rest, and keeps that within its share of the free space.

// marksMax bounds the marks of one copy. Beyond it the latest are merged, which only makes the count too high for longer.
const marksMax = 64

// arrears are the messages that this node's queues have let in, and that voters which were left behind still lack.
type arrears struct {
	byCopy map[copyKey]*arrear
	byNode map[ident.Node]int64
}

// arrear has one copy's bytes: those that came before each of some entries, and those since the last review.
type arrear struct {
	marks    []arrearMark
	newBytes int64
	reviewed uint64 // the end of the log at that review, or zero
}

type arrearMark struct {
	index uint64
	bytes int64
}

func newArrears() arrears { return arrears{map[copyKey]*arrear{}, map[ident.Node]int64{}} }

// begin follows a message for which a copy is left behind. A node's first such copy also answers for the window that was spent.
func (as *arrears) begin(k copyKey, spentBytes int64) {
	if as.byCopy[k] != nil {
		return
	}
	as.byCopy[k] = new(arrear)
	if as.byNode[k.node] == 0 {
		as.charge(k, spentBytes)
	}
}

// charge counts new messages, if the copy has been left behind and has yet to catch up.
func (as *arrears) charge(k copyKey, bytes int64) {
	if a := as.byCopy[k]; a != nil {
		a.newBytes, as.byNode[k.node] = a.newBytes+bytes, as.byNode[k.node]+bytes
	}
}

// isPaid reports whether the copy has all that the leader had at the last review.
func (a *arrear) isPaid(match uint64) bool { return a.reviewed != 0 && match >= a.reviewed }

// review returns what the copy lacks, given the end of the leader's log and of its own.
func (a *arrear) review(last, match uint64) (bytes int64) {
	switch {
	case a.newBytes == 0:
	case len(a.marks) < marksMax:
		a.marks = append(a.marks, arrearMark{last, a.newBytes})
	default:
		a.marks[marksMax-1] = arrearMark{last, a.marks[marksMax-1].bytes + a.newBytes}
	}
	a.marks, a.newBytes = slices.DeleteFunc(a.marks, func(m arrearMark) bool { return m.index <= match }), 0
	a.reviewed = last
	for _, m := range a.marks {
		bytes += m.bytes
	}
	return bytes
}

// reviewArrears takes off what has arrived, or has been consumed meanwhile. A node that is down has no claim, as ever.
func (s *Steward) reviewArrears() {
	as := &s.arrears
	clear(as.byNode)
	maps.DeleteFunc(as.byCopy, func(k copyKey, a *arrear) bool {
		g := s.host.Replica(k.group)
		if g == nil || !g.Leading() || !s.mesh.Alive(k.node) {
			return true
		}
		i := slices.IndexFunc(g.Config().Members, func(m member.Member) bool { return m.Node == k.node && m.MayVote() })
		if i < 0 {
			return true
		}
		h := g.Health(g.Config().Members[i].Replica)
		if a.isPaid(h.Match) && !h.Filling {
			return true
		}
		stats, _ := s.queues.Stats(k.group) // The log that is kept for this copy is no measure, since it frees what is dead as it goes.
		as.byNode[k.node] += min(a.review(g.LastIndex(), h.Match)+h.Bytes, stats.Bytes)
		return false
	})
}

// isTooFarBehind reports whether a message would leave a voter lacking more than it has room for.
func (s *Steward) isTooFarBehind(n ident.Node, r room.Request) bool {
	owedBytes := s.arrears.byNode[n]
	return owedBytes > 0 && s.mesh.Windows.WouldAdmit(n, r) && owedBytes+r.AheadBytes+r.Bytes > s.arrearsMax(n)
}

// mayLagBehind reports whether a voter only lags, and could lack all of the queue. A new leader knows that without any count.
func (s *Steward) mayLagBehind(id ident.Group, n ident.Node, r room.Request) bool {
	if !s.mesh.Windows.OnlyLags(n, r) {
		return false
	}
	stats, _ := s.queues.Stats(id)
	return stats.Bytes <= s.arrearsMax(n)
}

// arrearsMax is this node's share of n's free space.
func (s *Steward) arrearsMax(n ident.Node) int64 {
	if s.cluster == nil {
		return 0
	}
	leaders := 0
	for _, other := range s.cluster.Nodes {
		if !other.Unwanted() && !other.IsBare() && other.ID.Machine() != n.Machine() {
			leaders++
		}
	}
	return s.mesh.Windows.Offered(n).ArrearsBytes(leaders)
}
