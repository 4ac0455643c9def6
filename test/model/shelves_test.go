package model

import (
	"errors"
	"testing"

	. "github.com/drover-mq/drover/test/model/group"
)

const (
	// besideC forms a shelf while C is away.
	besideC = "s: form A, s: append A B 0"
	aboard  = besideC + ", s: append A C 0"
	// shelfMovedWithoutB is movedWithoutB for a shelf.
	shelfMovedWithoutB = "s: change A 0, s: append A C 1, s: append A D 1, s: change A 1, s: append A C 2, s: append A D 2, s: change A 2, s: append A C 3, " +
		"s: append A D 3, s: change A 3, s: append A D 4"
)

var three, threeQuick = Scene{Voters: 3}, Scene{Voters: 3, QuickDisks: true}

func within(sc Scene, b Budget) Scene {
	sc.Budget = b
	return sc
}

func moving(b Budget) Scene { return Scene{Voters: 3, QuickDisks: true, Changes: move, Budget: b} }

// shelfExamples has what goes wrong without each ShelfRule.
var shelfExamples = []struct {
	name  string
	scene ShelfScene
	trace string
	err   error
}{
	{"BoardSameLog", ShelfScene{Lacks: BoardSameLog, Scene: within(threeQuick, Budget{Proposals: 1, Campaigns: 1, Late: 1}), Begin: "s: form A"},
		"s: append A C 0 late, wake A, propose A, append A C 1, campaign B, s: deliver A C, wake C, request-vote B C, append B A 1", ErrLost},
	{"BoardSameTerm", ShelfScene{Lacks: BoardSameTerm, Scene: within(threeQuick, Budget{Campaigns: 2}), Begin: "s: form A"},
		"campaign B, request-vote B C, s: append A C 0, s: campaign C, s: request-vote C A", ErrTwoLeaders},
	{"BoardSameTerm, in the offer's own term", ShelfScene{Lacks: BoardSameTerm, Scene: within(threeQuick, Budget{Campaigns: 2}), ShelfBudget: ShelfBudget{Vacations: 1}, Begin: besideC},
		"campaign C, s: campaign B, s: request-vote B A, wake A, s: vacate A, s: append B A 0, wake A, request-vote C A", ErrTwoLeaders},
	{"BoardSound", ShelfScene{Lacks: BoardSound, Scene: within(threeQuick, Budget{Campaigns: 1}), Begin: besideC + ", copy-disk C, s: append A C 0 late, wake A, propose A, append A C 1, restore C"},
		"s: deliver A C, s: campaign B, s: request-vote B C, s: append B C 1", ErrLost},
	{"BoardUnerased", ShelfScene{
		Lacks: BoardUnerased, Scene: moving(Budget{Campaigns: 1}), Begin: "s: form A, s: append A C 0 late, wake A, " + movedWithoutB + ", tell A C",
	},
		"campaign B, s: deliver A C, wake C, request-vote B C, append B A 1", ErrLost},
	{"NameSeats", ShelfScene{Lacks: NameSeats, GoesOn: true, Scene: within(threeQuick, Budget{Proposals: 1, Campaigns: 1}), Begin: aboard},
		"wake B, s: campaign B, s: request-vote B A, s: append B A 1, s: tell B A", ErrUncommitted},
	{"WakeFirst", ShelfScene{Lacks: WakeFirst, GoesOn: true, Scene: within(threeQuick, Budget{Proposals: 1, Campaigns: 1}), Begin: aboard},
		"s: campaign C, s: request-vote C B, wake C, s: append C B 1, s: append C A 1, tell A B", ErrUncommitted},
	{"NoReturn", ShelfScene{Lacks: NoReturn, GoesOn: true, Scene: within(threeQuick, Budget{Campaigns: 2}), Begin: aboard},
		"wake C, s: campaign C, s: request-vote C A, s: append C A 1, s: tell B C, s: tell C A", ErrUncommitted},
	{"WakeKeepsDoubt", ShelfScene{Lacks: WakeKeepsDoubt, Scene: within(threeQuick, Budget{Proposals: 1, Campaigns: 1, OldDisks: 1}), Begin: aboard},
		"wake A, propose A, copy-disk B, s: campaign C, s: request-vote C B, s: append C B 1, restore B, wake B, append A B 1", ErrLost},
	{"WakeKeepsTail", ShelfScene{Lacks: WakeKeepsTail, Scene: moving(Budget{Reconfigurations: 1, Campaigns: 1}), Begin: aboard},
		"wake B, campaign B, s: change A 0, s: append A C 1, wake C, request-vote B C, append B C 1", ErrLost},
	{"WakeKeepsVote", ShelfScene{Lacks: WakeKeepsVote, Scene: within(threeQuick, Budget{Campaigns: 2}), Begin: aboard},
		"wake B, campaign B, s: campaign C, s: request-vote C A, wake A, request-vote B A", ErrTwoLeaders},
	{"WakeAwaitsSync", ShelfScene{
		Lacks: WakeAwaitsSync, Scene: Scene{Voters: 3, Changes: move, Budget: Budget{Reconfigurations: 1, Campaigns: 1, Crashes: 1}}, Begin: aboard,
	},
		"wake B, s: change A 0, wake A, append A B 1, crash A, s: campaign A, s: request-vote A C, wake A, append A B 1", ErrLost},
	{"WakeIsAtomic", ShelfScene{Lacks: WakeIsAtomic, Scene: within(threeQuick, Budget{Campaigns: 2, Crashes: 1}), Begin: aboard},
		"s: campaign C, s: request-vote C A, wake A, wake C, crash C, bootstrap C, campaign C, request-vote C A", ErrTwoLeaders},
	{"AbsentNamesNone", ShelfScene{
		Lacks: AbsentNamesNone, Scene: within(threeQuick, Budget{Proposals: 1, Campaigns: 1, OldDisks: 1}), ShelfBudget: ShelfBudget{Vacations: 1}, Begin: aboard,
	},
		"wake A, wake B, propose A, copy-disk B, append A B 1, restore B, s: vacate A, s: ask B A, s: ask B C, s: campaign B, s: request-vote B C, s: append B C 1", ErrLost},
	{"SeatsLeaveTombstones", ShelfScene{
		Lacks: SeatsLeaveTombstones, Scene: moving(Budget{Campaigns: 1}), Begin: "s: form A, s: append A C 0 late, s: append A C 0, " + shelfMovedWithoutB + ", s: tell A C",
	},
		"campaign B, bootstrap C, request-vote B C, append B C 1", ErrLost},
	{"NoEraAboard", ShelfScene{Lacks: NoEraAboard, Scene: within(threeQuick, Budget{Campaigns: 1, Waivers: 1}), Begin: aboard + ", power-cut B"},
		"s: ask B A, s: waive B C, s: hurry B, s: ask B A, s: campaign A, s: request-vote A B, s: append A B 1, s: begin-era A, s: append A B 2", ErrUntold},
	{"SeatsHolders", ShelfScene{
		Lacks: SeatsHolders, Scene: moving(Budget{Campaigns: 1}), Begin: aboard + ", copy-disk C, wake A, wake C, " + movedWithoutB + ", restore C, restore A",
	},
		"s: ask A B, s: ask A C, s: campaign A, s: request-vote A B, s: append A B 1", ErrLost},
	{"DoubtLostSeats", ShelfScene{Lacks: DoubtLostSeats, Scene: within(threeQuick, Budget{Campaigns: 2}), ShelfBudget: ShelfBudget{Losses: 1}, Begin: aboard},
		"s: campaign C, s: request-vote C B, s: lose B, s: append A B 0, s: campaign B, s: request-vote B A", ErrTwoLeaders},
}

