package fill

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/raft/cold"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/rejoin"
)

func TestAPacedCopyComesOnceAndMostlyFromTheDepartingMember(t *testing.T) {
	c := newCluster(t, 1)
	c.departing = c.c.id()
	c.d.setLimit(1 << 20)
	began := c.Now()
	c.addCopy()
	c.await("a whole copy", 3*time.Second, c.d.whole)
	if took := c.Now() - began; c.c.share() < 2*(c.a.share()+c.b.share()) || took < 1500*time.Millisecond || c.d.received() > backlogBytes {
		t.Errorf("it sent %d%%, in %v, and %d bytes came", c.c.share(), took, c.d.received())
	}
	c.finish(c.d, 0)
	c.RunFor(time.Second)
	if slices.ContainsFunc(c.nodes, func(n *node) bool { return n.reviewer.Pending() || n.Work() != Work{} }) {
		t.Error("a node with nothing to fetch has a timer or work")
	}
}

func TestACopyThatHasJustBeenFilledIsNotCalledDamaged(t *testing.T) {
	c := newCluster(t, 1)
	c.addCopy()
	c.await("a whole copy without a task", 10*time.Second, func() bool {
		if c.d.Work().Damaged > 0 || len(c.d.Damaged()) > 0 {
			t.Fatal("the new copy is called damaged")
		}
		return c.d.whole() && len(c.d.ranked) == 0
	})
}

func TestACopyThatHasMissedASalvageGetsNoBlocks(t *testing.T) {
	c := newCluster(t, 1)
	c.a.queue.salvages, c.b.queue.salvages, c.c.queue.salvages = 1, 1, 1
	c.addCopy()
	if c.RunFor(5 * time.Second); c.d.received() > backlogEntries*cold.BlockBytes {
		t.Errorf("it got %d bytes", c.d.received())
	}
	c.d.queue.salvages = 1
	c.await("a whole copy", 10*time.Second, c.d.whole)
}

func TestASlowMemberIsAskedLess(t *testing.T) {
	c := newCluster(t, 1)
	slow := c.c
	c.departing, slow.loop.WorkDelay = slow.id(), func() time.Duration { return 50 * time.Millisecond }
	c.addCopy()
	if c.finish(c.d, 200*time.Millisecond); slow.share() > 15 || c.b.share() < max(25, 2*slow.share()) {
		t.Errorf("the slow member sent %d%%, and the other follower %d%%", slow.share(), c.b.share())
	}
}

func TestMembersThatDieOrCannotReadAreLeftOut(t *testing.T) {
	c := newCluster(t, 1)
	c.d.setLimit(4 << 20)
	c.addCopy()
	c.a.disk.Intercept(func(op memdisk.Op, _ string) error {
		if op == memdisk.OpRead {
			return syscall.EIO
		}
		return nil
	})
	c.RunFor(100 * time.Millisecond)
	c.b.loop.Kill()
	c.finish(c.d, 3*time.Second)
}

func TestErrorsThatPassOnEveryCopysColdFilesCostNothing(t *testing.T) {
	for _, ops := range [][]memdisk.Op{{memdisk.OpRead}, {memdisk.OpOpen}, {memdisk.OpRead, memdisk.OpOpen, memdisk.OpList, memdisk.OpWrite}} {
		c := newCluster(t, 1)
		copies := c.nodes[:3]
		for _, n := range copies {
			c.crash(n)
			n.disk.Intercept(func(op memdisk.Op, name string) error {
				if slices.Contains(ops, op) && strings.HasPrefix(name, cold.Directory) {
					return syscall.EIO
				}
				return nil
			})
			c.start(n)
		}
		for _, n := range copies {
			c.scrub(n)
		}
		c.RunFor(time.Minute)
		for _, n := range copies {
			n.disk.Intercept(nil)
		}
		for _, n := range copies {
			c.finish(n, time.Minute)
		}
	}
}

func TestAnswersThatTakeLongerThanAnyPatienceStillCount(t *testing.T) {
	c := newCluster(t, 1)
	c.take(backlogBlocks - 40)
	c.addCopy()
	for _, n := range c.nodes[:3] {
		n.loop.WorkDelay = func() time.Duration { return patience + time.Second }
	}
	c.finish(c.d, time.Minute)
}

