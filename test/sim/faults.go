package sim

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/ident"
)

// weather is what is wrong with the world just now.
type weather struct {
	cuts map[[2]string]int // from, to
	// lossPercent of all frames vanish, and any may be held up by up to jitter.
	lossPercent int
	jitter      time.Duration
	badLinks    map[string]badLink // by address
	// deafUntil is when each address gets fresh frames again: see freeze.
	deafUntil map[string]time.Duration
	// mends end the faults that are in force, in the order these began.
	mends  []func()
	healed bool
	// calm says that no new fault strikes. lastMend is when the last one is due to end.
	calm     bool
	lastMend time.Duration
}

func newWeather() weather {
	return weather{cuts: map[[2]string]int{}, badLinks: map[string]badLink{}, deafUntil: map[string]time.Duration{}}
}

// ailments are what is wrong with one machine.
type ailments struct {
	paused, full bool
	// elsewhere says that its disk is in a second machine, with a memory of its own.
	elsewhere    bool
	stalledUntil time.Duration
	slowness     time.Duration
	// A read takes readTime longer, but ends by readsSlowUntil.
	readTime, readsSlowUntil time.Duration
	clockError               time.Duration
}

func (c *cluster) frameLost(from, to string) bool {
	if c.Now() < c.deafUntil[ownerOf(to)] {
		return true
	}
	if c.hasCells() {
		isOneCell := from == to
		from, _ = ident.SplitAddress(from)
		if to, _ = ident.SplitAddress(to); from == to && !isOneCell {
			return false // Siblings pass their frames in memory.
		}
	}
	return len(c.cuts) > 0 && c.cuts[[2]string{from, to}] > 0 || c.lossPercent > 0 && c.rand.IntN(100) < c.lossPercent
}

func (c *cluster) frameDelay(from, to string) time.Duration {
	from, to = ownerOf(from), ownerOf(to)
	d := c.between(c.shape.netDelay/4, c.shape.netDelay) + c.zoneDelay(from, to) + c.linkDelay(from, to)
	if c.jitter > 0 && c.oneIn(10) {
		d += c.between(0, c.jitter)
	}
	return d
}

func (c *cluster) workDelay(n *node) time.Duration {
	return max(0, n.stalledUntil-c.Now()) + c.between(c.shape.diskDelay/8, c.shape.diskDelay+n.slowness)
}

type fault struct {
	name   string
	strike func(*cluster) (struck bool)
}

var faults = []fault{
	{"kill", crashOf((*cluster).kill, (*cluster).oneNode)},
	{"kill the metadata leader", crashOf((*cluster).kill, (*cluster).metadataLeader)},
	{"kill a copy that is moving", crashOf((*cluster).kill, (*cluster).mover)},
	{"power loss", crashOf((*cluster).cutPower, (*cluster).oneNode)},
	{"power loss of a rack", crashOf((*cluster).cutPower, (*cluster).oneRack)},
	{"power loss of the metadata majority", crashOf((*cluster).cutPower, (*cluster).metadataMajority)},
	{"power loss of all", crashOf((*cluster).cutPower, func(c *cluster) []*node { return c.machines() })},
	{"crash in a write", (*cluster).crashInWrite},
	{"crash in a cold write", (*cluster).crashInColdWrite},
	{"crash in a move", (*cluster).crashInMove},
	{"orderly restart", (*cluster).restartInOrder},
	{"pause", (*cluster).pause},
	{"isolate a node", partitionOf((*cluster).oneNode)},
	{"isolate a rack", partitionOf((*cluster).oneRack)},
	{"isolate the metadata leader", partitionOf((*cluster).metadataLeader)},
	{"isolate a copy that is moving", partitionOf((*cluster).mover)},
	{"split", partitionOf(func(c *cluster) []*node { return c.where(func(n *node) bool { return n.isFirst() && c.oneIn(2) }) })},
	{"cut one link", (*cluster).cutLink},
	{"partial partition", (*cluster).partialPartition},
	{"lose frames", (*cluster).loseFrames},
	{"delay frames", (*cluster).delayFrames},
	{"stalled disk", (*cluster).stallDisk},
	{"slow disk", (*cluster).slowDisk},
	{"full disk", (*cluster).fillDisk},
	{"clock jump", (*cluster).jumpClock},
	{"empty disk", (*cluster).emptyDisk},
	{"scrapped machine", (*cluster).scrap},
	{"old disk", (*cluster).oldDisk},
	{"old disk after a blackout", (*cluster).blackoutAndOldDisk},
	{"cold backup", (*cluster).coldBackup},
	{"change of machine", (*cluster).changeMachine},
	{"unmounted volume", (*cluster).unmountedVolume},
	{"spare under a node's name", (*cluster).spare},
	{"stand-in after a blackout", (*cluster).blackoutAndStandIn},
	{"failed starts", (*cluster).failedStarts},
	{"the founder's first disk", (*cluster).foundersFirstDisk},
	{"orderly stop of all", crashOf((*cluster).stopInOrder, func(c *cluster) []*node { return c.where((*node).runsFirst) })},
	{"damaged files", (*cluster).harmDisk},
	{"failing reads", (*cluster).failReads},
	{"failing writes", (*cluster).failWrites},
	{"hung disk", (*cluster).hangDisk},
	{"disk that stalls now and then", (*cluster).stallNowAndThen},
	{"stuttering process", (*cluster).stutter},
	{"slow reads", (*cluster).slowReads},
	{"slow shared storage", (*cluster).stallAllDisks},
}

