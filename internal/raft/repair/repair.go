// Package repair mends damage in the shared log from other nodes, and scrubs the
// disk to find damage before anybody needs what it has hit.
//
// The log knows the index and the term of each entry that it cannot read (see package
// wal), and Raft makes those name the same bytes on every member. So a [Service] asks
// the other members for them, one after another, and each entry may come from a
// different one. That needs no leader and no majority, and so works with damage on
// every member, as long as each entry has one sound copy.
//
// A replica goes on running with damage in what it has applied. One that cannot read an
// entry which it has yet to apply stops, and asks what became of that entry too:
//
//	a member has it                      it is written again
//	a member has checkpointed past it    that checkpoint is adopted
//	a member has committed another       it was doomed, and is discarded with all after it
//	too many voters lack it              it was never committed, and is discarded likewise
//	none of these                        the replica waits, and says so
//
// These are the rules of Alagappan et al., "Protocol-Aware Recovery for Consensus-Based
// Storage" (FAST 2018), except that any replica applies them, and not only a leader.
//
// Cold files are repaired by address rather than by index, in package transfer.
package repair

import (
	"log/slog"
	"slices"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/raft/multiraft"
	"github.com/drover-mq/drover/internal/raft/wal"
)

// sweepsMax replicas are repaired at a time. Each has one request outstanding, or one
// answer on its way to the disk.
const sweepsMax = 8

// Options configure a Service.
type Options struct {
	Health *health.Monitor
	Log    *slog.Logger
}

// Service repairs one node's replicas, and answers the other nodes. It is used only on the loop.
type Service struct {
	loop loop.Loop
	mesh *peer.Mesh
	log  *wal.Log
	host *multiraft.Host
	opts Options

	tasks    map[ident.Group]*task
	waiting  []*task // for one of the sweepsMax turns
	sweeping int
	requests uint64 // numbers them
}

// New starts repairing the damage that the log found when it was opened.
func New(l loop.Loop, mesh *peer.Mesh, log *wal.Log, host *multiraft.Host, o Options) *Service {
	s := &Service{loop: l, mesh: mesh, log: log, host: host, opts: o, tasks: map[ident.Group]*task{}, requests: l.Rand().Uint64() >> 1}
	mesh.Handle(peer.Repair, s.receive)
	for _, r := range host.Replicas() {
		s.Check(r.GroupID())
	}
	return s
}

// Check has a group's replica repaired, if it has damage and that is not under way. It is
// cheap enough to follow every change of a replica.
func (s *Service) Check(id ident.Group) {
	r, t := s.host.Replica(id), s.tasks[id]
	if r == nil || t != nil && t.replica == r || !needsRepair(r) {
		return
	}
	t = &task{service: s, replica: r, since: s.loop.Now()}
	s.tasks[id] = t
	s.opts.Log.Warn("repairing a damaged copy from the others", "queue", r.Label(), "entries", len(r.Stream().Damaged()))
	s.enqueue(t)
}

// Found is Check for damage that is news. It also cuts short the pause of a repair under way.
func (s *Service) Found(id ident.Group) {
	s.Check(id)
	if t := s.tasks[id]; t != nil && t.pause.Pending() {
		t.pause.Stop()
		s.enqueue(t)
	}
}

func needsRepair(r *multiraft.Replica) bool {
	stream := r.Stream()
	return (r.AwaitsRepair() || stream.CheckpointDamaged() || len(stream.Damaged()) > 0) && !r.Forked()
}

// Damaged counts the replicas that are being repaired.
func (s *Service) Damaged() int { return len(s.tasks) }

// enqueue puts a replica that has stopped ahead of those that run.
func (s *Service) enqueue(t *task) {
	if t.replica.AwaitsRepair() {
		s.waiting = slices.Insert(s.waiting, 0, t)
	} else {
		s.waiting = append(s.waiting, t)
	}
	s.loop.Defer(s.startSweeps)
}

func (s *Service) startSweeps() {
	for len(s.waiting) > 0 && s.sweeping < sweepsMax {
		t := s.waiting[0]
		s.waiting = s.waiting[1:]
		s.sweeping++
		t.beginSweep()
	}
}

func (s *Service) sweepEnded() {
	s.sweeping--
	s.loop.Defer(s.startSweeps)
}

func (s *Service) receive(from ident.Node, msg []byte) {
	in := wire.NewReader(msg)
	switch kind := in.Byte(); kind {
	case kindRequest:
		if q := readRequest(in); in.Err() == nil {
			s.serve(from, q)
		}
	case kindAnswer:
		a := readAnswer(in)
		if t := s.tasks[a.group]; t != nil && in.Err() == nil {
			t.hear(from, a)
		}
	}
}
