package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/wal"
	"github.com/drover-mq/drover/test/lab/history"
)

// backWithin is how soon after the last start of an ordinary event every queue confirms.
const backWithin = 3 * time.Second

// The ways in which a node can go down. Only the first two leave its machine's memory.
var stops = map[string]func(*cluster, *node){
	"killed": (*cluster).kill,
	"stopped": func(c *cluster, n *node) {
		c.kill(n)
		c.reap(n)
		c.must(n.Close())
	},
	"stopped and rebooted": func(c *cluster, n *node) {
		c.stopInOrder(n)
		clear(c.memory(n))
	},
	"without power": (*cluster).cutPower,
}

// manyQueues adds enough queues for most pairs of nodes to share one, each with a message.
func (s scene) manyQueues() {
	for i := range 12 {
		s.confirm(s.declareNow(fmt.Sprint("more", i), nil), s.nodes[0], 1, time.Second)
	}
	s.awaitRest(time.Minute)
	s.atHeal = append(s.atHeal, func() {
		for _, q := range s.queues {
			s.newConsumer(q).start()
		}
	})
}

// expectService expects every queue to confirm within limit, through any node that runs.
func (s scene) expectService(limit time.Duration) {
	s.expectServiceThrough(s.any(func(n *node) bool { return !n.halted }), limit)
}

func (s scene) expectServiceThrough(through *node, limit time.Duration) {
	deadline := s.Now() + limit
	s.await(through.name+" serves", limit, func() bool { return s.serving(through) })
	var all []func() int
	for _, q := range s.queues {
		all = append(all, s.send(q, through, 1))
	}
	s.await("every queue confirms", deadline-s.Now(), func() bool {
		return !slices.ContainsFunc(all, func(confirmed func() int) bool { return confirmed() == 0 })
	})
}

func (s scene) stopInTurn(stop func(*cluster, *node)) {
	for _, i := range s.rand.Perm(len(s.nodes)) {
		stop(s.cluster, s.nodes[i])
		s.pass(s.between(0, pick(s.cluster, 0, 500*time.Millisecond)))
	}
}

func (s scene) startAll(except *node) {
	for _, i := range s.rand.Perm(len(s.nodes)) {
		if s.nodes[i] != except {
			s.pass(s.between(0, pick(s.cluster, 0, 2*time.Second)))
			s.start(s.nodes[i])
		}
	}
}

func (s scene) warningOf(n *node, code health.Code) string {
	for _, w := range n.Health.Warnings() {
		if w.Code == code {
			return w.Message
		}
	}
	return ""
}

// waive runs proceed-without, and returns when the waiver is sent. A survey comes before that.
func (s scene) waive(through *node, gone ...*node) {
	answered := false
	s.proceedWithout(through, named(gone...).Nodes, func() { answered = true })
	s.await("the waiver is sent", 5*time.Second, func() bool { return answered })
}

// Three metadata voters have only the marks in memory to go by: docs/internals/rejoin.md shows why.
func hasEvidence(nodes int, stop string) bool {
	return nodes >= 5 || keepsMemory(stop)
}

func keepsMemory(stop string) bool { return stop == "killed" || stop == "stopped" }

func TestOneNodeIsDeadAndAnotherRestarts(t *testing.T) {
	for name, stop := range stops {
		for _, nodes := range []int{3, 5, 8} {
			t.Run(fmt.Sprint(name, ", of ", nodes), func(t *testing.T) {
				t.Parallel()
				stage(t, 4, nodes, nodes, func(s scene) {
					s.manyQueues()
					dead := pick(s.cluster, s.voters(ident.MetaGroup)...)
					other := s.any(func(n *node) bool { return n != dead })
					s.anyStop()(s.cluster, dead)
					if name == "without power" {
						s.pass(2500 * time.Millisecond) // The others have to notice.
					}
					stop(s.cluster, other)
					s.pass(s.between(0, 3*time.Second))
					s.start(other)
					if hasEvidence(nodes, name) {
						s.expectService(backWithin)
						return
					}
					s.pass(time.Minute)
					s.expect(strings.Contains(s.warningOf(other, health.CopiesWaiting), dead.name), "%s does not say whom it waits for", other.name)
					s.start(dead)
					s.expectService(backWithin)
				})
			})
		}
	}
}

