package model

import . "github.com/drover-mq/drover/test/model/group"

type groupScene struct {
	name  string
	size  size
	scene Scene
}

// movedPastASuspension has C hand its copy to D, with A's help, although A has suspended D.
const movedPastASuspension = "suspend A D, copy-disk A, copy-disk C, campaign C, request-vote C A, append C A 1, change C 0, append C A 2, " +
	"append C D 2, change C 1, append C A 3, append C D 3, change C 3, append C A 4, append C D 4"

// leftBehind completes a move from C to D, after C's disk has gone back and D has answered it.
const leftBehind = "copy-disk A, copy-disk C, change A 0, append A B 1, append A D 1, change A 1, append A C 2, change A 2, append A C 3, " +
	"restore C, ask C D, append A D 3, change A 3, append A D 4"

// siblingsForget has the reserves C and D commit an entry with A, and then restores their machine.
const siblingsForget = "copy-disk C, copy-disk D, propose A, append A C 2, append A D 2, restore C, restore D"

// twoMove replaces B and C by D and E, or goes back.
var twoMove = Changes{Regroup(A, D, E), Regroup(A, B, C)}

// regrouping has five nodes apply a scene's first change.
const regrouping = "change A 0, append A B 1, append A C 1, append A B 1, append A C 1, append A D 1, append A E 1"

