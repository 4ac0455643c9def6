package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/registrar"
	"github.com/drover-mq/drover/internal/server/admin"
	"github.com/drover-mq/drover/internal/server/admin/admintest"
)

// scripted returns a shell whose nth request (from 0) first runs the nth event.
// So the tests depend on the order of things and not on their speed.
func scripted(t *testing.T, c *admintest.Cluster, events ...func()) *shell {
	t.Parallel()
	var requests atomic.Int64
	s := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if n := int(requests.Add(1)) - 1; n < len(events) {
			events[n]()
		}
		c.Handler.ServeHTTP(w, r)
	}))
	s.Config.SetKeepAlivesEnabled(false) // or Go's client would hide a hang-up by trying again
	s.Start()
	t.Cleanup(s.Close)
	return newShell(t, strings.Replace(c.URL(admintest.Administrator), c.Server.Listener.Addr().String(), s.Listener.Addr().String(), 1))
}

func pass()   {}
func hangUp() { panic(http.ErrAbortHandler) }

func TestDrainOutlastsAbsentNodesAndLeaders(t *testing.T) {
	c := admintest.New(t, 4, 2, 40)
	leaderless := func() { c.SetFaults(admintest.Faults{Leaderless: true}) }
	restarted := func() { c.SetFaults(admintest.Faults{Unjoined: true}) }
	healed := func() { c.SetFaults(admintest.Faults{}) }
	sh := scripted(t, c, hangUp, leaderless, healed, pass, func() { c.Step(10) }, leaderless, hangUp, restarted, healed, func() { c.Step(100) })
	r := sh.run("drain --rack r4").expect(0, "Draining n4, n8.", "30 of 30 copies left", " 0 of 30 copies left", "Drained n4, n8 in")
	if strings.Contains(r.stdout, "\x1b") {
		t.Errorf("escapes off a terminal: %q", r.stdout)
	}
	sh.run("drain --rack r4 --timeout 1ns").expect(0, "Drained")
	sh.run("remove n4 n8").expect(0, "Removed n4, n8")
	sh.run("remove n4 n8").expect(0, "so already")
}

func TestDrainOutlastsAVoterThatIsStillBooting(t *testing.T) {
	c := admintest.New(t, 4, 2, 40)
	waits := func() { c.Health.Raise(health.CopiesWaiting, registrar.MetadataSubject, "the metadata waits for n2") }
	booted := func() { c.Health.Clear(health.CopiesWaiting, registrar.MetadataSubject) }
	sh := scripted(t, c, pass, pass, waits, pass, booted, func() { c.Step(100) })
	sh.run("drain --rack r4").expect(0, "Drained n4, n8 in")
}

func TestDrainKeepsToItsTimeoutWhileTheMetadataHasNoLeader(t *testing.T) {
	c := admintest.New(t, 4, 2, 40)
	c.SetFaults(admintest.Faults{Leaderless: true})
	scripted(t, c).run("drain n4 --timeout 1s").expect(exitError, "the time ran out before the drain was known to be accepted")
}

func TestBlockedDrainSaysWhyAndFinishesUnaided(t *testing.T) {
	c := admintest.New(t, 4, 2, 40)
	c.SetDown(true, "n3", "n4")
	sh := scripted(t, c, pass, pass, func() { c.Step(100) })
	sh.run("drain --rack r4 --dry-run").expect(0, "30 copies of 30 queues, 30 MiB", "would wait for", "nothing has changed")
	sh.run("drain --rack r4 --timeout 200ms").expect(exitTimedOut, "10 of 10 copies left",
		"Blocked: 10 queues: a majority of the copies is unreachable (n3, n4)", "q0001, q0002", "and 5 more", "Remedy: Bring back", "goes on")

	var status admin.Status
	r := sh.run("drain --rack r4 --timeout 1ms --json").expect(exitTimedOut)
	if err := json.Unmarshal([]byte(r.stdout), &status); err != nil || status.BlockedTotal != 10 {
		t.Errorf("standard output should be one status: %v\n%s", err, r.stdout)
	}
	c.SetDown(false, "n3")
	c.Step(100)
	sh.run("drain --rack r4").expect(0, "Drained")
}

