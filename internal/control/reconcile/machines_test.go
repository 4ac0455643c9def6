package reconcile

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/member"
)

func cellOf(machine, cell int) ident.Node {
	return ident.NewNode(ident.Machine(machine), uint64(cell)<<32)
}

// walk is a group on machines of two cells, whose placement and health keep changing.
type walk struct {
	View
	rand       *rand.Rand
	dead, slow map[ident.Node]bool
}

func (w *walk) somewhere() (nodes []ident.Node) {
	for _, machine := range w.rand.Perm(6)[:1+w.rand.IntN(5)] {
		nodes = append(nodes, cellOf(machine+1, w.rand.IntN(2)))
	}
	return nodes
}

// step takes the next step. It goes round the last check in Next, which must never be needed.
func (w *walk) step(t *testing.T) Step {
	w.Health = nil
	for _, m := range w.Config.Members {
		w.Health = append(w.Health, Health{Live: !w.dead[m.Node], Ready: !w.dead[m.Node] && !w.slow[m.Node]})
	}
	g := survey(w.View, nil)
	if s := g.choose(); doublesUp(w.Config, s) {
		t.Fatalf("%v gives a machine two votes in %+v", s, w.Config)
	}
	s := Next(w.View)
	switch s.Action {
	case Transfer:
		w.Leader = s.To
	case Change:
		next, err := w.Config.Apply(s.Change)
		if err != nil {
			t.Fatalf("%v in %+v: %v", s, w.Config, err)
		}
		if len(w.Desired) > 1 && !restsOnOneMachine(w.Config) && restsOnOneMachine(next) && !w.Config.HasReserves() {
			t.Fatalf("after %v, one machine is a majority of %+v", s, next)
		}
		w.Config = next
	}
	return s
}

func restsOnOneMachine(c member.Config) bool {
	return slices.ContainsFunc(c.Members, func(on member.Member) bool {
		return c.Majority(func(m member.Member) bool { return m.Node.Machine() == on.Node.Machine() })
	})
}

func TestNoStepGivesAMachineTwoVotes(t *testing.T) {
	pairs := 0
	for seed := range uint64(20_000) {
		w := &walk{rand: rand.New(rand.NewPCG(seed, 0)), dead: map[ident.Node]bool{}, slow: map[ident.Node]bool{}}
		w.Config, w.Leader, w.Generation = member.Initial(w.somewhere()), 1, 2
		w.Desired = w.somewhere()
		w.Live, w.MayLead = func(n ident.Node) bool { return !w.dead[n] }, func(ident.Node) bool { return true }
		for range w.rand.IntN(30) {
			switch n := w.somewhere()[0]; w.rand.IntN(10) {
			case 0:
				w.Desired, w.Generation = w.somewhere(), w.Generation+1
			case 1:
				w.dead[n] = !w.dead[n]
			case 2, 3:
				w.slow[n] = !w.slow[n]
			default:
				w.step(t)
			}
		}
		clear(w.dead)
		clear(w.slow)
		last := w.step(t)
		for i := 0; i < 40 && (last.Action == Change || last.Action == Transfer); i++ {
			last = w.step(t)
		}
		switch {
		case last.Action == Done && Settled(w.View):
		case last.Reason == SharedMachine && len(w.Desired) == 2 && w.Config.Voters() == 2:
			pairs++
		default:
			t.Fatalf("seed %d ends with %v, in %+v, for %v", seed, last, w.Config, w.Desired)
		}
	}
	if pairs == 0 {
		t.Error("no group of two was asked to move between siblings")
	}
}

func TestTheLastCheckRefusesSiblingsThatAreBothDesired(t *testing.T) {
	a0, a1, b := cellOf(1, 0), cellOf(1, 1), cellOf(2, 0)
	c, _ := member.Initial([]ident.Node{a0, b}).Apply(member.Change{Op: member.AddLearner, Node: a1, Version: 1, Generation: 2})
	promotion := Step{Action: Change, Change: member.Change{Op: member.Promote, Replica: 3, Version: c.Version, Generation: 2}}
	if !doublesUp(c, promotion) {
		t.Error("the promotion would pass")
	}
	w := walk{View: View{Config: c, Leader: 1, Desired: []ident.Node{a0, b, a1}, Generation: 2}}
	w.Live, w.MayLead = func(ident.Node) bool { return true }, func(ident.Node) bool { return true }
	if s := w.step(t); s.Reason != SharedMachine {
		t.Errorf("got %v", s)
	}
}