// storm lets faults strike and the operator work. Each run has its own few
// kinds of fault: with all at once, the blunt ones would hide the subtle.
func (c *cluster) storm(length time.Duration) {
	var kinds []fault
	for range pick(c, 2, 4, 8, len(faults)) {
		kinds = append(kinds, pick(c, faults...))
	}
	gap := pick(c, 500*time.Millisecond, 2*time.Second, 5*time.Second)
	c.repeat(2*gap, func() {
		if c.calm {
			return
		}
		f := pick(c, kinds...)
		c.tell("FAULT: %s", f.name)
		if f.strike(c) {
			c.counts["fault: "+f.name]++
		}
	})
	c.repeat(pick(c, 2*time.Second, 6*time.Second, 15*time.Second), c.operate)
	c.pass(length)
	c.calm = true
	if c.shape.outageMax > shortOutageMax {
		c.pass(max(0, c.lastMend-c.Now())) // Otherwise the heal would cut the long ones short.
	}
}

// repeat calls f at random times, at most gapMax apart, until the heal.
func (c *cluster) repeat(gapMax time.Duration, f func()) {
	c.After(c.between(0, gapMax), func() {
		if !c.healed {
			f()
			c.repeat(gapMax, f)
		}
	})
}

// heal ends every fault.
func (c *cluster) heal() {
	c.tell("HEAL")
	c.healed, c.onEvent, c.onReserves = true, nil, nil
	for _, mend := range c.mends {
		mend()
	}
	for _, n := range c.nodes {
		c.start(n)
	}
}

// mendLater has a fault end after a while, or at the heal.
func (c *cluster) mendLater(mend func()) {
	c.mendAfter(c.between(0, pick(c, 50*time.Millisecond, time.Second, 4*time.Second, 4*time.Second, c.shape.outageMax)), mend)
}

func (c *cluster) mendAfter(d time.Duration, mend func()) {
	done := false
	once := func() {
		if !done {
			done = true
			mend()
		}
	}
	c.mends, c.lastMend = append(c.mends, once), max(c.lastMend, c.Now()+d)
	c.After(d, once)
}

func listed(n *node) []*node {
	if n == nil {
		return nil
	}
	return []*node{n}
}

func (c *cluster) oneNode() []*node        { return listed(c.any((*node).running)) }
func (c *cluster) metadataLeader() []*node { return listed(c.leader(ident.MetaGroup)) }

func (c *cluster) oneRack() []*node {
	rack := pick(c, c.nodes...).rack
	return c.where(func(n *node) bool { return n.isFirst() && n.rack == rack })
}

func (c *cluster) metadataMajority() []*node {
	voters := c.voters(ident.MetaGroup)
	c.rand.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	return voters[:len(voters)/2+1]
}

