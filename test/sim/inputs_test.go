package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/reconcile"
	"github.com/drover-mq/drover/internal/control/registrar"
	"github.com/drover-mq/drover/internal/control/steward"
	"github.com/drover-mq/drover/internal/raft/wal"
)

// awayFromMetadata returns the scene with a queue whose leader is no metadata voter, if
// there are such nodes. The metadata then has a leader while the queue waits for that node.
func (s scene) awayFromMetadata() scene {
	voters := s.voters(ident.MetaGroup)
	for i := 0; len(voters) < len(s.nodes) && slices.Contains(voters, s.leader(s.group)); i++ {
		s.atHeal = append(s.atHeal, s.newConsumer(s.queue).start)
		s.queue = s.declareNow(fmt.Sprint("other", i), nil)
		s.group = s.recordOf(s.queue).Group
		s.awaitRest(time.Minute)
	}
	return s
}

// standIns each start an empty disk under the name of a stopped node, and return how that node comes back.
var standIns = map[string]func(scene, *node) (back func()){
	"unmounted": func(s scene, n *node) func() { return s.unmount(n) },
	"spare": func(s scene, n *node) func() {
		s.standIn(n, false)
		return func() { s.start(n) }
	},
	"admitted spare": func(s scene, n *node) func() {
		s.standIn(n, false)
		s.After(5*time.Second, func() { s.order(meta.Admit{Selection: named(n)}) })
		return func() { s.start(n) }
	},
}

func TestAnotherDiskUnderItsNameDoesNotEndTheWaitForANode(t *testing.T) {
	for name, standIn := range standIns {
		for _, nodes := range []int{3, 9} {
			t.Run(fmt.Sprint(name, ", of ", nodes), func(t *testing.T) {
				t.Parallel()
				stage(t, 2, nodes, nodes, func(s scene) {
					s = s.awayFromMetadata()
					intact, restored := s.oneDiskGoesBack((*cluster).cutPower)
					back := standIn(s, intact)
					s.pass(3 * time.Minute)
					s.expect(nodes == 3 || s.nameless(intact), "the name has not passed to the other disk")
					s.expect(s.leader(s.group) == nil, "the queue went on without its messages")
					s.expectAdvice("the warning", s.warningOf(restored, health.CopiesWaiting), intact)
					back()
					s.expectServiceThrough(restored, backWithin)
					s.newConsumer(s.queue).start()
				})
			})
		}
	}
}

// The new disk joins before the old one has been silent for long enough to seem dead. If both
// had a vote, their one machine would be half of the group.
func TestTwoDisksOfOneMachineAreNeverBothVoters(t *testing.T) {
	stage(t, 8, 3, 3, func(s scene) {
		_, followers := s.copies()
		swapped, other := followers[0], followers[1]
		if swapped == s.leader(ident.MetaGroup) {
			swapped, other = other, swapped
		}
		s.cutPower(swapped)
		s.replaceDisk(swapped, s.newDisk(0))
		swapped.identity = nil
		s.start(swapped)
		s.at("the voters change", func(string) bool { return s.config().Voters() != 3 }, func() {
			s.kill(other)
			s.kill(swapped)
		})
		s.pass(time.Second)
		s.start(other)
		s.expectServiceThrough(other, backWithin)
		s.start(swapped)
		s.newConsumer(s.queue).start()
	})
}

func TestADiskThatWasReplacedAndGivenUpIsKeptForSalvage(t *testing.T) {
	for name, standIn := range standIns {
		for _, nodes := range []int{3, 9} {
			t.Run(fmt.Sprint(name, ", of ", nodes), func(t *testing.T) {
				t.Parallel()
				stage(t, 2, nodes, nodes, func(s scene) {
					s = s.awayFromMetadata()
					intact, restored := s.oneDiskGoesBack((*cluster).cutPower)
					back := standIn(s, intact)
					s.pass(90 * time.Second)
					s.forgive(func(i int) bool { return i > 0 })
					s.waive(restored, intact)
					s.expectServiceThrough(restored, backWithin)
					s.pass(90 * time.Second)
					back()
					s.await("its copy is set aside", time.Minute, func() bool { return len(wal.ListAside(intact.disk)) > 0 })
					s.await("status says so", 10*time.Second, func() bool {
						return slices.ContainsFunc(s.status().Warnings, func(w health.Warning) bool {
							return w.Code == health.SetAsideFiles && slices.Contains(w.Nodes, intact.claim)
						})
					})
					s.expect(intact.disk.Contains([]byte(bodyMark)), "no message was kept")
					s.newConsumer(s.queue).start()
				})
			})
		}
	}
}

