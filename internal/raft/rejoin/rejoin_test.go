package rejoin

import (
	"reflect"
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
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

func restart(t *testing.T, c member.Config, d Doubt) *scene {
	s := &scene{T: t, view: View{Own: Answer{Term: 1, Config: c}, Replaced: func(ident.Node) bool { return false }}}
	s.Confirm(B, d)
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
		s.Hear(r, a)
	}
	s.advance()
}

func (s *scene) expect(phase Phase, awaited ...ident.Node) {
	s.Helper()
	if s.Phase() != phase || !slices.Equal(s.Awaited(), awaited) {
		s.Fatalf("%v and waiting for %d, not %v and waiting for %d", s.Phase(), s.Awaited(), phase, awaited)
	}
}

func (s *scene) require(ok bool, what string) {
	s.Helper()
	if !ok {
		s.Fatal("expected that " + what)
	}
}

func TestASoundReplicaAsksNobody(t *testing.T) {
	restart(t, voters(3), Doubt{}).expect(Active)
}

func TestADivergedReplicaStaysStopped(t *testing.T) {
	s := restart(t, voters(3), Doubt{Trust: Diverged})
	s.Waive(A)
	s.hear(Answer{Term: 1}, A, C)
	s.expect(Stopped)
}

func TestAfterAPowerCutAReplicaCatchesUpToTheLongestLog(t *testing.T) {
	s := restart(t, voters(3), Doubt{Trust: Doubted})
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
	s := restart(t, voters(3), Doubt{Trust: Doubted, Excused: []ident.Node{A}})
	s.hear(Answer{Term: 2}, C)
	s.expect(CatchingUp)
	s.require(s.term == 2, "there is no election")
}

func TestFourOfFiveGoOnBehindAFence(t *testing.T) {
	s := restart(t, voters(5), Doubt{Trust: Doubted})
	s.view.Patient = true
	s.hear(Answer{Term: 2}, C, D, E)
	s.expect(Asking)

	s.view.Patient = false
	s.advance()
	_, fence := s.Questions()
	s.require(s.Phase() == Fencing && fence > 3, "the fence is above any term in which A may stand")
	s.hear(Answer{Term: 2}, C, D, E)
	s.require(!s.TakesPart(), "answers from below the fence do not count")
	s.hear(Answer{Term: fence}, C, D, E)
	s.expect(CatchingUp)
}

func TestFourOfFiveThatAreAllInDoubtWaitForTheFifth(t *testing.T) {
	s := restart(t, voters(5), Doubt{Trust: Doubted})
	s.hear(Answer{Term: 2, Trust: Doubted}, C, D, E)
	s.expect(Asking, A)
}

func TestAMemberThatHasLostWritesCostsASecondQuestion(t *testing.T) {
	s := restart(t, voters(5), Doubt{Trust: Doubted})
	s.view.Patient = true
	for repeats := range 2 {
		s.require(s.Repeats() == repeats && !s.TakesPart(), "it is still asking")
		s.hear(Answer{Term: 2}, C, D, E)
		s.hear(Answer{Term: 2, Trust: Lost}, A)
	}
	s.expect(CatchingUp)
	s.require(s.term == 2, "there is no election")
}

func TestTwoOldDisksOfThreeWaitForAnOperator(t *testing.T) {
	s := restart(t, voters(3), Doubt{Trust: Lost})
	s.hear(Answer{Term: 2}, C)
	s.hear(Answer{Term: 2, Trust: Lost}, A)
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
	s := restart(t, voters(3), Doubt{Trust: Doubted})
	s.hear(Answer{Term: 2, Prior: added, Config: paired}, A)
	asked, _ := s.Questions()
	s.require(slices.ContainsFunc(asked, func(m member.Member) bool { return m.Node == D }), "it asks D")
	s.expect(Asking, C, D)
}

func TestAnErasedVoterIsNoWitness(t *testing.T) {
	s := restart(t, voters(3), Doubt{Trust: Doubted})
	s.hear(Answer{Term: 2}, A)
	s.hear(Answer{Erased: true}, C)
	s.expect(Asking, C) // The group has changed, and nobody has said how.
}