// mover picks a holder of some group whose placement is not carried out.
func (c *cluster) mover() []*node {
	var holders []ident.Node
	for _, q := range c.metadata.Queues.Records() {
		if q.Settled != q.Generation {
			holders = append(holders, q.Holders()...)
		}
	}
	if len(holders) == 0 {
		return nil
	}
	return listed(c.disks[pick(c, holders...)].node)
}

func crashOf(stop func(*cluster, *node), victims func(*cluster) []*node) func(*cluster) bool {
	return func(c *cluster) (struck bool) {
		for _, n := range victims(c) {
			struck = c.crash(n, stop) || struck
		}
		return struck
	}
}

func (c *cluster) crash(n *node, stop func(*cluster, *node)) bool {
	if c.healed || n.scrapped {
		return false
	}
	n = n.first()
	c.tell("%s stops", n.name)
	running, p := slices.ContainsFunc(n.cells, func(o *node) bool { return !o.halted }), n.process
	if stop(c, n); running {
		c.mendLater(func() {
			if n.process == p {
				c.start(n)
			}
		})
	}
	return true
}

func (c *cluster) anyStop() func(*cluster, *node) {
	return pick(c, (*cluster).kill, (*cluster).cutPower)
}

// crashInWrite waits for a node to be in the middle of changing its disk.
func (c *cluster) crashInWrite() bool {
	n := c.any((*node).running)
	if n == nil {
		return false
	}
	at := pick(c, memdisk.OpWrite, memdisk.OpSync, memdisk.OpSync, memdisk.OpSyncDir, memdisk.OpRename, memdisk.OpRemove, memdisk.OpAllocate)
	n.disk.Intercept(func(op memdisk.Op, _ string) error {
		if op == at && c.crash(n, c.anyStop()) {
			return errHalted
		}
		return nil
	})
	return true
}

// crashInMove waits for some step of a move, which time alone would rarely hit.
func (c *cluster) crashInMove() bool {
	steps := c.rand.IntN(12)
	c.onEvent = func(g ident.Group, _ string) {
		q := c.metadata.Queues.Record(g)
		if q == nil || q.Settled == q.Generation {
			return
		}
		if steps--; steps < 0 {
			c.onEvent = nil
			victim := c.disks[pick(c, q.Holders()...)].node
			c.After(c.between(0, c.shape.netDelay), func() { c.crash(victim, c.anyStop()) })
		}
	}
	return true
}

func (c *cluster) restartInOrder() bool {
	n := c.any(func(n *node) bool { return n.running() && !n.paused })
	if n == nil {
		return false
	}
	p := n.process
	c.tell("%s hands over", n.name)
	for _, cell := range n.runningCells() {
		cell.loop.Post(cell.StepDown)
	}
	c.mendAfter(500*time.Millisecond, func() {
		if !p.halted {
			c.stopInOrder(n)
			c.mendLater(func() { c.start(n) })
		}
	})
	return true
}

func (c *cluster) stopInOrder(n *node) {
	c.tell("%s stops in order", n.name)
	open := slices.DeleteFunc(slices.Clone(n.cells), func(o *node) bool { return o.halted && o != n || o.Core == nil })
	c.kill(n)
	c.reap(n)
	for _, n := range open {
		// A log that has to replace its file cannot finish while that file cannot be read, and says so.
		if err := n.Close(); !n.full && n.writeErrorOneIn == 0 && (n.readErrorOneIn == 0 || !errors.Is(err, syscall.EIO)) {
			c.must(err)
		}
	}
	if c.oneIn(2) { // The machine reboots too.
		n.bootedAt = c.Now()
		for _, cell := range n.cells {
			clear(c.memory(cell))
		}
	}
}

func (c *cluster) pause() bool {
	n := c.any(func(n *node) bool { return n.running() && !n.paused })
	if n == nil {
		return false
	}
	resume := c.freeze(n)
	c.mendLater(func() { resume(c.between(0, pick(c, time.Millisecond, reconnectMax))) })
	return true
}

// reconnectMax is how long the peers of a paused node may take to reach it again.
const reconnectMax = 1500 * time.Millisecond