func TestAWaiverReachesADiskThatHasLostItsName(t *testing.T) {
	stage(t, 2, 9, 9, func(s scene) {
		s = s.awayFromMetadata()
		intact, restored := s.oneDiskGoesBack((*cluster).cutPower)
		s.pass(5 * time.Second)
		s.kill(restored)
		spare := s.standIn(restored, false)
		s.pass(3 * time.Minute)
		s.start(restored)
		s.pass(10 * time.Second)
		s.expect(s.nameless(restored), "the name has not passed to the other disk")
		s.forgive(func(i int) bool { return i > 0 })
		s.waive(spare, intact)
		s.expectServiceThrough(spare, backWithin)
		s.newConsumer(s.queue).start()
	})
}

func TestAnOldDiskWaivesANodeThatJoinedLaterByTheNameThatItAdvises(t *testing.T) {
	stage(t, 2, 3, 3, func(s scene) {
		restored, leaving := s.nodes[1], s.nodes[2]
		old := s.snapshotOf(restored)
		late := s.addNode()
		s.pass(5 * time.Second)
		s.drain(leaving)
		s.awaitDrained(leaving, time.Minute)
		s.awaitRest(time.Minute)
		s.stopInTurn((*cluster).cutPower)
		s.restore(old)
		s.startAll(late)
		s.pass(10 * time.Second)
		s.expectAdvice("the warning", s.warningOf(restored, health.CopiesWaiting), late)
		s.waive(restored, late)
		s.await("the metadata has a leader", backWithin, func() bool { return s.leader(ident.MetaGroup) != nil })
		s.start(late)
	})
}

// expectAdvice expects a text to give the command that ends a wait for just these nodes.
func (s scene) expectAdvice(where, text string, awaited ...*node) {
	command := "`drover proceed-without " + strings.Join(slices.Sorted(slices.Values(named(awaited...).Nodes)), " ") + "`"
	s.expect(strings.Contains(text, command), "%s does not advise %s: %q", where, command, text)
}

// expectAdviceEverywhere asks about the queue in each way that an operator may, through the node with its third copy.
func (s scene) expectAdviceEverywhere(through *node, reason reconcile.Reason, awaited ...*node) {
	check := func(where string, list []meta.Blocked) {
		i := slices.IndexFunc(list, func(b meta.Blocked) bool { return b.Queue == s.queue.Name })
		s.expect(i >= 0 && list[i].Reason == reason.String(), "%s does not say that %q: %+v", where, reason, list)
		s.expectAdvice(where, list[i].Remedy, awaited...)
	}
	check("status", s.status().Blocked)

	var preview *meta.Preview
	var queue *meta.QueueStatus
	var recovery *steward.Assessment
	through.loop.Post(func() {
		through.Feed.PreviewDrain(meta.Drain{Selection: named(through)}, func(p *meta.Preview, err error) { preview = p; s.must(err) })
		through.Feed.Queue("/", s.queue.Name, func(q *meta.QueueStatus, err error) { queue = q; s.must(err) })
		through.Steward.Assess(s.recordOf(s.queue), s.recordOf(s.queue).Holders(), func(a steward.Assessment) { recovery = &a })
	})
	s.await("the answers", 5*time.Second, func() bool { return preview != nil && queue != nil && recovery != nil })
	check("the drain's preview", preview.Blocked)
	s.expect(queue.State == "blocked" && queue.Reason == reason.String(), "the queue is %s: %s", queue.State, queue.Reason)
	s.expectAdvice("explain", queue.Remedy, awaited...)
	s.expectAdvice("recover", recovery.Refusal, awaited...)
}