func TestACopyIsFilledHoweverFastItsQueueFlows(t *testing.T) {
	c := newCluster(t, 1)
	c.d.setLimit(100 << 10) // The queue flows twenty times as fast.
	c.addCopy()
	for range 20 {
		c.turnOver(50)
		c.RunFor(100 * time.Millisecond)
		if bytes := c.a.replica().Bytes(); bytes > 2*backlogBytes {
			t.Fatalf("the leader keeps %d bytes", bytes)
		}
	}
	if c.finish(c.d, 0); c.d.received() > backlogBytes/4 || c.a.host.Stats().Offers != 1 {
		t.Errorf("%d bytes were fetched, after %d offers", c.d.received(), c.a.host.Stats().Offers)
	}
}

func TestASpillOfEntriesThatTheCopyLacksIsFetchedAsBlocks(t *testing.T) {
	c := newCluster(t, 1)
	c.d.disk.SetCapacity(1 << 20)
	c.RunFor(2 * time.Second)
	c.addCopy()
	c.propose([]byte(opSpill))
	if c.RunFor(10 * time.Second); !c.d.replica().Stream().HasHoles() || c.a.replica().Bytes() > backlogBytes*21/20 {
		t.Fatal("the scene is not set")
	}
	c.d.disk.SetCapacity(1 << 30)
	c.finish(c.d, 10*time.Second)
}

// The others have freed the blocks that were consumed, and the entries that they were made from.
func TestASpillThatIsPartlyConsumedBeforeItIsFetchedDoesNotStopAFilling(t *testing.T) {
	c := newCluster(t, 1)
	c.d.disk.SetCapacity(1 << 20)
	c.RunFor(2 * time.Second)
	c.addCopy()
	c.propose([]byte(opSpill))
	c.RunFor(10 * time.Second)
	c.take(backlogBlocks + backlogEntries/2)
	c.RunFor(10 * time.Second)
	c.d.disk.SetCapacity(1 << 30)
	c.finish(c.d, time.Minute)
}

func TestAReturningCopyKeepsWhatIsLiveAndFreesTheRestFirst(t *testing.T) {
	c := newCluster(t, 1)
	c.crash(c.c)
	c.RunFor(3 * time.Second)
	c.turnOver(300)
	c.RunFor(3 * time.Second)
	c.c.limit = 1 << 20
	c.start(c.c)
	c.await("a snapshot", 3*time.Second, c.c.replica().Filling)
	if c.RunFor(100 * time.Millisecond); c.c.disk.Contains(message(0)) {
		t.Error("a consumed message is still on its disk")
	}
	if c.finish(c.c, 3*time.Second); c.c.received() > (300+backlogEntries)*cold.BlockBytes {
		t.Errorf("it fetched %d bytes", c.c.received())
	}
}

func TestNothingIsFetchedUntilAllOfItFits(t *testing.T) {
	c := newCluster(t, 1)
	c.d.disk.SetCapacity(3 * backlogBytes / 4)
	c.RunFor(2 * time.Second)
	c.addCopy()
	c.RunFor(3 * time.Second)
	if h := c.a.replica().Health(4); c.d.received() > 0 || !h.NoRoom || h.CaughtUp {
		t.Fatalf("a disk without room took %d bytes, and the leader knows %+v", c.d.received(), h)
	}
	c.take(backlogBlocks - 40)
	c.finish(c.d, 2*time.Second)
}

func TestPowerFailsAtAnyMomentOfFilling(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := newCluster(t, seed)
			c.d.setLimit(8 << 20)
			c.addCopy()
			for range 3 {
				c.turnOver(1 + c.Rand().IntN(20))
				c.RunFor(time.Duration(c.Rand().IntN(150_000)) * time.Microsecond)
				c.crash(c.d)
				c.start(c.d)
			}
			c.finish(c.d, 10*time.Second)
		})
	}
}

func TestARestartDoesNotFetchEverythingAgain(t *testing.T) {
	c := newCluster(t, 1)
	c.d.setLimit(1 << 20)
	c.addCopy()
	c.await("most of it", 3*time.Second, func() bool { return c.d.received() > 3*backlogBytes/4 })
	c.crash(c.d)
	c.start(c.d)
	if c.finish(c.d, 3*time.Second); c.d.received() > backlogBytes/2 {
		t.Errorf("%d bytes came after the restart", c.d.received())
	}
}