// freeze pauses a machine. When it resumes it reads the old frames in its sockets, and for a while gets no newer ones.
func (c *cluster) freeze(n *node) (resume func(deafFor time.Duration)) {
	c.tell("%s pauses", n.name)
	n.paused = true
	var runs []*process
	for _, cell := range n.cells {
		runs = append(runs, cell.process)
		cell.loop.Pause()
	}
	return func(deafFor time.Duration) {
		n.paused = false
		for _, cell := range n.cells {
			c.deafUntil[cell.addr] = c.Now() + deafFor
		}
		for _, p := range runs {
			if !p.halted {
				c.tell("%s resumes", n.name)
				p.loop.Resume()
			}
		}
	}
}

func partitionOf(side func(*cluster) []*node) func(*cluster) bool {
	return func(c *cluster) bool {
		inside := side(c)
		outside := c.where(func(n *node) bool { return !slices.ContainsFunc(inside, n.sharesHost) })
		switch c.rand.IntN(4) {
		case 0:
			c.mendLater(c.cut(inside, outside))
		case 1:
			c.mendLater(c.cut(outside, inside))
		default:
			c.mendLater(c.sever(inside, outside))
		}
		return len(inside) > 0 && len(outside) > 0
	}
}

func (c *cluster) cutLink() bool {
	a, b := c.oneNode(), c.oneNode()
	c.mendLater(pick(c, c.cut, c.sever)(a, b))
	return !slices.Equal(a, b)
}

// cut loses the frames that go one way.
func (c *cluster) cut(from, to []*node) (mend func()) {
	var links [][2]string
	for _, a := range from {
		for _, b := range to {
			links = append(links, [2]string{a.first().addr, b.first().addr})
		}
	}
	change := func(by int) {
		for _, link := range links {
			if c.cuts[link] += by; c.cuts[link] == 0 {
				delete(c.cuts, link)
			}
		}
	}
	c.tell("%s cannot reach %s", namesOf(from), namesOf(to))
	change(1)
	return func() {
		c.tell("%s can reach %s again", namesOf(from), namesOf(to))
		change(-1)
	}
}

// sever loses the frames that go either way.
func (c *cluster) sever(a, b []*node) (mend func()) {
	there, back := c.cut(a, b), c.cut(b, a)
	return func() {
		there()
		back()
	}
}

func namesOf(nodes []*node) (names []string) {
	for _, n := range nodes {
		names = append(names, n.name)
	}
	return names
}

func (c *cluster) loseFrames() bool {
	c.lossPercent = pick(c, 1, 5, 30)
	c.mendLater(func() { c.lossPercent = 0 })
	return true
}

func (c *cluster) delayFrames() bool {
	c.jitter = pick(c, 20*time.Millisecond, 200*time.Millisecond, 900*time.Millisecond)
	c.mendLater(func() { c.jitter = 0 })
	return true
}

func (c *cluster) stallDisk() bool {
	c.stall(pick(c, c.nodes...), c.between(0, pick(c, stallMax, stallMax, stallMax, c.shape.outageMax)))
	return true
}

func (c *cluster) stall(n *node, d time.Duration) {
	n.stalledUntil = c.Now() + d
	c.lastMend = max(c.lastMend, n.stalledUntil)
	c.tell("the disk of %s stalls until %v", n.name, n.stalledUntil)
}

const stallMax = 6 * time.Second

func (c *cluster) slowDisk() bool {
	n := pick(c, c.nodes...)
	n.slowness = pick(c, 50*time.Millisecond, 500*time.Millisecond)
	c.tell("the disk of %s slows by %v", n.name, n.slowness)
	c.mendLater(func() { n.slowness = 0 })
	return true
}

func (c *cluster) fillDisk() bool {
	n := c.any(func(n *node) bool { return !n.full })
	if n == nil {
		return false
	}
	c.tell("the disk of %s is full", n.name)
	n.setFull(true)
	c.mendLater(func() { n.setFull(false) })
	return true
}

func (c *cluster) jumpClock() bool {
	pick(c, c.nodes...).setClock(c.anyClockError())
	return true
}
