package runbooks

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/test/lab/cluster"
	"github.com/drover-mq/drover/test/lab/load"
)

// `make upgrade-test` builds the previous release from its commit, and sets these.
var (
	previousRelease = flag.String("upgrade.from", "", "the binary of an earlier release")
	rollLimit       = flag.Duration("roll.limit", 10*patience, "how long one roll without pauses may take")
)

// nextRelease is what this tree calls itself in an upgrade.
const nextRelease = "next"

// upgrading is a cluster under load, which began on the previous release.
type upgrading struct {
	*machines
	older, newer string
	tenants      []string
	stirs        uint64
}

func beginUpgrade(t *testing.T, nodes int, amend func(*load.Spec)) *upgrading {
	older := *previousRelease
	if older == "" {
		t.Skip("`make upgrade-test` runs this")
	}
	if _, err := os.Stat(older); err != nil {
		t.Skipf("the previous release was not built, which needs the repository's history: %v", err)
	}
	newer := release(t, nextRelease)
	s := stageWith(t, nil, cluster.Config{Nodes: nodes, Racks: max(3, nodes/8), RepairAfter: time.Hour, Binary: older, Args: strings.Fields(*rollArgs)}, func(spec *load.Spec) {
		spec.Queues, spec.Delays, spec.Mixed = 30, 3, true
		amend(spec)
	})
	s.begin()
	u := &upgrading{machines: newMachines(s), older: older, newer: newer}
	u.onboard("n1")
	u.stir("n1")
	return u
}

// rollTo restarts some nodes, or all, with a binary.
func (u *upgrading) rollTo(path string, nodes ...string) {
	u.t.Helper()
	u.install(path)
	began := time.Now()
	u.setUp(rollCommand + " --pause 0 " + strings.Join(nodes, " "))
	took := time.Since(began)
	if u.t.Logf("the roll took %v", took.Round(100*time.Millisecond)); took > *rollLimit {
		u.t.Errorf("that is longer than %v", *rollLimit)
	}
}

type clusterVersion struct{ Active, Newest int }

func (u *upgrading) version() clusterVersion {
	var doc struct {
		Version clusterVersion `json:"cluster_version"`
	}
	must(u.t, json.Unmarshal(u.setUp("drover status --json"), &doc))
	return doc.Version
}

// expectRefusal runs a line that must exit with an error, and say some words.
func (u *upgrading) expectRefusal(line string, words ...string) {
	u.t.Helper()
	out, err := u.shell(line).CombinedOutput()
	if err == nil {
		u.t.Fatalf("`%s` was not refused:\n%s", line, out)
	}
	u.has(string(out), words...)
}

// compareReleases waits until each group that has copies under both releases has been seen at the same entry under each.
func (u *upgrading) compareReleases() {
	status := u.status()
	stirred := map[string]bool{}
	for _, n := range status.Nodes {
		if !stirred[n.Version] && n.Live && n.State == "active" && u.node(n.Name).Running() {
			stirred[n.Version] = true
			u.stir(n.Name)
		}
	}
	if len(stirred) < 2 {
		u.t.Fatalf("the live nodes run only %v", stirred)
	}
	u.compareStates(func(n *cluster.Node) string { return status.node(n.Name).Version })
}

var stoppedCopy = regexp.MustCompile(`stopping a copy .*`)

// compareStates sorts the running nodes into sides, and compares their copies.
func (u *upgrading) compareStates(sideOf func(*cluster.Node) string) {
	var nodes []sampled
	for _, n := range u.Where((*cluster.Node).Running) {
		nodes = append(nodes, sampled{holder{n.Name, sideOf(n)}, func(ctx context.Context) ([]stateHash, error) {
			var doc struct{ Copies []stateHash }
			err := n.API().Get(ctx, "/v1/state-hashes", &doc)
			return doc.Copies, err
		}})
	}
	groups, err := compare(u.t.Context(), nodes)
	must(u.t, err)
	for _, n := range u.Nodes() { // A copy that has stopped gives no hash, and would pass for one that has moved away.
		if line := stoppedCopy.FindString(u.logOf(n)); line != "" {
			u.t.Fatalf("%s has logged: %s", n.Name, line)
		}
	}
	compared, hasMetadata := 0, false
	for _, g := range groups {
		if g.agreeing > 1 {
			compared, hasMetadata = compared+1, hasMetadata || g.queue == ""
		}
	}
	if u.t.Logf("the copies of %d groups have equal states", compared); !hasMetadata || compared < 2 {
		u.t.Fatal("that must include the metadata and a queue")
	}
}

