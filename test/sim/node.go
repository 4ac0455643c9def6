package sim

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop/virtual"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/net/peer/memnet"
	"github.com/drover-mq/drover/internal/net/transport"
	"github.com/drover-mq/drover/internal/raft/multiraft"
	"github.com/drover-mq/drover/internal/raft/wal"
	"github.com/drover-mq/drover/internal/server/core"
)

// node is one cell of a machine, with its part of the disk.
type node struct {
	*host
	cell     ident.Cell
	*process // the latest run
	// name is what the story calls it. claim is its --name, and addr its address. The three
	// are the same, unless it stands in for another: see namesakes.go.
	name, claim, addr string
	rack              string
	disk              *memdisk.Disk
	identity          *identity     // of the disk, once a run has started on it
	disks             int           // how many identities it has had
	startedAt         time.Duration // of the latest run
	// asideUnsynced says that a power cut may bring back the log that was last set aside.
	asideUnsynced bool
	// suspicion is what its attempts to start have seen of unreadable blocks, since one last succeeded.
	suspicion wal.Suspicion
	lostPower bool
	// hasDirectory says that the cell is on its machine's disk, even if only as set-aside files.
	hasDirectory bool
	// namedFor is the machine in the name of that directory, while a further cell has yet to get through a start.
	namedFor ident.Machine
	sickness
}

// identity is one ident.Node.
type identity struct {
	id   ident.Node
	name string
	node *node
	life int // of its machine
	// damaged says that the disk was ever emptied, corrupted or put back in time, and
	// failed that it has not been made whole since.
	damaged, failed bool
	// mended says that it has failed and been made whole. Damage that a scene does not count as a failure is never seen to end.
	mended bool
	// rotten says that a scene has destroyed bodies on it. Only the audit of bodies excuses that.
	rotten bool
	// spared has the numbers of single messages that the audit of bodies takes this disk to have.
	spared map[int]bool
}

// isUnsound reports whether the disk may give its node cause to stop.
func (d *identity) isUnsound() bool { return d.failed || d.damaged && !d.mended }

// failsWith reports whether two identities are, or were, in one data directory.
func (d *identity) failsWith(other *identity) bool {
	return d.node.sharesHost(other.node) && d.life == other.life
}

// process is one run of a node.
type process struct {
	owner  *node
	seated map[ident.Group]bool // the groups whose seats have watchers

	*core.Core
	loop            *virtual.Loop
	port            *memnet.Port
	started, halted bool
	ranOlder        bool // as its machine was when it began
	copies          []*watcher
	connections     []*connection
}

func (n *node) running() bool { return n.process != nil && n.started && !n.halted }

