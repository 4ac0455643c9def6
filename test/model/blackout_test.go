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
