package model

import (
	"testing"

	. "github.com/drover-mq/drover/test/model/group"
)

// cFills has a body committed on A and B, and then gives C a snapshot without it.
const cFills = "propose A, sync A, append A B 1, offer A C"

// fillingScenes are searched exhaustively, like groupScenes, but their snapshots leave holes.
var fillingScenes = []groupScene{
	{"lag", small, Scene{Voters: 3, QuickDisks: true, Budget: Budget{Proposals: 2, Campaigns: 1, Offers: 2}}},
	{"a restart", large, Scene{Voters: 3, Budget: Budget{Proposals: 2, Campaigns: 1, Offers: 2, Crashes: 1}}},
	{"two elections", large, Scene{Voters: 3, QuickDisks: true, Budget: Budget{Proposals: 1, Campaigns: 2, Offers: 2}}},
	{"a late message", large, Scene{Voters: 3, QuickDisks: true, Budget: Budget{Proposals: 1, Campaigns: 1, Offers: 2, Late: 1}}},
	{"power cuts", large, Scene{Voters: 3, Prologue: cFills, Budget: Budget{Proposals: 1, Campaigns: 1, Offers: 1, PowerCuts: 2}}},
	{"power cuts and no room", small, Scene{Voters: 3, NoRoom: true, Prologue: cFills, Budget: Budget{Proposals: 1, PowerCuts: 2}}},
	{"a dead disk", small, Scene{Voters: 3, Prologue: cFills, Budget: Budget{Proposals: 1, Campaigns: 1, EmptyDisks: 1}}},
	{"an old disk", large, Scene{Voters: 3, QuickDisks: true, Noticed: true, Budget: Budget{Proposals: 1, Campaigns: 1, Offers: 1, OldDisks: 1}}},
	{"an old disk, and then a dead one", large, Scene{
		Voters: 3, QuickDisks: true, Prologue: forgottenAck, Budget: Budget{Proposals: 1, Campaigns: 1, Offers: 1, EmptyDisks: 1},
	}},
	{"five", large, Scene{Voters: 5, QuickDisks: true, Candidates: []Node{B, D}, Budget: Budget{Proposals: 1, Campaigns: 1, Offers: 2}}},
	// The model promotes a learner whether or not it is whole, so safety does not rest on the reconciler's answers.
	{"promote, demote and erase", small, Scene{
		Voters: 3, Learners: 1, QuickDisks: true, Changes: Changes{Promote(D), Demote(A), Remove(A)}, Prologue: "propose A, append A B 1",
		Budget: Budget{Reconfigurations: 3, Offers: 2},
	}},
	{"a move and an election", large, Scene{
		Voters: 3, Learners: 1, QuickDisks: true, Changes: Changes{Promote(D), Demote(A), Remove(A)}, Prologue: "propose A, append A B 1",
		Candidates: []Node{B, D}, Budget: Budget{Reconfigurations: 3, Offers: 2, Campaigns: 1},
	}},
	{"reserves", large, Scene{
		Voters: 3, QuickDisks: true, Changes: move, Prologue: "propose A, append A C 1", Budget: Budget{Reconfigurations: 4, Offers: 1, EmptyDisks: 1},
	}},
}

func TestFilling(t *testing.T) {
	for _, s := range fillingScenes {
		t.Run(s.name, func(t *testing.T) {
			s.size.mustFit(t)
			s.scene.Fills, s.scene.Spills, s.scene.Heals = true, true, true
			expect(t, s.scene.Search(), nil)
		})
	}
}

func TestRandomWalksWithHoles(t *testing.T) {
	for i, s := range walkScenes() {
		t.Run(s.name, func(t *testing.T) {
			small.mustFit(t)
			s.scene.Fills, s.scene.Spills, s.scene.Offers = true, i%2 == 0, 4
			s.scene.Heals, s.scene.Noticed = true, true
			expect(t, s.scene.Walk(*walks), nil)
		})
	}
}

