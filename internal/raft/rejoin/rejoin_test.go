package rejoin

import (
	"reflect"
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/trust"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/raft/member"
)

// The members. Each is on the node of its own number, and B is the one that rejoins.
const (
	A = iota + 1
	B
	C
	D
	E
)

func voters(count int) member.Config {
	return member.Initial([]ident.Node{A, B, C, D, E}[:count])
}

func after(c member.Config, ch member.Change) member.Config {
	ch.Version, ch.Generation = c.Version, c.Generation
	next, err := c.Apply(ch)
	if err != nil {
		panic(err)
	}
	return next
}

// scene is B after a restart.
type scene struct {
	*testing.T
	State
	view View
	term uint64 // that Advance has returned
}

func restart(t *testing.T, c member.Config, d trust.Doubt) *scene {
	s := &scene{T: t, view: View{Own: Answer{Trust: d.Level, Term: 1, Config: c}, Excused: d.Excused}}
	for _, m := range c.Members {
		s.view.Holders = append(s.view.Holders, m.Node)
	}
	s.Start(B, B, d.Level)
	s.advance()
	return s
}

func (s *scene) advance() { s.term = s.Advance(s.view) }

// hear gives B the same answer from some members. It has B's configuration unless it names one.
func (s *scene) hear(a Answer, from ...ident.Replica) {
	if a.Config.Version == 0 && !a.Erased {
		a.Config = s.view.Own.Config
	}
	for _, r := range from {
		s.Hear(member.Member{Replica: r, Node: ident.Node(r)}, a)
	}
	s.advance()
}

func (s *scene) expect(status Status, awaited ...ident.Node) {
	s.Helper()
	if s.Status() != status || !slices.Equal(s.Awaited(), awaited) {
		s.Fatalf("%v and waiting for %d, not %v and waiting for %d", s.Status(), s.Awaited(), status, awaited)
	}
}

func (s *scene) require(ok bool, what string) {
	s.Helper()
	if !ok {
		s.Fatal("expected that " + what)
	}
}

func TestASoundReplicaAsksNobody(t *testing.T) {
	restart(t, voters(3), trust.Doubt{}).expect(Active)
}

func TestADivergedReplicaStaysStopped(t *testing.T) {
	s := restart(t, voters(3), trust.Doubt{Level: trust.Old})
	s.Reset(Diverged)
	s.Waive(A)
	s.hear(Answer{Term: 1}, A, C)
	s.expect(Diverged)
	defer func() { s.require(recover() != nil, "it cannot start again") }()
	s.Reset(Starting)
}

func TestAfterAPowerCutAReplicaCatchesUpToTheLongestLog(t *testing.T) {
	s := restart(t, voters(3), trust.Doubt{Level: trust.Doubted})
	s.hear(Answer{Term: 4, Last: EntryID{9, 2}}, C)
	s.expect(Asking, A)
	s.hear(Answer{Term: 3, Last: EntryID{7, 3}}, A)
	s.expect(CatchingUp)
	s.require(s.term == 4 && s.Holder().Replica == A, "it enters C's term, and takes A's log as its floor")
	s.require(!s.Supports(EntryID{9, 2}) && !s.Reach(EntryID{6, 3}), "no log below the floor will do")
	s.require(s.Supports(EntryID{7, 3}) && s.Reach(EntryID{7, 3}), "A's log does")
	s.expect(Active)
}

func TestASuspendedMemberIsNotWaitedForOrFenced(t *testing.T) {
	s := restart(t, voters(3), trust.Doubt{Level: trust.Doubted, Excused: []ident.Node{A}})
	s.hear(Answer{Term: 2}, C)
	s.expect(CatchingUp)
	s.require(s.term == 2, "there is no election")
}

func TestFourOfFiveGoOnBehindAFence(t *testing.T) {
	s := restart(t, voters(5), trust.Doubt{Level: trust.Doubted})
	s.view.Patient = true
	s.hear(Answer{Term: 2}, C, D, E)
	s.expect(Asking)

	s.view.Patient = false
	s.advance()
	_, fence := s.Questions()
	s.require(s.Status() == Asking && fence > 3, "the fence is above any term in which A may stand")
	s.hear(Answer{Term: 2}, C, D, E)
	s.require(!s.Status().TakesPart(), "answers from below the fence do not count")
	s.hear(Answer{Term: fence}, C, D, E)
	s.expect(CatchingUp)
}