// groupScenes are searched exhaustively. A queue has three voters, and the metadata three
// or five. Only queues suspend members.
var groupScenes = []groupScene{
	{"three/old disk and crash", small, Scene{Voters: 3, Notices: true, Budget: Budget{Campaigns: 1, Proposals: 1, OldDisks: 1, Crashes: 1}}},
	{"three/two old disks in turn", small, Scene{Voters: 3, QuickDisks: true, Budget: Budget{Campaigns: 1, Proposals: 1, OldDisks: 2}}},
	{"three/two elections", large, Scene{Voters: 3, Budget: Budget{Campaigns: 2, Proposals: 1, OldDisks: 1, Crashes: 1}}},
	{"three/power cuts", large, Scene{Voters: 3, Noticed: true, Budget: Budget{Campaigns: 1, Proposals: 1, OldDisks: 1, PowerCuts: 2}}},
	{"three/late message", large, Scene{Voters: 3, Notices: true, Budget: Budget{Campaigns: 1, Proposals: 1, OldDisks: 1, Late: 1}}},
	{"three/late vote", large, Scene{Voters: 3, Budget: Budget{Campaigns: 2, OldDisks: 1, Late: 1}}},
	{"three/late answer", large, Scene{Voters: 3, Victims: []Node{B}, Budget: Budget{Campaigns: 1, Proposals: 1, OldDisks: 1, PowerCuts: 1, Late: 1}}},
	{"three/suspensions", large, Scene{Voters: 3, Budget: Budget{Campaigns: 1, Proposals: 1, OldDisks: 1, Suspensions: 2, Crashes: 1}}},
	{"three/suspension and power cut", large, Scene{
		Voters: 3, QuickDisks: true, Noticed: true, Budget: Budget{Campaigns: 1, Proposals: 1, OldDisks: 1, Suspensions: 1, PowerCuts: 1},
	}},
	{"three/a testament", small, Scene{Voters: 3, QuickDisks: true, Victims: []Node{B}, Budget: Budget{Campaigns: 1, Proposals: 1, OldDisks: 1, Testaments: 1}}},
	{"three/a testament and a late message", large, Scene{Voters: 3, Victims: []Node{B}, Budget: Budget{Campaigns: 1, Proposals: 1, OldDisks: 1, Testaments: 1, Late: 1}}},
	{"three/a testament and power cuts", large, Scene{
		Voters: 3, QuickDisks: true, Noticed: true, Budget: Budget{Campaigns: 1, Proposals: 1, OldDisks: 1, Testaments: 1, PowerCuts: 1},
	}},
	{"three/a testament and two elections", large, Scene{
		Voters: 3, QuickDisks: true, Victims: []Node{B}, Budget: Budget{Campaigns: 2, Proposals: 1, OldDisks: 1, Testaments: 1},
	}},
	{"three/a disk on a shelf", small, Scene{Voters: 3, QuickDisks: true, Budget: Budget{Campaigns: 1, Proposals: 1, OldDisks: 1, ShelvedDisks: 1}}},
	{"three/empty and torn disks", large, Scene{
		Voters: 3, Budget: Budget{Campaigns: 1, Proposals: 1, EmptyDisks: 1, TornDisks: 1, PowerCuts: 1, SecondRounds: 1, StepDowns: 1},
	}},

	{"five/old disk and its own campaign", small, Scene{Voters: 5, QuickDisks: true, Candidates: []Node{B}, Prologue: forgottenAck, Budget: Budget{Campaigns: 1}}},
	{"five/old disk", large, Scene{Voters: 5, QuickDisks: true, Prologue: forgottenAck, Budget: Budget{Campaigns: 1}}},
	{"five/old disk of a voter", large, Scene{
		Voters: 5, QuickDisks: true, Candidates: []Node{C}, Prologue: "copy-disk B, campaign E, request-vote E B, restore B", Budget: Budget{Campaigns: 1},
	}},
	{"five/old and torn disks", large, Scene{
		Voters: 5, TwoFail: true, QuickDisks: true, Candidates: []Node{B}, Prologue: forgottenAck, Budget: Budget{Campaigns: 1, TornDisks: 1},
	}},
	{"five/old and empty disks", large, Scene{Voters: 5, TwoFail: true, QuickDisks: true, Prologue: forgottenAck, Budget: Budget{Campaigns: 1, EmptyDisks: 1}}},
	{"five/the leader's disk too", small, Scene{
		Voters: 5, TwoFail: true, QuickDisks: true, Victims: []Node{A, B}, Prologue: forgottenAck, Budget: Budget{EmptyDisks: 1},
	}},
	{"five/the leader's old disk too", small, Scene{
		Voters: 5, TwoFail: true, QuickDisks: true, Noticed: true,
		Prologue: "copy-disk A, " + forgottenAck + ", ask B C, ask B D, append A C 1, restore-lost A, ask A B, ask A C, ask A D, ask A E",
	}},
	{"five/two suspensions", large, Scene{
		Voters: 5, QuickDisks: true, Victims: []Node{B}, Candidates: []Node{B, E}, Prologue: "suspend B C, suspend B D, copy-disk B",
		Budget: Budget{Campaigns: 1, Proposals: 1},
	}},
	{"five/two testaments", large, Scene{
		Voters: 5, QuickDisks: true, Victims: []Node{B}, Candidates: []Node{B}, Prologue: "copy-disk B, testify C B", Budget: Budget{Campaigns: 1, Proposals: 1, Testaments: 1},
	}},
	{"five/old disk and power cut", large, Scene{Voters: 5, QuickDisks: true, Victims: []Node{B}, Prologue: forgottenAck, Budget: Budget{PowerCuts: 1}}},

	{"move/caretaker and suspension", large, Scene{
		Voters: 3, Learners: 1, QuickDisks: true, Victims: []Node{B}, Candidates: []Node{A, D}, Budget: Budget{Campaigns: 2, Suspensions: 1, OldDisks: 1},
	}},
	{"move/a voter not yet created", large, Scene{
		Voters: 3, Learners: 1, Unborn: []Node{C}, Notices: true, Noticed: true, QuickDisks: true, Candidates: []Node{A},
		Prologue: "caretake D, request-vote D A, request-vote D B, copy-disk B, append D B 1", Budget: Budget{Campaigns: 1},
	}},
	{"move/add and promote", large, Scene{
		Voters: 3, QuickDisks: true, Changes: Changes{Add(D), Promote(D)}, Victims: []Node{D}, Candidates: []Node{D},
		Budget: Budget{Reconfigurations: 2, Campaigns: 1, OldDisks: 1},
	}},
	{"move/promote and demote", large, Scene{
		Voters: 3, Learners: 1, QuickDisks: true, Changes: Changes{Promote(D), Demote(C)}, Victims: []Node{A, B}, Budget: Budget{Reconfigurations: 2, OldDisks: 1},
	}},
	{"move/the leader demotes itself", large, Scene{
		Voters: 3, Changes: Changes{Demote(A)}, Budget: Budget{Reconfigurations: 1, Proposals: 1, Campaigns: 1, OldDisks: 1},
	}},
	{"move/suspension", large, Scene{
		Voters: 3, Learners: 1, QuickDisks: true, Changes: Changes{Promote(D), Demote(A)}, Victims: []Node{B}, Candidates: []Node{B, D},
		Prologue: "suspend B C, copy-disk B", Budget: Budget{Reconfigurations: 2, Campaigns: 1},
	}},
	{"move/a testament", large, Scene{
		Voters: 3, Learners: 1, QuickDisks: true, Changes: Changes{Promote(D), Demote(C)}, Victims: []Node{B}, Candidates: []Node{B, D},
		Prologue: "copy-disk B", Budget: Budget{Reconfigurations: 2, Campaigns: 1, Testaments: 1},
	}},
	{"move/a testament beside a caretaker", small, Scene{
		Voters: 3, Learners: 1, QuickDisks: true, Victims: []Node{B}, Candidates: []Node{A}, Budget: Budget{Campaigns: 1},
		Prologue: "copy-disk B, testify C B, caretake D, request-vote D A, request-vote D B",
	}},
	{"move/caretaker and testament", large, Scene{
		Voters: 3, Learners: 1, QuickDisks: true, Victims: []Node{B}, Candidates: []Node{D}, Prologue: "copy-disk B",
		Budget: Budget{Campaigns: 1, Proposals: 1, Testaments: 1},
	}},
	{"move/removal and erasure", large, Scene{
		Voters: 4, QuickDisks: true, Changes: Changes{Demote(C), Remove(C)}, Victims: []Node{B}, Prologue: demotedOfFour,
		Budget: Budget{Reconfigurations: 1, Campaigns: 1, OldDisks: 1},
	}},
	{"move/an erased caretaker", small, Scene{
		Voters: 4, QuickDisks: true, Changes: Changes{Demote(C), Remove(C)},
		Prologue: demotedOfFour + ", change A 1, append A C 2, copy-disk B, caretake C, request-vote C A, request-vote C B",
	}},
	{"move/a whole move and a wipe", small, Scene{
		Voters: 3, QuickDisks: true, Changes: move, Victims: []Node{A}, Prologue: "copy-disk A", Budget: Budget{Reconfigurations: 4, EmptyDisks: 1},
	}},
	// The metadata's own group has only remembered holders, which go back with the disk.
	{"move/a whole move without the holders", small, Scene{
		Without: Search, Voters: 3, QuickDisks: true, Changes: move, Victims: []Node{A}, Prologue: "copy-disk A", Budget: Budget{Reconfigurations: 4},
	}},
	{"move/a disk goes back after it has left", large, Scene{
		Voters: 3, QuickDisks: true, Changes: move, Victims: []Node{A, C}, Prologue: "copy-disk A, copy-disk C", Budget: Budget{Reconfigurations: 4},
	}},
	{"move/two old disks and a fence", small, Scene{
		Voters: 3, QuickDisks: true, Changes: move, Prologue: "copy-disk C, " + movedWithoutB + ", restore C, restore A, ask A B, ask C B",
	}},
	{"move/a failed disk is left behind", small, Scene{Voters: 3, QuickDisks: true, Changes: move, Victims: []Node{A, C}, Prologue: leftBehind + ", restore A"}},
	{"move/a failed disk is left behind by shrinking", small, Scene{
		Voters: 3, Learners: 1, QuickDisks: true, Changes: Changes{Promote(D), Demote(C), Remove(C)}, Victims: []Node{A, C},
		Prologue: "copy-disk A, copy-disk C, change A 0, append A B 1, change A 1, append A C 2, append A D 1, restore C, ask C D, " +
			"append A D 2, change A 2, append A D 3, restore A",
	}},
	{"move/a disk that has left has excused its successor", small, Scene{
		Voters: 3, Learners: 1, QuickDisks: true, Changes: Changes{Promote(D), Demote(C), Remove(C)}, Victims: []Node{A, C},
		Prologue: "suspend C D, copy-disk A, copy-disk C, change A 0, append A B 1, change A 1, append A C 2, append A D 2, change A 2, append A D 3, " +
			"restore A, restore C",
	}},
	{"move/a caretaker leaves and goes back", small, Scene{
		Voters: 3, Learners: 1, QuickDisks: true, Changes: Changes{Promote(D), Demote(C), Remove(C)}, Victims: []Node{A, C},
		Prologue: "copy-disk A, copy-disk C, change A 1, append A C 1, change A 0, append A B 2, change A 2, append A C 3, caretake C, request-vote C A, " +
			"request-vote C B, append C D 2 reply-lost, append C A 4, restore A, ask A D, append C D 4, restore C",
	}},
	{"move/a wipe and a waiver", small, Scene{
		Voters: 3, QuickDisks: true, Changes: move, Prologue: movedWithoutB + ", empty C, restore A", Budget: Budget{Waivers: 1, Campaigns: 1},
	}},
	{"move/a sole voter grows", small, Scene{
		Voters: 1, Changes: Changes{Add(B), Promote(B), Add(C), Promote(C)}, Victims: []Node{A}, Budget: Budget{Reconfigurations: 4, Campaigns: 1, OldDisks: 1},
	}},

	{"reserves/one election", small, Scene{
		Voters: 3, Learners: 1, QuickDisks: true, Changes: Changes{Reserve(C, D)}, Prologue: pairWithReserves, Budget: Budget{Campaigns: 1, Proposals: 1},
	}},
	{"reserves/the leader becomes one", small, Scene{
		Voters: 3, Learners: 1, QuickDisks: true, Changes: Changes{Reserve(A, D), Promote(D), Promote(A)}, Candidates: []Node{D},
		Budget: Budget{Reconfigurations: 2, Campaigns: 1},
	}},
	{"reserves/elections", large, Scene{
		Voters: 3, Learners: 1, QuickDisks: true, Changes: Changes{Reserve(C, D), Promote(D), Promote(C), Remove(C)},
		Budget: Budget{Reconfigurations: 2, Campaigns: 1, Crashes: 1},
	}},
	{"reserves/old disk", large, Scene{
		Voters: 3, Learners: 1, QuickDisks: true, Changes: Changes{Reserve(C, D), Promote(D), Remove(C)}, Victims: []Node{B}, Prologue: pairWithReserves,
		Budget: Budget{Reconfigurations: 1, Campaigns: 1, OldDisks: 1},
	}},
	{"reserves/old disk of a reserve", large, Scene{
		Voters: 3, Learners: 1, QuickDisks: true, Changes: Changes{Reserve(C, D), Promote(D)}, Victims: []Node{D}, Prologue: pairWithReserves,
		Budget: Budget{Reconfigurations: 1, Campaigns: 1, OldDisks: 1},
	}},
	{"reserves/suspension", large, Scene{
		Voters: 3, Learners: 1, QuickDisks: true, Changes: Changes{Reserve(C, D)}, Prologue: pairWithReserves + ", suspend B A, copy-disk B",
		Budget: Budget{Campaigns: 2},
	}},
	{"reserves/a suspended one has it all", small, Scene{
		Voters: 3, QuickDisks: true, Changes: move, Prologue: movedPastASuspension + ", restore C, restore A",
	}},
	{"move/a learner that all have suspended", large, Scene{
		Voters: 3, Learners: 1, QuickDisks: true, Changes: Changes{Promote(D), Demote(C), Remove(C)}, Victims: []Node{A, C},
		Prologue: "suspend A D, suspend C D, copy-disk A, copy-disk C", Budget: Budget{Reconfigurations: 3},
	}},
	{"reserves/a suspension and two old disks", large, Scene{
		Voters: 3, Learners: 1, QuickDisks: true, Changes: Changes{Reserve(C, D), Remove(C)}, Victims: []Node{A, C},
		Prologue: "suspend A B, copy-disk A, copy-disk C, campaign C, request-vote C A, append C A 1", Budget: Budget{Reconfigurations: 2},
	}},
	{"reserves/one gives way", large, Scene{
		Voters: 3, Learners: 2, QuickDisks: true, Changes: Changes{Reserve(C, D), Reserve(D, E), Promote(E)}, Candidates: []Node{B, D},
		Prologue: pairWithReserves + ", append A E 1", Budget: Budget{Reconfigurations: 1, Campaigns: 1},
	}},
	{"reserves/one is erased", small, Scene{
		Voters: 3, Learners: 1, QuickDisks: true, Noticed: true, Changes: Changes{Reserve(C, D), Remove(C)},
		Prologue: pairWithReserves + ", change A 1, copy-disk A, append A B 2, tell A C", Budget: Budget{PowerCuts: 1},
	}},

	{"siblings/both forget what they committed", large, Scene{
		Voters: 3, Learners: 1, Siblings: Siblings{D: C}, QuickDisks: true, Changes: Changes{Reserve(C, D)}, Candidates: []Node{B, C},
		Prologue: pairWithReserves + ", " + siblingsForget, Budget: Budget{Campaigns: 1},
	}},
	{"siblings/both forget that one has led", small, Scene{
		Voters: 3, Learners: 1, Siblings: Siblings{D: C}, QuickDisks: true, Changes: Changes{Reserve(C, D)}, Candidates: []Node{B},
		Prologue: pairWithReserves + ", copy-disk C, copy-disk D, campaign D, request-vote D C, request-vote D A, append D C 2, append D A 2, restore C, restore D",
		Budget:   Budget{Campaigns: 1},
	}},
	{"siblings/old disks among reserves", large, Scene{
		Voters: 3, Learners: 1, Siblings: Siblings{D: C}, QuickDisks: true, Changes: Changes{Reserve(C, D)}, Candidates: []Node{B, D},
		Prologue: pairWithReserves + ", copy-disk C, copy-disk D", Budget: Budget{Campaigns: 1, Proposals: 1},
	}},
	{"siblings/old disks in a move", large, Scene{
		Voters: 3, Learners: 1, Siblings: Siblings{D: C}, QuickDisks: true, Changes: Changes{Reserve(C, D), Promote(D)},
		Prologue: "copy-disk C, copy-disk D", Budget: Budget{Reconfigurations: 2},
	}},

	{"regroup/one grows to three", large, Scene{
		Voters: 1, Learners: 2, QuickDisks: true, Changes: Changes{Regroup(A, B, C), Regroup(A)}, Budget: Budget{Reconfigurations: 2, Campaigns: 1, OldDisks: 1},
	}},
	{"regroup/three shrink to one", small, Scene{
		Voters: 3, QuickDisks: true, Changes: Changes{Regroup(B), Regroup(A, B, C)}, Budget: Budget{Reconfigurations: 2, Campaigns: 1, Proposals: 1},
	}},
	{"regroup/one leaves for three", large, Scene{
		Voters: 1, Learners: 3, QuickDisks: true, Changes: Changes{Regroup(B, C, D), Regroup(A)}, Candidates: []Node{A, B},
		Budget: Budget{Reconfigurations: 2, Campaigns: 1},
	}},
	{"regroup/three grow to five", large, Scene{
		Voters: 3, Learners: 2, QuickDisks: true, Changes: Changes{Regroup(A, B, C, D, E), Regroup(A, B, C)}, Candidates: []Node{D},
		Prologue: regrouping, Budget: Budget{Reconfigurations: 1, Campaigns: 1},
	}},
	{"regroup/five shrink to three", large, Scene{
		Voters: 5, QuickDisks: true, Changes: Changes{Regroup(A, B, C), Regroup(A, B, C, D, E)}, Candidates: []Node{D},
		Prologue: regrouping, Budget: Budget{Reconfigurations: 1, Campaigns: 1},
	}},
	{"regroup/two begin to move", large, Scene{
		Voters: 3, Learners: 2, QuickDisks: true, Changes: twoMove, Candidates: []Node{B}, Budget: Budget{Reconfigurations: 1, Campaigns: 1},
	}},
	{"regroup/two move", large, Scene{
		Voters: 3, Learners: 2, QuickDisks: true, Changes: twoMove, Candidates: []Node{B, D}, Prologue: regrouping, Budget: Budget{Reconfigurations: 1, Campaigns: 1},
	}},
	{"regroup/two move, and an old disk", large, Scene{
		Voters: 3, Learners: 2, QuickDisks: true, Changes: twoMove, Victims: []Node{D}, Candidates: []Node{E},
		Prologue: regrouping + ", copy-disk D, change A 0, append A B 2, append A D 2, restore D", Budget: Budget{Campaigns: 1},
	}},

	{"waiver/old disk", small, Scene{Voters: 3, QuickDisks: true, Budget: Budget{Campaigns: 1, Proposals: 1, OldDisks: 1, Waivers: 1}}},
	{"waiver/a disk on a shelf", large, Scene{Voters: 3, QuickDisks: true, Budget: Budget{Campaigns: 1, Proposals: 1, OldDisks: 1, ShelvedDisks: 1, Waivers: 1}}},
	{"waiver/a disk that is gone", large, Scene{Voters: 3, Budget: Budget{Campaigns: 1, Proposals: 1, EmptyDisks: 1, PowerCuts: 2, Waivers: 2}}},
	{"waiver/two elections", large, Scene{Voters: 3, QuickDisks: true, Budget: Budget{Campaigns: 2, Proposals: 1, OldDisks: 1, Waivers: 1}}},
	{"waiver/late message", large, Scene{Voters: 3, QuickDisks: true, Budget: Budget{Campaigns: 1, Proposals: 1, OldDisks: 1, Waivers: 1, Late: 1}}},
	{"waiver/move", large, Scene{
		Voters: 3, Learners: 1, QuickDisks: true, Changes: Changes{Promote(D)}, Victims: []Node{B}, Candidates: []Node{C},
		Budget: Budget{Reconfigurations: 1, Campaigns: 1, OldDisks: 1, Waivers: 1},
	}},
}