// E was removed in the end, but not by the change that a deposed leader left in A's log.
func TestAnErasureDoesNotShowWhichChangeWasCommitted(t *testing.T) {
	c := after(voters(4), member.Change{Op: member.AddLearner, Node: E})
	s := restart(t, c, Doubt{Trust: Doubted})
	s.hear(Answer{Erased: true}, E)
	s.hear(Answer{Term: 2, Pending: after(c, member.Change{Op: member.Remove, Replica: E})}, A)
	s.hear(Answer{Term: 3, Pending: after(c, member.Change{Op: member.Demote, Replica: A})}, C)
	s.expect(Asking, D) // B and D are a majority of B, C and D.
}

func TestASecondRoundLowersAFloorThatNobodyHolds(t *testing.T) {
	s := restart(t, voters(3), Doubt{Trust: Doubted})
	s.hear(Answer{Term: 2, Last: EntryID{9, 2}}, A)
	s.hear(Answer{Term: 2, Last: EntryID{8, 2}}, C)
	s.AskAgain()
	s.hear(Answer{Term: 2, Last: EntryID{8, 2}}, C)
	s.require(s.TakesPart() && !s.Supports(EntryID{8, 2}), "the old floor stands meanwhile")
	s.view.Replaced = func(n ident.Node) bool { return n == A }
	s.advance()
	s.require(s.Supports(EntryID{8, 2}), "the floor is now C's log")
}

func TestASecondDoubtExcusesOnlyWhomBothDo(t *testing.T) {
	var d Doubts
	d.Add(7, Doubt{Trust: Lost, Excused: []ident.Node{A, C}})
	d.Add(7, Doubt{})
	d.Add(7, Doubt{Trust: Doubted, Excused: []ident.Node{C, D}})
	if got := d.Of(7); got.Trust != Lost || !slices.Equal(got.Excused, []ident.Node{C}) {
		t.Fatalf("got %+v", got)
	}
}

func TestEncodings(t *testing.T) {
	d := &Doubts{queuesJudged: 5, metadataJudged: 4, gapRun: 3, gapGroup: 9}
	for g, doubt := range []Doubt{{Doubted, nil}, {Doubted, nil}, {Doubted, []ident.Node{A}}, {Diverged, nil}} {
		d.Add(ident.Group(g+2), doubt)
	}
	if got, err := DecodeDoubts(d.Encode()); err != nil || !reflect.DeepEqual(got, d) {
		t.Errorf("%+v became %+v, %v", d, got, err)
	}
	a := Answer{Trust: Lost, Term: 3, Last: EntryID{9, 2}, Config: voters(3), Pending: voters(4)}
	if got := ReadAnswer(wire.NewReader(a.Append(nil))); !reflect.DeepEqual(got, a) {
		t.Errorf("%+v became %+v", a, got)
	}
}

// unmarked is a disk that holds all that the metadata knows of, after a power cut.
type unmarked struct{ History }

func (unmarked) Boot() ident.Boot              { return 2 }
func (unmarked) Holds(ident.Boot, uint64) bool { return true }
func (unmarked) WholeSince(ident.Boot) bool    { return false }
func (unmarked) LostAt() ident.Boot            { return 0 }

func TestAVerdictAfterAHoleExcusesNobody(t *testing.T) {
	before := &Doubts{}
	before.NoteHole()
	d, err := DecodeDoubts(before.Encode())
	if err != nil {
		t.Fatal(err)
	}
	registered := Registration{Boot: 1, Suspensions: []Suspension{{Node: A, Position: 7}}}
	if doubt := d.JudgeQueues(unmarked{}, registered, 9); doubt.Trust != Lost || len(doubt.Excused) > 0 {
		t.Fatalf("the verdict is %+v", doubt)
	}
}

func TestASoleVoterAsksTheNodesThatItsGroupMayHaveGrownTo(t *testing.T) {
	s := &scene{T: t, view: View{Own: Answer{Term: 1, Config: member.Initial([]ident.Node{B})}, Unsearched: []ident.Node{A, C}}}
	s.view.Replaced = func(ident.Node) bool { return false }
	s.Confirm(1, Doubt{Trust: Doubted})
	s.advance()
	s.expect(Asking, A, C)
}