func TestTheWholeClusterRestarts(t *testing.T) {
	for name, stop := range stops {
		for _, nodes := range []int{3, 5, 8} {
			t.Run(fmt.Sprint(name, ", of ", nodes), func(t *testing.T) {
				t.Parallel()
				stage(t, 4, nodes, nodes, func(s scene) {
					s.manyQueues()
					missing := pick(s.cluster, s.voters(ident.MetaGroup)...)
					s.stopInTurn(stop)
					s.startAll(missing)
					if !keepsMemory(name) {
						s.pass(time.Minute)
						other := s.any(func(n *node) bool { return n != missing })
						s.expect(s.leader(ident.MetaGroup) == nil, "the metadata went on without %s", missing.name)
						s.await("a warning that names "+missing.name, 5*time.Second, func() bool {
							return strings.Contains(s.warningOf(other, health.CopiesWaiting), missing.name)
						})
						s.start(missing)
					}
					s.expectService(backWithin)
				})
			})
		}
	}
}

func TestTheWholeClusterRebootsAndAllOfItReturns(t *testing.T) {
	for _, name := range []string{"stopped and rebooted", "without power"} {
		for _, nodes := range []int{3, 5, 8} {
			t.Run(fmt.Sprint(name, ", of ", nodes), func(t *testing.T) {
				t.Parallel()
				stage(t, 4, nodes, nodes, func(s scene) {
					s.manyQueues()
					s.stopInTurn(stops[name])
					s.startAll(nil)
					s.expectService(backWithin)
				})
			})
		}
	}
}

// oneDiskGoesBack leaves ten confirmed messages on one node alone, and starts the others.
func (s scene) oneDiskGoesBack(stop func(*cluster, *node)) (intact, restored *node) {
	intact, followers := s.copies()
	laggard, restored := followers[0], followers[1]
	s.confirm(s.queue, intact, 1, time.Second)
	s.pass(2 * time.Second)
	stop(s.cluster, laggard)
	s.pass(time.Second)
	old := s.snapshotOf(restored)
	s.confirm(s.queue, intact, 10, 5*time.Second)
	for _, n := range s.where((*node).running) {
		stop(s.cluster, n)
	}
	s.restore(old)
	s.startAll(intact)
	return intact, restored
}

func TestAnOldDiskWaitsForTheOnlyIntactCopyHoweverLongItTakes(t *testing.T) {
	for name, stop := range stops {
		for _, nodes := range []int{3, 7} {
			t.Run(fmt.Sprint(name, ", of ", nodes), func(t *testing.T) {
				t.Parallel()
				stage(t, 2, nodes, nodes, func(s scene) {
					intact, restored := s.oneDiskGoesBack(stop)
					s.pass(5 * time.Minute) // Well past the time at which the intact node is given up.
					s.expect(s.leader(s.group) == nil, "the queue went on without its messages")
					s.expect(strings.Contains(s.warningOf(restored, health.CopiesWaiting), intact.name), "nothing says whom it waits for")
					s.start(intact)
					s.expectService(backWithin)
					s.newConsumer(s.queue).start()
				})
			})
		}
	}
}

// The operator gives up on the only node with ten of the messages, and then it returns.
func TestWhatIsLostByProceedingIsKeptForSalvage(t *testing.T) {
	for _, away := range []time.Duration{time.Second, 2 * time.Minute} {
		for _, nodes := range []int{3, 7} {
			t.Run(fmt.Sprint(away, ", of ", nodes), func(t *testing.T) {
				t.Parallel()
				stage(t, 4, nodes, nodes, func(s scene) {
					intact, restored := s.oneDiskGoesBack((*cluster).cutPower)
					s.pass(10 * time.Second)
					s.forgive(func(i int) bool { return i > 0 })
					s.waive(restored, intact)
					s.expectService(backWithin)
					s.expect(member.Era(s.config().Version) > 0, "the queue has not begun an era")
					s.pass(away)
					s.expect(slices.ContainsFunc(s.metadata.Audit.All(), func(e meta.AuditEntry) bool { return slices.Contains(e.Nodes, intact.name) }), "it was not audited")
					s.start(intact)
					s.await("its copy is set aside", time.Minute, func() bool { return len(wal.ListAside(intact.disk)) > 0 })
					s.newConsumer(s.queue).start()
				})
			})
		}
	}
}

// forgive has the judges forget that some publishes were confirmed, and all that the
// groups have committed, since history is about to be rewritten.
func (s scene) forgive(lost func(publish int) bool) {
	for i := range s.queue.Publishes {
		if lost(i) {
			s.queue.Publishes[i].Outcome = history.Nacked
		}
	}
	a := s.groups[s.group]
	clear(a.entries)
	clear(a.states)
	a.commits, a.forked = nil, true
}

