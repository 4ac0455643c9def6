package core

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/ident"
)

// addCell restarts a node with two cells, and returns the second.
func (r *rig) addCell(first *machine) *machine {
	r.stop(first)
	first.flags = func(c *Config) { c.LastCell = func() ident.Cell { return 1 } }
	r.start(first)
	r.await("the first cell joins", first.Joined)
	on := first.Mesh.Self().Machine()
	cell := &machine{name: first.name + "/1", disk: memdisk.New()}
	cell.flags = func(c *Config) { c.Name, c.Addr, c.Cell, c.Machine = first.name, first.name, 1, on }
	r.start(cell)
	r.await("the second cell joins", cell.Joined)
	return cell
}

// The queues of a second history may have the IDs of others, on whichever cell they are. Only the first cell can find that out.
func TestASecondHistoryCondemnsEveryCellOfItsMachine(t *testing.T) {
	r := newRig(t, 0, 3)
	first := r.nodes[0]
	cell := r.addCell(first)
	restored := append(r.nodes[:3:3], cell)
	restore := backUp(restored...)
	member := r.add(nil)
	r.await("the member joins", member.Joined)
	for name := range 12 { // Some have copies on both the member and the cell.
		r.declare(first, fmt.Sprint("q", name))
	}
	r.RunFor(time.Minute)
	r.crash(append(restored, member)...)
	restore()
	var cause error
	for _, voter := range r.nodes[1:3] {
		voter.flags = func(c *Config) { c.OnFatal = func(error) {} }
	}
	first.flags = func(c *Config) {
		c.LastCell, c.OnFatal = func() ident.Cell { return 1 }, func(err error) { cause = err }
	}
	r.start(restored...)
	r.converge(first)

	reached := cell
	r.net.Lose = func(from, to string) bool { return from == member.name && to != reached.name }
	r.start(member)
	metAt := cell.loop.Now()
	if r.RunFor(5 * time.Second); cell.Mesh.HeardSince(member.Mesh.Self(), metAt) {
		t.Error("the second cell deals with a member of the true history")
	}
	reached = first
	if r.await("the first cell is disproved", func() bool { return cause != nil }); !CondemnsMachine(cause) {
		t.Errorf("its siblings would keep their files after %v", cause)
	}
}

func TestACellsOwnFindingsAreNoHearsay(t *testing.T) {
	var counter atomic.Uint64
	var own, sibling hearsay
	if own.share(&counter, true) || own.share(&counter, false) || !sibling.share(&counter, false) {
		t.Error("a finding must count for the sibling alone")
	}
	for range 3 {
		sibling.share(&counter, false)
	}
	if sibling.share(&counter, false) {
		t.Error("the finding of a cell that has stopped still counts")
	}
}
