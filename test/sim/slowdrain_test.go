package sim

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/raft/member"
)

var drainSweep = flag.Uint64("drain-sweep", 0, "seeds for each fault and role in TestAHalfDeadNodeStopsNoDrain")

const (
	// halfDeadCost is the most that one half-dead node may add to a drain, which otherwise takes a tenth of a second here.
	halfDeadCost = 10 * time.Second
	// syncsToErase bounds the syncs in a row with which a leaver erases its files. A drain is not done before that.
	syncsToErase = 7
)

// halfDeath is a fault that lasts until the heal.
type halfDeath struct {
	name     string
	syncTime time.Duration
	strike   func(*cluster, *node)
}

// untilHeal calls begin at the start of each period, and what that returns after length.
func (c *cluster) untilHeal(length, period time.Duration, begin func() (end func())) {
	if !c.healed {
		c.After(length, begin())
		c.After(period, func() { c.untilHeal(length, period, begin) })
	}
}

func syncsOf(d time.Duration) halfDeath {
	return halfDeath{name: fmt.Sprint("syncs of ", d), syncTime: d, strike: func(c *cluster, n *node) {
		for _, cell := range n.cells {
			usual := cell.loop.WorkDelay
			cell.loop.WorkDelay = func() time.Duration { return d + usual() }
			c.mends = append(c.mends, func() { cell.loop.WorkDelay = usual })
		}
	}}
}

func stallsOf(length, period time.Duration) halfDeath {
	return halfDeath{name: fmt.Sprintf("stalls for %v in %v", length, period), strike: func(c *cluster, n *node) {
		c.untilHeal(length, period, func() func() {
			c.stall(n, length)
			return func() {}
		})
	}}
}

func stutterOf(length, period time.Duration) halfDeath {
	return halfDeath{name: fmt.Sprintf("stands still for %v in %v", length, period), strike: func(c *cluster, n *node) {
		c.untilHeal(length, period, func() func() {
			n.loop.Pause()
			return n.loop.Resume
		})
	}}
}

func readsOf(d time.Duration) halfDeath {
	return halfDeath{name: fmt.Sprint("reads of ", d), strike: func(c *cluster, n *node) {
		n.readTime, n.readsSlowUntil = d, c.Now()+time.Hour
		c.mends = append(c.mends, func() { n.readsSlowUntil = 0 })
	}}
}

func linkOf(l badLink) halfDeath {
	return halfDeath{name: fmt.Sprintf("link %+v", l), strike: func(c *cluster, n *node) { c.spoilLink(n, l, time.Hour) }}
}

var halfDeaths = []halfDeath{
	syncsOf(300 * time.Millisecond), syncsOf(700 * time.Millisecond), syncsOf(1200 * time.Millisecond), syncsOf(1800 * time.Millisecond),
	syncsOf(2200 * time.Millisecond), syncsOf(3 * time.Second), syncsOf(4 * time.Second), syncsOf(4800 * time.Millisecond),
	stallsOf(1500*time.Millisecond, 5500*time.Millisecond), stallsOf(3*time.Second, 10*time.Second),
	stallsOf(1800*time.Millisecond, 2*time.Second), stallsOf(6*time.Second, 7*time.Second),
	stutterOf(550*time.Millisecond, 850*time.Millisecond), stutterOf(97*time.Millisecond, 100*time.Millisecond),
	stutterOf(2*time.Second, 2500*time.Millisecond),
	readsOf(500 * time.Millisecond), readsOf(time.Minute),
	linkOf(badLink{lossPercent: 15}), linkOf(badLink{delay: 600 * time.Millisecond}), linkOf(badLink{bytesPerSecond: 64 << 10}),
}

// replacement is a cluster of three racks in which the first rack's node is about to be replaced.
type replacement struct {
	scene
	leaver, bystander *node
	targets           []*node
}

// prepareReplacement gives the first three nodes busy queues, idle ones and backlogs. Then it adds targets to the first rack.
func (s scene) prepareReplacement(targets int) replacement {
	for i := range 24 {
		q := s.declareNow(fmt.Sprint("q", i), nil)
		switch {
		case i < 6:
			scene{s.cluster, q, 0}.traffic()
		case i < 9:
			backlog := s.newStock(q, 64, 8<<10)
			s.await("a backlog", time.Minute, func() bool { return backlog.confirmed() >= backlog.depth })
			fallthrough
		default:
			s.atHeal = append(s.atHeal, s.newConsumer(q).start)
		}
	}
	r := replacement{scene: s, leaver: s.nodes[0], bystander: s.nodes[1]}
	s.pauseMoves(true)
	for range targets {
		name := fmt.Sprint("n", len(s.nodes))
		r.targets = append(r.targets, s.newMachine(name, name, name, r.leaver.rack))
		s.start(s.nodes[len(s.nodes)-1])
	}
	s.pass(5 * time.Second)
	return r
}