func TestOneSoundCopyOfEachMessageIsEnough(t *testing.T) {
	c := newCluster(t, 1)
	for i, n := range c.nodes[:3] {
		for number := uint64(backlogBlocks - 60); number < backlogBlocks+backlogEntries; number++ {
			if int(number%3) != i {
				c.rot(n, number, 100)
			}
		}
	}
	c.addCopy()
	c.finish(c.d, 10*time.Second)
	for _, n := range c.nodes[:3] {
		c.scrub(n)
		c.finish(n, 10*time.Second)
	}
}

func TestCopiesThatAreAllDamagedInDifferentPlacesAreMended(t *testing.T) {
	c := newCluster(t, 1)
	for i, n := range c.nodes[:3] {
		c.rot(n, 5, 1000*i)
		c.rot(n, backlogBlocks+5, 1000*i)
	}
	for _, n := range c.nodes[:3] {
		c.scrub(n)
	}
	for _, n := range c.nodes[:3] {
		c.finish(n, 10*time.Second)
	}
}

func TestDamageThatNobodyCanRepairIsReportedUntilItIsConsumed(t *testing.T) {
	c := newCluster(t, 1)
	c.crash(c.c)
	c.rot(c.a, 5, 100)
	c.rot(c.b, 5, 100)
	c.scrub(c.a)
	if c.RunFor(2 * warnAfter); len(c.a.Unrepaired()) != 1 || len(c.a.opts.Health.Warnings()) != 1 {
		t.Fatalf("the warnings are %v", c.a.opts.Health.Warnings())
	}
	c.take(100)
	c.finish(c.a, 2*roundPause.Most)
	if c.RunFor(time.Second); len(c.a.Unrepaired())+len(c.a.opts.Health.Warnings()) != 0 {
		t.Errorf("the warnings are %v", c.a.opts.Health.Warnings())
	}
}

func TestACopyThatStoppedAtADamagedEntryGoesOn(t *testing.T) {
	for name, meanwhile := range map[string]func(*cluster){
		"with the entry":    func(*cluster) {},
		"with a checkpoint": func(c *cluster) { c.RunFor(3 * time.Second); c.turnOver(100); c.RunFor(3 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1)
			c.publish(1)
			c.publish(1)
			c.RunFor(100 * time.Millisecond)
			c.crash(c.b)
			c.rot(c.b, backlogBlocks+backlogEntries, 100) // No checkpoint covers it.
			meanwhile(c)
			c.start(c.b)
			c.await("its stopping", time.Second, c.b.replica().AwaitsRepair)
			c.finish(c.b, 5*time.Second)
			c.await("its taking part", time.Second, func() bool { return c.b.replica().Status() == rejoin.Active })
		})
	}
}

// checkpointPastDamage stops b, damages an entry that it has yet to checkpoint, and has the others go well beyond that.
func (c *cluster) checkpointPastDamage() {
	c.publish(1)
	c.publish(1)
	c.RunFor(100 * time.Millisecond)
	c.crash(c.b)
	c.rot(c.b, backlogBlocks+backlogEntries, 100)
	c.RunFor(3 * time.Second)
	c.turnOver(100)
	c.RunFor(3 * time.Second)
}

// The others committed that checkpoint without the copy, so it is a snapshot like any other.
func TestACopyThatAdoptsACheckpointBeyondItsLogHelpsToCommitNothingUntilItIsWhole(t *testing.T) {
	c := newCluster(t, 1)
	c.checkpointPastDamage()
	c.b.limit = 100 << 10
	c.start(c.b)
	c.await("its stopping", time.Second, c.b.replica().AwaitsRepair)
	c.await("its taking part", time.Second, func() bool { return c.b.replica().Status() == rejoin.Active })
	c.crash(c.c)
	end := c.a.queue.end()
	c.must(c.a.replica().Propose(message(end)))
	if c.await("the commit", 20*time.Second, func() bool { return c.a.queue.end() > end }); hasWork(c.b.replica()) {
		t.Fatal("an entry was committed with a copy that lacks bodies")
	}
	c.finish(c.b, 0)
}

func TestACopyThatAdoptsACheckpointKeepsTheOnlySoundCopyOfAMessage(t *testing.T) {
	c, first := newCluster(t, 1), uint64(backlogBlocks+backlogEntries)
	c.publish(2)
	c.RunFor(100 * time.Millisecond)
	c.c.loop.Pause()
	c.propose([]byte(opSpill))
	c.crash(c.b)
	c.c.loop.Resume()
	c.RunFor(5 * time.Second)
	c.rot(c.b, first, 100)
	c.rot(c.a, first+1, 100)
	c.rot(c.c, first+1, 100)
	c.start(c.b)
	c.RunFor(time.Second)
	c.finish(c.b, time.Minute)
}

