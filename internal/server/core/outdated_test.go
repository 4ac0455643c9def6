package core

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
)

// asThird has nodes found a cluster of version.Third, whose disks later runs open.
func asThird(c *Config) { c.Versions = version.Range{Oldest: version.Second, Newest: version.Third} }

func TestAnOutdatedClusterFinalizesItselfOnceEveryNodeIsUpgraded(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		here, late := r.nodes[0], r.nodes[2]
		q := r.do(here, meta.DeclareQueue{VHost: "/", Name: "q"}).Queue
		r.RunFor(5 * time.Second)
		r.stop(r.nodes...)
		r.flags, late.flags = nil, asThird
		r.start(r.nodes...)
		r.RunFor(time.Minute)
		status := call(r, here, here.Feed.Status)
		if waits := strings.Join(status.Waiting, "; "); status.Version.Active != version.Third || !strings.Contains(waits, "this release too: "+late.name) {
			r.Fatalf("beside an older node the cluster has version %d, and waits for %q", status.Version.Active, waits)
		}
		isClosed := func(w health.Warning) bool {
			return w.Code == health.NoNodeOpen && strings.Contains(w.Message, late.name)
		}
		if !slices.ContainsFunc(status.Warnings, isClosed) {
			r.Errorf("no client is admitted, and the warnings are %v", status.Warnings)
		}
		if speaks := here.SpeakableVersions(); speaks.Has(version.Supported.Newest - 1) {
			r.Errorf("an outdated node offers its peers the versions %v", speaks)
		}

		r.stop(late)
		late.flags = nil
		r.start(late)
		r.await("the newest version", func() bool { return here.ActiveVersion() == version.Supported.Newest })
		r.converge(here)
		r.client(here, q).publish("1")
		if holders, _ := r.holders(q.Group); len(holders) != 3 {
			r.Errorf("the queue that is not durable has %d copies", len(holders))
		}
	}, asThird)
}

func TestAnOutdatedClustersQueuesGetNoEntry(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		here := r.nodes[0]
		q := r.declare(here, "q")
		r.RunFor(time.Minute)
		if here.Queues.AppliedMillis(q.Group) != 0 {
			r.Error("a leader has proposed the queue's settings")
		}
	}, asThird)
}

func TestANewMachineDoesNotJoinAnOutdatedCluster(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		r.flags = nil
		fresh := &machine{name: "n3", disk: memdisk.New()}
		r.start(fresh)
		r.RunFor(30 * time.Second)
		if fresh.Joined() {
			r.Fatal("it has joined")
		}
		r.stop(r.nodes...)
		r.start(r.nodes...)
		r.await("it joins the upgraded cluster", fresh.Joined)
	}, asThird)
}
