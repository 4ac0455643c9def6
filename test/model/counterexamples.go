package model

//lint:ignore ST1001 The scenes are written in that package's words.
import . "github.com/drover-mq/drover/test/model/group"

// CounterExample is what goes wrong in a scene without one rule.
type CounterExample struct {
	Name  string
	Scene Scene
	// Trace follows the scene's prologue, and leads to Err. `make model` searches for one anew.
	Trace string
	Err   error
}

const (
	// forgottenAck leaves the leader A with an acknowledgement that B has forgotten.
	forgottenAck = "copy-disk B, propose A, append A B 1, restore B"
	// movedWithoutB moves a copy from C to D while B is away, after A's disk was copied.
	movedWithoutB = "copy-disk A, change A 0, append A C 1, append A D 1, change A 1, append A C 2, append A D 2, change A 2, append A C 3, " +
		"append A D 3, change A 3, append A D 4"
)

// move replaces C by D, as package reconcile would.
var move = Changes{Add(D), Reserve(C, D), Promote(D), Remove(C)}

// CounterExamples has one for each Rule but those about filling. Package multiraft plays them on the real code.
var CounterExamples = []CounterExample{
	{
		// The timer that Drover once had. B stops waiting for A, which alone has the entry.
		Name: "NoTimer", Err: ErrLost,
		Scene: Scene{Without: NoTimer, Voters: 3, Budget: Budget{Proposals: 1, Campaigns: 1, OldDisks: 1}},
		Trace: "propose A, sync A, campaign B, copy-disk C, append A C 1, restore C, give-up C, request-vote B C, append B A 1",
	},
	{
		// A has the entry, and is intact. B takes the empty disk in its place for A's answer.
		Name: "OwnDiskAnswers", Err: ErrLost,
		Scene: Scene{Without: OwnDiskAnswers, Voters: 3, QuickDisks: true, Budget: Budget{Proposals: 1, Campaigns: 1, OldDisks: 1, ShelvedDisks: 1}},
		Trace: "propose A, copy-disk B, append A B 1, restore B, shelve A, ask B A, ask B C, campaign B, request-vote B C, append B C 1, " +
			"put-back A, append B A 1",
	},
	{
		// A second restart, which loses nothing, would launder an old disk.
		Name: "DoubtStays", Err: ErrLost,
		Scene: Scene{Without: DoubtStays, Voters: 3, Budget: Budget{Proposals: 1, Campaigns: 1, OldDisks: 1, Crashes: 1}},
		Trace: "propose A, campaign B, copy-disk C, append A C 1, restore C, crash C, sync A, request-vote B C, append B A 1",
	},
	{
		Name: "FloorForVotes", Err: ErrLost,
		Scene: Scene{Without: FloorForVotes, Voters: 3, Budget: Budget{Proposals: 1, Campaigns: 1, OldDisks: 1}},
		Trace: "propose A, copy-disk B, append A B 1, restore B, ask B A, ask B C, campaign C, request-vote C B, append C A 1",
	},
	{
		Name: "FloorForStanding", Err: ErrLost,
		Scene: Scene{Without: FloorForStanding, Voters: 3, Budget: Budget{Proposals: 1, Campaigns: 1, OldDisks: 1}},
		Trace: "propose A, copy-disk B, append A B 1, restore B, ask B A, ask B C, campaign B, request-vote B C, append B A 1",
	},
	{
		// A deposed leader commits with a replica that has forgotten its successor.
		Name: "EnterTerm", Err: ErrLost,
		Scene: Scene{Without: EnterTerm, Voters: 3, Budget: Budget{Proposals: 1, Campaigns: 1, OldDisks: 1}},
		Trace: "propose A, campaign B, copy-disk C, request-vote B C, append B C 1, restore C, ask C A, ask C B, append A C 1",
	},
	{
		Name: "SpendVote", Err: ErrTwoLeaders,
		Scene: Scene{Without: SpendVote, Voters: 3, Budget: Budget{Campaigns: 2, OldDisks: 1}},
		Trace: "campaign B, copy-disk C, campaign C, request-vote C A, restore C, ask C A, ask C B, request-vote B C",
	},
	{
		// An answer from before the promise arrives after the restart.
		Name: "Nonce", Err: ErrLost,
		Scene: Scene{
			Without: Nonce, Voters: 3, QuickDisks: true, Victims: []Node{B},
			Prologue: "copy-disk B, power-cut B, ask B A reply-late, ask B A, ask B C",
			Budget:   Budget{Proposals: 1, Campaigns: 1},
		},
		Trace: "propose A, append A B 1, restore B, deliver A B, ask B C, campaign B, request-vote B C, append B A 1",
	},
	{
		// Two replicas of five that have both lost the entry vouch for each other.
		Name: "HonestAnswers", Err: ErrLost,
		Scene: Scene{
			Without: HonestAnswers, Voters: 5, TwoFail: true, Noticed: true, QuickDisks: true, Candidates: []Node{B},
			Prologue: "copy-disk B, copy-disk C, propose A, append A B 1, append A C 1, restore-lost B, restore-lost C",
			Budget:   Budget{Campaigns: 1},
		},
		Trace: "ask B A, ask B C, ask B D, hurry B, ask B C, ask B D, ask B E, campaign B, request-vote B D, request-vote B E, append B A 1",
	},
	{
		// A leader that has not answered completes its majority with a forgotten acknowledgement.
		Name: "Fence", Err: ErrLost,
		Scene: Scene{Without: Fence, Voters: 5, QuickDisks: true, Candidates: []Node{B}, Prologue: forgottenAck, Budget: Budget{Campaigns: 1}},
		Trace: "ask B A, ask B C, ask B D, hurry B, ask B C, append A C 1, ask B D, ask B E, tell B A, tell A C, campaign B, " +
			"request-vote B D, request-vote B E, append B A 1",
	},
	{
		// A member forgets the fence in a crash.
		Name: "SyncBeforeAnswer", Err: ErrLost,
		Scene: Scene{
			Without: SyncBeforeAnswer, Voters: 5, QuickDisks: true, Candidates: []Node{B},
			Prologue: forgottenAck,
			Budget:   Budget{Campaigns: 1, Crashes: 1},
		},
		Trace: "ask B A, ask B C, ask B D, hurry B, ask B C, ask B D, ask B E, sync C, sync D, campaign B, request-vote B C, " +
			"request-vote B D, crash E, append A E 1, append B A 1",
	},
	{
		Name: "SyncBeforeStanding", Err: ErrTwoLeaders,
		Scene: Scene{Without: SyncBeforeStanding, Voters: 3, Budget: Budget{Campaigns: 2, Crashes: 1}},
		Trace: "campaign B, request-vote B A, request-vote B C, crash B, campaign B, sync B, request-vote B A",
	},
	{
		// E is a candidate above the fence, with B's forgotten vote.
		Name: "PreVoteRaises", Err: ErrTwoLeaders,
		Scene: Scene{
			Without: PreVoteRaises, Voters: 5, QuickDisks: true, Candidates: []Node{A},
			Prologue: "copy-disk B, campaign E, campaign E, campaign E, request-vote E B, restore B",
			Budget:   Budget{Campaigns: 1},
		},
		Trace: "ask B A, ask B C, ask B D, hurry B, ask B A, campaign A, ask B C, request-vote A C, ask B D, request-vote A B, " +
			"request-vote E D",
	},
	{
		// Found in the design. C answers before it has the entry, and A after it has lost it.
		Name: "LeaderSyncsFirst", Err: ErrLost,
		Scene: Scene{Without: LeaderSyncsFirst, Voters: 3, Notices: true, Budget: Budget{Proposals: 1, Campaigns: 1, OldDisks: 1, Crashes: 1}},
		Trace: "propose A, copy-disk B, append A B 1, restore B, ask B C, append A C 1, tell A C, crash A, ask B A, campaign A, " +
			"request-vote A B, append A C 1",
	},
	{
		// Found in the design. B need not wait for C, and nobody waits for D.
		Name: "CaretakerLifts", Err: ErrLost,
		Scene: Scene{
			Without: CaretakerLifts, Voters: 3, Learners: 1, QuickDisks: true, Victims: []Node{B}, Candidates: []Node{A},
			Prologue: "suspend B C, copy-disk B, caretake D",
			Budget:   Budget{Campaigns: 1},
		},
		Trace: "request-vote D B, request-vote D C, append D B 1, restore B, ask B A, hurry B, ask B A, campaign A, request-vote A B, " +
			"append A B 1, append D C 1",
	},
	{
		Name: "CommitHasTerm", Err: ErrUncommitted,
		Scene: Scene{Without: CommitHasTerm, Voters: 3, Notices: true, Budget: Budget{Proposals: 1, Campaigns: 1, OldDisks: 1}},
		Trace: "propose A, sync A, copy-disk A, campaign B, request-vote B C, append B A 1, restore A, ask A B, ask A C, tell B A",
	},
	{
		Name: "PriorConfig", Err: ErrLost,
		Scene: Scene{
			Without: PriorConfig, Voters: 3, QuickDisks: true, Changes: Changes{Demote(A)},
			Budget: Budget{Reconfigurations: 1, Campaigns: 1, OldDisks: 1},
		},
		Trace: "copy-disk A, change A 0, append A B 1, tell A B, restore A, ask A B, hurry A, ask A C, campaign A, request-vote A C, " +
			"append A B 1",
	},
	{
		// Two are a majority of the three that remain, and nobody who answers knows that.
		Name: "PendingConfig", Err: ErrLost,
		Scene: Scene{
			Without: PendingConfig, Voters: 4, QuickDisks: true, Changes: Changes{Demote(C)}, Candidates: []Node{B},
			Prologue: "change A 0, append A B 1, append A C 1, copy-disk B",
			Budget:   Budget{Proposals: 1, Campaigns: 1},
		},
		Trace: "propose A, append A B 2, restore B, ask B C, ask B D, hurry B, ask B C, ask B D, campaign B, request-vote B C, " +
			"request-vote B D, append B A 2",
	},
	{
		Name: "DoubtOnCreation", Err: ErrLost,
		Scene: Scene{
			Without: DoubtOnCreation, Voters: 3, Unborn: []Node{C}, Notices: true, QuickDisks: true,
			Budget: Budget{Proposals: 1, Campaigns: 1, OldDisks: 1},
		},
		Trace: "campaign B, copy-disk C, append A C 0, request-vote B C, append B C 1, restore C, propose A, append A C 0, append A C 1",
	},
	{
		// The group has moved to D, of which no disk that answers has heard. C went back after it had left.
		Name: "Search", Err: ErrLost,
		Scene: Scene{
			Without: Search, Voters: 3, QuickDisks: true, Changes: move, Candidates: []Node{A},
			Prologue: "copy-disk C, " + movedWithoutB + ", restore C, restore A",
			Budget:   Budget{Campaigns: 1},
		},
		Trace: "ask A B, ask A C, campaign A, request-vote A B, append A B 1",
	},
	{
		// The same with C erased. Either rule is enough, but only one works without the metadata.
		Name: "ErasedIsSilent", Err: ErrLost,
		Scene: Scene{
			Without: ErasedIsSilent | Search, Voters: 3, QuickDisks: true, Changes: move, Candidates: []Node{A},
			Prologue: movedWithoutB + ", tell A C, restore A",
			Budget:   Budget{Campaigns: 1},
		},
		Trace: "ask A B, ask A C, campaign A, request-vote A B, append A B 1",
	},
	{
		Name: "EraseOnProof", Err: ErrDeadEnd,
		Scene: Scene{Without: EraseOnProof, Voters: 3, Heals: true, Changes: Changes{Demote(C)}, Budget: Budget{Reconfigurations: 1, PowerCuts: 1}},
		Trace: "change A 0, append A C 1, power-cut A",
	},
	{
		// After a crash B counts the voters of two changes ago.
		Name: "CommitWithEntries", Err: ErrLost,
		Scene: Scene{
			Without: CommitWithEntries, Voters: 3, Learners: 1, QuickDisks: true, Changes: Changes{Promote(D), Demote(C)}, Candidates: []Node{B},
			Prologue: "change A 1, append A B 1, change A 0",
			Budget:   Budget{Crashes: 1, Campaigns: 1, Proposals: 1},
		},
		Trace: "propose A, append A B 2, append A D 3, crash B, campaign B, request-vote B C, append B A 3",
	},
	{
		Name: "BothReserves", Err: ErrLost,
		Scene: Scene{
			Without: BothReserves, Voters: 3, Learners: 1, QuickDisks: true, Changes: Changes{Reserve(C, D)},
			Budget: Budget{Reconfigurations: 1, Campaigns: 1, Proposals: 1},
		},
		Trace: "change A 0, append A C 1, campaign C, request-vote C B, append C B 2, propose A, append A D 2",
	},
	{
		Name: "CaretakerUncounted", Err: ErrLost,
		Scene: Scene{Without: CaretakerUncounted, Voters: 3, Learners: 1, Budget: Budget{Campaigns: 1, Proposals: 1}},
		Trace: "propose A, sync A, append A B 1, caretake D, request-vote D C, append D A 1",
	},
	{
		Name: "WaiverBeginsEra", Err: ErrMixed,
		Scene: Scene{Without: WaiverBeginsEra, Voters: 3, QuickDisks: true, Budget: Budget{Proposals: 1, Campaigns: 1, OldDisks: 1, Waivers: 1}},
		Trace: "copy-disk A, propose A, append A B 1, restore A, waive A B, ask A C, hurry A, ask A C, campaign A, request-vote A C, " +
			"append A B 1",
	},
	{
		Name: "StopDiverged", Err: ErrMixed,
		Scene: Scene{Without: StopDiverged, Voters: 3, QuickDisks: true, Budget: Budget{Proposals: 1, Campaigns: 1, OldDisks: 1, Waivers: 1}},
		Trace: forgottenAck + ", waive B A, ask B C, hurry B, ask B C, campaign B, request-vote B C, append B A 1",
	},
	{
		// A has restarted, and no longer knows that its entry is committed.
		Name: "KeepTail", Err: ErrMixed,
		Scene: Scene{Without: KeepTail, Voters: 3, QuickDisks: true, Prologue: forgottenAck + ", crash A", Budget: Budget{Campaigns: 1, Waivers: 1}},
		Trace: "waive B A, ask B C, hurry B, ask B C, campaign B, request-vote B C, append B A 1",
	},
	{
		Name: "ResetProgress", Err: ErrDeadEnd,
		Scene: Scene{Without: ResetProgress, Voters: 3, Heals: true, Budget: Budget{Proposals: 1, Campaigns: 1, OldDisks: 1}},
		Trace: "propose A, copy-disk B, append A B 1, restore B",
	},
	{
		// B's floor is an entry that only the emptied disk had.
		Name: "AskAgain", Err: ErrDeadEnd,
		Scene: Scene{Without: AskAgain, Voters: 3, Heals: true, Budget: Budget{Proposals: 1, PowerCuts: 1, EmptyDisks: 1}},
		Trace: "propose A, power-cut B, ask B A, empty A",
	},
	{
		// Two voters' floor is an entry that only the learner has.
		Name: "Caretaker", Err: ErrDeadEnd,
		Scene: Scene{Without: Caretaker, Voters: 3, Learners: 1, Heals: true, Budget: Budget{Proposals: 1, PowerCuts: 2}},
		Trace: "propose A, append A D 1, power-cut A, power-cut B",
	},
	{
		// B needs the vote of D, which has the longest log and does not know that it may stand.
		Name: "LearnCommit", Err: ErrDeadEnd,
		Scene: Scene{
			Without: LearnCommit, Voters: 3, Learners: 1, Heals: true, Changes: Changes{Promote(D)},
			Budget: Budget{Reconfigurations: 1, Proposals: 1, EmptyDisks: 1},
		},
		Trace: "change A 0, sync A, propose A, append A D 2, append A B 1, append A B 1, empty A",
	},
}
