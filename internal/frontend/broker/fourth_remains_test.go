package broker

import (
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
)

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
				r := newFourthRig(t)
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
	r := newFourthRig(t)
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
	r := newFourthRig(t)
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

func TestAnUncommittedMessageIsShownOnlyToThoseWhoMayReadWhereItWasGoing(t *testing.T) {
	long := "b." + strings.Repeat("q", 250)
	for name, c := range map[string]struct{ exchange, key, cc string }{
		"a queue":            {"", "b.results", ""},
		"a long name":        {"", long, ""},
		"a copy of a reply":  {"", replyTo + ".gone", "b.results"},
		"a shared exchange":  {"amq.fanout", "a.key", ""},
		"a missing exchange": {"b.missing", "a.key", ""},
	} {
		t.Run(name, func(t *testing.T) {
			r := newFourthRig(t)
			for user, read := range map[string]string{"a": `^amq\.|^a\.`, "b": `^amq\.quarantine$|^b\.`} {
				r.apply(meta.PutUser{User: meta.User{Name: user}})
				r.apply(meta.PutPermission{Permission: meta.Permission{User: user, VHost: "/", Read: read}})
			}
			janitor := r.connect(0)
			janitor.durable("b.results", nil)
			janitor.ok(janitor.bind(Binding{Source: "amq.fanout", Destination: "b.results"}))
			worker := newOrphanWorker(r, false, 0, "")
			var p amqp.Properties
			if c.cc != "" {
				p.Headers = amqp.Table{"CC": []any{c.cc}}
			}
			worker.sendWith(c.exchange, c.key, "payroll", p)
			worker.send("missing", "", "2")
			wantRefusal(t, worker.try(worker.TxCommit), "404 no exchange")
			stranger := r.connectAs(1, "a")
			wantRefusal(t, refusal(stranger.get(meta.QuarantineQueue, true)), "403 refused for user 'a'")
			stranger.Close(nil)
			r.settle()
			if got := r.connectAs(1, "b").mustGet(meta.QuarantineQueue, true).Message.Body(); string(got) != "payroll" {
				t.Errorf("its owner gets %q", got)
			}
		})
	}
}

func TestCommitsThatFailTogetherStopAtTwiceTheVHostsLimit(t *testing.T) {
	r := newFourthRig(t)
	r.limitStoredBytes(1 << 20)
	var workers []*app
	for range 10 {
		a := newOrphanWorker(r, false, 0, "")
		a.send("missing", "", strings.Repeat("x", 600<<10))
		workers = append(workers, a)
	}
	r.world.RunFor(5 * time.Second)
	for _, a := range workers {
		a.TxCommit(func(*amqp.Error) {})
	}
	r.world.RunFor(time.Minute)
	if kept := r.stateOf(meta.QuarantineQueue).Stats().Ready; kept != 4 {
		t.Errorf("the quarantine has taken %d commits, and the fourth passes twice the limit", kept)
	}
}

func TestAWaitingCommitsMessagesAreKeptAsSoonAsItsClientIsEvicted(t *testing.T) {
	for _, hasLiveJob := range []bool{false, true} {
		for _, waited := range []time.Duration{5 * time.Second, 40 * time.Second} {
			r := newFourthRig(t)
			r.connect(0).durable("full", nil)
			a := newOrphanWorker(r, hasLiveJob, 0, "")
			a.send("", "full", "1")
			resume := r.stall("full")
			a.beginCommit()
			r.world.RunFor(waited)
			if a.conn.Evict(nil); !a.b.IsKeepingRemains() {
				t.Error("its node would stop at once")
			}
			if r.settle(); a.b.IsKeepingRemains() {
				t.Error("its node would not stop")
			}
			r.wantKept("1")
			r.world.RunFor(time.Minute)
			resume()
			r.wantKept()
		}
	}
}

func TestTheResultOfAJobThatWentBackIsKeptOnlyIfItsQueueIsThenDeleted(t *testing.T) {
	for name, takeBack := range map[string]func(*rig){
		"a fence":            func(r *rig) { r.fenceAll("in"); r.settle() },
		"a timeout long ago": func(r *rig) { r.world.RunFor(10 * time.Minute) },
	} {
		for _, isDeleted := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				r := newFourthRig(t)
				a, janitor := newBiller(r, amqp.Table{argConsumerTimeout: 60_000}, "1"), r.connect(0)
				job := a.mustGet("in", false)
				takeBack(r)
				var kept []string
				if isDeleted {
					janitor.ok(refusal(janitor.delete("in", false, false)))
					kept = []string{"1"}
				}
				a.send("", "out", "1")
				a.Settle(job.Tag, false, Ack)
				wantRefusal(t, a.try(a.TxCommit), "406 had no effect")
				r.wantQueue("out")
				r.wantKept(kept...)
			})
		}
	}
}
