package model

//lint:ignore ST1001 The scenes are written in that package's words.
import . "github.com/drover-mq/drover/test/model/group"

// demotedOfFour has A, B and D as voters and C as a learner, and all know it.
const demotedOfFour = "change A 0, append A C 1, append A D 1, append A B 1, append A C 1, append A D 1"

// pairWithReserves has A and B as voters and C and D as reserves, and all know it.
const pairWithReserves = "change A 0, append A B 1, append A B 1, append A C 1, append A D 1"

// Findings are for rules that a scene cannot take out, most of them in package rejoin. Each
// trace leads to Err once package planted has done that, and is harmless otherwise.
var Findings = []CounterExample{
	{
		// The leader does not answer, and then commits with C and the forgotten acknowledgement.
		Name: "FenceTheUnheard", Err: ErrLost,
		Scene: Scene{Voters: 5, QuickDisks: true, Prologue: forgottenAck, Budget: Budget{Campaigns: 1}},
		Trace: "ask B C, ask B D, ask B E, hurry B, append A C 1, campaign B, request-vote B D, request-vote B E, append B A 1",
	},
	{
		// The leader commits after C has answered, and its disk has gone back before it is asked.
		Name: "FenceALostMember", Err: ErrLost,
		Scene: Scene{Voters: 5, TwoFail: true, QuickDisks: true, Noticed: true, Prologue: "copy-disk A, " + forgottenAck, Budget: Budget{Campaigns: 1}},
		Trace: "ask B C, ask B D, append A C 1, tell A C, restore-lost A, ask B A, ask B E, campaign B, request-vote B D, request-vote B E, append B C 1",
	},
	{
		// The caretaker C commits its own removal after D has answered, and is erased before it is asked.
		Name: "FenceAnErasedMember", Err: ErrLost,
		Scene: Scene{
			Voters: 4, QuickDisks: true, Changes: Changes{Demote(C), Remove(C)}, Budget: Budget{Campaigns: 1},
			Prologue: demotedOfFour + ", change A 1, append A C 2, caretake C, request-vote C A, request-vote C B, copy-disk B",
		},
		Trace: "append C B 3, restore B, ask B D, ask B A, append C D 3, ask B C, campaign A, request-vote A B, append A B 3",
	},
	{
		// The reserve D commits with the pair. B need not wait for A, and C alone covers the rest.
		Name: "AskAReserveThatMayHaveLed", Err: ErrLost,
		Scene: Scene{
			Voters: 3, Learners: 1, QuickDisks: true, Changes: Changes{Reserve(C, D)}, Budget: Budget{Campaigns: 2},
			Prologue: pairWithReserves + ", suspend B A, copy-disk B",
		},
		Trace: "campaign D, request-vote D B, request-vote D C, append D B 2, restore B, ask B C, hurry B, ask B C, campaign B, " +
			"request-vote B C, append D A 2, append B C 2",
	},
	{
		// B leads in the new era with the old one's tail, and is then overruled by A without it.
		Name: "KeepATailThatWasBuiltOn", Err: ErrMixed,
		Scene: Scene{Voters: 3, QuickDisks: true, Prologue: "copy-disk A, propose A, append A B 1, restore A", Budget: Budget{Waivers: 1, Campaigns: 2}},
		Trace: "waive A B, ask A C, hurry A, ask A B reply-lost, ask A C, campaign B, request-vote B A, campaign A, request-vote A C, append A B 1",
	},
	{
		// Only A knew that C's removal was committed. It would wait for C for ever.
		Name: "AnErasedReserveIsLost", Err: ErrDeadEnd,
		Scene: Scene{
			Voters: 3, Learners: 1, QuickDisks: true, Noticed: true, Heals: true, Changes: Changes{Reserve(C, D), Remove(C)},
			Prologue: pairWithReserves + ", change A 1, copy-disk A, append A B 2, tell A C", Budget: Budget{PowerCuts: 1, Proposals: 1},
		},
		Trace: "propose A, power-cut D, restore-lost A",
	},
}
