package reconcile

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/member"
)

// TestEveryStateWithReserves is TestEveryState for two or four voters with reserves, and perhaps
// another learner, under each leader that it can have.
func TestEveryStateWithReserves(t *testing.T) {
	var voters, learners []kind
	for _, k := range allKinds() {
		if k.voter {
			voters = append(voters, k)
		} else {
			learners = append(learners, k)
		}
	}
	extras := [][]kind{nil, {learners[0]}, {learners[1]}, {learners[4]}}
	for i := range len(voters) * len(voters) * len(learners) * len(learners) * len(extras) {
		draw := func(n int) (k int) { k, i = i%n, i/n; return k }
		a, b, c, d := voters[draw(len(voters))], voters[draw(len(voters))], learners[draw(len(learners))], learners[draw(len(learners))]
		groups := [][]kind{append([]kind{a, b, c, d}, extras[i]...)}
		if i < 2 || *deep {
			groups = append(groups, append(slices.Clone(groups[0]), voters[0], voters[0]))
		}
		for _, members := range groups {
			eachWorld(members, func(w world) { checkEachLeader(t, w) })
		}
	}
}

// checkEachLeader makes the third and fourth members reserves, and lets them lead too.
func checkEachLeader(t *testing.T, w world) {
	w.config.Members = slices.Clone(w.config.Members)
	w.config.Members[2].Reserve, w.config.Members[3].Reserve, w.config.Members[3].Incoming = true, true, true
	leaders := []ident.Replica{w.leader}
	if w.leader <= 2 {
		leaders = append(leaders, w.leader+2)
	}
	for _, w.leader = range leaders {
		if !w.health(w.config.Members[w.leader-1]).Ready {
			continue
		}
		if err := checkPair(w); err != nil {
			t.Fatalf("%+v: %v", w, err)
		}
	}
}

// checkPair runs a group until its reserves are gone or it stops, and then as checkWorld does.
func checkPair(w world) error {
	has := func(good func(Health) bool) bool {
		return w.config.Majority(func(m member.Member) bool { return good(w.health(m)) })
	}
	for steps := 0; w.config.HasReserves(); steps++ {
		s, up, ready := Next(w.view()), has(isUp), has(isReady)
		subject, _ := w.config.Find(max(s.To, s.Change.Replica))
		switch stops := s.Action == Done || s.Action == Wait; {
		case steps > 20:
			return errors.New("goes round in a cycle")
		case up == (s.Reason == NoMajority):
			return fmt.Errorf("%v, where it is %t that a majority is up", s, up)
		case !up:
			return nil
		case stops && w.silent != 0:
			w.silent = 0
		case stops && slices.ContainsFunc(w.desired, w.dead.has):
			w.replaceTheDead()
		case stops:
			return fmt.Errorf("stopped in %+v: %v", w.config, s)
		case w.apply(s) != nil:
			return fmt.Errorf("%v is refused in %+v", s, w.config)
		case len(w.desired) > 2 && w.config.Voters() == 2 && !w.config.HasReserves():
			return fmt.Errorf("%v leaves a pair without reserves", s)
		case !ready || !has(isReady):
			return fmt.Errorf("%v lacks a fresh majority", s)
		case (s.Action == Transfer || s.Change.Op == member.Promote) && !w.health(subject).Ready:
			return fmt.Errorf("%v relies on a member that is not ready", s)
		}
	}
	w.silent = 0
	w.replaceTheDead()
	last, _, _, err := w.run()
	if err != nil {
		return err
	}
	return w.checkEnd(last)
}

func TestALeaverIsKeptIfAVoterThatStaysDiesInMidMove(t *testing.T) {
	w := parse("ABCd", "ABD", "")
	if err := w.apply(Next(w.view())); err != nil || !w.config.HasReserves() {
		t.Fatalf("the first step led to %+v, %v", w.config, err)
	}
	stayer, leaver := w.config.Members[1], w.config.Members[2]
	w.dead.add(stayer.Node)
	if s := Next(w.view()); s.Change.Op != member.Promote || s.Node != leaver.Node {
		t.Errorf("the next step is %v", s)
	}
}