// finalize raises the version if the releases differ in that.
func (u *upgrading) finalize() {
	before := u.version()
	u.setUp("drover upgrade finalize")
	if after := u.version(); after.Active != before.Newest {
		u.t.Fatalf("the cluster has version %d after finalizing, and not %d", after.Active, before.Newest)
	}
	u.serves()
	u.useOrdering()
}

// finishUpgrade checks every message, and then that all copies are alike.
func (u *upgrading) finishUpgrade() {
	u.onboard("n1")
	u.checkTenants()
	u.stir("n1")
	u.finish()
	u.compareStates(func(n *cluster.Node) string { return n.Name })
}

func TestUpgradeFromThePreviousRelease(t *testing.T) {
	u := beginUpgrade(t, *rollNodes, func(spec *load.Spec) {
		spec.Queues, spec.Rate, spec.Connections = *rollQueues, *rollRate, 2**rollNodes
		spec.Delays = 0 // Their deliveries are late on purpose.
		spec.ProbeEvery = max(time.Second, time.Duration(*rollQueues)*time.Millisecond)
	})
	u.rollTo(u.newer)
	u.onboard("n1")
	u.rollTo(u.older)
	u.rollTo(u.newer)
	u.finalize()
	u.finishUpgrade()
	u.checkBystanders()
}

func TestUpgradeFromThePreviousReleaseWithFaults(t *testing.T) {
	u := beginUpgrade(t, 9, func(*load.Spec) {})
	u.rollTo(u.newer, "n1", "n2", "n4", "n6", "n9")
	raises := u.version().Newest > u.version().Active
	if raises {
		u.expectRefusal("drover upgrade finalize", "n3, n5, n7, n8", "Upgrade them first")
	}
	u.onboard("n2")
	u.onboard("n3")
	u.compareReleases()

	// A node of each release is drained, one of them dead, and two more are killed meanwhile.
	u.node("n8").Kill()
	u.setUp("drover drain n8 n9 --detach")
	for path, name := range map[string]string{u.older: "n3", u.newer: "n2"} {
		u.install(path)
		u.node(name).Kill()
		must(t, u.node(name).Start())
		u.serves()
	}
	u.setUp("drover drain n8 n9")
	must(t, errors.Join(u.node("n2").AwaitListening(t.Context()), u.node("n3").AwaitListening(t.Context())))
	u.compareReleases()

	u.rollTo(u.newer)
	u.rollTo(u.older)
	u.rollTo(u.newer)
	if raises {
		u.expectRefusal("drover upgrade finalize", "these nodes are down", "n8")
	}
	u.setUp("drover remove n8")
	u.finalize()
	if raises {
		u.expectOlderRefused()
	}
	u.finishUpgrade()
}

// Every group has a copy on each of the three nodes. A roll of one node leaves it no leaders, so each release
// in turn follows what the other decides. At last the older one must read what the newer one leaves in a crash.
func TestUpgradeFromThePreviousReleaseAndBackAfterACrash(t *testing.T) {
	u := beginUpgrade(t, 3, func(*load.Spec) {})
	changeThroughBoth := func() {
		u.onboard("n1")
		u.onboard("n3")
		u.compareReleases()
	}
	u.rollTo(u.newer, "n1")
	changeThroughBoth()
	u.rollTo(u.newer, "n2")
	u.rollTo(u.older, "n3")
	changeThroughBoth()
	u.rollTo(u.newer, "n3")
	u.onboard("n3")

	u.crashInto(u.older)
	u.onboard("n2")
	u.crashInto(u.newer)
	u.finalize()
	u.finishUpgrade()
}

// crashInto kills every node, and starts them with a binary.
func (u *upgrading) crashInto(path string) {
	var exits []func()
	for _, n := range u.Nodes() {
		exits = append(exits, n.StartKill())
	}
	u.install(path)
	for i, n := range u.Nodes() {
		exits[i]()
		must(u.t, n.Start())
	}
	u.awaitWhole(len(u.Nodes()))
	u.serves()
}

// expectOlderRefused tries the older release on a pinned disk, and on one that missed the upgrade.
func (u *upgrading) expectOlderRefused() {
	pinned, missed := u.node("n5"), u.node("n8")
	u.mayExit = append(u.mayExit, pinned.Name)
	pinned.Terminate(patience)
	u.install(u.older)
	must(u.t, pinned.Start())
	must(u.t, missed.Start())
	u.awaitLog(pinned, fmt.Sprint("the data directory has cluster version ", u.version().Active), 1)
	u.awaitLog(missed, "incompatible version", 1)
	u.eventually("it has exited", func() bool { return !pinned.Running() })
	missed.Kill()
	u.install(u.newer)
	must(u.t, pinned.Start())
	u.serves()
}
