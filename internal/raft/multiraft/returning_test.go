package multiraft

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/ident"
)

func eachReturn(t *testing.T, test func(t *testing.T, seed uint64)) {
	for seed := range uint64(12) {
		test(t, seed)
	}
}

// returnOn starts a node on an old disk, after it has been down for some time.
func (h *herd) returnOn(n *testNode, old *memdisk.Disk, downFor time.Duration) {
	h.cutPower(n)
	h.RunFor(downFor)
	n.disk = old
	clear(h.seen)
	h.start(n)
}

// awaitCaughtUp waits until each group's leader has heard that all members have its log.
func (h *herd) awaitCaughtUp(limit time.Duration) {
	h.Helper()
	h.RunFor(10 * time.Millisecond)
	h.await("all catch up", limit, func() bool {
		for _, id := range h.groups {
			g := h.leaderOf(id)
			if g == nil {
				return false
			}
			for _, f := range g.members.remotes {
				if !f.caughtUp() || f.missing || f.match < g.LastIndex() {
					return false
				}
			}
		}
		return true
	})
}

func (h *herd) requireNoWakes(nodes ...*testNode) {
	h.Helper()
	for _, n := range nodes {
		if n.stats.Wakes > 0 {
			h.Fatalf("%d copies woke on %s", n.stats.Wakes, n.addr)
		}
	}
}

// A copy that is in doubt answers no offer. Its leader must not wait for the answer, which it does for ever longer.
func TestAnOfferIsFollowedUpAsSoonAsItsCopyHasRejoined(t *testing.T) {
	for _, hasCopy := range []bool{false, true} {
		eachReturn(t, func(t *testing.T, seed uint64) {
			h := newHerd(t, seed, 3, 3)
			b, c := h.nodes[1], h.nodes[2]
			h.cutPower(b)
			h.RunFor(3 * time.Second)
			if hasCopy {
				h.commit(20, 1<<10)
				h.purge()
				h.commit(20, 1<<10)
				h.RunFor(3 * time.Second)
			} else {
				h.shelve(h.nodes[0])
				h.RunFor(time.Second)
			}
			c.loop.WorkDelay = func() time.Duration { return 300 * time.Millisecond } // Its answers come after the offers.
			h.start(b)
			h.awaitCaughtUp(1500 * time.Millisecond)
			h.agreeAll()
		})
	}
}

func TestADiskFromBeforeAShelfBoardsItAndWakesNoSeatElsewhere(t *testing.T) {
	for _, hadShelf := range []bool{false, true} {
		eachReturn(t, func(t *testing.T, seed uint64) {
			h := newHerd(t, seed, 3, 8)
			a, b, c := h.nodes[0], h.nodes[1], h.nodes[2]
			if hadShelf {
				h.shelve(a)
				h.run(time.Second)
			}
			old := b.disk.Clone()
			h.must(a.Wake(testGroup).Propose([]byte("the old disk lacks this body")))
			h.run(3 * time.Second)
			h.shelve(a)
			h.run(time.Second)
			h.requireSeats(24)
			a.stats, c.stats = Stats{}, Stats{}

			h.returnOn(b, old, time.Duration(seed%3)*time.Second)
			h.RunFor(time.Second)
			h.awaitCaughtUp(time.Second)
			h.requireNoWakes(a, c)
			h.requireSeats(24)
			h.agreeAll()
		})
	}
}

func TestALeaderOnADiskFromBeforeItsShelfWakesNoSeatElsewhere(t *testing.T) {
	eachReturn(t, func(t *testing.T, seed uint64) {
		h := newHerd(t, seed, 3, 8)
		old := h.nodes[0].disk.Clone()
		h.shelve(h.nodes[0])
		h.run(time.Second)
		h.returnOn(h.nodes[0], old, 0)
		h.RunFor(time.Second)
		h.awaitCaughtUp(time.Second)
		h.requireNoWakes(h.nodes[1:]...)
		h.requireSeats(24)
		h.agreeAll()
	})
}