// spillWithout has b miss the spill of its entries, which share their page with later ones. It returns one of its messages.
func (c *cluster) spillWithout() (number uint64) {
	c.crash(c.b)
	c.RunFor(3 * time.Second)
	c.publish(5)
	c.propose([]byte(opSpill))
	c.RunFor(2 * time.Minute)
	return backlogBlocks + backlogEntries - 1
}

func TestACopyThatReturnsToASnapshotKeepsTheOnlySoundCopyOfAMessage(t *testing.T) {
	for name, meanwhile := range map[string]func(*cluster){
		"at once":                            func(*cluster) {},
		"with half of its page taken":        func(c *cluster) { c.take(backlogBlocks + backlogEntries/2) },
		"with damage that it is yet to find": func(c *cluster) { c.rot(c.b, backlogBlocks+1, 100) },
		"after the others have restarted": func(c *cluster) {
			for _, n := range []*node{c.a, c.c} {
				c.crash(n)
				c.start(n)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1)
			number := c.spillWithout()
			meanwhile(c)
			c.RunFor(10 * time.Second)
			c.rot(c.a, number, 100)
			c.rot(c.c, number, 100)
			c.start(c.b)
			c.await("a snapshot", 5*time.Second, c.b.replica().Filling)
			c.finish(c.b, time.Minute)
			c.finish(c.a, time.Minute)
			c.RunFor(2 * time.Minute)
			for _, n := range c.nodes[:3] {
				if m := n.replica().Cold().Manifest(); len(m.Recipes)+len(m.Pending) > 0 {
					t.Errorf("%s still keeps %d recipes and %d spills", n.addr, len(m.Recipes), len(m.Pending))
				}
			}
		})
	}
}

func TestACopyOnANearlyFullDiskKeepsTheOnlySoundCopyOfAMessage(t *testing.T) {
	c := newCluster(t, 1)
	number := c.spillWithout()
	c.rot(c.a, number, 100)
	c.rot(c.c, number, 100)
	c.b.disk.SetCapacity(backlogBytes + 512<<10)
	c.start(c.b)
	c.await("a snapshot", 5*time.Second, c.b.replica().Filling)
	c.b.disk.SetCapacity(1 << 30)
	c.finish(c.b, time.Minute)
}

func TestACopyKeepsTheOnlySoundCopyOfAMessageThroughRestartsAndFurtherSnapshots(t *testing.T) {
	c := newCluster(t, 1)
	number := c.spillWithout()
	c.rot(c.a, number, 100)
	c.rot(c.c, number, 100)
	c.b.limit = 1
	for range 2 {
		c.start(c.b)
		c.await("a snapshot", 5*time.Second, func() bool { return c.b.queue.end() == c.a.queue.end() })
		c.RunFor(time.Second)
		c.spillWithout()
	}
	c.b.limit = 0
	c.start(c.b)
	c.RunFor(time.Second)
	if c.finish(c.b, time.Minute); c.b.replica().Cold().KeepsReplaced() {
		t.Error("the copy is whole, and still keeps what the snapshots replaced")
	}
}

func TestACopyWithoutRoomFreesWhatASnapshotReplacedOnceTheOthersCanReadEveryBlock(t *testing.T) {
	for name, isDamaged := range map[string]bool{"as they can": false, "after it has mended them": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1)
			number := c.spillWithout()
			if isDamaged {
				c.rot(c.a, number, 100)
				c.rot(c.c, number, 100)
			}
			c.b.disk.SetFull(true)
			c.start(c.b)
			c.await("a snapshot", 5*time.Second, c.b.replica().Cold().KeepsReplaced)
			c.await("the freeing", time.Minute, func() bool { return c.b.replica().Stream().Bytes() < backlogEntries*cold.BlockBytes/2 })
			if c.b.received() > 0 {
				t.Errorf("%d bytes were sent to a full disk", c.b.received())
			}
			c.b.disk.SetFull(false)
			c.finish(c.b, time.Minute)
		})
	}
}

