package steward

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/reconcile"
	"github.com/drover-mq/drover/internal/raft/member"
)

// scene is a group that node 1 leads. Replica i is on node i, and at first every
// member has just answered.
type scene struct {
	view reconcile.View
	evidence
}

// newScene takes one letter for each member: v for a voter, and l for a learner.
func newScene(roles string, desired ...ident.Node) *scene {
	always := func(ident.Node) bool { return true }
	s := &scene{reconcile.View{Leader: 1, Desired: desired, Generation: 1, Live: always, MayLead: always}, evidence{}}
	s.view.Config = member.Config{Version: 1, Generation: 1, NextReplica: 9}
	for i, role := range roles {
		s.view.Config.Members = append(s.view.Config.Members, member.Member{Replica: ident.Replica(i + 1), Node: ident.Node(i + 1), Voter: role == 'v'})
		s.view.Health = append(s.view.Health, reconcile.Health{Live: true, Ready: true})
		s.members = append(s.members, memberEvidence{tripIsRecent: true, tripSinceChange: true, tripSinceStep: true})
	}
	return s
}

func (s *scene) node(n ident.Node) *memberEvidence { return &s.members[n-1] }

func (s *scene) died(n ident.Node, ago time.Duration) *scene {
	s.view.Health[n-1] = reconcile.Health{}
	*s.node(n) = memberEvidence{silence: time.Minute, nodeDown: true, downFor: ago}
	return s
}

func TestOnlyAShelfsTransfereeMayHaveBeenReachedBeforeTheChangeWasCommitted(t *testing.T) {
	const proposedAt, committedAt = time.Second, 2 * time.Second
	for id, want := range map[ident.Group]time.Duration{ident.MetaGroup: committedAt, 100: committedAt, ident.FirstShelf: proposedAt} {
		g := &group{id: id}
		if g.changeBeganAt, g.changedAt = proposedAt, committedAt; g.lastStepAt() != want {
			t.Errorf("group %d counts round trips from %v on", id, g.lastStepAt())
		}
	}
}

func TestAStepWaitsForTheEvidenceThatItDependsOn(t *testing.T) {
	var (
		promotion = func() *scene { return newScene("vvvl", 1, 2, 4) }
		demotion  = func() *scene { return newScene("vvvv", 1, 2, 4) }
		repair    = func() *scene { return newScene("vvvl", 1, 2, 4).died(3, time.Minute) }
		handover  = func() *scene { return newScene("vvv", 2, 1, 3) }
	)
	for _, c := range []struct {
		name  string
		scene func() *scene
		doubt func(*scene)
		waits bool
		asks  []ident.Node
	}{
		{"a learner that lacks entries", promotion, func(s *scene) { s.node(4).owing = true }, true, nil},
		{"a learner's answer that waited out the leader's pause", promotion, func(s *scene) { s.node(4).tripIsRecent = false }, true, []ident.Node{4}},
		{"a quiet voter, with all alive", promotion, func(s *scene) { s.node(2).silence = time.Second }, false, nil},
		{"a quiet voter of four", demotion, func(s *scene) { s.node(2).silence = time.Second }, false, nil},
		{"a quiet survivor", repair, func(s *scene) { s.node(2).silence = 300 * time.Millisecond }, true, nil},
		{"a survivor last heard before the death", repair, func(s *scene) {
			s.node(2).silence, s.node(3).downFor = 100*time.Millisecond, 50*time.Millisecond
		}, true, nil},
		{"a survivor last asked before the placement", repair, func(s *scene) { s.node(2).tripSinceChange = false }, true, []ident.Node{2}},
		{"a quiet learner that every quorum would need", repair, func(s *scene) { s.node(4).silence = 300 * time.Millisecond }, true, nil},
		{"a quiet transferee", handover, func(s *scene) { s.node(2).silence = 60 * time.Millisecond }, true, nil},
		{"a transferee last reached before the last change", handover, func(s *scene) {
			s.node(2).tripSinceChange, s.node(2).tripSinceStep = false, false
		}, true, []ident.Node{2}},
		{"a transferee last reached by the last change", handover, func(s *scene) { s.node(2).tripSinceChange = false }, false, nil},
		{"a quiet bystander to a handover", handover, func(s *scene) { s.node(3).silence = time.Second }, false, nil},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := c.scene()
			step := reconcile.Next(s.view)
			if confirmed, _ := s.confirm(s.view, step); confirmed != step || step.Action < reconcile.Change {
				t.Fatalf("with every answer fresh, %q became %q", step, confirmed)
			}
			c.doubt(s)
			confirmed, asks := s.confirm(s.view, step)
			if waits := confirmed != step; waits != c.waits || !slices.Equal(asks, c.asks) {
				t.Errorf("%q became %q, asking %v", step, confirmed, asks)
			}
		})
	}
}