// fillingExamples has one for each rule about filling. Package multiraft has a test of its own for each.
var fillingExamples = []CounterExample{
	{
		// C helps to commit a spill, and B then gives up its log entry for a block that it lacks.
		Name: "AckCommitted", Err: ErrBare,
		Scene: Scene{Without: AckCommitted, Voters: 3, Fills: true, Spills: true, Prologue: cFills, Budget: Budget{Proposals: 1, Offers: 1}},
		Trace: "propose A, sync A, append A C 2, offer A B",
	},
	{
		Name: "WholeToStand", Err: ErrBare,
		Scene: Scene{Without: WholeToStand, Voters: 3, Fills: true, Spills: true, Prologue: cFills, Budget: Budget{Campaigns: 1, Offers: 1}},
		Trace: "campaign C, request-vote C A, sync C, append C A 2, offer C B",
	},
	{
		Name: "FillingStays", Err: ErrBare,
		Scene: Scene{
			Without: FillingStays, Voters: 3, Fills: true, Spills: true, Prologue: cFills, Budget: Budget{Proposals: 1, Offers: 1, Crashes: 1},
		},
		Trace: "crash C, propose A, sync A, append A C 2, offer A B",
	},
	{
		// The old disk C hears from B that its floor is committed, is trusted again, and forgets that commit.
		Name: "CommitBeforeTrust", Err: ErrLost,
		Scene: Scene{
			Without: CommitBeforeTrust, Voters: 5, Fills: true, QuickDisks: true, Candidates: []Node{D}, Budget: Budget{Crashes: 1, Campaigns: 1},
			Prologue: "copy-disk C, propose A, append A B 1, append A D 1, propose A, append A B 2, append A C 2, tell A B, restore C, " +
				"ask C A, ask C B, ask C D, ask C E, crash A, campaign A, request-vote A D, request-vote A E, offer A C, append A C 2",
		},
		Trace: "tell B C, crash C, campaign D, request-vote D C, request-vote D E, append D B 2",
	},
	{
		// A's floor is an entry that only C has. A and B are whole, and would wait for C to find room.
		Name: "CountByCommit", Err: ErrDeadEnd,
		Scene: Scene{Without: CountByCommit, Voters: 3, Fills: true, NoRoom: true, Heals: true, Prologue: cFills, Budget: Budget{Proposals: 1, PowerCuts: 1}},
		Trace: "propose A, append A C 2, power-cut A",
	},
	{
		// C needs blocks that B has only once it applies the spill, and B applies nothing until C is whole.
		Name: "StandAgain", Err: ErrDeadEnd,
		Scene: Scene{
			Without: StandAgain, Voters: 3, Fills: true, Spills: true, Heals: true, Prologue: cFills, Budget: Budget{Campaigns: 1, EmptyDisks: 1},
		},
		Trace: "empty A, campaign B, request-vote B C",
	},
}

// The other design lets a copy with holes count in full, and has it keep every live body that
// it holds. That is enough only while the members stay, and no body moves to a cold block.
func TestACopyWithHolesCannotCountInFull(t *testing.T) {
	scene := Scene{
		Without: AckCommitted | WholeToStand | CountByCommit, Voters: 3, Fills: true, QuickDisks: true,
		Budget: Budget{Proposals: 2, Campaigns: 1, Offers: 2},
	}
	t.Run("without spills or moves", func(t *testing.T) {
		small.mustFit(t)
		expect(t, scene.Search(), nil)
	})
	t.Run("a spill", func(t *testing.T) {
		s := scene
		s.Spills = true
		expect(t, s.Search(), ErrBare)
	})
	t.Run("a demotion", func(t *testing.T) {
		s := scene
		s.Learners, s.Changes, s.Budget = 1, Changes{Promote(D), Demote(A)}, Budget{Proposals: 1, Reconfigurations: 2, Offers: 2}
		expect(t, s.Search(), ErrBare)
	})
}