// The leaver has erased the shelf, so its answer names no seat. It may well come first.
func TestAShelfOnADiskFromBeforeAMoveWakesNoSeat(t *testing.T) {
	eitherLeaver(t, func(t *testing.T, leaver ident.Replica) {
		eachReturn(t, func(t *testing.T, seed uint64) {
			h := newShelvedHerd(t, seed, 4, 8)
			b := h.nodes[1]
			old := b.disk.Clone()
			h.finish(leaver, func() {})
			h.holders = append(h.holders, h.nodes[3].id())
			h.run(time.Second)
			if gone := h.nodes[leaver-1]; seed%2 == 0 { // It then no longer knows which seats it has erased.
				h.kill(gone)
				h.start(gone)
			}
			h.returnOn(b, old, time.Second)
			h.RunFor(time.Second)
			h.awaitCaughtUp(time.Second)
			h.requireNoWakes(h.nodes...)
			h.agreeAll()
		})
	})
}

// Its own disk does not name that member, and the pauses between its questions have grown long.
func TestAnOldDiskAsksAMemberThatItHasMissedAsSoonAsThatReturns(t *testing.T) {
	eachReturn(t, func(t *testing.T, seed uint64) {
		h := newHerd(t, seed, 4, 3)
		b, d := h.nodes[1], h.nodes[3]
		old := b.disk.Clone()
		h.finish(3, func() {})
		h.holders = append(h.holders, d.id())
		h.run(time.Second)
		h.kill(d)
		h.returnOn(b, old, time.Second)
		h.RunFor(time.Duration(10+seed) * time.Second)
		if b.group().takesPart() {
			t.Fatal("the scene is not set: it has not waited")
		}
		h.start(d)
		h.await("it rejoins", time.Second, b.group().takesPart)
		h.agreeAll()
	})
}

// Nobody who answers knows that the leaver was removed, and the only copies of the last entries are down.
func TestAShelfOnAnOldDiskStillWaitsForTheMembersThatItHasMissed(t *testing.T) {
	eachReturn(t, func(t *testing.T, seed uint64) {
		h := newShelvedHerd(t, seed, 4, 3)
		a, b, d := h.nodes[0], h.nodes[1], h.nodes[3]
		old := b.disk.Clone()
		h.finish(3, func() {})
		h.holders = append(h.holders, d.id())
		h.run(time.Second)
		h.kill(a)
		if seed%2 == 0 {
			h.kill(d)
		}
		h.returnOn(b, old, time.Second)
		h.RunFor(time.Minute)
		for _, id := range h.groups {
			if g, _ := b.runner(id); g.takesPart() {
				t.Fatalf("group %d has rejoined without its leader", id)
			}
		}
		for _, n := range h.nodes {
			if n.down {
				h.start(n)
			}
		}
		h.agreeAll()
	})
}

// Its answer comes after the leader has told the others what is committed, and no further entry brings it that news.
func TestASlowFollowerHearsOfTheLastCommit(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		l, slow := c.leader(), c.nodes[2]
		c.RunFor(3 * time.Second)
		slow.loop.WorkDelay = func() time.Duration { return 600 * time.Millisecond }
		c.commit(1, 10)
		c.await("it applies the entry", 3*time.Second, func() bool { return slow.group().applied == l.group().applied })
	})
}

// One queue has woken without the follower, which still has it aboard, and takes the asker for one that is about to board.
func TestAQuestionThatASeatHasPutOffIsAnsweredWhenItWakes(t *testing.T) {
	eachReturn(t, func(t *testing.T, seed uint64) {
		h := newHerd(t, seed, 3, 3)
		a, b, c := h.nodes[0], h.nodes[1], h.nodes[2]
		h.cutPower(b)
		h.RunFor(3 * time.Second)
		h.shelve(a)
		h.RunFor(time.Second)
		h.net.NoRelays = true
		h.net.Lose = func(from, to string) bool { return from != c.addr && to != c.addr } // So no offer comes.
		h.start(b)
		h.RunFor(5 * time.Second)
		if !b.group().rejoin.Silent(c.id()) {
			t.Fatal("the scene is not set: the seat has answered")
		}
		c.loop.Post(func() { c.Wake(testGroup) })
		h.await("its answer", 50*time.Millisecond, func() bool { return !b.group().rejoin.Silent(c.id()) })
	})
}