func (s scene) pauseMoves(paused bool) {
	s.await("moves are paused or resumed", time.Minute, func() bool {
		if s.metadata.Moves.MovesPaused != paused {
			s.order(meta.SetMoves{Paused: &paused})
			s.pass(100 * time.Millisecond)
		}
		return s.metadata.Moves.MovesPaused == paused
	})
}

// replace drains the leaver, and returns how long it takes until its copies have moved, and until it has erased them too.
func (r replacement) replace() (moved, drained time.Duration) {
	r.drain(r.leaver)
	r.pauseMoves(false)
	start := r.Now()
	r.await("every queue has left "+r.leaver.name, settleLimit, func() bool { return r.metadata.Vacated(r.leaver.identity.id) })
	moved = r.Now() - start
	r.awaitDrained(r.leaver, settleLimit)
	for _, q := range r.metadata.Queues.Records() {
		config := r.groups[q.Group].config()
		isLeaver := func(m member.Member) bool { return m.Node == r.leaver.identity.id }
		r.expect(config.Electors() >= 3 && !slices.ContainsFunc(config.Members, isLeaver), "group %d has %s", q.Group, r.describe(config))
	}
	return moved, r.Now() - start
}

// largeSegments lets a slow disk keep up. Each new segment costs it a sync, as it does a real one.
func largeSegments(c *cluster) { c.shape.config.SegmentBytes = 2 << 20 }

// isAlwaysPlayed picks the faults that once kept a drain from ending, or made it take a minute.
func (f halfDeath) isAlwaysPlayed() bool {
	return slices.Contains([]string{syncsOf(1200 * time.Millisecond).name, readsOf(time.Minute).name, linkOf(badLink{delay: 600 * time.Millisecond}).name}, f.name)
}

var halfDeadRoles = []struct {
	name  string
	nodes func(replacement) []*node
}{
	{"a target", func(r replacement) []*node { return r.targets[:1] }},
	{"a bystander", func(r replacement) []*node { return []*node{r.bystander} }},
	{"the leaver", func(r replacement) []*node { return []*node{r.leaver} }},
}

// The metadata has five voters here, and is left with three. The slow one stays, and its every answer takes two of its syncs.
func TestAVerySlowBystanderHardlyHoldsUpTheMetadatasMove(t *testing.T) {
	stage(t, max(*drainSweep, 1), 3, 3, func(s scene) {
		r := s.prepareReplacement(2)
		syncsOf(4*time.Second).strike(s.cluster, r.bystander)
		s.pass(6 * time.Second)
		_, drained := r.replace()
		s.expect(drained <= halfDeadCost, "the drain took %v", drained)
	}, largeSegments)
}

func TestAHalfDeadNodeStopsNoDrain(t *testing.T) {
	for _, role := range halfDeadRoles {
		for _, fault := range halfDeaths {
			if *drainSweep == 0 && !fault.isAlwaysPlayed() {
				continue
			}
			t.Run(role.name+", "+fault.name, func(t *testing.T) {
				t.Parallel()
				var took []string
				stage(t, max(*drainSweep, 1), 3, 3, func(s scene) {
					r := s.prepareReplacement(2)
					fault.strike(s.cluster, role.nodes(r)[0])
					s.pass(time.Duration(s.seed%3) * 6 * time.Second) // The fault is new, or known by now.
					moved, drained := r.replace()
					took = append(took, fmt.Sprintf("%.1f/%.1f", moved.Seconds(), drained.Seconds()))
					limit := halfDeadCost
					if role.nodes(r)[0] == r.leaver {
						limit = max(limit, syncsToErase*fault.syncTime)
					}
					s.expect(moved <= halfDeadCost && drained <= limit, "the copies moved in %v, and the drain took %v", moved, drained)
				}, largeSegments)
				t.Log("TOOK", t.Name(), took) // the seconds until the copies had moved, and until the drain was done
			})
		}
	}
}

var slowDisks = []halfDeath{syncsOf(1200 * time.Millisecond), syncsOf(1800 * time.Millisecond)}

func eachFault(t *testing.T, faults []halfDeath, script func(scene, halfDeath), setUp ...func(*cluster)) {
	for _, fault := range faults {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			stage(t, max(*drainSweep, 1), 3, 3, func(s scene) { script(s, fault) }, setUp...)
		})
	}
}

// expectFewPlans fails if some queue has been placed more often than a drain, one target that is given up, and a balance explain.
func (r replacement) expectFewPlans(most uint64) {
	for _, q := range r.metadata.Queues.Records()[1:] {
		r.expect(q.Generation <= most, "%s has been placed %d times", q.Name, q.Generation)
	}
}

