package steward

import (
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/reconcile"
	"github.com/drover-mq/drover/internal/net/inquiry"
	"github.com/drover-mq/drover/internal/raft/member"
)

// inquiryWait is how long a node that does not answer holds up an explanation.
const inquiryWait = time.Second

// Testimony is what one node says about its copy of a group.
type Testimony struct {
	Node            ident.Node
	Replica         ident.Replica // zero if it holds none
	Leading         bool
	Config          member.Config
	Term, LastIndex uint64
	// Next is the leader's next step, or why a copy waits.
	Next    reconcile.Step
	History []Event

	// The rest is for recover.go.
	Leader           ident.Node
	Halted, Diverged bool
	Filling          bool
	Awaited          []ident.Node
	Refusers         []ident.Node
	LastTerm         uint64
	HighestTerm      uint64 // only about the metadata: see Steward.highestTerm
	Messages         int
	AppliedMillis    int64
	Unapplied        uint64        // the entries that Messages and AppliedMillis leave out
	LackingBytes     int64         // of the bodies of those Messages, roughly
	At               time.Duration // by the node's own clock
	Failure          string        // of an order
}

// Event is a step that a node took while it led the group.
type Event struct {
	UnixMillis int64
	Step       reconcile.Step
}

// question is what one steward asks another about a group. With an Order, it also asks for that to be done.
type question struct {
	Group ident.Group
	Order *order
	// Reserver asks that ReserveBytes be kept for the queues that it leads. The first release ignores both.
	Reserver     ident.Node `cbor:",omitempty"`
	ReserveBytes int64      `cbor:",omitempty"`
}

// Inquire asks nodes about their copies of a group. Those that do not answer
// soon are left out.
func (s *Steward) Inquire(id ident.Group, nodes []ident.Node, done func([]Testimony)) {
	s.inquire(question{Group: id}, nodes, inquiryWait, done)
}

func (s *Steward) inquire(q question, nodes []ident.Node, wait time.Duration, done func([]Testimony)) {
	s.desk.AskAll(nodes, q, wait, func(replies []inquiry.Reply[Testimony]) {
		var answers []Testimony
		for _, r := range replies {
			r.Answer.Node = r.From
			answers = append(answers, r.Answer)
		}
		done(answers)
	})
}

func (s *Steward) answer(q question, reply func(Testimony)) {
	if q.Reserver != 0 {
		s.reserved.grant(q.Reserver, claim{q.ReserveBytes, s.loop.Now()})
	}
	if q.Order != nil {
		s.obey(q.Group, q.Order, func(t *Testimony) { reply(*t) })
		return
	}
	t := s.testify(q.Group)
	if q.Group == ident.MetaGroup {
		t.HighestTerm = s.highestTerm()
	}
	reply(*t)
}

func (s *Steward) testify(id ident.Group) *Testimony {
	g := s.host.Wake(id)
	if g == nil {
		return &Testimony{At: s.loop.Now()}
	}
	w := s.group(id)
	s.deferrals.catchUp(w)
	t := &Testimony{
		Replica: g.ID(), Leading: g.Leading(), Config: g.Config(),
		Term: g.Term(), LastIndex: g.LastIndex(), History: w.history, At: s.loop.Now(),
		Leader: g.Leader(), Halted: g.Status().Stopped(), Diverged: g.Diverged(), Awaited: g.Awaited(), Filling: g.Filling(), LastTerm: g.LastTerm(), AppliedMillis: s.queues.AppliedMillis(id),
		Refusers: g.Refusers(), Unapplied: g.LastIndex() - min(g.Applied(), g.LastIndex()),
	}
	stats, _ := s.queues.Stats(id)
	t.Messages, t.LackingBytes = stats.Ready+stats.Unacked, max(g.MissingBytes(), int64(g.Cold().Holes().Len()))
	if why, n := w.stalledBy(t.Config); why != 0 {
		t.Next = reconcile.Step{Action: reconcile.Wait, Reason: why, Node: n}
	} else if w.reason != 0 {
		t.Next = reconcile.Step{Action: reconcile.Wait, Reason: w.reason, Node: w.reasonNode}
	} else if t.Leading && w.record != nil {
		t.Next = reconcile.Next(s.view(w, g))
	}
	return t
}