// Five voters, of which one is dead. The leader then loses touch with two more, in a way
// that no relay mends. The third still hears it, but must not go on trusting it.
func TestALeaderWithoutAMajorityStepsDown(t *testing.T) {
	stage(t, 8, 5, 5, func(s scene) {
		s.net.NoRelays = true
		leader := s.leader(ident.MetaGroup)
		others := s.where(func(n *node) bool { return n != leader })
		s.kill(others[0])
		s.pass(3 * time.Second)
		s.mends = append(s.mends, s.sever([]*node{leader}, others[1:3]))
		s.await("the other three elect a leader", 3*time.Second, func() bool { return slices.Contains(others, s.leader(ident.MetaGroup)) })
	})
}

// The restarted node is up, but its copy waits, so the leader's is the only one that counts.
func TestSafeToStopDoesNotCountACopyThatWaits(t *testing.T) {
	stage(t, 4, 9, 9, func(s scene) {
		leader, followers := s.copies()
		s.cutPower(followers[0])
		s.cutPower(followers[1])
		s.start(followers[0])
		s.pass(10 * time.Second)
		var verdict *meta.StopVerdict
		leader.loop.Post(func() {
			leader.Feed.SafeToStop(meta.StopQuestion{Selection: named(leader)}, func(v *meta.StopVerdict, err error) { verdict = v; s.must(err) })
		})
		s.await("a verdict", 5*time.Second, func() bool { return verdict != nil })
		s.expect(!verdict.Safe, "it is safe to stop %s", leader.name)
		blocked := s.status().Blocked
		s.expect(len(blocked) == 1 && slices.Contains(blocked[0].Nodes, followers[1].name), "status has %+v", blocked)
	})
}

// From the moment that it is back, the copy that was away cannot help to commit until it has fetched the backlog.
func TestSafeToStopDoesNotCountACopyThatIsBehind(t *testing.T) {
	stage(t, 4, 9, 9, func(s scene) {
		_, followers := s.copies()
		away, other := followers[0], followers[1]
		safe := func() bool {
			var verdict *meta.StopVerdict
			other.loop.Post(func() {
				other.Feed.SafeToStop(meta.StopQuestion{Selection: named(other)}, func(v *meta.StopVerdict, _ error) { verdict = cmp.Or(v, &meta.StopVerdict{}) })
			})
			s.await("a verdict", 15*time.Second, func() bool { return verdict != nil })
			return verdict.Safe
		}
		s.order(meta.SetMoves{BytesPerSecond: new(int64(backlogBytes / 8))})
		s.kill(away)
		s.hoard(s.queue, backlogBytes)
		s.pass(5 * time.Second)
		for s.start(away); !away.running() || received(away) < backlogBytes/2; s.pass(20 * time.Millisecond) {
			s.expect(!safe(), "it is safe to stop %s", other.name)
		}
		s.awaitRest(time.Minute)
		s.pass(time.Second)
		s.expect(safe(), "it is not safe to stop %s at rest", other.name)
		s.consume(s.queue, other)
	})
}

// All three were stopped in order, and two restored from those cold backups. The metadata
// goes back with them, so its record of their runs proves nothing.
func TestProceedingAfterColdBackupsKeepsWhatTheThirdNodeHad(t *testing.T) {
	stage(t, 4, 3, 3, func(s scene) {
		intact, restored := s.copies()
		stopAll := func() {
			for _, n := range s.nodes {
				stops["stopped and rebooted"](s.cluster, n)
			}
		}
		stopAll()
		backups := []snapshot{s.snapshotOf(restored[0]), s.snapshotOf(restored[1])}
		s.startAll(nil)
		s.expectService(backWithin)
		stopAll()
		s.forgive(func(int) bool { return true })
		s.groups[ident.MetaGroup].forked = true
		for _, backup := range backups {
			s.restore(backup)
		}
		s.pass(time.Second)
		s.startAll(intact)
		s.pass(5 * time.Second)
		s.waive(restored[0], intact)
		s.expectService(backWithin)
		s.start(intact)
		s.await("its copy of the queue is set aside", time.Minute, func() bool { return len(wal.ListAside(intact.disk)) >= 2 })
		panic(errAborted) // The judges cannot follow a metadata that has been rewritten.
	})
}