// The other racks have no spare node, so the copies go to the slow one. They do not share a rack instead.
func TestADrainEndsIfOnlyASlowNodeCanTakeTheCopies(t *testing.T) {
	eachFault(t, slowDisks, func(s scene, fault halfDeath) {
		r := s.prepareReplacement(1)
		fault.strike(s.cluster, r.targets[0])
		if s.seed%2 == 1 {
			s.kill(r.leaver)
		}
		r.replace()
		for _, q := range s.metadata.Queues.Records()[1:] {
			s.expect(slices.Contains(s.voters(q.Group), r.targets[0]), "%s is on %s", q.Name, namesOf(s.voters(q.Group)))
		}
		r.expectFewPlans(4)
	}, largeSegments)
}

// The ledger fails the scene if a copy is promoted without what was committed 3 s before.
func TestATargetThatIsAlwaysSecondsBehindReplacesNoSoundCopy(t *testing.T) {
	stage(t, max(*drainSweep, 1), 3, 3, func(s scene) {
		r := s.prepareReplacement(1)
		syncsOf(4*time.Second).strike(s.cluster, r.targets[0])
		s.pass(12 * time.Second)
		s.drain(r.leaver)
		s.pauseMoves(false)
		s.pass(40 * time.Second)
		status := s.status()
		names := func(b meta.Blocked) bool { return slices.Contains(b.Nodes, r.targets[0].name) }
		s.expect(status != nil && slices.ContainsFunc(status.Blocked, names), "the status is %+v", status)
	}, largeSegments)
}

func TestADrainEndsIfAllDisksAreSlow(t *testing.T) {
	eachFault(t, slowDisks, func(s scene, fault halfDeath) {
		r := s.prepareReplacement(2)
		for _, n := range s.nodes {
			fault.strike(s.cluster, n)
		}
		r.replace()
		r.expectFewPlans(4)
	}, largeSegments)
}

// With small segments a slow disk falls ever further behind. The drain ends beside it, but the cluster has not converged, and status says why.
func TestABystanderThatCannotKeepUpIsNamedAndHoldsUpNoDrain(t *testing.T) {
	stage(t, max(*drainSweep, 1), 3, 3, func(s scene) {
		r := s.prepareReplacement(3)
		syncsOf(1800*time.Millisecond).strike(s.cluster, r.bystander)
		s.pass(20 * time.Second)
		r.replace()
		s.pass(5 * time.Second)
		status := s.status()
		s.expect(status != nil && !status.Converged, "the status is %+v", status)
		names := func(b meta.Blocked) bool { return slices.Equal(b.Nodes, []string{r.bystander.name}) }
		s.expect(slices.ContainsFunc(status.Blocked, names), "blocked are %+v", status.Blocked)
	})
}

// The limit keeps most copies from fetching anything for many seconds.
func TestASoundTargetIsKeptWhileItLoadsSlowly(t *testing.T) {
	stage(t, max(*drainSweep, 1), 3, 3, func(s scene) {
		r := s.prepareReplacement(2)
		limit := int64(16 << 10)
		s.order(meta.SetMoves{BytesPerSecond: &limit})
		s.drain(r.leaver)
		s.pass(2 * time.Second)
		planned := map[string]uint64{}
		for _, q := range s.metadata.Queues.Records() {
			planned[q.Name] = q.Generation
		}
		s.pauseMoves(false)
		start := s.Now()
		s.await("the drain", 5*time.Minute, func() bool {
			isDone := s.metadata.Vacated(r.leaver.identity.id)
			for _, q := range s.metadata.Queues.Records() {
				s.expect(isDone || q.Generation == planned[q.Name], "%s has been placed again", q.Name)
			}
			return isDone
		})
		s.expect(s.Now()-start > 15*time.Second, "the drain took only %v, so the scene shows nothing", s.Now()-start)
	})
}

// The target's log syncs as usual, and its writes of backlogs hang. It is not sick, so only the moves show it.
func TestATargetThatDoesNotCatchUpIsGivenUpThoughItIsNotSick(t *testing.T) {
	stage(t, max(*drainSweep, 1), 3, 3, func(s scene) {
		r := s.prepareReplacement(2)
		target, hung, hangsUntil := r.targets[0], 0, s.Now()+2*halfDeadCost
		target.disk.Intercept(func(op memdisk.Op, name string) error {
			if op == memdisk.OpWrite && strings.Contains(name, "cold") {
				hung++
			}
			return nil
		})
		target.loop.DoneDelay = func(work func()) time.Duration {
			before := hung
			work()
			return time.Duration(min(hung-before, 1)) * (hangsUntil - s.Now())
		}
		moved, _ := r.replace()
		record, _ := s.record(target)
		s.expect(hung > 0 && !record.Sick, "%d writes have hung, and sick is %t, so the scene shows nothing", hung, record.Sick)
		s.expect(moved <= halfDeadCost, "the copies moved in %v", moved)
		r.expectFewPlans(4)
		s.pass(hangsUntil - s.Now())
	}, largeSegments)
}
