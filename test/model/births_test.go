package model

import (
	"testing"

	. "github.com/drover-mq/drover/test/model/group"
)

var nobody = []Node{A, B, C}

func unborn(b Budget) Scene { return Scene{Voters: 3, Unborn: nobody, Budget: b} }

// birthExamples has what goes wrong without the rule about a group's first term.
var birthExamples = []CounterExample{{
	// A forgets that it has led, and would give the same index and term to another entry.
	Name: "FirstTermOnce", Err: ErrTwoLeaders,
	Scene: Scene{Without: FirstTermOnce, Voters: 3, Unborn: nobody, Budget: Budget{Proposals: 1, Crashes: 1}},
	Trace: "bootstrap A 1, crash A, bootstrap A 1",
}}

func TestBirths(t *testing.T) {
	for name, scene := range map[string]Scene{
		"a crash":        unborn(Budget{Proposals: 1, Campaigns: 1, Crashes: 1}),
		"a power cut":    unborn(Budget{Proposals: 1, Campaigns: 1, PowerCuts: 1}),
		"an old disk":    unborn(Budget{Proposals: 1, Campaigns: 1, OldDisks: 1}),
		"a late message": unborn(Budget{Proposals: 1, Campaigns: 1, Late: 1}),
	} {
		t.Run(name, func(t *testing.T) {
			small.mustFit(t)
			scene.Heals = true
			expect(t, scene.Search(), nil)
		})
	}
}
