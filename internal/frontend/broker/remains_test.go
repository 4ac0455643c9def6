package broker

import (
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
)

func (r *rig) limitStoredBytes(n int64) {
	r.apply(meta.SetLimit{Limit: meta.Limit{Tenant: meta.Tenant{VHost: "/"}, Kind: meta.MaxStoredBytes, Value: n}})
}

func TestARefusedCommitKeepsItsMessagesOnlyIfAJobCannotComeAgain(t *testing.T) {
	large := strings.Repeat("x", 600<<10)
	for name, c := range map[string]struct {
		spoil func(*app)
		kept  []string
	}{
		"a missing exchange": {func(a *app) { a.send("missing", "", "2") }, []string{"1", "2"}},
		"the vhost's limit": {func(a *app) {
			a.r.limitStoredBytes(1 << 20)
			a.send("", "out", large)
			a.send("", "out", large)
		}, []string{"1", large, large}},
		"a job that went back": {func(a *app) { a.r.fenceAll("in"); a.r.settle() }, []string{"1"}},
	} {
		for _, isDeleted := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				r := newRig(t)
				a, janitor := newBiller(r, nil, "1"), r.connect(0)
				a.bill("out")
				janitor.fill("brief", nil, "2")
				a.Settle(a.mustGet("brief", false).Tag, false, Ack)
				c.spoil(a)
				var kept []string
				if isDeleted {
					janitor.ok(refusal(janitor.delete("brief", false, false)))
					kept = c.kept
				}
				if answer := a.beginCommit()(); answer == "ok" || answer == "none" {
					t.Errorf("the answer is %q", answer)
				}
				a.Close(nil)
				r.wantQueue("out")
				r.wantQueue("in", "1*")
				r.wantKept(kept...)
			})
		}
	}
}

func TestTheRefusalOfAnOrphansCommitWaitsUntilItsMessagesAreKept(t *testing.T) {
	r := newRig(t)
	r.connect(0).durable("full", nil)
	a := newOrphanWorker(r, false, 1, "1")
	a.send("missing", "", "2")
	r.limitStoredBytes(0)
	r.world.RunFor(5 * time.Second)
	answer := a.beginCommit()
	if r.world.RunFor(time.Minute); answer() != "none" || a.err != nil {
		t.Fatalf("in a closed vhost the answer is %q, and the channel has %v", answer(), a.err)
	}
	r.wantKept()
	r.limitStoredBytes(1 << 20)
	if r.world.RunFor(10 * time.Second); !strings.Contains(answer(), "no exchange 'missing'") {
		t.Errorf("the answer is %q", answer())
	}
	r.wantKept("1", "1", "2")
}

func TestAnOrphansMessagesAreKeptIfItsWorkerLeavesWhileItsCommitWaits(t *testing.T) {
	r := newRig(t)
	r.connect(0).fill("full", amqp.Table{}, "old")
	a := newOrphanWorker(r, true, 1, "1")
	resume := r.stall("full")
	a.beginCommit()
	r.world.RunFor(time.Minute)
	a.Close(nil)
	r.world.RunFor(time.Minute)
	resume()
	r.wantQueue("out")
	r.wantKept("1", "1")
}
