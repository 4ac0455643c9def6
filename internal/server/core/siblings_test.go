package core

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/ident"
)

// addCells restarts a node with so many further cells, and returns those.
func (r *rig) addCells(first *machine, count ident.Cell) (cells []*machine) {
	r.stop(first)
	first.flags = func(c *Config) { c.LastCell = func() ident.Cell { return count } }
	r.start(first)
	r.await("the first cell joins", first.Joined)
	on := first.Mesh.Self().Machine()
	for number := ident.Cell(1); number <= count; number++ {
		cell := &machine{name: number.Address(first.name), disk: memdisk.New()}
		cell.flags = func(c *Config) { c.Name, c.Addr, c.Cell, c.Machine = first.name, first.name, number, on }
		r.start(cell)
		r.await("a further cell joins", cell.Joined)
		cells = append(cells, cell)
	}
	return cells
}

// The queues of a second history may have the IDs of others, on whichever cell they are. Only the first cell can find that out.
func TestASecondHistoryCondemnsEveryCellOfItsMachine(t *testing.T) {
	r := newRig(t, 0, 3)
	first := r.nodes[0]
	cell := r.addCells(first, 1)[0]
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