func TestEachRuleOfShelvesIsNeeded(t *testing.T) {
	var shown ShelfRule
	for _, c := range shelfExamples {
		shown |= c.scene.Lacks
		t.Run(c.name, func(t *testing.T) {
			trace, err := ParseShelfTrace(c.trace)
			if err != nil {
				t.Fatal(err)
			}
			if err := c.scene.Play(trace); !errors.Is(err, c.err) {
				t.Errorf("without the rule its trace ends in %v, not %v", err, c.err)
			}
			with := c.scene
			with.Lacks, with.Heals = 0, true
			if err := with.Play(trace); err != nil && !errors.Is(err, ErrImpossible) {
				t.Errorf("with the rule its trace ends in %v", err)
			}
			if *all {
				expect(t, c.scene.Search(), c.err)
			}
		})
	}
	if shown != AllShelfRules {
		t.Errorf("the rules %b have no counter-example", AllShelfRules&^shown)
	}
}

// shelfScenes are searched exhaustively.
var shelfScenes = []struct {
	name  string
	size  size
	scene ShelfScene
}{
	{"forming beside a dead member", small, ShelfScene{Scene: within(three, Budget{Proposals: 1, Campaigns: 1}), ShelfBudget: ShelfBudget{Forms: 1}}},
	{"born aboard", small, ShelfScene{Scene: unborn(Budget{Proposals: 1, Campaigns: 1, Crashes: 1}), Begin: "bootstrap A 1, sync A, s: form A"}},
	{"a member that is behind returns", small, ShelfScene{
		Scene: within(threeQuick, Budget{Proposals: 1, Campaigns: 1, PowerCuts: 1}), Begin: "propose A, campaign B, request-vote B C, append B C 1, s: form B, s: append B C 1",
	}},
	{"a member returns on an old disk", large, ShelfScene{
		Scene: within(threeQuick, Budget{Proposals: 1, Campaigns: 1, Late: 1}), Begin: "copy-disk C, propose A, append A C 1, s: form A, restore C",
	}},
	{"a crash in mid-wake", small, ShelfScene{Scene: within(three, Budget{Proposals: 1, Campaigns: 1, Crashes: 1}), Begin: aboard}},
	{"an old disk", large, ShelfScene{Scene: within(threeQuick, Budget{Proposals: 1, Campaigns: 1, OldDisks: 1}), Begin: besideC}},
	{"a disk from before the shelf", small, ShelfScene{Scene: within(threeQuick, Budget{Proposals: 1, Campaigns: 1}), Begin: "copy-disk B, " + aboard}},
	{"a late offer makes the shelf again", small, ShelfScene{
		Scene: within(threeQuick, Budget{Proposals: 1, Campaigns: 1}), ShelfBudget: ShelfBudget{Vacations: 1}, Begin: "s: form A, s: append A B 0 late, s: append A B 0",
	}},
	{"a late message", large, ShelfScene{Scene: within(threeQuick, Budget{Proposals: 1, Campaigns: 1, Late: 1}), Begin: aboard}},
	{"two elections", large, ShelfScene{Scene: within(threeQuick, Budget{Campaigns: 2}), ShelfBudget: ShelfBudget{Vacations: 1}, Begin: besideC}},
	{"a merge", large, ShelfScene{Scene: within(threeQuick, Budget{Proposals: 1, Campaigns: 1, Crashes: 1}), ShelfBudget: ShelfBudget{Forms: 1}, Begin: aboard}},
	{"a merge and an old disk", small, ShelfScene{Scene: within(threeQuick, Budget{Proposals: 1}), ShelfBudget: ShelfBudget{Forms: 1, Vacations: 1}, Begin: aboard + ", copy-disk B"}},
	{"an unreadable shelf", small, ShelfScene{Scene: within(threeQuick, Budget{Proposals: 1, Campaigns: 1}), ShelfBudget: ShelfBudget{Losses: 1}, Begin: aboard}},
	{"a blackout", small, ShelfScene{Scene: within(threeQuick, Budget{Campaigns: 1}), Begin: aboard + ", power-cut A, power-cut B, power-cut C"}},
	{"a waiver", small, ShelfScene{Scene: within(threeQuick, Budget{Campaigns: 1, Waivers: 1}), Begin: aboard + ", copy-disk B, wake A, wake B, propose A, append A B 1, restore B"}},
	{"a wake races a move", large, ShelfScene{Scene: moving(Budget{Reconfigurations: 4}), Begin: aboard}},
	{"a wake, a change and an election", large, ShelfScene{
		Scene: Scene{Voters: 3, QuickDisks: true, Changes: move, Candidates: []Node{B}, Budget: Budget{Campaigns: 1}},
		Begin: aboard + ", s: change A 0, s: append A B 1, s: append A D 1, s: append A C 1, s: change A 1",
	}},
	{"a stale copy returns", large, ShelfScene{
		Scene: Scene{Voters: 3, QuickDisks: true, Changes: move, Candidates: []Node{B}, Budget: Budget{Campaigns: 1}},
		Begin: "s: form A, s: append A C 0 late, s: append A C 0, s: append A B 0, " + shelfMovedWithoutB + ", s: tell A C",
	}},
	{"the shelf goes on without the queue", large, ShelfScene{GoesOn: true, Scene: within(threeQuick, Budget{Proposals: 1, Campaigns: 1}), ShelfBudget: ShelfBudget{Vacations: 1}, Begin: aboard}},
	{"old disks after a move", small, ShelfScene{Scene: moving(Budget{}), Begin: aboard + ", copy-disk C, wake A, wake C, " + movedWithoutB + ", restore C, restore A"}},
	{"a target without the shelf answers", large, ShelfScene{
		Scene: moving(Budget{Campaigns: 1}), Begin: aboard + ", copy-disk B, s: change A 0, s: append A B 1, s: append A C 1, restore B",
	}},
	{"a removed member answers", small, ShelfScene{Scene: moving(Budget{Proposals: 1}), Begin: aboard + ", " + shelfMovedWithoutB + ", s: append A D 4, copy-disk D"}},
}

