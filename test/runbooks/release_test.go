package runbooks

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"slices"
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

// upgrading is a cluster under load, which began on the previous release.
type upgrading struct {
	*machines
	older, newer string
}

func beginUpgrade(t *testing.T, nodes int, amend func(*load.Spec)) upgrading {
	older := *previousRelease
	s := stageWith(t, nil, cluster.Config{Nodes: nodes, Racks: max(3, nodes/8), RepairAfter: time.Hour, Binary: older}, amend)
	s.begin()
	return upgrading{newMachines(s), older, release(t, "next")}
}

// rollTo restarts some nodes, or all, with a binary.
func (u upgrading) rollTo(path string, nodes ...string) {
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

func (u upgrading) version() clusterVersion {
	var doc struct {
		Version clusterVersion `json:"cluster_version"`
	}
	must(u.t, json.Unmarshal(u.setUp("drover status --json"), &doc))
	return doc.Version
}

// expectRefusal runs a line that must exit with an error, and say some words.
func (u upgrading) expectRefusal(line string, words ...string) {
	u.t.Helper()
	out, err := u.shell(line).CombinedOutput()
	if err == nil {
		u.t.Fatalf("`%s` was not refused:\n%s", line, out)
	}
	u.has(string(out), words...)
}

// compareStates waits until each group has been seen at the same entry on a node of each release,
// if it has copies on both. Their hashes must then be equal.
func (u upgrading) compareStates() {
	type point struct{ Group, Applied uint64 }
	type sighting struct{ release, hash string }
	seen, releasesOf, compared := map[point]sighting{}, map[uint64][]string{}, map[uint64]bool{}
	u.eventually("every mixed group has been compared", func() bool {
		status := u.status()
		for _, n := range u.Where((*cluster.Node).Running) {
			var doc struct {
				Copies []struct {
					point
					Queue, SHA256 string
				}
			}
			must(u.t, n.API().Get(u.t.Context(), "/v1/state-hashes", &doc))
			for _, c := range doc.Copies {
				release := status.node(n.Name).Version
				if !slices.Contains(releasesOf[c.Group], release) {
					releasesOf[c.Group] = append(releasesOf[c.Group], release)
				}
				earlier, met := seen[c.point]
				if met && earlier.hash != c.SHA256 {
					u.t.Fatalf("queue %q differs at entry %d, between %s and %s", c.Queue, c.Applied, earlier.release, release)
				}
				seen[c.point], compared[c.Group] = sighting{release, c.SHA256}, compared[c.Group] || met && earlier.release != release
			}
		}
		for g, releases := range releasesOf {
			if len(releases) > 1 && !compared[g] {
				return false
			}
		}
		return true
	})
	mixed := 0
	for g := range compared {
		if compared[g] {
			mixed++
		}
	}
	if u.t.Logf("%d groups have equal states under both releases", mixed); mixed == 0 {
		u.t.Fatal("no group has copies under both releases")
	}
}

// finalize raises the version if the releases differ in that.
func (u upgrading) finalize() {
	before := u.version()
	u.setUp("drover upgrade finalize")
	if after := u.version(); after.Active != before.Newest {
		u.t.Fatalf("the cluster has version %d after finalizing, and not %d", after.Active, before.Newest)
	}
	u.serves()
	u.useOrdering()
}

func TestUpgradeFromThePreviousRelease(t *testing.T) {
	if *previousRelease == "" {
		t.Skip("`make upgrade-test` runs this")
	}

	t.Run("without faults", func(t *testing.T) {
		u := beginUpgrade(t, *rollNodes, func(spec *load.Spec) {
			spec.Queues, spec.Rate, spec.Connections = *rollQueues, *rollRate, 2**rollNodes
			spec.ProbeEvery = max(time.Second, time.Duration(*rollQueues)*time.Millisecond)
		})
		u.rollTo(u.newer)
		u.rollTo(u.older)
		u.rollTo(u.newer)
		u.finalize()
		u.finish()
		u.checkBystanders()
	})

	t.Run("with faults", func(t *testing.T) {
		u := beginUpgrade(t, 9, func(spec *load.Spec) { spec.Queues, spec.Delays = 30, 2 })
		u.rollTo(u.newer, "n1", "n2", "n4", "n6", "n9")
		raises := u.version().Newest > u.version().Active
		if raises {
			u.expectRefusal("drover upgrade finalize", "n3, n5, n7, n8", "Upgrade them first")
		}
		u.compareStates()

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
		u.compareStates()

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
		u.finish()
	})
}

// expectOlderRefused tries the older release on a pinned disk, and on one that missed the upgrade.
func (u upgrading) expectOlderRefused() {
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
