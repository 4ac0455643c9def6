package core

import (
	"errors"
	"fmt"
	"log/slog"
	"path"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/raft/wal"
)

func numbered(prefix string, count int) (bodies []string) {
	for i := range count {
		bodies = append(bodies, fmt.Sprintf("<%s %d>", prefix, i))
	}
	return bodies
}

// backlog declares a queue, and fills it with messages that have left every cache.
func (r *rig) backlog(bodies []string) *meta.Queue {
	q := r.declare(r.nodes[0], "q")
	r.client(r.nodes[0], q).publish(bodies...)
	r.RunFor(16 * time.Second)
	return q
}

// keepBacklogsInTheLog restarts the nodes with spilling off, for a scene that aims at a segment.
func (r *rig) keepBacklogsInTheLog() {
	for _, n := range r.nodes {
		n.flags = func(c *Config) { c.SpillBytes = 1 << 40 }
		r.crash(n)
		r.start(n)
		r.converge(n)
	}
}

func (r *rig) leaderOf(g ident.Group) (leader *machine) {
	r.await("a leader", func() bool {
		with, _ := r.holders(g)
		i := slices.IndexFunc(with, func(n *machine) bool { return n.Raft.Replica(g).Leading() })
		if i >= 0 {
			leader = with[i]
		}
		return i >= 0
	})
	return leader
}

// harm damages every copy of some text on a node's disk.
func (r *rig) harm(n *machine, h memdisk.Harm, text string) {
	r.Helper()
	spots := n.disk.Find([]byte(text))
	if len(spots) == 0 {
		r.Fatalf("%s is not on the disk of %s", text, n.name)
	}
	for _, spot := range spots {
		n.disk.Inflict(h, spot, len(text), r.Rand())
	}
}

// expectAll reads a queue through a node, however long the first message takes.
func (r *rig) expectAll(n *machine, q *meta.Queue, bodies []string) *client {
	r.Helper()
	c := r.client(n, q)
	c.consume()
	r.await("the deliveries", func() bool { return len(c.bodies) >= len(bodies) })
	c.expect(bodies...)
	return c
}

func (c *client) ackAll() {
	c.node.loop.Post(func() {
		for _, d := range c.got {
			d.Settle(queue.Ack)
		}
	})
	c.r.RunFor(time.Second)
}

// expectMended requires every node to be the one that it was, with nothing set aside or left to repair.
func (r *rig) expectMended(nodes int) {
	r.Helper()
	r.RunFor(2 * storagePeriod)
	r.converge(r.nodes[0])
	for _, n := range r.nodes {
		if aside := wal.ListAside(n.disk); len(aside) > 0 || n.DamagedCopies() > 0 {
			r.Fatalf("%s has set aside %v, and has %d damaged copies", n.name, aside, n.DamagedCopies())
		}
	}
	if known := len(r.nodes[0].Feed.Cluster().Nodes); known != nodes {
		r.Fatalf("the cluster has had %d disks", known)
	}
}

func (r *rig) warns(code health.Code) bool {
	status := call(r, r.nodes[0], r.nodes[0].Feed.Status)
	return slices.ContainsFunc(status.Warnings, func(w health.Warning) bool { return w.Code == code })
}

func failReads(op memdisk.Op, _ string) error {
	if op == memdisk.OpRead {
		return syscall.EIO
	}
	return nil
}

func TestALeaderThatCannotReadDeliversHandsOverAndDrains(t *testing.T) {
	eachSeed(t, 4, func(r *rig) {
		bodies := numbered("message", 100)
		q := r.backlog(bodies)
		sick := r.leaderOf(q.Group)
		sick.disk.Intercept(failReads)

		r.expectAll(r.nodes[0], q, bodies)
		r.await("the handover", func() bool { return sick.Leaders() == 0 })
		if !r.warns(health.DiskFailing) {
			r.Fatal("status does not say that the disk is failing")
		}
		began := r.Now()
		r.drain(r.nodes[0], sick)
		if took := r.Now() - began; took > 5*time.Second || sick.disk.Contains([]byte("<message")) {
			r.Fatalf("the drain took %v, or left messages behind", took)
		}
	})
}

func TestDamageOnAllThreeNodesLosesNothing(t *testing.T) {
	for _, restart := range []bool{true, false} {
		for _, h := range []memdisk.Harm{memdisk.FlippedBit, memdisk.BadSectors, memdisk.LostWrite} {
			eachSeed(t, 3, func(r *rig) {
				bodies := numbered("message", 30)
				q := r.backlog(bodies)
				// Each message keeps just one sound copy.
				for i, body := range bodies {
					r.harm(r.nodes[i%3], h, body)
					r.harm(r.nodes[(i+1)%3], h, body)
				}
				if restart {
					r.crash(r.nodes...)
					r.start(r.nodes...)
				}
				r.expectAll(r.nodes[0], q, bodies)
				r.expectMended(3)
			})
		}
	}
}