func TestTheAdviceDuringAWaitNamesTheNodeAndTheCommand(t *testing.T) {
	stage(t, 4, 9, 9, func(s scene) {
		s = s.awayFromMetadata()
		intact, restored := s.oneDiskGoesBack((*cluster).cutPower)
		for _, later := range []time.Duration{10 * time.Second, 3 * time.Minute} {
			s.pass(later)
			s.expectAdviceEverywhere(restored, reconcile.Rejoining, intact)
		}
		s.newConsumer(s.queue).start()
	})
}

// The third copy has everything, so nothing is lost. But nobody can know that.
func TestTwoOldDisksAreBothNamed(t *testing.T) {
	stage(t, 4, 9, 9, func(s scene) {
		intact, restored := s.copies()
		backups := []snapshot{s.snapshotOf(restored[0]), s.snapshotOf(restored[1])}
		s.confirm(s.queue, intact, 10, time.Second)
		s.pass(2 * time.Second)
		for _, backup := range backups {
			s.kill(backup.of.node)
			s.restore(backup)
		}
		s.startAll(nil)
		s.pass(10 * time.Second)
		s.expectAdviceEverywhere(intact, reconcile.OldDisks, restored...)
		s.newConsumer(s.queue).start() // The operator follows the advice.
	})
}

// Only its --join tells the founder that it may not be alone.
func TestTheFoundersFirstDiskDoesNotServeAlone(t *testing.T) {
	for name, stop := range stops {
		for _, nodes := range []int{3, 5} {
			t.Run(fmt.Sprint(name, ", of ", nodes), func(t *testing.T) {
				t.Parallel()
				stage(t, 2, nodes, nodes, func(s scene) {
					s.manyQueues()
					founder := s.nodes[0]
					s.stopInTurn(stop)
					s.restore(s.founding)
					s.start(founder)
					s.pass(2 * time.Minute)
					s.expect(s.leader(ident.MetaGroup) == nil, "the founder serves alone")
					s.expectAdvice("the warning", s.warningOf(founder, health.CopiesWaiting), s.nodes[1:3]...)
					s.startAll(nil)
					s.expectServiceThrough(s.nodes[1], backWithin)
				})
			})
		}
	}
}

func anchored(c *cluster) { c.anchored = true }

// Its --join names only itself, so its disk and its command line are those of a cluster of one.
func TestTheAnchorTellsTheFoundersFirstDiskFromAClusterOfOne(t *testing.T) {
	for _, nodes := range []int{3, 5} {
		stage(t, 2, nodes, nodes, func(s scene) {
			founder := s.nodes[0]
			s.stopInTurn((*cluster).cutPower)
			s.restore(s.founding)
			s.start(founder)
			s.pass(2 * time.Minute)
			s.expect(s.leader(ident.MetaGroup) == nil, "the founder serves alone")
			s.expectAdvice("the warning", s.warningOf(founder, health.CopiesWaiting), founder)
			s.startAll(nil)
			s.expectServiceThrough(s.nodes[1], backWithin)
			s.newConsumer(s.queue).start()
		}, anchored)
	}
}

// Two voters move the metadata away while the third is off, and their disks are then put back.
// The three are exactly as after a power cut before the move.
func TestVotersThatHaveMovedTheMetadataDoNotElectItsOldBranch(t *testing.T) {
	stage(t, 4, 3, 3, func(s scene) {
		left, stayed, laggard := s.nodes[0], s.nodes[1], s.nodes[2]
		s.cutPower(laggard)
		backups := []snapshot{s.snapshotOf(left), s.snapshotOf(stayed)}
		newcomers := []*node{s.addNode(), s.addNode()}
		s.pass(5 * time.Second)
		s.drain(left, laggard)
		s.awaitDrained(left, time.Minute)
		s.await("the metadata has moved", time.Minute, func() bool { return !slices.Contains(s.voters(ident.MetaGroup), laggard) })
		for _, n := range s.where((*node).running) {
			s.cutPower(n)
		}
		for _, backup := range backups {
			s.restore(backup)
		}
		for _, n := range s.nodes[:3] {
			s.start(n)
		}
		s.pass(2 * time.Minute)
		s.expect(s.leader(ident.MetaGroup) == nil, "the old voters have elected a leader")
		s.startAll(nil)
		s.expectServiceThrough(newcomers[0], time.Minute)
		s.newConsumer(s.queue).start()
	}, anchored)
}

