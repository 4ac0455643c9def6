package model

import (
	"testing"

	"github.com/drover-mq/drover/test/model/evidence"
)

func TestEvidence(t *testing.T) {
	type budget = evidence.Budget
	for _, s := range []struct {
		name    string
		size    size
		subject evidence.Subject
		budget  budget
	}{
		{"queue/suspension", small, evidence.Queue, budget{Starts: 1, Promises: 2, OldDisks: 1, Restores: 1, Suspensions: 1}},
		{"queue/restarts", small, evidence.Queue, budget{Starts: 2, Promises: 1, OldDisks: 1, Restores: 1}},
		{"queue/suspensions and restarts", large, evidence.Queue, budget{Starts: 2, Promises: 2, OldDisks: 1, Restores: 1, Suspensions: 2}},
		{"queue/two machines", large, evidence.Queue, budget{Starts: 3, Promises: 1, OldDisks: 1, Restores: 1, Moves: 2}},
		{"queue/mishaps", large, evidence.Queue, budget{Starts: 3, Promises: 1, OldDisks: 1, Restores: 1, Mishaps: 1}},
		{"queue/two old disks", large, evidence.Queue, budget{Starts: 2, Promises: 1, OldDisks: 2, Restores: 2, Mishaps: 1}},
		{"queue/failed starts", small, evidence.Queue, budget{Starts: 1, FailedStarts: 3, Promises: 1, OldDisks: 1, Restores: 1}},
		{"queue/peers' marks", small, evidence.Queue, budget{Starts: 1, FailedStarts: 1, Promises: 1, OldDisks: 1, Restores: 1, Notes: 2}},
		{"queue/a dropped replica", small, evidence.Queue, budget{Starts: 2, Promises: 1, Drops: 1}},
		{"queue/a rewind", small, evidence.Queue, budget{Starts: 1, Promises: 1, OldDisks: 1, Restores: 1, Suspensions: 1, Rewinds: 1}},
		{"queue/rewound metadata", large, evidence.Queue, budget{Starts: 2, Promises: 1, OldDisks: 1, Restores: 1, Suspensions: 1, Rewinds: 1}},
		{"queue/a rewind and two machines", small, evidence.Queue, budget{Starts: 2, Promises: 1, OldDisks: 1, Restores: 1, Moves: 2, Rewinds: 1}},
		{"queue/a late mark", large, evidence.Queue, budget{Starts: 3, Promises: 1, OldDisks: 1, Restores: 1, Moves: 2, Notes: 1, Rewinds: 1}},
		{"queue/a stage", small, evidence.Queue, budget{Starts: 1, Promises: 1, OldDisks: 1, Restores: 1, Suspensions: 1, Stages: 1, LostAnchors: 1}},
		{"queue/receipts", large, evidence.Queue, budget{
			Starts: 2, Promises: 1, OldDisks: 1, Restores: 1, Suspensions: 2, Rewinds: 1, Stages: 1, LostAnchors: 1,
		}},
		{"queue/marks and failed starts on two machines", large, evidence.Queue, budget{
			Starts: 2, FailedStarts: 1, Promises: 1, OldDisks: 1, Restores: 1, Moves: 1, Notes: 1,
		}},
		{"metadata/marks and failed starts", large, evidence.Metadata, budget{
			Starts: 2, FailedStarts: 1, Promises: 1, OldDisks: 1, Restores: 1, Moves: 2, Mishaps: 1, Notes: 1,
		}},
		{"metadata/restarts", small, evidence.Metadata, budget{Starts: 2, Promises: 1, OldDisks: 1, Restores: 1, Moves: 2, Mishaps: 1}},
		{"metadata/two machines", large, evidence.Metadata, budget{Starts: 3, Promises: 1, OldDisks: 1, Restores: 1, Moves: 2, Mishaps: 1}},
		{"metadata/two old disks", large, evidence.Metadata, budget{Starts: 3, Promises: 1, OldDisks: 2, Restores: 2, Moves: 1}},
	} {
		t.Run(s.name, func(t *testing.T) {
			s.size.mustFit(t)
			expect(t, evidence.Scene{Subject: s.subject, Budget: s.budget}.Search(), nil)
		})
	}
}

func TestEachRuleOfEvidenceIsNeeded(t *testing.T) {
	once := evidence.Budget{Starts: 1, Promises: 1, OldDisks: 1, Restores: 1, Suspensions: 1}
	twice := evidence.Budget{Starts: 2, Promises: 1, OldDisks: 1, Restores: 1}
	moving := twice
	moving.Moves = 2
	rewound := once
	rewound.Rewinds = 1
	for _, c := range []struct {
		name  string
		scene evidence.Scene
		err   error
	}{
		{"MarkFirst", evidence.Scene{Without: evidence.MarkFirst, Budget: once}, evidence.ErrUndoubted},
		{"RegisterFirst", evidence.Scene{Without: evidence.RegisterFirst, Budget: twice}, evidence.ErrUndoubted},
		{"VerdictFirst", evidence.Scene{Without: evidence.VerdictFirst, Budget: evidence.Budget{Starts: 2}}, evidence.ErrWronged},
		{"SuspensionPosition", evidence.Scene{Without: evidence.SuspensionPosition, Budget: once}, evidence.ErrExcused},
		{"LiftFirst", evidence.Scene{Without: evidence.LiftFirst, Budget: once}, evidence.ErrExcused},
		{"ReceiptFirst", evidence.Scene{Without: evidence.ReceiptFirst, Budget: rewound}, evidence.ErrExcused},
		{"StopIsNoProof", evidence.Scene{Without: evidence.StopIsNoProof, Subject: evidence.Metadata, Budget: twice}, evidence.ErrUndoubted},
		{"Vouching", evidence.Scene{Without: evidence.Vouching, Subject: evidence.Metadata, Budget: moving}, evidence.ErrUndoubted},
		{"NoteAskers", evidence.Scene{Without: evidence.NoteAskers, Subject: evidence.Metadata, Budget: moving}, evidence.ErrUndoubted},
	} {
		t.Run(c.name, func(t *testing.T) { expect(t, c.scene.Search(), c.err) })
	}
}