// walkScenes have every fault at once, and are far too large to search.
func walkScenes() []groupScene {
	faults := Budget{
		Campaigns: 5, Proposals: 2, Reconfigurations: 4, StepDowns: 1, Late: 4, SecondRounds: 2,
		Crashes: 2, PowerCuts: 3, OldDisks: 3, TornDisks: 1, EmptyDisks: 1, ShelvedDisks: 1, Suspensions: 2, Testaments: 2,
	}
	waiver := faults
	waiver.Waivers, waiver.SecondRounds, waiver.Reconfigurations = 1, 1, 2
	stops := faults
	stops.Stops, stops.Suspensions, stops.Testaments = 3, 0, 0
	return []groupScene{
		{name: "witnesses", scene: Scene{Voters: 3, Learners: 1, Witnesses: true, Budget: stops}},
		{name: "witnesses in a move", scene: Scene{
			Voters: 3, Learners: 2, Witnesses: true, Budget: stops,
			Changes: Changes{Reserve(C, D), Reserve(A, D), Promote(D), Demote(C), Remove(C), Regroup(A, B, C, D, E)},
		}},
		{name: "three", scene: Scene{Voters: 3, Learners: 1, Budget: faults}},
		{name: "five", scene: Scene{Voters: 5, TwoFail: true, Budget: faults}},
		{name: "move", scene: Scene{
			Voters: 3, Changes: Changes{Add(D), Promote(D), Demote(C), Demote(A), Remove(C), Remove(A), Remove(D)}, Budget: faults,
		}},
		{name: "reserves", scene: Scene{
			Voters: 3, Learners: 2, Changes: Changes{Reserve(C, D), Reserve(D, E), Promote(C), Promote(D), Promote(E), Remove(C), Remove(D)}, Budget: faults,
		}},
		{name: "siblings", scene: Scene{
			Voters: 3, Learners: 1, Siblings: Siblings{D: C}, Victims: []Node{C, D}, Changes: Changes{Reserve(C, D), Promote(C), Promote(D), Remove(C)}, Budget: faults,
		}},
		{name: "siblings among five", scene: Scene{
			Voters: 5, Learners: 1, Siblings: Siblings{F: E}, TwoFail: true, Victims: []Node{A, E, F}, Changes: Changes{Reserve(E, F), Promote(F), Remove(E)}, Budget: faults,
		}},
		{name: "siblings on every machine", scene: Scene{
			Voters: 3, Learners: 3, Siblings: Siblings{D: A, E: B, F: C}, Victims: []Node{A, D}, Changes: Changes{Regroup(A, B, C), Regroup(D, E, F)}, Budget: faults,
		}},
		{name: "reserves of five", scene: Scene{
			Voters: 5, Learners: 1, TwoFail: true, Changes: Changes{Reserve(E, F), Reserve(A, F), Promote(A), Promote(E), Promote(F), Remove(E)}, Budget: faults,
		}},
		{name: "regroup from one", scene: Scene{
			Voters: 1, Learners: 4, Changes: Changes{Regroup(A), Regroup(A, B, C), Regroup(B, C, D), Regroup(A, B, C, D, E)}, Budget: faults,
			Victims: []Node{B, C, D, E}, // A is a majority, and could forget that it has elected itself.
		}},
		{name: "regroup from three", scene: Scene{
			Voters: 3, Learners: 3, Changes: Changes{Regroup(A, B, C), Regroup(A, D, E), Regroup(D, E, F), Regroup(A, B, C, D, E), Remove(F)}, Budget: faults,
		}},
		{name: "regroup from five", scene: Scene{
			Voters: 5, Learners: 1, Changes: Changes{Regroup(A, B, C, D, E), Regroup(A, B, C), Regroup(D, E, F), Regroup(B, C, D, E, F)}, Budget: faults,
		}},
		{name: "regroup, and a disk of each side", scene: Scene{Voters: 3, Learners: 2, TwoFail: true, Victims: []Node{B, D}, Changes: twoMove, Budget: faults}},
		{name: "waiver in a regrouping", scene: Scene{Voters: 3, Learners: 2, Changes: twoMove, Budget: waiver}},
		{name: "waiver in a swap", scene: Scene{Voters: 3, Learners: 1, Changes: Changes{Reserve(C, D), Promote(D), Promote(C)}, Budget: waiver}},
		{name: "waiver", scene: Scene{Voters: 3, Learners: 1, Changes: Changes{Promote(D), Demote(C), Remove(C)}, Budget: waiver}},
	}
}
