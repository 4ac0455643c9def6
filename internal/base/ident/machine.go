package ident

import (
	"fmt"
	"strconv"
	"strings"
)

// A machine runs one or more cells. Each cell is a Node, with its own loop and log, but they fail together.
// So two cells of one machine never both count towards a majority. journal/cells.md has the design.
//
// The lower half of a Node names its machine. Every part of the program can therefore
// tell siblings apart from their IDs alone, and no view of that can be out of date.

// Machine is one data directory's life. It lasts for as long as any of its cells keeps its identity.
type Machine uint32

// Cell numbers the cells of a machine.
type Cell uint8

// FirstCell is the cell that every machine has. It holds the machine's name, and it alone may vote in the metadata.
const FirstCell Cell = 0

// NewNode returns an ID on a machine, or on a new machine if that is zero.
func NewNode(on Machine, random uint64) Node {
	if on == 0 {
		return Node(random | 1)
	}
	return Node(random>>32<<32 | uint64(on))
}

// Machine returns the machine that n is a cell of.
func (n Node) Machine() Machine { return Machine(n) }

// IsSibling reports whether other is a different node on the same machine.
func (n Node) IsSibling(other Node) bool { return n != other && n.Machine() == other.Machine() }

// Machines is a set. Use it wherever a rule counts failures.
type Machines map[Machine]bool

// Add includes the machine of n.
func (ms Machines) Add(n Node) { ms[n.Machine()] = true }

func (m Machine) String() string { return fmt.Sprintf("%08x", uint32(m)) }

// Address returns the cell's address on the machine that has the given one.
func (c Cell) Address(machine string) string {
	if c == FirstCell {
		return machine
	}
	return machine + "/" + strconv.Itoa(int(c))
}

// SplitAddress reverses Cell.Address.
func SplitAddress(addr string) (machine string, cell Cell) {
	machine, suffix, isFurther := strings.Cut(addr, "/")
	if !isFurther {
		return addr, FirstCell
	}
	number, err := strconv.ParseUint(suffix, 10, 8)
	if err != nil {
		return addr, FirstCell
	}
	return machine, Cell(number)
}
