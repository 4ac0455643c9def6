package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
)

// slowEverySync gives a node a disk that is never idle, and whose syncs all take so long.
func (r *rig) slowEverySync(n *machine, length time.Duration) {
	slowDisk(r, n, rhythm{length: length})
	r.every(100*ms, func() { n.loop.Post(func() { n.Log.Put("test", []byte{1}) }) })
}

func TestQueuesElectALeaderBesideAVoterWhoseSyncsOutlastTheDetector(t *testing.T) {
	for _, sync := range []time.Duration{2100 * ms, 2700 * ms, 4 * time.Second, 5 * time.Second} {
		const queues = 20
		r := newRig(t, 0, 3)
		dead, slow, sound := r.nodes[0], r.nodes[1], r.nodes[2]
		for i := range queues {
			r.declare(sound, fmt.Sprint("q", i))
		}
		r.converge(sound)
		r.slowEverySync(slow, sync)
		r.RunFor(20 * time.Second)
		r.crash(dead)
		r.RunFor(70 * time.Second)
		if led := sound.Leaders() + slow.Leaders(); led <= queues {
			t.Errorf("with syncs of %v only %d groups have a leader", sync, led)
		}
	}
}

func TestADrainEndsAlthoughTheMetadatasNewVoterIsVerySlow(t *testing.T) {
	for _, sync := range []time.Duration{2100 * ms, 2700 * ms, 4 * time.Second, 7 * time.Second, 12 * time.Second} {
		r := newRig(t, 0, 6)
		r.converge(r.nodes[0])
		voters, others := r.holders(ident.MetaGroup)
		r.slowEverySync(others[0], sync)
		began := r.Now()
		r.do(voters[0], meta.Drain{Selection: meta.Selection{Nodes: []string{voters[1].name}}})
		r.await("the leaver is drained", func() bool { return r.record(voters[1]).State == meta.Drained })
		if took := r.Now() - began; took > 15*time.Second {
			t.Errorf("beside syncs of %v the drain took %v", sync, took)
		}
	}
}

func TestStatusAlwaysNamesANodeWhoseSyncsTakeSeconds(t *testing.T) {
	for _, sync := range []time.Duration{2700 * ms, 7 * time.Second, 12 * time.Second} {
		r := newRig(t, 0, 6)
		r.converge(r.nodes[0])
		voters, others := r.holders(ident.MetaGroup)
		r.slowEverySync(others[0], sync)
		r.RunFor(10 * time.Second)
		for range 60 {
			r.RunFor(700 * ms)
			nodes := call(r, voters[0], voters[0].Feed.Status).Nodes
			isDown := slices.ContainsFunc(nodes, func(n meta.NodeStatus) bool { return n.Name == others[0].name && !n.Live })
			if !isDown && r.sickParts(voters[0])[others[0].name] == "" {
				t.Fatalf("with syncs of %v it seems well at %v", sync, r.Now())
			}
		}
	}
}

// A node whose round trips alone have jumped to seconds counts as down. Beside a dead leaver that leaves no majority, which status must say.
func TestADrainOfADeadNodeBesideAVerySlowMemberEndsOrNamesIt(t *testing.T) {
	for _, trip := range []time.Duration{time.Second, 2 * time.Second, 10 * time.Second} {
		r := newRig(t, 0, 8, func(c *Config) { c.AbsentAfter = time.Hour })
		voters, others := r.holders(ident.MetaGroup)
		via, slow, dead := voters[0], others[0], others[1]
		for i := range 100 {
			r.declare(via, fmt.Sprint("q", i))
		}
		r.converge(via)
		usual := r.net.Delay
		r.net.Delay = func(from, to string) time.Duration {
			if from == slow.name || to == slow.name {
				return trip / 2
			}
			return usual(from, to)
		}
		r.RunFor(20 * time.Second)
		dead.loop.Pause()
		r.do(via, meta.Drain{Selection: selectionOf([]*machine{dead})})
		began := r.Now()
		isDrained := func() bool { n, _ := via.Feed.Cluster().Node(dead.Mesh.Self()); return n.State == meta.Drained }
		for !isDrained() && r.Now()-began < 40*time.Second {
			r.RunFor(100 * ms)
		}
		namesIt := func(b meta.Blocked) bool { return slices.Contains(b.Nodes, slow.name) }
		if !isDrained() && (trip <= time.Second || !slices.ContainsFunc(call(r, via, via.Feed.Status).Blocked, namesIt)) {
			t.Errorf("with round trips of %v the drain has not ended, and should have, or status does not name the member", trip)
		}
		r.net.Delay, began = usual, r.Now()
		if r.await("the drain ends", isDrained); r.Now()-began > trip+2*time.Second {
			t.Errorf("after round trips of %v the drain took %v more", trip, r.Now()-began)
		}
	}
}