func TestShelves(t *testing.T) {
	for _, s := range shelfScenes {
		t.Run(s.name, func(t *testing.T) {
			s.size.mustFit(t)
			s.scene.Heals = true
			expect(t, s.scene.Search(), nil)
		})
	}
}

func TestRandomWalksOnShelves(t *testing.T) {
	faults := Budget{Campaigns: 4, Proposals: 2, Reconfigurations: 4, StepDowns: 1, Late: 4, SecondRounds: 1, Crashes: 2, PowerCuts: 2, OldDisks: 3}
	waiver := faults
	waiver.Waivers = 1
	const removingAReserve = aboard + ", s: append A D 0, s: change A 0, s: sync A, s: append A B 1, s: append A C 1, s: append A D 1, s: change A 1, s: sync A"
	for name, scene := range map[string]ShelfScene{
		"three":    {Scene: within(three, faults)},
		"waiver":   {Scene: within(three, waiver), Begin: aboard},
		"reserves": {Scene: Scene{Voters: 3, Budget: faults, Changes: move}, Begin: besideC},
		"move": {
			Scene: Scene{Voters: 3, Budget: faults, Changes: Changes{Add(D), Promote(D), Demote(C), Demote(A), Remove(C), Remove(A), Remove(D)}}, Begin: aboard,
		},
		"a reserve is removed": {Scene: Scene{Voters: 3, Learners: 1, Budget: faults, Changes: Changes{Reserve(C, D), Remove(D), Promote(C)}}, Begin: removingAReserve},
	} {
		t.Run(name, func(t *testing.T) {
			small.mustFit(t)
			scene.Heals, scene.Noticed, scene.GoesOn, scene.ShelfBudget = true, true, true, ShelfBudget{Forms: 4, Vacations: 3, Losses: 1}
			expect(t, scene.Walk(*walks), nil)
		})
	}
}
