package model

import (
	"errors"
	"flag"
	"runtime"
	"slices"
	"testing"

	. "github.com/drover-mq/drover/test/model/group"
	"github.com/drover-mq/drover/test/model/search"
)

var (
	// This exhausts scenes of up to tens of millions of states. It is off because `make model` took about 16 minutes on six busy cores. Turn
	// it on after changing a rule of rejoining or membership. See journal/model.md.
	all   = flag.Bool("all", false, "search the large scenes too, which takes minutes")
	walks = flag.Uint64("walks", 300, "how many random walks to take in each scene that is too large to search")
)

// size says when a scene is searched: always, or only by `make model`.
type size bool

const small, large size = false, true

func (s size) mustFit(t *testing.T) {
	if s == large && !*all {
		t.Skip("run by make model")
	}
	if testing.Short() {
		t.Skip("too slow for the race detector")
	}
	t.Cleanup(runtime.GC) // so that two scenes' states are never in memory together
}

func expect[Step any](t *testing.T, r search.Result[Step], want error) {
	t.Helper()
	t.Logf("%d states, %d steps deep", r.States, r.Depth)
	if !errors.Is(r.Err, want) {
		t.Fatalf("got %v, want %v, by the steps %s", r.Err, want, search.Format(r.Trace))
	}
}

func mustParse(t *testing.T, text string) []Step {
	t.Helper()
	trace, err := ParseTrace(text)
	if err != nil {
		t.Fatal(err)
	}
	return trace
}

func TestGroup(t *testing.T) {
	for _, s := range groupScenes {
		t.Run(s.name, func(t *testing.T) {
			s.size.mustFit(t)
			s.scene.Heals = true
			expect(t, s.scene.Search(), nil)
		})
	}
}

func TestRandomWalks(t *testing.T) {
	for _, s := range walkScenes() {
		t.Run(s.name, func(t *testing.T) {
			small.mustFit(t)
			s.scene.Heals, s.scene.Noticed, s.scene.Notices = true, true, true
			expect(t, s.scene.Walk(*walks), nil)
		})
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	for _, c := range slices.Concat(CounterExamples, fillingExamples, witnessExamples, birthExamples) {
		t.Run(c.Name, func(t *testing.T) {
			if _, err := c.Scene.Play(mustParse(t, c.Trace)); !errors.Is(err, c.Err) {
				t.Errorf("without the rule its trace ends in %v, not %v", err, c.Err)
			}
			with := c.Scene
			with.Without, with.Heals = 0, true
			if _, err := with.Play(mustParse(t, c.Trace)); err != nil && !errors.Is(err, ErrImpossible) {
				t.Errorf("with the rule its trace ends in %v", err)
			}
			if *all {
				expect(t, c.Scene.Search(), c.Err)
			}
		})
	}
}

func TestFindingsAreHarmless(t *testing.T) {
	for _, c := range Findings {
		t.Run(c.Name, func(t *testing.T) {
			if _, err := c.Scene.Play(mustParse(t, c.Trace)); err != nil && !errors.Is(err, ErrImpossible) {
				t.Error(err)
			}
		})
	}
}

func TestEachRuleHasACounterExample(t *testing.T) {
	var shown Rule
	for _, c := range slices.Concat(CounterExamples, fillingExamples, witnessExamples, birthExamples) {
		shown |= c.Scene.Without
	}
	if shown != AllRules {
		t.Errorf("the rules %b have none", AllRules&^shown)
	}
}

// With three voters for the metadata there is no higher authority to register with. So
// when B has lost its memory and A is away, B and C must wait. In each case here they
// cannot tell an innocent history from one in which only A has a committed entry: their
// disks and their memories are the same in both. No further evidence could help, since the
// harmful history consists of nothing but cases that would have to be served.
func TestThreeVotersCannotAvoidTheWait(t *testing.T) {
	const (
		withoutC = "propose A, sync A, append A B 1"
		goOn     = "give-up B, campaign B, request-vote B C, sync B, append B C 1"
	)
	for name, histories := range map[string][2]string{
		"one is dead, and another loses power": {
			"power-cut B",
			"copy-disk B, " + withoutC + ", restore B",
		},
		"all are stopped and rebooted, and one is missing": {
			"power-cut A, power-cut B, power-cut C, give-up C",
			"power-cut A, power-cut B, power-cut C, copy-disk B, give-up A, give-up B, campaign A, request-vote A B, sync A, " +
				"append A B 1, restore B, give-up C",
		},
	} {
		t.Run(name, func(t *testing.T) {
			scene := Scene{Voters: 3, Without: NoTimer, Budget: Budget{Campaigns: 1}}
			var views [2][2]View
			for i, harmful := range []bool{false, true} {
				scene.Prologue = histories[i]
				m, err := scene.Play(nil)
				if err != nil {
					t.Fatal(err)
				}
				views[i] = [2]View{m.View(B), m.View(C)}
				_, err = scene.Play(mustParse(t, goOn))
				if errors.Is(err, ErrImpossible) || (err != nil) != harmful {
					t.Errorf("going on after %q ends in %v", histories[i], err)
				}
			}
			if views[0] != views[1] {
				t.Error("B and C can tell the two apart")
			}
		})
	}
}
