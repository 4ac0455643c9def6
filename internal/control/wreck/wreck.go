// Package wreck is a node's part in `drover salvage`.
//
// A queue is wrecked if some bytes that it needs are damaged on every copy, so that repair has
// no source. A [Service] answers the questions of package salvage, which decides what is
// lost. It keeps no state between two questions.
package wreck

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/disk"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/net/inquiry"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/queuehost"
	"github.com/drover-mq/drover/internal/raft/cold"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/multiraft"
	"github.com/drover-mq/drover/internal/raft/rejoin"
)

const (
	// A node has a moment to describe its copy, and longer for what takes a disk or a commit.
	describePatience = 2 * time.Second
	workPatience     = 20 * time.Second
)

// Verb is a kind of Question.
type Verb uint8

// The verbs, with the fields of Question that each uses.
const (
	// Describe asks for a Condition, which says which of Entries the copy can read.
	Describe Verb = iota
	// Expose asks a leader what Loss.Holes would cost.
	Expose
	// Read asks for the start of Extent.
	Read
	// GiveUp has a leader commit Loss, unless the queue has passed Revision.
	GiveUp
	// Fill writes Data at the start of Extent, where the copy lacks it.
	Fill
	// Bridge has a copy that has stopped write Data in place of each of Entries that is damaged.
	Bridge
	// SetAside has a copy set aside what a snapshot replaced.
	SetAside
	// ReadDamaged asks for what is left of the first RemnantsMax damaged blocks in Extent.
	ReadDamaged
)

// RemnantsMax bounds the blocks in one answer.
const RemnantsMax = 128

// Question is about a node's copy of a queue.
type Question struct {
	Verb     Verb
	Group    ident.Group
	Entries  []rejoin.EntryID
	Loss     queue.Loss
	Revision uint64
	Extent   cold.Extent
	Data     []byte
}

// Answer has the field that its Question asked for, if OK.
type Answer struct {
	OK        bool
	Condition Condition
	Exposure  queue.Exposure
	Data      []byte
	// Addresses ascend, and each has a block of Data, which has failed its checksum.
	Addresses []uint64
}

// Condition is what a copy knows of its own damage.
type Condition struct {
	Config member.Config
	// Stopped says that it cannot read an entry which it has yet to apply.
	Leading, Stopped bool
	Applied, Last    rejoin.EntryID
	// FirstIndex is that of the oldest entry that it could send to a follower.
	FirstIndex uint64
	// Damaged are the entries that it cannot read, and Sound are those of the question's that it can.
	Damaged, Sound []rejoin.EntryID
	// Held are its cold addresses, and Unreadable are those of them whose bytes it has lost, or never fetched.
	// Lacking are the blocks that it is trying to fetch, which includes whole pages that it cannot write.
	Held, Unreadable, Lacking cold.Set
	// KeepsReplaced says that it may have some of the messages in those blocks among what a snapshot replaced.
	KeepsReplaced bool
}

// Service is used only on the loop.
type Service struct {
	raft   *multiraft.Host
	queues *queuehost.Host
	desk   *inquiry.Desk[Question, Answer]
}

// New returns a service, which handles peer.Salvage.
func New(l loop.Loop, mesh *peer.Mesh, raft *multiraft.Host, queues *queuehost.Host) *Service {
	s := &Service{raft: raft, queues: queues}
	s.desk = inquiry.New(l, mesh, peer.Salvage, s.answer)
	return s
}

// Ask puts a question to any node. The answer is not OK if the node is silent.
func (s *Service) Ask(n ident.Node, q Question, done func(Answer)) {
	patience := workPatience
	if q.Verb == Describe {
		patience = describePatience
	}
	s.desk.Ask(n, q, patience, func(a Answer, _ bool) { done(a) })
}