// A node answers for its queues only once the metadata has registered its start.
func TestANodeThatRunsIsNeitherAdvisedAgainstNorGivenUp(t *testing.T) {
	stage(t, 4, 9, 9, func(s scene) {
		s = s.awayFromMetadata()
		intact, restored := s.oneDiskGoesBack((*cluster).cutPower)
		s.pass(5 * time.Second)
		voters := slices.DeleteFunc(s.voters(ident.MetaGroup), func(n *node) bool { return slices.Contains(s.voters(s.group), n) })[:3]
		for _, n := range voters {
			s.kill(n)
		}
		s.start(intact)
		s.pass(10 * time.Second)
		warning := s.warningOf(restored, health.CopiesWaiting)
		s.expect(strings.Contains(warning, intact.name) && !strings.Contains(warning, "proceed-without"), "the warning is %q", warning)
		restored.loop.Post(func() {
			restored.Registrar.Waits.ProceedWithout([]ident.Node{intact.identity.id}, "admin", func(registrar.Survey) {})
		})
		s.pass(10 * time.Second)
		s.expect(s.leader(s.group) == nil, "the queue went on without a node that runs")
		s.startAll(nil)
		s.expectServiceThrough(restored, backWithin)
		s.newConsumer(s.queue).start()
	})
}

// The disk has its identity, but knows of no cluster, and cannot join while the metadata waits for it.
func TestADiskFromBeforeItJoinedStillAnswers(t *testing.T) {
	stage(t, 4, 3, 3, func(s scene) {
		late := s.addNode()
		mend := s.isolate(late)
		s.pass(time.Second)
		unjoined := s.snapshotOf(late)
		mend()
		s.drain(s.nodes[0])
		s.awaitDrained(s.nodes[0], time.Minute)
		s.manyQueues()
		s.stopInTurn((*cluster).cutPower)
		s.restore(unjoined)
		s.startAll(nil)
		s.expectServiceThrough(s.nodes[1], backWithin)
	})
}

// The empty disk is the only one that could take the queue's third copy, and the mount hides it
// for good. If it had been given that place, the copies would now wait for it.
func TestAVolumeThatIsMountedLateEndsTheWait(t *testing.T) {
	stage(t, 4, 7, 7, func(s scene) {
		s = s.awayFromMetadata()
		for _, n := range s.where(func(n *node) bool { return !slices.Contains(s.voters(s.group), n) }) {
			s.order(meta.SetMaintenance{Selection: named(n), On: true}) // No other node can take a copy.
		}
		intact, restored := s.oneDiskGoesBack((*cluster).cutPower)
		mount := s.unmount(intact)
		s.pass(10 * time.Second)
		bare := s.nodes[len(s.nodes)-1]
		s.expect(s.nameless(intact), "the empty disk has not joined, so the scene shows nothing")
		mount()
		s.expect(bare.scrapped, "the empty disk still runs")
		s.expectServiceThrough(restored, backWithin)
		s.newConsumer(s.queue).start()
	})
}

// The disk has lost its name, but its copy still votes, and the queue has no majority without it.
func TestAWaiverFreesAQueueOnADiskThatHasLostItsName(t *testing.T) {
	stage(t, 4, 9, 9, func(s scene) {
		s = s.awayFromMetadata()
		gone, followers := s.copies()
		s.cutPower(followers[0])
		s.scrapOf(gone)
		s.standIn(followers[0], false)
		s.await("the name passes", 2*time.Minute, func() bool { return s.nameless(followers[0]) })
		s.start(followers[0])
		s.await("it waits", backWithin, func() bool { return s.warningOf(followers[0], health.CopiesWaiting) != "" })
		s.waive(followers[1], gone)
		s.expectServiceThrough(followers[1], backWithin)
		s.newConsumer(s.queue).start()
	})
}