func TestAnUnwiseDrainIsRefusedUntilItHasBegun(t *testing.T) {
	c := admintest.New(t, 4, 2, 4)
	sh := scripted(t, c)
	c.SetFaults(admintest.Faults{MissingBytes: 3 << 30})
	sh.run("drain n4 --dry-run").expect(exitRefused, "It does not fit", "3.0 GiB")
	sh.run("drain n4 --allow-shared-racks").expect(exitRefused, "lack room for 3.0 GiB")

	c.SetFaults(admintest.Faults{SharingRacks: 2})
	sh.run("drain n4 --dry-run").expect(exitRefused, "It fits", "2 queues would have a majority in one rack")
	sh.run("drain n4").expect(exitRefused, "--allow-shared-racks")
	sh.run("drain n4 --dry-run --allow-shared-racks").expect(0)
	sh.run("drain n4 --detach --allow-shared-racks").expect(0, "Draining n4")

	c.SetFaults(admintest.Faults{MissingBytes: 3 << 30})
	sh.run("drain n4 --detach").expect(0, "Draining n4")
}

func TestStatusLeadsWithHealthEvenWithoutTheMetadata(t *testing.T) {
	c := admintest.New(t, 3, 1, 0)
	sh := scripted(t, c)
	if r := sh.run("status").expect(0); !strings.HasPrefix(r.stdout, "Health: ok\n") {
		t.Errorf("it begins %.40q", r.stdout)
	}
	c.SetFaults(admintest.Faults{Leaderless: true})
	sh.run("status").expect(exitError, "Health: CRITICAL\n  [no_metadata] n1: ")
	if r := sh.run("status"); strings.Contains(r.stdout+r.stderr, "drover recover") {
		t.Errorf("the node has not lost its voters, and says: %s", r.stdout)
	}
	c.Health.Set(health.NoMetadata, true, "cannot reach a metadata leader. %s", meta.NoLeaderRemedy+meta.NoLeaderLastResort)
	sh.run("status").expect(exitError, "see `drover recover --metadata --help`.\n")
	sh.run("status --json").expect(exitError, `"health": "critical"`)
}

func TestInterruptLeavesTheDrainRunning(t *testing.T) {
	c := admintest.New(t, 4, 1, 4)
	ctx, interrupt := context.WithCancel(t.Context())
	sh := scripted(t, c, pass, pass, interrupt)
	sh.runContext(ctx, "drain n4").expect(exitError, "the drain goes on")
	sh.run("status").expect(0, "draining")
}

func TestDrainNoticesThatItWasCancelled(t *testing.T) {
	c := admintest.New(t, 4, 1, 4)
	undrain := func() { c.Call(admintest.Administrator, "POST", "/v1/undrain", `{"nodes": ["n4"]}`) }
	scripted(t, c, pass, pass, undrain).run("drain n4").expect(exitError, "was cancelled", "drover audit")
}

// The new cluster has no such node, which is also how a node looks that was drained and then removed.
func TestDrainDoesNotBelieveAnotherClusterAtTheSameAddress(t *testing.T) {
	c, other := admintest.New(t, 4, 2, 4), admintest.New(t, 3, 1, 0)
	other.SetFaults(admintest.Faults{Cluster: 3})
	takeOver := func() { c.Handler = other.Handler }
	scripted(t, c, pass, takeOver).run("drain n8").expect(exitError, "cannot be watched", "is now in cluster")
}

func TestANodesOwnRackIsNeverDrainedByAccident(t *testing.T) {
	sh := scripted(t, admintest.New(t, 4, 2, 0))
	sh.env["DROVER_RACK"], sh.env["DROVER_CONFIG"] = "r1", file(t, "rack: r2")
	sh.run("drain").expect(exitUsage)
	sh.run("drain n3 --detach").expect(0, "Draining n3. ")
}

