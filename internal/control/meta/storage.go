package meta

import (
	"fmt"
	"strings"
	"time"
)

// Storage is what a node says of the state of its files. It is immutable, so
// that Vitals can be compared by the pointer to it.
type Storage struct {
	// Failing says that its disk has lately reported an error, or been found damaged several times.
	Failing bool `json:"disk_failing,omitempty" cbor:"3,keyasint,omitempty"`
	// Faults counts the errors and the damage found since the node started.
	Faults uint64 `json:"disk_faults" cbor:"4,keyasint,omitempty"`
	// DamagedCopies are being repaired.
	DamagedCopies int `json:"damaged_copies" cbor:"5,keyasint,omitempty"`
	// ScrubbedAt is when it last finished reading all that it stores. It is zero if it never has.
	ScrubbedAt time.Time `json:"scrubbed_at,omitzero" cbor:"6,keyasint"`
	// SetAside lists the oldest SetAsideMax of the node's SetAsideTotal set-aside directories.
	SetAside      []SetAside `json:"set_aside,omitempty" cbor:"1,keyasint,omitempty"`
	SetAsideTotal int        `json:"set_aside_total,omitempty" cbor:"2,keyasint,omitempty"`
}

// SetAsideMax bounds Storage.SetAside, which travels with every report.
const SetAsideMax = 32

// SetAside is a directory of files that a node no longer uses, but which may
// hold the only copy of some messages.
type SetAside struct {
	// Name is that of the directory, within the node's data directory.
	Name   string `json:"name"`
	Bytes  int64  `json:"bytes"`
	Reason string `json:"reason"`
}

// DeleteSetAside tells a node to delete some of its set-aside directories. It
// replaces any earlier order to that node. Names are never used again, so the
// order may stay in the node's record once it has been carried out.
type DeleteSetAside struct {
	Node  string
	Names []string
	By    string
}

func (c DeleteSetAside) apply(s *State) (Result, *Error) {
	nodes, err := s.Select(Selection{Nodes: []string{c.Node}})
	if err != nil {
		return Result{}, err
	}
	names := strings.Join(c.Names, " ")
	return s.editNodes(nodes, c.By, fmt.Sprintf("delete set-aside files (%s)", names), func(n *Node) { n.DeleteSetAside = names }), nil
}
