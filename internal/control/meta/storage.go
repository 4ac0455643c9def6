package meta

import (
	"fmt"
	"regexp"
	"strings"
	"time"
	"unicode"

	"github.com/drover-mq/drover/internal/base/ident"
)

// Storage is what a node says of the state of its files. It is immutable, so
// that Vitals can be compared by the pointer to it.
type Storage struct {
	// Failing says that its disk has lately reported an error, or been found damaged several times.
	Failing bool `json:"disk_failing,omitempty" cbor:"3,keyasint,omitempty"`
	// Faults counts the errors and the damage found since the node started.
	Faults uint64 `json:"disk_faults" cbor:"4,keyasint,omitempty"`
	// DamagedCopies are being repaired. Each damaged segment of the log counts as one.
	DamagedCopies int `json:"damaged_copies" cbor:"5,keyasint,omitempty"`
	// Unrepaired lists the first UnrepairedMax queues whose copy has damage that repair gets nowhere with.
	Unrepaired []ident.Group `json:"-" cbor:"7,keyasint,omitempty"`
	// Damaged lists, in order, as many queues whose copy has any damage.
	Damaged []ident.Group `json:"-" cbor:"8,keyasint,omitempty"`
	// ScrubbedAt is when it last finished reading all that it stores. It is zero if it never has.
	ScrubbedAt time.Time `json:"scrubbed_at,omitzero" cbor:"6,keyasint"`
	// SetAside lists the oldest SetAsideMax of the node's SetAsideTotal set-aside directories.
	SetAside      []SetAside `json:"set_aside,omitempty" cbor:"1,keyasint,omitempty"`
	SetAsideTotal int        `json:"set_aside_total,omitempty" cbor:"2,keyasint,omitempty"`
}

// These bound the lists of Storage, which travels with every report.
const (
	SetAsideMax   = 32
	UnrepairedMax = 1024
)

// NoLeaderRemedy says what to do while the metadata has no leader. A wait that a waiver would end has a warning of its own.
const NoLeaderRemedy = "If every node says so, bring back a majority of the metadata's voters, and follow any copies_waiting warning."

// NoLeaderLastResort follows that if most of the voters do not answer.
const NoLeaderLastResort = " Only if that majority is gone for good, see `drover recover --metadata --help`."

// Wrecked is the reason for which a queue is blocked if no copy in reach can read all that it needs.
const Wrecked = "it is wrecked: some messages are damaged on every copy in reach"

// WreckRemedy says what to do about a wrecked queue.
func WreckRemedy(vhost, name string) string {
	return "Bring back any of its nodes that is down. If that does not mend it, run " + queueCommand("salvage", vhost, name) + "."
}

// LeaderlessWreckRemedy is WreckRemedy for a queue that also lacks a majority, without which it cannot be salvaged.
func LeaderlessWreckRemedy(vhost, name string) string {
	return "It lacks a majority too, so first do what " + queueCommand("explain", vhost, name) + " says. " +
		"If it is still wrecked once it has one, run " + queueCommand("salvage", vhost, name) + "."
}

func queueCommand(verb, vhost, name string) string {
	command := "drover " + verb + " " + shellWord(name)
	if vhost != "/" {
		command += " --vhost " + shellWord(vhost)
	}
	return "`" + command + "`"
}

var plainWord = regexp.MustCompile(`^\w[\w./:@-]*$`)

// shellWord quotes a name, which any client may have chosen, for an operator to paste. One that
// cannot be printed is left to the operator.
func shellWord(name string) string {
	switch {
	case plainWord.MatchString(name):
		return name
	case strings.ContainsFunc(name, func(r rune) bool { return !unicode.IsPrint(r) }):
		return "NAME"
	}
	return "'" + strings.ReplaceAll(name, "'", `'\''`) + "'"
}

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
	nodes := s.Nodes.nodesWhere(func(n Node) bool { return n.Name == c.Node }) // Removed ones too.
	if len(nodes) == 0 {
		return Result{}, Errorf(NotFound, "there is no node %q", c.Node)
	}
	r, names := Result{Nodes: []string{c.Node}}, strings.Join(c.Names, " ")
	for _, n := range nodes {
		n.DeleteSetAside = names
		r.Changed = s.Nodes.putNode(n) || r.Changed
	}
	if r.Changed {
		s.Audit.note(c.By, fmt.Sprintf("delete set-aside files (%s)", names), r.Nodes)
	}
	return r, nil
}