// No checkpoint covers the messages yet, so every copy stops at the first that it cannot read.
func TestDamageOnAllThreeNodesJustAfterTheConfirms(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		bodies := numbered("message", 30)
		q := r.declare(r.nodes[0], "q")
		r.client(r.nodes[0], q).publish(bodies...)
		r.RunFor(time.Second)
		r.crash(r.nodes...)
		for i, body := range bodies[:29] { // The last batch, if the power cut took its catalog, would pass for torn.
			r.harm(r.nodes[i%3], memdisk.FlippedBit, body)
			r.harm(r.nodes[(i+1)%3], memdisk.FlippedBit, body)
		}
		r.start(r.nodes...)
		r.expectAll(r.nodes[0], q, bodies)
		r.expectMended(3)
	})
}

func TestTwoDamagedCopiesAndALaggardLoseNothing(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		bodies := numbered("message", 40)
		q := r.backlog(bodies[:20])
		r.crash(r.nodes[2])
		r.client(r.nodes[0], q).publish(bodies[20:]...)
		r.crash(r.nodes[0], r.nodes[1])
		r.harm(r.nodes[0], memdisk.FlippedBit, bodies[25])
		r.harm(r.nodes[1], memdisk.FlippedBit, bodies[30])
		r.start(r.nodes...)
		r.expectAll(r.nodes[2], q, bodies)
		r.expectMended(3)
	})
}

// The same acked message is damaged on two nodes, and the third has let it go.
func TestDamageToAckedMessagesIsHarmless(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		acked, later := numbered("acked", 10), numbered("later", 10)
		q := r.declare(r.nodes[0], "q")
		r.client(r.nodes[0], q).publish(acked...)
		c := r.client(r.nodes[0], q)
		c.consume()
		r.await("the deliveries", func() bool { return len(c.got) == len(acked) })
		c.ackAll() // All this is too quick for the group to count as idle.
		r.client(r.nodes[0], q).publish(later[:5]...)
		r.nodes[2].loop.Post(r.nodes[2].Raft.Replica(q.Group).DropDeadHoles)
		r.RunFor(time.Second)
		r.crash(r.nodes...)
		r.harm(r.nodes[0], memdisk.FlippedBit, acked[3])
		r.harm(r.nodes[1], memdisk.FlippedBit, acked[3])
		r.start(r.nodes...)

		r.client(r.nodes[0], q).publish(later[5:]...)
		c = r.client(r.nodes[1], q)
		c.consume()
		r.RunFor(30 * time.Second)
		if got := strings.ReplaceAll(fmt.Sprint(c.bodies), "*", ""); got != fmt.Sprint(later) {
			r.Fatalf("the consumer got %s", got)
		}
		r.expectMended(3)
	})
}

func TestAnAckedMessageMayBeDamagedOnEveryNode(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		acked, later := numbered("acked", 10), numbered("later", 10)
		q := r.backlog(acked)
		r.expectAll(r.nodes[0], q, acked).ackAll()
		r.RunFor(5 * time.Second)
		r.crash(r.nodes...)
		for _, n := range r.nodes {
			r.harm(n, memdisk.FlippedBit, acked[3])
		}
		r.start(r.nodes...)
		r.client(r.nodes[0], q).publish(later...)
		r.expectMended(3)
	})
}

func TestAnyFileMayGoMissingOrBeCutShort(t *testing.T) {
	for _, h := range []memdisk.Harm{memdisk.MissingFile, memdisk.Truncation, memdisk.MisplacedWrite} {
		eachSeed(t, 3, func(r *rig) {
			bodies := numbered(strings.Repeat("long ", 400), 100)
			q := r.backlog(bodies)
			r.crash(r.nodes...)
			for _, n := range r.nodes[:2] {
				n.disk.Inflict(h, n.disk.AnySpot(r.Rand()), 8<<10, r.Rand())
			}
			r.start(r.nodes...)
			r.expectAll(r.nodes[0], q, bodies)
			r.expectMended(3)
		})
	}
}

func TestANodeThatLosesASegmentAndItsCatalogRejoins(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		r.keepBacklogsInTheLog()
		bodies := numbered(strings.Repeat("long ", 400), 100)
		q, n := r.backlog(bodies), r.nodes[1]
		r.crash(n)
		r.start(n) // Its identity is now in the last segment.
		r.RunFor(time.Second)
		r.crash(n)
		for _, spot := range n.disk.Find([]byte(bodies[50])) {
			r.must(n.disk.Remove(spot.Name))
			_ = n.disk.Remove(strings.TrimSuffix(spot.Name, path.Ext(spot.Name)) + ".catalog")
		}
		id := n.Mesh.Self()
		r.start(n)
		r.RunFor(10 * time.Second)
		r.converge(r.nodes[0])

		r.crash(r.nodes[0])
		r.expectAll(n, q, bodies)
		if n.Mesh.Self() != id || len(n.disk.Find([]byte(bodies[50]))) == 0 {
			r.Fatal("the node has another identity, or has not got its messages back")
		}
	})
}