func (c *cluster) where(match func(*node) bool) (nodes []*node) {
	for _, n := range c.nodes {
		if match(n) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// any returns a random node that matches, or nil.
func (c *cluster) any(match func(*node) bool) *node {
	if nodes := c.where(match); len(nodes) > 0 {
		return pick(c, nodes...)
	}
	return nil
}

func (c *cluster) addNode() *node {
	i := len(c.machines())
	name := fmt.Sprint("n", i)
	n := c.newMachine(name, name, name, fmt.Sprint("r", i%c.shape.racks))
	n.older = c.installsOlder
	c.start(n)
	return n
}

// start runs the cells of n's machine, as package node does, unless they are running already.
func (c *cluster) start(n *node) {
	if first := n.first(); first.running() {
		c.startFurtherCells(first, first.process)
	} else {
		c.startCell(first)
	}
}

func (c *cluster) startCell(n *node) {
	if n.scrapped || n.shelved || n.process != nil && !n.halted {
		return
	}
	c.reapCell(n)
	n.addr, n.startedAt, n.hasDirectory = n.cell.Address(n.first().addr), c.Now(), true
	if c.hasCells() {
		n.disk.Share(n.first().disk, n.cellDisks)
	}
	n.disk.SetFlaky(func(op memdisk.Op) error { return c.diskError(n, op) })
	c.openTrunks(n)
	p := &process{owner: n, loop: c.NewLoop(), ranOlder: n.older}
	uptime := c.startClocks(n, p.loop)
	n.process, p.port = p, c.net.Listen(p.loop, n.addr)
	p.loop.WallOffset = n.clockError
	p.loop.WorkDelay = func() time.Duration { return c.workDelay(n) }
	p.loop.DoneDelay = func(work func()) time.Duration { return c.readDelay(n, work) }
	p.loop.AfterTurn = func() { c.afterTurn(p) }

	config := c.configOf(n)
	config.Uptime = uptime
	config.Observe = func(g *multiraft.Replica, m multiraft.Machine) multiraft.Machine { return c.watch(n, g, m) }
	config.OnStart = func() {
		p.started, p.port.Receiver, n.asideUnsynced, n.suspicion = true, p.Mesh, false, wal.Suspicion{}
		c.identify(n)
		if n.isFirst() && c.hasCells() {
			c.After(0, func() { c.startFurtherCells(n, p) })
		}
	}
	config.OnFatal = func(err error) { c.After(0, func() { c.exit(n, p, err) }) }
	n.disk.Watch(func(op memdisk.Op, name string) {
		if p.loop.InTurn() {
			c.failf("%s touches a file on its loop: %s %s", n.name, op, name)
		}
	})
	var err error
	if p.Core, err = core.Open(p.loop, n.disk, tracer{p.port, c}, config); err != nil {
		c.exit(n, p, err)
	}
}

// configOf is a node's command line.
func (c *cluster) configOf(n *node) core.Config {
	config := c.shape.config
	if config.Zone = c.zoneOfRack[n.rack]; config.Zone != "" {
		c.zoneAt[n.addr] = config.Zone
	}
	config.Name, config.Rack, config.Addr, config.Seeds = n.claim, n.rack, n.first().addr, []string{"n0", "n1", "n2"}
	if c.isSmall {
		config.Seeds = config.Seeds[:c.shape.nodes]
	}
	lastCell := n.lastCell
	config.Cell, config.Machine, config.Siblings, config.LastCell = n.cell, n.machineOnDisk(), &n.siblings, func() ident.Cell { return lastCell }
	if !n.isFirst() {
		config.Trunks, config.TrunksFrom = n.hub, c.trunksFrom()
	}
	if !n.isFirst() && n.identity == nil {
		n.namedFor = config.Machine
	}
	if machines := c.machines(); len(machines) > c.shape.nodes {
		for _, other := range machines { // The first three may all be gone by now.
			if !slices.Contains(config.Seeds, other.addr) {
				config.Seeds = append(config.Seeds, other.addr)
			}
		}
	}
	config.Memory, config.Suspicion = c.memory(n), &n.suspicion
	if n.older {
		c.makeOlder(&config)
	}
	config.Anchor = c.anchor(n)
	if c.anchored && c.founding.disk != nil { // The founder's first run names others, or its cluster would not grow.
		config.Seeds = []string{"n0"}
	}
	config.Log = slog.New(logHandler{c: c, node: n.name})
	return config
}

func (c *cluster) memory(n *node) memnet.Memory { return c.net.Memory(fmt.Sprint(n.addr, n.elsewhere)) }

// anchor returns that of the machine on which n now runs. It keeps marks only if the cluster is anchored.
func (c *cluster) anchor(n *node) *memnet.Anchor {
	machine := fmt.Sprint(n.addr, n.elsewhere)
	if c.anchors[machine] == nil {
		c.anchors[machine] = memnet.NewAnchor()
		if !c.anchored {
			c.anchors[machine].Marks = nil
		}
		if c.isStock() {
			c.anchors[machine].Receipts = nil
		}
	}
	return c.anchors[machine]
}

func (c *cluster) identify(n *node) {
	id := n.Mesh.Self()
	if c.disks[id] == nil {
		if n.machineOnDisk() == 0 {
			n.lives++
		}
		c.disks[id] = &identity{id: id, name: n.name + strings.Repeat("'", n.disks), node: n, life: n.lives}
		n.disks++
	}
	n.identity, n.namedFor = c.disks[id], 0
	if n.readErrorOneIn > 0 {
		c.condemnSick(n) // The fault is the machine's, and has passed to its new identity.
	}
	c.tell("%s has started, as %v", n.identity.name, id)
}

// exit stops a cell that has given up, and restarts it if it had cause.
func (c *cluster) exit(n *node, p *process, cause error) {
	if p.halted {
		return
	}
	c.tell("%s exits: %v", n.name, cause)
	c.killCell(n)
	c.reapCell(n)
	switch {
	case errors.Is(cause, core.ErrUntrustedDisk) && (n.identity != nil && n.identity.isUnsound() || n.readErrorOneIn > 0 ||
		n.identity == nil && n.asideUnsynced):
		c.counts["damaged disks caught"]++
		if core.CondemnsMachine(cause) {
			c.setSiblingsAside(n, cause)
		}
		err := core.SetAside(n.disk, p.loop, cause) // If the disk refuses, the next start comes here again.
		if _, gone := n.disk.List("wal"); gone != nil {
			n.asideUnsynced = err != nil
			n.identity = nil
		}
		c.After(time.Millisecond, func() { c.restartCell(n) })
	case errors.Is(cause, core.ErrCellRetired):
		c.deleteCell(n)
	case errors.Is(cause, core.ErrOldDisk) && n.identity.damaged: // Even once it is whole, a peer that was away may know a lost run with a higher number.
		c.counts["old disks exposed by a peer"]++
		c.After(time.Millisecond, func() { c.restartCell(n) })
	case errors.Is(cause, core.ErrDiskRefuses) && c.healed && n.namesRuinedFile(cause):
		c.tell("OPERATOR: treats %s as a dead machine, as the runbook says", n.name)
		c.counts["disks given up as unreadable"]++
		n.scrapped = true
	case errors.Is(cause, core.ErrDiskRefuses) && (n.identity == nil || n.identity.isUnsound() || n.writeErrorOneIn > 0):
		c.After(time.Second, func() { c.restartCell(n) })
	case errors.Is(cause, version.ErrUnsupported) && n.process.ranOlder && c.finalizing:
		c.counts["older binaries refused"]++
		n.older = false
		c.After(time.Second, func() { c.restartCell(n) })
	default:
		c.failf("%s exited: %v", n.name, cause)
	}
}

var errHalted = errors.New("the process has ended")

// halt ends a run. The disk work that it has under way gets a few calls further.
func (c *cluster) halt(n *node) {
	if n.process != nil && n.Core != nil {
		n.Log.Ledger().Close() // A real ledger ends with its process, but the simulator keeps a machine's across runs.
	}
	p := n.process
	if p.halted {
		return
	}
	p.halted, n.odometer.saved = true, n.odometer.at(c.Now()).Truncate(time.Second)
	p.loop.Pause()
	c.countCold(p)
	calls := c.rand.IntN(3)
	n.disk.Intercept(func(memdisk.Op, string) error {
		if calls--; calls < 0 {
			return errHalted
		}
		return nil
	})
	for _, conn := range p.connections {
		conn.drop()
	}
}

// kill ends a machine's process. Its port refuses frames, and its unsynced writes survive.
func (c *cluster) kill(n *node) {
	for _, cell := range n.cells {
		c.killCell(cell)
	}
}

func (c *cluster) killCell(n *node) {
	c.halt(n)
	n.port.Close()
	if n.hubPort != nil && !n.hasProcess() {
		n.hubPort.Close()
	}
}

// cutPower makes a machine vanish without a word.
func (c *cluster) cutPower(n *node) {
	n.bootedAt = c.Now()
	for _, cell := range n.cells {
		c.halt(cell)
		cell.lostPower = true
	}
}

// reap leaves the disk of a halted machine as its next run will find it.
func (c *cluster) reap(n *node) {
	for _, cell := range n.cells {
		c.reapCell(cell)
	}
}

func (c *cluster) reapCell(n *node) {
	if n.process != nil {
		n.loop.Kill()
	}
	n.disk.Intercept(nil)
	if n.lostPower {
		n.lostPower = false
		n.disk.Crash(c.rand)
		clear(c.memory(n))
	}
}

// tracer keeps a checksum of all that is sent.
type tracer struct {
	*memnet.Port
	c *cluster
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (t tracer) Send(addr string, lane transport.Lane, frame []byte, splices []wire.Splice) {
	c := t.c
	c.scratch = append(binary.AppendVarint(c.scratch[:0], int64(c.Now())), addr...)
	c.trace = crc32.Update(crc32.Update(c.trace, castagnoli, c.scratch), castagnoli, frame)
	for _, s := range splices {
		c.trace = crc32.Update(c.trace, castagnoli, s.Data)
	}
	t.Port.Send(addr, lane, frame, splices)
}