func TestFourOfFiveThatAreAllInDoubtWaitForTheFifth(t *testing.T) {
	s := restart(t, voters(5), trust.Doubt{Level: trust.Doubted})
	s.hear(Answer{Term: 2, Trust: trust.Doubted}, C, D, E)
	s.expect(Asking, A)
}

func TestAMemberThatHasLostWritesIsFencedOff(t *testing.T) {
	s := restart(t, voters(5), trust.Doubt{Level: trust.Doubted})
	s.view.Patient = true
	s.hear(Answer{Term: 2}, C, D, E)
	s.hear(Answer{Term: 2, Trust: trust.Old}, A)
	_, fence := s.Questions()
	s.require(s.Status() == Asking && fence > 3, "it asks again at once, from a higher term")
	s.hear(Answer{Term: fence}, C, D, E)
	s.expect(CatchingUp)
}

func TestTwoOldDisksOfThreeWaitForAnOperator(t *testing.T) {
	s := restart(t, voters(3), trust.Doubt{Level: trust.Old})
	s.hear(Answer{Term: 2}, C)
	s.hear(Answer{Term: 2, Trust: trust.Old}, A)
	s.expect(Asking, A, B)

	s.Waive(A)
	s.advance()
	_, fence := s.Questions()
	s.require(member.Era(fence) > 0, "the others must enter a new era")
	s.hear(Answer{Term: fence}, C)
	s.expect(CatchingUp)
}

func TestAnAnswerShowsMembersThatJoinedMeanwhile(t *testing.T) {
	added := after(voters(3), member.Change{Op: member.AddLearner, Node: D})
	paired := after(added, member.Change{Op: member.Demote, Replica: C, Successor: D})
	s := restart(t, voters(3), trust.Doubt{Level: trust.Doubted})
	s.hear(Answer{Term: 2, Prior: added, Config: paired}, A)
	asked, _ := s.Questions()
	s.require(slices.ContainsFunc(asked, func(m member.Member) bool { return m.Node == D }), "it asks D")
	s.expect(Asking, C, D)
}

// Status advises that waiver, and the node has nothing more to say. The copies that took its place are still awaited.
func TestAWaiverAppliesToARunningNodeThatHasErasedItsCopy(t *testing.T) {
	s := restart(t, voters(3), trust.Doubt{Level: trust.Doubted})
	s.view.Holders, s.view.Running = []ident.Node{A, B, C, D}, []ident.Node{A, C}
	s.hear(Answer{Erased: true}, C)
	s.Waive(A)
	s.Waive(C)
	s.advance()
	s.expect(Asking, A, D)
	s.require(s.Silent(A), "A's answer is still due")

	s.view.Running = []ident.Node{C}
	s.advance()
	s.expect(Asking, D)
	s.Waive(D)
	s.advance()
	s.expect(CatchingUp)
	s.require(member.Era(s.term) > 0, "the waiver begins an era")
}

// D was asked as a holder while it had no copy. It has become a member since, and then died.
func TestAMemberIsSilentThoughItsNodeAnsweredBeforeItHadACopy(t *testing.T) {
	s := restart(t, voters(3), trust.Doubt{Level: trust.Doubted})
	s.Hear(member.Member{Replica: AnyReplica, Node: D}, Blank(0))
	s.hear(Answer{Term: 2, Config: member.Config{Version: 9, NextReplica: E, Members: slices.Delete(voters(4).Members, 2, 3)}}, A)
	s.expect(Asking, D)
	s.require(s.Silent(D), "D's answer is said to be missing, and not its disk to be old")
}

func TestAnErasedVoterIsNoWitness(t *testing.T) {
	s := restart(t, voters(3), trust.Doubt{Level: trust.Doubted})
	s.hear(Answer{Term: 2}, A)
	s.hear(Answer{Erased: true}, C)
	s.expect(Asking, C) // The group has changed, and nobody has said how.
}

// E was removed in the end, but not by the change that a deposed leader left in A's log.
func TestAnErasureDoesNotShowWhichChangeWasCommitted(t *testing.T) {
	c := after(voters(4), member.Change{Op: member.AddLearner, Node: E})
	s := restart(t, c, trust.Doubt{Level: trust.Doubted})
	s.hear(Answer{Erased: true}, E)
	s.hear(Answer{Term: 2, Pending: after(c, member.Change{Op: member.Remove, Replica: E})}, A)
	s.hear(Answer{Term: 3, Pending: after(c, member.Change{Op: member.Demote, Replica: A})}, C)
	s.expect(Asking, D) // B and D are a majority of B, C and D.
}