func (s *Service) answer(q Question, reply func(Answer)) {
	r := s.raft.Wake(q.Group)
	if r == nil || r.Diverged() || q.Group == ident.MetaGroup {
		reply(Answer{OK: q.Verb == Describe}) // It has nothing to offer, which is an answer too.
		return
	}
	switch q.Verb {
	case Describe:
		reply(Answer{OK: true, Condition: describe(r, q.Entries)})
	case Expose:
		exposure, leads := s.queues.Exposure(q.Group, q.Loss.Holes)
		reply(Answer{OK: leads, Exposure: exposure})
	case Read:
		r.ReadCold(q.Extent, func(data []byte, err error) { reply(Answer{OK: err == nil, Data: data}) })
	case ReadDamaged:
		r.Cold().ReadRemnants(q.Extent, RemnantsMax, func(addresses []uint64, remnants []disk.Remnant) {
			a := Answer{OK: true, Addresses: addresses}
			for _, remnant := range remnants {
				a.Data = append(a.Data, remnant.Data...)
			}
			reply(a)
		})
	case GiveUp:
		s.queues.GiveUp(q.Group, q.Revision, &q.Loss, func(applied bool) { reply(Answer{OK: applied}) })
	case Fill:
		r.Cold().Fill(q.Extent.From, q.Data, func(filled bool) { reply(Answer{OK: filled}) })
	case Bridge:
		reply(Answer{OK: bridge(r, q.Entries, q.Data)})
	case SetAside:
		r.SetReplacedAside(func(ok bool) { reply(Answer{OK: ok}) })
	}
}

func describe(r *multiraft.Replica, wanted []rejoin.EntryID) Condition {
	stream := r.Stream()
	c := Condition{
		Config: r.Config(), Leading: r.Leading(), Stopped: r.AwaitsRepair(), FirstIndex: stream.FirstIndex(),
		Applied: rejoin.EntryID{Index: r.Applied(), Term: r.AppliedTerm()}, Last: rejoin.EntryID{Index: r.LastIndex(), Term: r.LastTerm()},
	}
	damaged := queue.Holes{Entries: stream.Holes()}
	for _, index := range damaged.Entries {
		c.Damaged = append(c.Damaged, rejoin.EntryID{Index: index, Term: stream.KnownTerm(index)})
	}
	for _, e := range wanted {
		// An old entry may have no known term. It counts as the same, which errs towards waiting.
		term := stream.KnownTerm(e.Index)
		isSame := term == e.Term || term == 0 || e.Term == 0
		if isSame && stream.Retains(e.Index) && !damaged.Touch(cold.Piece{Entry: e.Index}) {
			c.Sound = append(c.Sound, e)
		}
	}
	manifest := r.Cold().Manifest()
	c.Lacking, c.KeepsReplaced = r.Cold().Holes(), r.Cold().KeepsReplaced()
	damaged.Bytes = c.Lacking.Intersect(manifest.Stored).Union(manifest.Missing)
	c.Held, c.Unreadable = manifest.Stored.Union(manifest.Missing), damaged.Bytes
	var pending, unreadable []cold.Extent
	for _, spill := range manifest.Pending {
		pending, unreadable = append(pending, spill.Blocks()), append(unreadable, unreadableOf(spill, damaged)...)
	}
	c.Held = c.Held.Union(cold.SetOf(pending...))
	c.Unreadable = c.Unreadable.Union(cold.SetOf(unreadable...).Minus(manifest.Stored))
	return c
}

// unreadableOf returns the addresses of a page that is not yet written whose sources are damaged.
func unreadableOf(spill *cold.Spill, damaged queue.Holes) (extents []cold.Extent) {
	at := spill.Address + uint64(len(spill.Head))
	for _, p := range spill.Pieces.All {
		lost := cold.Set{p.Extent}
		if p.Entry == 0 {
			lost = lost.Intersect(damaged.Bytes)
		} else if !damaged.Touch(p) {
			lost = nil
		}
		for _, e := range lost {
			extents = append(extents, cold.Extent{From: at + e.From - p.From, To: at + e.To - p.From})
		}
		at += p.Len()
	}
	return extents
}

// bridge leaves the rest to repair, which resumes this copy and takes the stand-ins to the others.
func bridge(r *multiraft.Replica, entries []rejoin.EntryID, standIn []byte) bool {
	for _, e := range entries {
		if !r.AwaitsRepair() || e.Index <= r.Applied() {
			return false
		}
		r.Fill(raftpb.Entry{Index: e.Index, Term: e.Term, Data: standIn})
	}
	return true
}