func TestOnlyTheStartOfAMoveWaitsForItsTurn(t *testing.T) {
	change := func(op member.Op) reconcile.Step {
		return reconcile.Step{Action: reconcile.Change, Change: member.Change{Op: op}}
	}
	wait := func(why reconcile.Reason) reconcile.Step {
		return reconcile.Step{Action: reconcile.Wait, Reason: why, Node: 2}
	}
	add, transfer := change(member.AddLearner), reconcile.Step{Action: reconcile.Transfer}
	for _, c := range []struct {
		name string
		situation
		want verdict
		why  reconcile.Reason
	}{
		{"nothing to do", situation{}, finished, 0},
		{"nothing to do, but a copy is halted", situation{halted: 2}, postponed, reconcile.Halted},
		{"waiting for a halted copy", situation{step: wait(reconcile.MemberDown), halted: 2}, postponed, reconcile.Halted},
		{"a new copy", situation{step: add}, enqueued, 0},
		{"a new copy, in its turn", situation{step: add, admitted: true}, proceeds, 0},
		{"a new copy of the metadata", situation{step: add, urgent: true}, proceeds, 0},
		{"a new copy while moves are paused", situation{step: add, admitted: true, paused: true}, postponed, reconcile.Paused},
		{"a move that another leader began", situation{step: change(member.Promote), paused: true}, proceeds, 0},
		{"a handover within a move", situation{step: transfer}, proceeds, 0},
		{"a handover alone", situation{step: transfer, settled: true}, enqueued, 0},
		{"a handover that has just failed", situation{step: transfer, handedOverLately: true}, postponed, reconcile.CatchingUp},
		{"a learner catches up", situation{step: wait(reconcile.CatchingUp), admitted: true}, proceeds, 0},
		{"its node dies", situation{step: wait(reconcile.TargetDown), admitted: true}, postponed, reconcile.TargetDown},
	} {
		if got, why, _ := c.decide(); got != c.want || why != c.why {
			t.Errorf("%s: verdict %d (%v), want %d (%v)", c.name, got, why, c.want, c.why)
		}
	}
}

func TestRecoveryIsRefusedWhileAnythingBetterIsPossible(t *testing.T) {
	nodes := []ident.Node{1, 2, 3, 4, 5}
	answer := func(n ident.Node, lastIndex uint64) Testimony {
		return Testimony{Node: n, Replica: ident.Replica(n), Config: member.Initial(nodes), LastIndex: lastIndex}
	}
	halted, follower := answer(2, 9), answer(1, 5)
	halted.Halted, follower.Leader = true, 3
	elected := answer(2, 9)
	elected.Refusers = []ident.Node{3}
	for _, c := range []struct {
		name     string
		up       ident.Node // the nodes up to this one
		answers  []Testimony
		survivor ident.Node // zero if it is refused
	}{
		{"the longest log of a minority", 2, []Testimony{answer(1, 5), answer(2, 9)}, 2},
		{"a majority answers", 3, []Testimony{answer(1, 5), answer(2, 9), answer(3, 1)}, 0},
		{"one of that majority has no room", 3, []Testimony{answer(1, 5), elected, answer(3, 1)}, 2},
		{"a node that is up stays silent", 3, []Testimony{answer(1, 5), answer(2, 9)}, 0},
		{"a halted copy may have more", 2, []Testimony{answer(1, 5), halted}, 0},
		{"a follower still hears a leader", 1, []Testimony{follower}, 0},
	} {
		cluster := new(meta.Cluster)
		for _, n := range nodes {
			cluster.Nodes = append(cluster.Nodes, meta.Node{ID: n, Down: n > c.up})
		}
		got := assess(cluster, &meta.Queue{Group: 7}, nodes, c.answers)
		if refused := got.Refusal != ""; refused != (c.survivor == 0) || !refused && got.Survivor.Node != c.survivor {
			t.Errorf("%s: survivor %v, refusal %q", c.name, got.Survivor.Node, got.Refusal)
		}
	}
}
