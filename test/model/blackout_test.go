package model

import (
	"errors"
	"fmt"
	"testing"

	. "github.com/drover-mq/drover/test/model/group"
)

// These try the cures of journal/blackouts-beside-a-dead-node.md.

// A is dead. All the others have suspended it, lose power, and ask each other.
func TestSuspensionsWouldEndABlackoutBesideADeadVoterOfThreeButNotOfFive(t *testing.T) {
	for running, want := range map[string]error{"BC": nil, "BCDE": ErrImpossible} {
		var prologue, questions string
		for _, n := range running {
			prologue += fmt.Sprintf("suspend %c A, power-cut %[1]c, ", n)
			for _, other := range running {
				if other != n {
					questions += fmt.Sprintf("ask %c %c, ", n, other)
				}
			}
		}
		scene := Scene{Voters: 1 + len(running), QuickDisks: true, Prologue: prologue, Budget: Budget{Campaigns: 1}}
		if _, err := scene.Play(mustParse(t, questions+"campaign B")); !errors.Is(err, want) {
			t.Errorf("with %s running, got %v", running, err)
		}
	}
}

func TestASuspensionThatComesBackWithTheDisksLosesAnEntry(t *testing.T) {
	for without, want := range map[Rule]error{0: nil, LiftsLast: ErrLost} {
		scene := Scene{Without: without, Voters: 3, QuickDisks: true, Prologue: "suspend B A, copy-disk B", Budget: Budget{Proposals: 1, Campaigns: 1}}
		expect(t, scene.Search(), want)
	}
}

// In the second history A returns while D and E are off, and only two disks of five go back.
func TestFiveVotersCannotAvoidTheWaitAfterABlackoutBesideADeadOne(t *testing.T) {
	const goOn = "give-up B, give-up C, give-up D, campaign B, request-vote B C, request-vote B D, sync B, append B C 1, append B D 1"
	var views [][4]View
	for history, harmful := range map[string]bool{
		"power-cut D, power-cut E, power-cut B, power-cut C":                                                                      false,
		"power-cut D, power-cut E, copy-disk B, copy-disk C, propose A, sync A, append A B 1, append A C 1, restore B, restore C": true,
	} {
		scene := Scene{Voters: 5, TwoFail: true, Without: NoTimer, Prologue: history, Budget: Budget{Campaigns: 1}}
		m, err := scene.Play(nil)
		if err != nil {
			t.Fatal(err)
		}
		views = append(views, [4]View{m.View(B), m.View(C), m.View(D), m.View(E)})
		if _, err = scene.Play(mustParse(t, goOn)); errors.Is(err, ErrImpossible) || (err != nil) != harmful {
			t.Errorf("going on after %q ends in %v", history, err)
		}
	}
	if views[0] != views[1] {
		t.Error("the four can tell the two apart")
	}
}
