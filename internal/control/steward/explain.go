package steward

import (
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/reconcile"
	"github.com/drover-mq/drover/internal/net/peer"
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
	LastTerm         uint64
	HighestTerm      uint64 // only about the metadata: see Steward.highestTerm
	Messages         int
	AppliedMillis    int64
	At               time.Duration // by the node's own clock
	Failure          string        // of an order
}

// Event is a step that a node took while it led the group.
type Event struct {
	UnixMillis int64
	Step       reconcile.Step
}

type inquiries struct {
	open        map[uint64]*inquiry
	lastInquiry uint64
}

type inquiry struct {
	silent  []ident.Node
	answers []Testimony
	finish  func()
}

// question is a message between stewards. With an Answer, it is the reply.
type question struct {
	ID     uint64
	Group  ident.Group
	Answer *Testimony
	Order  *order
}

// Inquire asks nodes about their copies of a group. Those that do not answer
// soon are left out.
func (s *Steward) Inquire(id ident.Group, nodes []ident.Node, done func([]Testimony)) {
	s.inquire(question{Group: id}, nodes, inquiryWait, done)
}

func (s *Steward) inquire(q question, nodes []ident.Node, wait time.Duration, done func([]Testimony)) {
	s.lastInquiry++
	q.ID = s.lastInquiry
	in := &inquiry{silent: slices.Compact(slices.Sorted(slices.Values(nodes)))}
	in.finish = func() {
		if s.open[q.ID] == in {
			delete(s.open, q.ID)
			done(in.answers)
		}
	}
	s.open[q.ID] = in
	s.loop.After(wait, in.finish)
	for _, n := range in.silent {
		s.send(n, q)
	}
}

func (s *Steward) send(to ident.Node, q question) {
	b, err := cbor.Marshal(q)
	if err != nil {
		panic(err)
	}
	s.mesh.Send(to, peer.Steward, b)
}

func (s *Steward) receive(from ident.Node, msg []byte) {
	var q question
	if cbor.Unmarshal(msg, &q) != nil {
		return
	}
	if q.Order != nil {
		s.obey(q.Group, q.Order, func(t *Testimony) { s.send(from, question{ID: q.ID, Group: q.Group, Answer: t}) })
		return
	}
	if q.Answer == nil {
		q.Answer = s.testify(q.Group)
		if q.Group == ident.MetaGroup {
			q.Answer.HighestTerm = s.highestTerm()
		}
		s.send(from, q)
		return
	}
	in := s.open[q.ID]
	if in == nil || !slices.Contains(in.silent, from) {
		return
	}
	q.Answer.Node = from
	in.answers = append(in.answers, *q.Answer)
	if in.silent = slices.DeleteFunc(in.silent, func(n ident.Node) bool { return n == from }); len(in.silent) == 0 {
		in.finish()
	}
}

func (s *Steward) testify(id ident.Group) *Testimony {
	g := s.host.Replica(id)
	if g == nil {
		return &Testimony{At: s.loop.Now()}
	}
	w := s.group(id)
	t := &Testimony{
		Replica: g.ID(), Leading: g.Leading(), Config: g.Config(),
		Term: g.Term(), LastIndex: g.LastIndex(), History: w.history, At: s.loop.Now(),
		Leader: g.Leader(), Halted: g.Halted(), Diverged: g.Diverged(), LastTerm: g.LastTerm(), AppliedMillis: s.queues.AppliedMillis(id),
	}
	stats, _ := s.queues.Stats(id)
	t.Messages = stats.Ready + stats.Unacked
	if w.reason != 0 {
		t.Next = reconcile.Step{Action: reconcile.Wait, Reason: w.reason, Node: w.reasonNode}
	} else if t.Leading && w.record != nil {
		t.Next = reconcile.Next(s.view(w, g, true))
	}
	return t
}