// beginEraWhileFilling leaves c filling slowly, and b lost for good. a has lost power, and goes on without b.
func (c *cluster) beginEraWhileFilling() {
	c.crash(c.c)
	c.RunFor(3 * time.Second)
	c.turnOver(300)
	c.RunFor(3 * time.Second)
	c.c.limit = 100 << 10
	c.start(c.c)
	c.await("a snapshot", 3*time.Second, c.c.replica().Filling)
	c.RunFor(100 * time.Millisecond)
	c.crash(c.b)
	c.crash(c.a)
	clear(c.net.Memory(c.a.addr))
	c.start(c.a)
	c.RunFor(time.Second)
	c.a.loop.Post(func() { c.a.host.Evidence().Waive(c.b.id()) })
	c.await("a new era", time.Second, func() bool { return member.Era(c.c.replica().Term()) > 0 })
}

func TestANewEraDoesNotEndAFillingThatAWholeCopyCanFinish(t *testing.T) {
	c := newCluster(t, 1)
	c.beginEraWhileFilling()
	if c.await("a commit", time.Minute, func() bool { return c.c.replica().Era() > 0 }); hasWork(c.c.replica()) {
		t.Fatal("the group went on with one whole copy, when it could have had two")
	}
	c.finish(c.c, 0)
}

func TestANewEraEndsAFillingThatGetsNowhere(t *testing.T) {
	c := newCluster(t, 1)
	c.beginEraWhileFilling()
	c.rot(c.a, c.a.queue.spilled-200, 100)
	c.await("a commit", time.Minute, func() bool { return c.c.replica().Era() > 0 })
	if lacks := c.c.replica().Cold().Holes().Len(); lacks != cold.BlockBytes {
		t.Fatalf("it lacks %d bytes, and not just the block that nobody has", lacks)
	}
}

func TestAStoppedCopyWithoutRoomStillLearnsThatItsHolesAreDead(t *testing.T) {
	c := newCluster(t, 1)
	c.d.disk.SetCapacity(3 * backlogBytes / 4)
	c.RunFor(2 * time.Second)
	c.addCopy()
	c.publish(1)
	c.publish(1)
	c.RunFor(100 * time.Millisecond)
	c.crash(c.d)
	c.rot(c.d, backlogBlocks+backlogEntries, 100)
	c.take(backlogBlocks - 40)
	c.start(c.d)
	c.await("its stopping", time.Second, c.d.replica().AwaitsRepair)
	c.finish(c.d, 5*time.Second)
}

// Only the leader has the entry. The others either replace it, or can only say that they lack it.
func TestADamagedEntryThatWasNeverCommittedIsDiscarded(t *testing.T) {
	for name, meanwhile := range map[string]func(*cluster){
		"replaced": func(c *cluster) { c.RunFor(5 * time.Second) },
		"absent": func(c *cluster) {
			for _, n := range c.nodes[1:3] {
				c.crash(n)
				clear(c.net.Memory(n.addr))
				c.start(n)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, doomed := newCluster(t, 1), uint64(backlogBlocks+backlogEntries)
			c.net.Lose = func(from, _ string) bool { return from == c.a.addr }
			c.must(c.a.replica().Propose(message(doomed)))
			c.RunFor(100 * time.Millisecond)
			c.a.log.Put("later", []byte("so that the damage is not taken for a torn write"))
			c.RunFor(100 * time.Millisecond)
			c.crash(c.a)
			c.rot(c.a, doomed, 100)
			c.net.Lose = nil
			clear(c.net.Memory(c.a.addr)) // So it rejoins, and reads its log for that.
			meanwhile(c)
			c.start(c.a)
			c.await("its stopping", time.Second, c.a.replica().AwaitsRepair)
			c.await("its taking part", 5*time.Second, func() bool { return c.a.replica().Status() == rejoin.Active })
			if c.finish(c.a, time.Second); c.a.queue.end() != doomed {
				t.Errorf("it has %d messages", c.a.queue.end())
			}
		})
	}
}

// ask has d send a request to b, and returns how many bytes b gives.
func (c *cluster) ask(q request) uint64 {
	before := c.b.stats.SentBytes
	c.b.loop.Post(func() { c.b.receive(c.d.id(), q.encode()) })
	c.RunFor(100 * time.Millisecond)
	return c.b.stats.SentBytes - before
}