func TestTimeRemaining(t *testing.T) {
	began := time.Now()
	p := newProgress([]string{"n1"}, began)
	observe := func(second, copies int, bytes int64) {
		p.observe(&admin.Status{Status: meta.Status{
			Nodes: []meta.NodeStatus{{Name: "n1", State: "draining", Leaving: copies}, {Name: "n2", Desired: 500}},
			Moves: meta.MoveStatus{BytesLeft: bytes}, ConfirmP99Millis: 4.25, Waiting: []string{"nodes draining: 1"},
		}}, began.Add(time.Duration(second)*time.Second))
	}
	observe(0, 1000, 100<<20)
	observe(2, 200, 90<<20)
	// By copies half a second is left, but the large queues have hardly begun.
	if got, want := p.summary(), "200 of 1,000 copies left, 90 MiB to copy, 400 copies/s, 5.0 MiB/s, about 18s to go, confirm p99 4.2 ms"; got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
	observe(8, 200, 90<<20)
	if strings.Contains(p.summary(), "to go") || !slices.Equal(p.notes(), []string{"Waiting: nodes draining: 1"}) {
		t.Errorf("a stalled drain says %q and %q", p.summary(), p.notes())
	}
}

// The first status comes before the plan, and has nothing to copy.
func TestTheRateOfADrainCountsFromItsPlan(t *testing.T) {
	began := time.Now()
	p := newProgress([]string{"n1"}, began)
	for second, bytes := range []int64{0, 300 << 20, 200 << 20} {
		p.observe(&admin.Status{Status: meta.Status{
			Nodes: []meta.NodeStatus{{Name: "n1", State: "draining", Leaving: 3}}, Moves: meta.MoveStatus{BytesLeft: bytes},
		}}, began.Add(time.Duration(second)*time.Second))
	}
	if got := p.summary(); !strings.HasSuffix(got, "100 MiB/s, about 2s to go") {
		t.Error(got)
	}
}

func TestWrapKeepsRowsWithinTheTerminal(t *testing.T) {
	for _, row := range wrap([]string{strings.Repeat("word ", 30), strings.Repeat("x", 100)}, 30) {
		if len(row) > 30 {
			t.Errorf("%q is too wide", row)
		}
	}
}

func TestADryRunSaysThatMovesArePaused(t *testing.T) {
	sh := scripted(t, admintest.New(t, 4, 2, 4))
	sh.run("drain n4 --dry-run").expect(0, "Nothing would block it")
	sh.run("moves pause").expect(0)
	sh.run("drain n4 --dry-run").expect(0, "Moves are paused, so it would wait")
}

func TestADrainNamesTheLeaversThatHaveNotErasedTheirDisks(t *testing.T) {
	for _, isDown := range []bool{false, true} {
		t.Run(fmt.Sprint(isDown), func(t *testing.T) {
			c := admintest.New(t, 4, 2, 40)
			c.SetDown(isDown, "n4")
			r := scripted(t, c, pass, func() { c.Step(100) }, func() { c.Step(100) }).run("drain n4").expect(0, "Drained n4")
			if strings.Contains(r.stdout, "Not erased: n4.") != isDown {
				t.Errorf("with n4 down (%v), it prints:\n%s", isDown, r.stdout)
			}
		})
	}
}

func TestADrainFailsIfARunningLeaverHasNotErasedItsDisk(t *testing.T) {
	c := admintest.New(t, 4, 2, 40)
	c.SetFaults(admintest.Faults{Unerased: true})
	sh := scripted(t, c, pass, func() { c.Step(100) }, func() { c.Step(100) })
	sh.run("drain n4").expect(1, "Not erased: n4.", "no queue needs n4 any more")
	sh.run("status").expect(0, "not erased")
}

func TestADrainWaitsAMomentForALeaverWhoseDiskHasStalled(t *testing.T) {
	c := admintest.New(t, 4, 2, 40)
	c.SetFaults(admintest.Faults{Unerased: true})
	c.SetDown(true, "n4")
	step, recovers := func() { c.Step(100) }, func() { c.SetFaults(admintest.Faults{}) }
	scripted(t, c, pass, step, step, pass, pass, recovers).run("drain n4").expect(0, "Drained n4")
}
