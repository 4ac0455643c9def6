package model

import (
	"errors"
	"testing"

	. "github.com/drover-mq/drover/test/model/group"
)

// stopAndCopy has B name C as its witness, and copies that disk.
const stopAndCopy = "stop B C, copy-disk B"

// witnessScenes have orderly stops that name a witness. Only the metadata's group has those.
var witnessScenes = []groupScene{
	{"a stop and an old disk", small, Scene{Voters: 3, Witnesses: true, QuickDisks: true, Prologue: stopAndCopy, Budget: Budget{Campaigns: 1, Proposals: 1, Crashes: 1}}},
	{"the group moves on", large, Scene{
		Voters: 3, Witnesses: true, QuickDisks: true, Changes: move, Victims: []Node{B}, Candidates: []Node{A, D},
		Prologue: stopAndCopy + ", power-cut B, change A 0, append A C 1, append A D 1, change A 1, append A C 2, append A D 2, change A 2, " +
			"append A C 3, append A D 3, change A 3, append A D 4, ask B A, ask B D, hurry B, ask B A, ask B D",
		Budget: Budget{Campaigns: 2},
	}},
	{"a torn disk", small, Scene{
		Voters: 3, Witnesses: true, QuickDisks: true, Prologue: "propose A, append A B 1, stop B C", Budget: Budget{Campaigns: 1, TornDisks: 1},
	}},
	{"any stop", large, Scene{Voters: 3, Witnesses: true, QuickDisks: true, Budget: Budget{Stops: 1, Proposals: 1, OldDisks: 1, Crashes: 1}}},
	{"two name each other", large, Scene{
		Voters: 3, Witnesses: true, QuickDisks: true, Prologue: stopAndCopy + ", stop C B, copy-disk C", Budget: Budget{Campaigns: 1, Proposals: 1},
	}},
	{"a disk from before the stop runs first", large, Scene{
		Voters: 3, Witnesses: true, QuickDisks: true, Noticed: true, Prologue: "copy-disk B, " + stopAndCopy, Budget: Budget{Campaigns: 1, Proposals: 1},
	}},
	{"a late message", large, Scene{Voters: 3, Witnesses: true, Prologue: stopAndCopy, Budget: Budget{Proposals: 1, PowerCuts: 1, Late: 1}}},
}

var witnessExamples = []CounterExample{
	{
		// B's process restarts, and serves with A while C is cut off.
		Name: "WitnessFirst", Err: ErrLost,
		Scene: Scene{Without: WitnessFirst, Voters: 3, Witnesses: true, QuickDisks: true, Prologue: stopAndCopy, Budget: Budget{Proposals: 1, Campaigns: 1}},
		Trace: "propose A, append A B 1, restore B, ask B C, campaign B, request-vote B C, append B A 1",
	},
	{
		Name: "WitnessRemembers", Err: ErrLost,
		Scene: Scene{Without: WitnessRemembers, Voters: 3, Witnesses: true, QuickDisks: true, Prologue: stopAndCopy, Budget: Budget{Proposals: 1, Campaigns: 1}},
		Trace: "ask B C, propose A, append A B 1, restore B, ask B C, campaign B, request-vote B C, append B A 1",
	},
	{
		Name: "WitnessStaysUp", Err: ErrLost,
		Scene: Scene{Without: WitnessStaysUp, Voters: 3, Witnesses: true, QuickDisks: true, Prologue: stopAndCopy, Budget: Budget{Proposals: 1, Campaigns: 1, Crashes: 1}},
		Trace: "ask B C, crash C, propose A, append A B 1, restore B, ask B C, campaign B, request-vote B C, append B A 1",
	},
	{
		Name: "WitnessResigns", Err: ErrLost,
		Scene: Scene{Without: WitnessResigns, Voters: 3, Witnesses: true, QuickDisks: true, Prologue: stopAndCopy, Budget: Budget{Proposals: 1, Campaigns: 1}},
		Trace: "release B C, propose A, append A B 1, restore B, ask B C, campaign B, request-vote B C, append B A 1",
	},
	{
		Name: "LiftsLast", Err: ErrLost,
		Scene: Scene{Without: LiftsLast, Voters: 3, QuickDisks: true, Prologue: "suspend B A, copy-disk B", Budget: Budget{Proposals: 1, Campaigns: 1}},
		Trace: "propose A, resume B, append A B 1, restore B, ask B C, campaign B, request-vote B C, append B A 1",
	},
}

func TestWitnesses(t *testing.T) {
	for _, s := range witnessScenes {
		t.Run(s.name, func(t *testing.T) {
			s.size.mustFit(t)
			s.scene.Heals = true
			expect(t, s.scene.Search(), nil)
		})
	}
}

// B has rejoined without asking C, which has not heard that it was removed. A and B then commit an entry that D lacks.
func TestAWitnessThatHasLeftTheGroupAttestsNothing(t *testing.T) {
	scene := witnessScenes[1].scene
	scene.Budget = Budget{Campaigns: 2}
	_, err := scene.Play(mustParse(t, "campaign A, request-vote A B, append A B 5, restore B, ask B C, tell A D, campaign D, request-vote D B, append D B 5"))
	if err != nil && !errors.Is(err, ErrImpossible) {
		t.Error(err)
	}
}

func TestAWitnessSparesARebootedVoterTheWaitForADeadOne(t *testing.T) {
	scene := Scene{Voters: 3, Witnesses: true, QuickDisks: true, Prologue: "stop B C, power-cut B", Budget: Budget{Campaigns: 1}}
	if _, err := scene.Play(mustParse(t, "ask B C, campaign B, request-vote B C, append B C 1")); err != nil {
		t.Error(err)
	}
}