func TestOnlyTheVeryBytesThatAreAskedForAreServed(t *testing.T) {
	c := newCluster(t, 1)
	c.addCopy()
	c.finish(c.d, time.Second)
	index := c.b.queue.tail[0]
	entry := func(term uint64) []rejoin.EntryID { return []rejoin.EntryID{{Index: index, Term: term}} }
	term, member4, otherEra := c.b.replica().AppliedTerm(), header{group: group, replica: 4}, header{group: group, replica: 4, era: 1}
	for name, q := range map[string]request{
		"a block":              {header: member4, blocks: blocks(0, 1)},
		"an entry by its term": {header: member4, entries: entry(term)},
		"a committed entry":    {header: member4, entries: entry(0), applied: index},
	} {
		if c.ask(q) != cold.BlockBytes {
			t.Errorf("%s is not served", name)
		}
	}
	for name, q := range map[string]request{
		"a block of another era":               {header: otherEra, blocks: blocks(0, 1)},
		"an entry of another term":             {header: member4, entries: entry(term + 1), applied: index},
		"an uncommitted entry by index alone":  {header: member4, entries: entry(0), applied: index - 1},
		"an entry of another era by its index": {header: otherEra, entries: entry(0), applied: index},
	} {
		if c.ask(q) > 0 {
			t.Errorf("%s is served", name)
		}
	}
	c.change(member.Change{Op: member.Remove, Replica: 4})
	if c.RunFor(time.Second); c.ask(request{header: member4, blocks: blocks(0, 1)}) > 0 {
		t.Error("a removed replica is served")
	}
}

func TestAnAnswerFromAnotherEraOrFromNoMemberIsIgnored(t *testing.T) {
	c := newCluster(t, 1)
	c.d.setLimit(1 << 20)
	c.addCopy()
	c.RunFor(100 * time.Millisecond)
	for _, h := range []header{{group: group, replica: 2, era: 1}, {group: group}} {
		wrong := answer{header: h, through: cold.BlockBytes, blocks: message(1)}
		c.d.loop.Post(func() { c.d.receive(c.b.id(), append(wrong.encode(), wrong.blocks...)) })
	}
	c.finish(c.d, 3*time.Second)
}

func TestACopyThatIsRemovedInMidFillLeavesNothing(t *testing.T) {
	for seed := range uint64(10) {
		c := newCluster(t, seed)
		c.addCopy()
		c.RunFor(time.Duration(c.Rand().IntN(20_000)) * time.Microsecond)
		c.change(member.Change{Op: member.Remove, Replica: 4})
		c.RunFor(2 * patience)
		if files, _ := c.d.disk.List(cold.Directory); len(files) > 0 || c.d.Work() != (Work{}) || len(c.d.asked)+c.d.writing > 0 {
			t.Errorf("seed %d: it has the files %v, and %+v", seed, files, c.d.Work())
		}
	}
}

func FuzzReceive(f *testing.F) {
	h := header{group: group, replica: 2, number: 1}
	f.Add(request{header: h, blocks: blocks(0, 2)}.encode())
	f.Add(request{header: h, entries: []rejoin.EntryID{{Index: 3, Term: 2}}, blocking: rejoin.EntryID{Index: 3, Term: 2}}.encode())
	f.Add(answer{header: h, remnants: []remnant{{hole: hole{address: 1}}, {hole: hole{entry: rejoin.EntryID{Index: 3}}}}, verdict: absent}.encode())
	f.Fuzz(func(t *testing.T, msg []byte) {
		c := newCluster(t, 1)
		c.d.setLimit(1 << 20)
		c.addCopy()
		c.RunFor(10 * time.Millisecond)
		c.d.receive(c.b.id(), msg)
		c.b.receive(c.d.id(), msg)
		c.RunFor(time.Second)
	})
}

func TestACopyThatJustFitsRaisesNoAlarmWhileItIsFilled(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { fillACopyThatJustFits(t, seed) })
	}
}

func fillACopyThatJustFits(t *testing.T, seed uint64) {
	c := newCluster(t, seed)
	c.d.disk.SetCapacity(32 << 20)
	c.RunFor(2 * time.Second)
	free, _, _ := c.d.disk.Space()
	other, err := c.d.disk.Create("other")
	c.must(err)
	c.must(other.Allocate(free - c.d.log.LowMarkBytes() - backlogBytes - 192<<10))
	c.RunFor(2 * time.Second)
	c.d.loop.AfterTurn = func() {
		if c.d.log.Room().Low {
			t.Fatalf("the disk is taken for low, with %+v", c.d.log.Room())
		}
	}
	c.d.opts.ChunkBlocks = 128
	c.addCopy()
	c.finish(c.d, 10*time.Second)
}
