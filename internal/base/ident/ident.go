// Package ident names the things that a cluster is made of. No identity is
// ever reused, and zero always means "none".
package ident

import (
	"fmt"
	"hash/crc64"
	"strconv"
)

// Cluster is drawn at random by `drover init`.
type Cluster uint64

// Node is one cell's life in a cluster (machine.go), drawn at random when its
// directory is first used. A machine that returns with an empty disk keeps its
// name but is a new Node.
type Node uint64

// Boot is one run of a Node. Later runs have greater values.
type Boot uint64

// Group is a Raft group: the metadata, or one declaration of a queue.
type Group uint64

// MetaGroup is the group that holds the metadata. Queues have greater IDs.
const MetaGroup Group = 1

// FirstShelf is the lowest ID of a shelf, which its founder draws at random. The metadata would need
// some twenty million leaders before it issued an ID that high.
const FirstShelf Group = 0xff << 56

// IsShelf reports whether g is a shelf, which stands for several idle queues.
func (g Group) IsShelf() bool { return g >= FirstShelf }

// GroupSpan is the group IDs from From up to, but not including, To.
type GroupSpan struct{ From, To Group }

// Replica is one copy of a Group, and its Raft ID. It is unique in its group.
type Replica uint64

func (c Cluster) String() string { return fmt.Sprintf("%016x", uint64(c)) }
func (n Node) String() string    { return fmt.Sprintf("%016x", uint64(n)) }

// AtAddress stands for whichever node is at an address. It is even, and no real Node is.
func AtAddress(addr string) Node {
	return Node(crc64.Checksum([]byte(addr), crc64.MakeTable(crc64.ISO))<<1 | 2)
}

// ParseNode reverses Node.String.
func ParseNode(s string) (Node, bool) {
	n, err := strconv.ParseUint(s, 16, 64)
	return Node(n), err == nil && len(s) == 16
}

// Mark is a point in the life of a Node's disk. A disk that is shown a mark beyond its
// own has lost synced writes. Package trust makes marks and judges them.
type Mark struct {
	// Since is the latest run that could not show that it began where the one before it ended.
	Since Boot
	// Position is how far the log is synced.
	Position uint64
}

// Before orders the marks of one disk.
func (m Mark) Before(other Mark) bool {
	return m.Since < other.Since || m.Since == other.Since && m.Position < other.Position
}