// The shelf has no leader, and slow links keep its campaigns far apart. The queue has woken on the others, and goes on there.
func TestAShelfWithoutALeaderDoesNotIgnoreTheLeaderOfASeat(t *testing.T) {
	eachReturn(t, func(t *testing.T, seed uint64) {
		h := newShelvedHerd(t, seed, 3, 3)
		a, c := h.nodes[0], h.nodes[2]
		h.cut[c.addr] = true
		h.RunFor(3 * time.Second)
		for _, id := range h.groups {
			h.must(a.Wake(id).Propose([]byte("more")))
		}
		h.RunFor(time.Second)
		shelf, _ := c.shelves.Seat(testGroup)
		shelf.replica.raft().ForgetLeader()
		shelf.replica.process()
		clear(h.cut)
		h.await("it is back", 3*time.Second, func() bool { return a.mesh.Alive(c.id()) && c.mesh.Alive(a.id()) })
		h.awaitCaughtUp(250 * time.Millisecond)
	})
}

// Each offer that it drops would put off the next.
func TestAShelfIsOfferedSoonAfterALateRegistration(t *testing.T) {
	eachReturn(t, func(t *testing.T, seed uint64) {
		h := newHerd(t, seed, 3, 3)
		b := h.nodes[1]
		old := b.disk.Clone()
		h.shelve(h.nodes[0])
		h.run(time.Second)
		h.returnOn(b, old, time.Second)
		h.await("its registration", time.Second, b.evidence.Confirmed)
		b.evidence.confirmed = false
		h.RunFor(8*time.Second + time.Duration(seed)*300*time.Millisecond)
		b.loop.Post(b.evidence.Confirm)
		h.awaitCaughtUp(1500 * time.Millisecond)
	})
}

// Raft ignores an append that begins before the follower's commit index, and with it the later entries that it brings.
func TestAFollowerBehindASlowLinkGetsTheLastEntries(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		l, slow, usual := c.leader(), c.nodes[2], c.net.Delay
		c.net.Delay = func(from, to string) time.Duration {
			if from == slow.addr || to == slow.addr {
				return time.Duration(100+c.Rand().IntN(400)) * time.Millisecond
			}
			return usual(from, to)
		}
		for range 5 {
			l.group().raft().ReportUnreachable(slow.group().ID())
			l.group().wakeLeader()
			for range 3 {
				c.commit(1, 10)
				c.RunFor(time.Duration(c.Rand().IntN(300)) * time.Millisecond)
			}
			c.await("it applies all entries", 4*time.Second, func() bool { return slow.group().applied == l.group().applied })
		}
	})
}

// The third member has woken all its seats, unknown to the leader. Its answer wakes those of the asker, however often that is offered the shelf.
func TestSeatsThatHaveBoardedAndWokenAgainAreNotPutOff(t *testing.T) {
	eachReturn(t, func(t *testing.T, seed uint64) {
		h := newHerd(t, seed, 3, 3)
		b, c := h.nodes[1], h.nodes[2]
		old := b.disk.Clone()
		h.shelve(h.nodes[0])
		h.run(time.Second)
		c.loop.WorkDelay = func() time.Duration { return 50 * time.Millisecond }
		h.returnOn(b, old, time.Second)
		h.await("it boards", time.Second, func() bool { return b.shelves.Len() > 0 })
		h.RunFor(10 * time.Millisecond)
		c.loop.Post(func() {
			for _, id := range h.groups {
				c.Wake(id)
			}
		})
		h.await("it rejoins", 3*time.Second, func() bool {
			g, _ := b.runner(testGroup)
			return g.takesPart()
		})
		h.agreeAll()
	})
}
