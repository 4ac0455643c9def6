package cli

import (
	"context"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/server/admin"
	"github.com/drover-mq/drover/internal/server/admin/admintest"
)

func TestRecoveringQueuesTakesTypedConsent(t *testing.T) {
	c := admintest.New(t, 3, 2, 12)
	sh := newShell(t, c.URL(admintest.Administrator))
	sh.env["DROVER_ACCEPT_LOSS"] = "true"
	sh.run("recover --accept-loss").expect(exitUsage, "--all-blocked")
	sh.run("recover q0000 --all-blocked").expect(exitUsage)
	sh.run("recover nope").expect(exitError, `no queue "nope"`)
	sh.run("recover --all-blocked").expect(0, "No queue has lost its majority")
	sh.run("recover q0000 --accept-loss").expect(exitRefused, "it has a leader")

	c.SetDown(true, "n2", "n3")
	sh.run("recover --all-blocked").expect(exitRefused, "q0001", "gone for good", "Nothing was changed")
	sh.run("recover q0000 --accept-loss --url "+c.URL(admintest.Monitor)).expect(exitError, "administrator")
	sh.run("audit").expect(0, "No operator")
	sh.run("recover q0000 --accept-loss").expect(0, "Recovered 1 queue")
	sh.run("audit").expect(0, "accept loss and recover q0000", "n2,n3")

	c.SetDown(true, "n4")
	sh.run("recover q0001 --accept-loss").expect(exitRefused, "--recreate-empty")
	sh.run("recover q0001 --accept-loss --recreate-empty").expect(0, "recreated empty")
}

func TestAQueueThatWaitsCountsAsBlockedIfItHasLostItsMajority(t *testing.T) {
	c := admintest.New(t, 3, 2, 12)
	sh := newShell(t, c.URL(admintest.Administrator))
	c.SetFaults(admintest.Faults{OldDisks: true})
	sh.run("recover --all-blocked --accept-loss").expect(0, "No queue has lost its majority")
	c.SetDown(true, "n2", "n3")
	sh.run("recover --all-blocked --accept-loss").expect(0, "q0001", "Recovered")
}

func TestRecoveringTheMetadataNeedsNoLogin(t *testing.T) {
	sh := newShell(t, "")
	sh.RecoverMetadata = func(_ context.Context, _ string, _ []byte, consent admin.Consent) (admin.Recovery, error) {
		return admin.Recovery{Survivor: "n1", Missing: []string{"n2", "n3"}, Recovered: consent.By != ""}, nil
	}
	line := "recover --metadata --at a:7672 --secret-file " + file(t, "a secret that is long enough for anyone")
	sh.run("recover --metadata").expect(exitUsage, "--at")
	sh.run(line).expect(exitRefused, "n2, n3 do not answer", "are undone", "--accept-loss")
	sh.run(line+" --accept-loss").expect(0, "Recovered the metadata from n1")
}

func TestACountThatLeavesOutEntriesIsNotShownAsCertain(t *testing.T) {
	var out strings.Builder
	printRecoveries(&out, []admin.Recovery{{VHost: "/", Name: "q", Survivor: "n1", UnappliedEntries: 3}})
	if got := out.String(); !strings.Contains(got, "? (0, then 3 entries)") || !strings.Contains(got, "The recovery keeps them") {
		t.Error(got)
	}
}

func TestACopyThatLacksMessagesIsNotShownAsComplete(t *testing.T) {
	var out strings.Builder
	printRecoveries(&out, []admin.Recovery{{VHost: "/", Name: "q", Survivor: "n1", AppliedMessages: 40, LackingBytes: 1 << 20}})
	if got := out.String(); !strings.Contains(got, "? (it lacks 1") || !strings.Contains(got, "drover salvage") {
		t.Error(got)
	}
}

func TestARecoveryWarnsOfCopiesOnForgottenNodes(t *testing.T) {
	for _, possible := range []bool{true, false} {
		var out strings.Builder
		printRecoveries(&out, []admin.Recovery{{Name: "q", UnknownCopies: possible}})
		if strings.Contains(out.String(), "nodes that it has forgotten") != possible {
			t.Errorf("unknown copies are possible: %v, but it says:\n%s", possible, &out)
		}
	}
}

func TestAQueueThatAForgottenNodeMayHoldIsNotEmptiedWithoutAWordOnThat(t *testing.T) {
	c := admintest.New(t, 3, 2, 12)
	sh := newShell(t, c.URL(admintest.Administrator))
	c.SetDown(true, "n2", "n3", "n4")
	c.SetFaults(admintest.Faults{Rewound: true})
	sh.run("recover q0001 --accept-loss --recreate-empty").expect(exitRefused, "--no-other-nodes")
	sh.run("audit").expect(0, "No operator")
	sh.run("recover q0001 --accept-loss --recreate-empty --no-other-nodes").expect(0, "recreated empty")
}

func TestAQueueIsRecoveredBeforeTheMetadataCallsItBlocked(t *testing.T) {
	c := admintest.New(t, 3, 2, 12)
	sh := newShell(t, c.URL(admintest.Administrator))
	c.SetFaults(admintest.Faults{Electing: true})
	sh.run("recover --all-blocked --accept-loss").expect(0, "No queue has lost its majority")
	c.SetDown(true, "n2", "n3")
	sh.run("recover --all-blocked --accept-loss").expect(0, "q0001", "Recovered")
}

func TestNoCopyIsCalledCompleteUpToATimeWhereMessagesArriveAfterTheirConfirms(t *testing.T) {
	c := admintest.New(t, 3, 2, 12)
	sh := newShell(t, c.URL(admintest.Administrator))
	c.SetDown(true, "n2", "n3")
	hasTime := func() bool {
		return strings.Contains(c.Call(admintest.Administrator, "POST", "/v1/recover", `{"all_blocked": true}`).Body.String(), `"as_of"`)
	}
	if !hasTime() {
		t.Error("there is no time, although every message comes straight from its publisher")
	}
	if c.Call(admintest.Administrator, "PUT", "/api/queues/%2f/retry", `{"durable": true, "arguments": {"x-dead-letter-exchange": ""}}`); hasTime() {
		t.Error("there is a time beside a queue with a dead-letter exchange")
	}
	sh.run("recover q0000").expect(exitRefused, "no time (arrivals: 2030", "delayed or dead-lettered")
}

func TestARecoveredQueueIsNotCalledBlockedAfterwards(t *testing.T) {
	c := admintest.New(t, 3, 2, 12)
	sh := newShell(t, c.URL(admintest.Administrator))
	c.SetDown(true, "n2", "n3")
	sh.run("recover --all-blocked --accept-loss").expect(0, "Recovered")
	sh.run("recover --all-blocked").expect(0, "No queue has lost its majority")
}