func TestADamagedEntryThatWasNeverCommittedIsDiscarded(t *testing.T) {
	for _, othersGoOn := range []bool{true, false} {
		eachSeed(t, 3, func(r *rig) {
			q := r.backlog([]string{"<first>"})
			leader := r.leaderOf(q.Group)
			others := slices.DeleteFunc(slices.Clone(r.nodes), func(n *machine) bool { return n == leader })
			c := r.client(leader, q)
			c.publish("<second>")
			leader.cut = true
			c.send("<never confirmed>")
			r.RunFor(100 * time.Millisecond)
			r.crash(leader)
			r.harm(leader, memdisk.FlippedBit, "<never confirmed>")
			if othersGoOn {
				r.leaderOf(q.Group)
			}
			r.crash(others...)
			r.start(leader, others[0], others[1])
			r.expectAll(others[0], q, []string{"<first>", "<second>"})
			r.expectMended(3)
		})
	}
}

func TestAQueueWithNoSoundCopyWaitsAndSaysWhy(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		bodies := numbered("message", 10)
		q, other := r.backlog(bodies), r.declare(r.nodes[0], "other")
		r.crash(r.nodes[2])
		r.harm(r.nodes[0], memdisk.FlippedBit, bodies[5])
		r.harm(r.nodes[1], memdisk.FlippedBit, bodies[5])

		c := r.client(r.nodes[0], q)
		c.consume()
		r.RunFor(time.Minute)
		c.expect(bodies[:5]...)
		r.client(r.nodes[0], other).publish("other queues do not notice")
		if !r.warns(health.DamageUnrepaired) {
			r.Fatal("status does not say why the queue waits")
		}
		r.start(r.nodes[2])
		r.RunFor(10 * time.Second)
		c.expect(bodies[5:]...)
		r.expectMended(3)
	})
}

func TestTheScrubFindsRotBeforeItIsNeeded(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		bodies := numbered("message", 10)
		q := r.backlog(bodies)
		// Without the scrub, the message would have no sound copy in the end.
		for i, n := range r.nodes {
			r.harm(n, memdisk.FlippedBit, bodies[5])
			harmedAt := n.loop.Wall()
			r.RunFor(time.Minute)
			status := call(r, n, n.Feed.Status).Nodes[i]
			if !status.ScrubbedAt.After(harmedAt) || status.Faults == 0 || status.Failing {
				r.Fatalf("status has %+v", status.Storage)
			}
		}
		r.expectAll(r.nodes[0], q, bodies)
	})
}

func TestANodeWithASlowDiskLeadsNothing(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		q := r.backlog(nil)
		slow, c := r.leaderOf(q.Group), r.client(r.nodes[0], q)
		usual := slow.loop.WorkDelay
		slow.loop.WorkDelay = func() time.Duration { return 200 * time.Millisecond }
		began := r.Now()
		r.await("the handover and the warning", func() bool {
			c.publish("traffic")
			return slow.Leaders() == 0 && r.warns(health.DiskSlow)
		})
		if took := r.Now() - began; took > 10*time.Second {
			r.Fatalf("they took %v", took)
		}
		slow.loop.WorkDelay = usual
		r.await("the return", func() bool {
			c.publish("traffic")
			r.RunFor(100 * time.Millisecond)
			return slow.Leaders() > 0
		})
	})
}

func TestDamageOnADiskThatIsMostlyFullIsRepairedInPlace(t *testing.T) {
	r := newRig(t, 1, 3)
	n := r.nodes[1]
	bodies := numbered(strings.Repeat("long ", 2000), 190)
	n.disk.SetCapacity(3 << 20)
	q := r.backlog(bodies)
	r.crash(n)
	r.harm(n, memdisk.FlippedBit, " 100>") // Checksums break up a whole body in a cold file.
	r.start(n)
	r.expectMended(3)
	r.crash(r.nodes[0])
	r.expectAll(n, q, bodies)
}

func TestFullDisksKillNoNodeAndStopNoStart(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		bodies := numbered(strings.Repeat("long ", 400), 200)
		q, doomed := r.backlog(bodies), r.declare(r.nodes[0], "doomed")
		r.client(r.nodes[0], doomed).publish(bodies[:50]...)
		for _, n := range r.nodes {
			n.disk.SetFull(true)
		}
		flood := r.client(r.nodes[1], doomed)
		for _, body := range bodies[:20] {
			flood.send(body)
		}
		r.RunFor(10 * time.Second)
		r.crash(r.nodes...)
		r.start(r.nodes...)

		r.expectAll(r.nodes[0], q, bodies).ackAll()
		r.do(r.nodes[0], meta.DeleteQueue{Group: doomed.Group})
		r.RunFor(30 * time.Second)
		for _, n := range r.nodes {
			if live := n.Log.Stats().DiskBytes; live > 7*64<<10 {
				r.Fatalf("%s still has files of %d bytes", n.name, live)
			}
			n.disk.SetFull(false)
		}
		r.client(r.nodes[0], q).publish("there is room again")
	})
}

