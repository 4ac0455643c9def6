package meta

import (
	"fmt"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/member"
)

// Rival is a node that has joined this cluster in another history of the metadata. Nothing here shows which of the
// two is the true one, so this one confirms no publish until an operator has chosen. See docs/internals/rejoin.md.
type Rival struct {
	ID         ident.Node
	Name, Addr string
	// Dismissed says that an operator has chosen this history, so the node stops nothing any more.
	Dismissed bool `cbor:",omitempty"`
}

// NoteRival reports a node that said, before this was proposed, that it had joined and had last followed the metadata in Era.
//
// No record of a node is ever deleted, and only an operator's later era may have lost one. So if the node had
// joined this history, its Join is earlier in the log, however far the reporter or a deposed leader may lag.
type NoteRival struct {
	Rival Rival
	Era   uint64
}

func (c NoteRival) apply(s *State) (Result, *Error) {
	if _, known := s.Nodes.Get(c.Rival.ID); known || c.Era < member.EraOfStage(s.Stage) || s.Rivals.Has(c.Rival.ID) {
		return Result{}, nil
	}
	s.Rivals, s.changes.Cluster = append(slices.Clip(s.Rivals), Rival{ID: c.Rival.ID, Name: c.Rival.Name, Addr: c.Rival.Addr}), true
	s.Audit.note("drover", "block publishers, on meeting a node from another history of the metadata", []string{c.Rival.ID.String()})
	return Result{Changed: true}, nil
}

func (s *State) dismiss(nodes []ident.Node) {
	for i, r := range s.Rivals {
		if !r.Dismissed && slices.Contains(nodes, r.ID) {
			s.Rivals, s.changes.Cluster = slices.Clone(s.Rivals), true
			s.Rivals[i].Dismissed = true
		}
	}
}

// Rivals is immutable.
type Rivals []Rival

// Has also counts those that were dismissed.
func (rs Rivals) Has(n ident.Node) bool {
	return slices.ContainsFunc(rs, func(r Rival) bool { return r.ID == n })
}

// Open returns those that have not been dismissed.
func (rs Rivals) Open() Rivals {
	return slices.DeleteFunc(slices.Clone(rs), func(r Rival) bool { return r.Dismissed })
}

// TwoHistories is all that clients are told while there is an open Rival.
const TwoHistories = "this cluster has two histories, and waits for an operator to choose one: see `drover status`"

// Advice tells an operator what ends the wait, or is empty if there is none. It gives IDs, since a member may have a rival's name.
func (rs Rivals) Advice() string {
	var who, ids []string
	for _, r := range rs.Open() {
		who, ids = append(who, r.Name+" at "+r.Addr), append(ids, r.ID.String())
	}
	if who == nil {
		return ""
	}
	return fmt.Sprintf("publishers are blocked, since this cluster has two histories: the metadata has no record of %s, which had joined it. "+
		"If the other history still serves, so that `drover status` answers there, and it is the one to keep: stop every node of this one, move its data directory aside, and start it again. "+
		"Otherwise, as after a restore that was meant, or when a node has strayed from a drill, keep this history: stop the other's nodes and see `drover proceed-without %s`",
		strings.Join(who, ", "), strings.Join(ids, " "))
}