func TestASecondRoundLowersAFloorThatNobodyHolds(t *testing.T) {
	s := restart(t, voters(3), trust.Doubt{Level: trust.Doubted})
	s.hear(Answer{Term: 2, Last: EntryID{9, 2}}, A)
	s.hear(Answer{Term: 2, Last: EntryID{8, 2}}, C)
	s.AskAgain()
	s.hear(Answer{Term: 2, Last: EntryID{8, 2}}, C)
	s.require(s.Status().TakesPart() && !s.Supports(EntryID{8, 2}), "the old floor stands meanwhile")
	s.expect(CatchingUp, A)
	s.hear(Blank(0), A)
	s.require(s.Supports(EntryID{8, 2}), "the floor is now C's log")
}

func TestEncodings(t *testing.T) {
	a := Answer{Trust: trust.Old, Term: 3, Last: EntryID{9, 2}, Config: voters(3), Pending: voters(4)}
	if got := ReadAnswer(wire.NewReader(a.Append(nil))); !reflect.DeepEqual(got, a) {
		t.Errorf("%+v became %+v", a, got)
	}
}

func TestASoleVoterAsksTheNodesThatItsGroupMayHaveGrownTo(t *testing.T) {
	s := &scene{T: t, view: View{Own: Answer{Term: 1, Config: member.Initial([]ident.Node{B})}}}
	s.Start(1, B, trust.Doubted)
	s.advance()
	s.expect(Asking) // The metadata has yet to name the holders.
	s.view.Holders = []ident.Node{A, B, C}
	s.advance()
	s.expect(Asking, A, C)
}

func TestTheSurvivorOfARecoveryDoesNotWaitForThoseThatWereGivenUp(t *testing.T) {
	alone := member.Alone(member.Member{Replica: B, Node: B}, member.NextEra(1, 0), 1)
	s := &scene{T: t, view: View{Own: Answer{Term: 1, Prior: voters(3), Config: alone}, Holders: []ident.Node{A, B, C, D}}}
	s.Start(B, B, trust.Doubted)
	s.advance()
	s.expect(Asking, D)
}

// A and C may have moved the group to D before both went back.
func TestAHolderMustAnswerFromBehindTheFence(t *testing.T) {
	s := restart(t, voters(5), trust.Doubt{Level: trust.Doubted})
	s.view.Holders = append(s.view.Holders, 6)
	doubted := Answer{Term: 2, Trust: trust.Doubted}
	s.Hear(member.Member{Replica: AnyReplica, Node: 6}, Blank(0))
	s.hear(doubted, A, C, D, E)
	_, doubted.Term = s.Questions()
	s.hear(doubted, A, C, D, E)
	s.expect(Asking, 6)
}

func TestAWaiverOfOneNodeDoesNotEndTheWaitForAHolder(t *testing.T) {
	s := restart(t, voters(3), trust.Doubt{Level: trust.Doubted})
	s.view.Holders = []ident.Node{A, B, D}
	s.Waive(C)
	s.hear(Answer{Term: 2}, A)
	s.expect(Asking, D)
}

func TestATestamentEndsAWaitOnceAnAnswerHasReachedIt(t *testing.T) {
	testament := Testament{Standing: trust.Standing{By: A, Boot: 7, Seq: 2}, Term: 2, Last: EntryID{Index: 5, Term: 1}}
	if got := ReadTestament(wire.NewReader(testament.Append(nil))); got != testament {
		t.Errorf("it was read back as %+v", got)
	}
	for name, c := range map[string]struct {
		answer Answer
		waits  bool
	}{
		"a shorter log":   {Answer{Term: 2, Last: EntryID{Index: 4, Term: 1}}, true},
		"an earlier term": {Answer{Term: 1, Last: testament.Last}, true},
		"as far":          {Answer{Term: 2, Last: testament.Last}, false},
	} {
		s := restart(t, voters(3), trust.Doubt{Level: trust.Doubted})
		s.view.Testaments = []Testament{testament}
		s.hear(c.answer, C)
		if _, fence := s.Questions(); fence != 0 {
			c.answer.Term = fence
			s.hear(c.answer, C)
		} else if !c.waits {
			t.Errorf("%s: there was no fence", name)
		}
		if waits := s.Status() == Asking; waits != c.waits {
			t.Errorf("%s: it is %v, and waits for %v", name, s.Status(), s.Awaited())
		}
	}
}