func TestANodeWithAFullDiskCanBeDrained(t *testing.T) {
	eachSeed(t, 4, func(r *rig) {
		bodies := numbered(strings.Repeat("long ", 400), 100)
		q := r.backlog(bodies)
		full := r.leaderOf(q.Group)
		full.disk.SetFull(true)
		r.drain(r.nodes[0], full)
		if full.disk.Contains([]byte("long long")) {
			r.Fatal("the drained node still has messages")
		}
		r.expectAll(r.nodes[0], q, bodies)
	})
}

func TestColdDamageOnEveryCopyIsReportedAndSkipsNothing(t *testing.T) {
	r := newRig(t, 1, 3)
	bodies := numbered(strings.Repeat("long ", 400), 100)
	q := r.backlog(bodies)
	for _, n := range r.nodes {
		r.harm(n, memdisk.FlippedBit, " 50>")
	}
	c := r.client(r.nodes[0], q)
	c.consume()
	r.await("the warning", func() bool { return r.warns(health.DamageUnrepaired) })
	if len(c.bodies) > 50 {
		t.Errorf("%d messages were delivered", len(c.bodies))
	}
}

// What a hole took may have been promised to a node long before that node went down.
func TestACopyWithAHoleWaitsForAMemberThatItHadSuspended(t *testing.T) {
	eachSeed(t, 5, func(r *rig) {
		r.keepBacklogsInTheLog()
		bodies := numbered(strings.Repeat("long ", 400), 100)
		q := r.backlog(bodies)
		with, _ := r.holders(q.Group)
		n, down := with[0], with[1]
		r.crash(n)
		r.start(n) // Its identity is now in the last segment.
		r.converge(n)
		r.crash(down)
		r.RunFor(30 * time.Second)
		r.crash(n)
		for _, spot := range n.disk.Find([]byte(bodies[50])) {
			r.must(n.disk.Remove(spot.Name))
			_ = n.disk.Remove(strings.TrimSuffix(spot.Name, path.Ext(spot.Name)) + ".catalog")
		}
		r.start(n)
		r.RunFor(10 * time.Second)
		if g := n.Raft.Replica(q.Group); g != nil && g.Status().TakesPart() {
			r.Fatalf("the copy has rejoined without %s", down.name)
		}
		r.start(down)
		r.expectAll(n, q, bodies)
	})
}

func TestACopyIsKeptIfItsCheckpointCannotBeReadDuringAStart(t *testing.T) {
	eachSeed(t, 1, func(r *rig) {
		bodies, n := numbered("message", 10), r.nodes[0]
		q := r.backlog(bodies)
		r.crash(n)

		var outcome error
		n.loop = r.NewLoop()
		n.port = r.net.Listen(n.loop, n.name)
		isRecovered := false // The log has been recovered, and the copies have yet to be opened.
		n.disk.Intercept(func(op memdisk.Op, name string) error {
			if isRecovered = isRecovered || strings.Contains(string(debug.Stack()), "multiraft.ReadSaved"); isRecovered {
				return failReads(op, name)
			}
			return nil
		})
		_, err := Open(n.loop, n.disk, n.port, Config{
			Name: n.name, Addr: n.name, SegmentBytes: 64 << 10, Log: slog.New(slog.DiscardHandler),
			OnStart: func() { r.Fatal("it started without its copies") }, OnFatal: func(err error) { outcome = err },
		})
		r.must(err)
		if r.RunFor(time.Second); !errors.Is(outcome, ErrDiskRefuses) {
			r.Fatalf("the start ended with %v", outcome)
		}
		n.disk.Intercept(nil)
		r.crash(n)
		r.start(n)
		r.expectAll(n, q, bodies)
	})
}

func TestAMessageThatOnlyAnAbsentCopysLogStillHasIsDelivered(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		bodies := numbered(strings.Repeat("long ", 200), 300)
		q, away := r.backlog(bodies[:40]), r.nodes[2]
		r.crash(away)
		r.client(r.nodes[0], q).publish(bodies[40:]...)
		r.RunFor(2 * time.Minute)
		for _, n := range r.nodes[:2] {
			r.harm(n, memdisk.BadSectors, "long  20>")
		}
		r.start(away)
		r.expectAll(r.nodes[0], q, bodies)
	})
}
