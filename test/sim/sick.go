package sim

import (
	"errors"
	"io"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
)

// The faults of a disk that is sick rather than gone. Those that can cost data are held to
// the limit in damage.go: the disk counts as failed until it has been scrubbed and repaired.

// harmDisk damages a node's files, in one place or in many. The node may be running or not.
func (c *cluster) harmDisk() bool {
	n := c.any(c.expendable)
	if n == nil {
		return false
	}
	if c.oneIn(2) {
		c.crash(n, c.anyStop())
	}
	for range pick(c, 1, 1, 2, 8) {
		harm, spot := pick(c, memdisk.Harms...), n.disk.AnySpot(c.rand)
		c.tell("%s in %s on %s", harm, spot.Name, n.name)
		c.counts["harm: "+string(harm)]++
		n.disk.Inflict(harm, spot, 1+c.rand.IntN(pick(c, 64, 4<<10, 64<<10)), c.rand)
	}
	c.condemnSick(n)
	return true
}

// failReads has some or all reads of a disk fail for a while, also during a start.
func (c *cluster) failReads() bool {
	n := c.any(func(n *node) bool { return c.expendable(n) && n.readErrorOneIn == 0 })
	if n == nil {
		return false
	}
	n.readErrorOneIn = pick(c, 1, 2, 20)
	c.tell("one read in %d fails on %s", n.readErrorOneIn, n.name)
	c.condemnSick(n)
	c.mendLater(func() { n.readErrorOneIn, n.harmedAt = 0, c.Now() })
	return true
}

// failWrites has some or all calls that change a disk fail for a while. That costs no data.
func (c *cluster) failWrites() bool {
	n := c.any(func(n *node) bool { return n.identity != nil && n.writeErrorOneIn == 0 })
	if n == nil {
		return false
	}
	n.writeErrorOneIn = pick(c, 1, 3, 30)
	c.tell("one write in %d fails on %s", n.writeErrorOneIn, n.name)
	c.mendLater(func() { n.writeErrorOneIn = 0 })
	return true
}

// diskError decides whether a call to a node's disk fails.
func (c *cluster) diskError(n *node, op memdisk.Op) error {
	n.hasRead = n.hasRead || op == memdisk.OpRead
	oneIn := n.writeErrorOneIn
	switch op {
	case memdisk.OpRead, memdisk.OpOpen:
		oneIn = n.readErrorOneIn
	case memdisk.OpList:
		oneIn = 0
	}
	if oneIn > 0 && c.oneIn(oneIn) {
		return syscall.EIO
	}
	return nil
}

// condemnSick is condemn for damage that needs no restart to be mended.
func (c *cluster) condemnSick(n *node) {
	n.identity.damaged, n.identity.failed, n.harmedAt = true, true, c.Now()
	c.awaitMending(n.identity, nil)
}

// repaired reports whether a running node has found all its damage, and has repaired it.
func (n *node) repaired() bool {
	scrubbed := n.harmedAt == 0 || n.Scrub.CoveredFrom() > n.harmedAt
	return scrubbed && n.readErrorOneIn == 0 && n.DamagedCopies() == 0
}

// namesRuinedFile reports whether a node's complaint is about a file of its log of which neither end will ever be read again.
// The node cannot tell that from an error that may pass. Any other bad sectors must not stop it.
func (n *node) namesRuinedFile(complaint error) bool {
	names, _ := n.disk.List("wal")
	return n.readErrorOneIn == 0 && slices.ContainsFunc(names, func(name string) bool {
		if !strings.Contains(complaint.Error(), name+" may hold confirmed messages") {
			return false
		}
		f, err := n.disk.OpenRead(path.Join("wal", name))
		if err != nil {
			return false
		}
		defer f.Close()
		size, _ := f.Size()
		_, first := f.ReadAt(make([]byte, 1), 0)
		_, last := f.ReadAt(make([]byte, 1), max(size-1, 0))
		return errors.Is(first, syscall.EIO) && errors.Is(last, syscall.EIO)
	})
}

// sickness is what is wrong with a cell's part of the disk.
type sickness struct {
	readErrorOneIn, writeErrorOneIn int
	harmedAt                        time.Duration
	hasRead                         bool // see readDelay
}

// sickFaults strike in every run of Sick, besides that seed's own.
var sickFaults = []func(*cluster) bool{
	(*cluster).harmDisk, (*cluster).harmDisk, (*cluster).failReads, (*cluster).failWrites, (*cluster).fillDisk,
}

// Sick plays one seed as Run does, with sick disks as well.
func Sick(seed uint64, w io.Writer) Result { return run(seed, w, (*cluster).sicken) }

func (c *cluster) sicken() { c.repeat(4*time.Second, func() { pick(c, sickFaults...)(c) }) }
