package memdisk

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
)

// sectorBytes is the unit in which a write tears. It is smaller than any real
// sector, so that the short writes of a test tear too.
const sectorBytes = 64

// Op is a kind of call.
type Op string

// The calls that can be intercepted.
const (
	OpCreate   Op = "create"
	OpOpen     Op = "open"
	OpRemove   Op = "remove"
	OpRename   Op = "rename"
	OpList     Op = "list"
	OpMkdir    Op = "mkdir"
	OpSyncDir  Op = "syncdir"
	OpRead     Op = "read"
	OpWrite    Op = "write"
	OpSync     Op = "sync"
	OpAllocate Op = "allocate"
	OpPunch    Op = "punch"
)

// Intercept has f see every call first. If f returns an error, the call fails
// with it and does nothing. f may use the disk; nil ends the interception.
func (d *Disk) Intercept(f func(op Op, name string) error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.intercept = f
}

// SetFlaky is a second Intercept, for a fault of the disk that outlasts those of a test's script.
func (d *Disk) SetFlaky(f func(op Op) error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.flaky = f
}

// Watch has f see every call, whatever else intercepts it.
func (d *Disk) Watch(f func(op Op, name string)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.watch = f
}

// FailNext fails the next call of one kind. It replaces any interception.
func (d *Disk) FailNext(op Op, err error) {
	var failed atomic.Bool
	d.Intercept(func(called Op, _ string) error {
		if called == op && !failed.Swap(true) {
			return err
		}
		return nil
	})
}

// Crash cuts the power. Of what was not synced, any part may survive. Open
// files stop working.
func (d *Disk) Crash(r *rand.Rand) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.crashes++
	d.root.crash(r)
}

func (n *node) crash(r *rand.Rand) {
	// Out of 8. The extremes are common in life, and would be rare by chance.
	odds := [...]int{0, 1, 4, 7, 8}[r.IntN(5)]
	survives := func() bool { return r.IntN(8) < odds }
	if !n.isDir() {
		n.tear(r, survives)
		return
	}
	for _, c := range n.changes {
		if survives() {
			c.applyTo(n.syncedNames)
		}
	}
	n.names, n.changes = maps.Clone(n.syncedNames), nil
	for _, name := range n.sortedNames() {
		n.names[name].crash(r)
	}
}

func (n *node) tear(r *rand.Rand, survives func() bool) {
	for _, w := range slices.Backward(n.undo) {
		for done := int64(0); done < w.length; {
			at := w.offset + done
			sector := n.written(at, min(w.length-done, sectorBytes-at%sectorBytes))
			if !survives() {
				clear(sector[copy(sector, w.old[min(done, int64(len(w.old))):]):])
			}
			done += int64(len(sector))
		}
	}
	if n.size > n.syncedSize && !survives() {
		n.size = n.syncedSize + r.Int64N(2)*r.Int64N(n.size-n.syncedSize)
		n.data = n.written(0, n.size)
	}
	n.undo, n.syncedSize = nil, n.size
}

// Clone returns an independent copy, in which the same things are unsynced.
// It is neither full nor intercepted.
func (d *Disk) Clone() *Disk {
	d.mu.Lock()
	defer d.mu.Unlock()
	return &Disk{root: d.root.clone(map[*node]*node{}), capacity: d.capacity}
}

func (n *node) clone(clones map[*node]*node) *node {
	if c := clones[n]; c != nil {
		return c
	}
	c := &node{data: slices.Clone(n.data), size: n.size, syncedSize: n.syncedSize, undo: slices.Clone(n.undo)}
	c.owned, c.ownedBlocks, c.bad = slices.Clone(n.owned), n.ownedBlocks, slices.Clone(n.bad)
	if n.isDir() {
		c = newDir()
	}
	clones[n] = c
	for name, child := range n.names {
		c.names[name] = child.clone(clones)
	}
	for name, child := range n.syncedNames {
		c.syncedNames[name] = child.clone(clones)
	}
	for _, ch := range n.changes {
		c.changes = append(c.changes, change{ch.from, ch.to, ch.node.clone(clones)})
	}
	return c
}

// Contains reports whether b was written to any file that exists, and is
// still there.
func (d *Disk) Contains(b []byte) (found bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.root.eachFile(".", func(_ string, f *node) { found = found || bytes.Contains(f.data, b) })
	return found
}
