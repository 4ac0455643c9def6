package steward

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/sched"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/reconcile"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/multiraft"
)

const (
	// probation is how long a node must have been back to be given leaders.
	probation = 3 * time.Second
	// handoverGap keeps a handover that fails from being tried so often that
	// the queue is never open.
	handoverGap = 2 * time.Second
	historyMax  = 8
	// A queue is heavy beyond either of these. The load is in entries a second.
	heavyBytes = 1 << 20
	heavyLoad  = 10
)

// Stats describe the moves that a node leads.
type Stats struct {
	Running, Waiting   int
	Changes, Handovers uint64
}

// Stats returns the present figures.
func (s *Steward) Stats() Stats {
	st := s.stats
	st.Running, st.Waiting = len(s.admission.running), s.admission.countWaiting()
	return st
}

func (s *Steward) reviewRunning() {
	for _, w := range s.admission.running {
		s.touch(w)
	}
}

func (s *Steward) throttle() meta.Moves {
	if s.cluster == nil {
		return meta.Moves{}
	}
	return s.cluster.Moves
}

// move takes the next step of a group that this node leads.
func (s *Steward) move(w *group, g *multiraft.Replica) {
	if g.Changing() {
		return
	}
	if version := g.Config().Version; version != w.version {
		w.version, w.changedAt = version, s.loop.Now()
	}
	if w.record == nil {
		s.postpone(w, reconcile.StalePlacement, 0)
		return
	}
	view := s.view(w, g, true)
	step := reconcile.Next(view)
	// Everything depends on the metadata, and a leader's publishers wait while its disk is full.
	urgent := w.id == ident.MetaGroup || step.Action == reconcile.Transfer && s.mesh.Full(s.mesh.Self())
	flees := w.id != ident.MetaGroup && w.record.Temporary() && s.mesh.Resting(s.mesh.Self()) // See TemporariesLeft.
	verdict, why, node := situation{
		step: step, settled: reconcile.Settled(view), halted: haltedNode(g), paused: s.throttle().MovesPaused && !flees && w.id != ident.MetaGroup,
		admitted: w.admitted, urgent: urgent,
		handedOverLately: s.handedOverLately(w, g),
	}.decide()
	switch verdict {
	case finished:
		s.admission.release(w)
		w.reason, w.reasonNode = 0, 0
	case postponed:
		s.postpone(w, why, node)
	case enqueued:
		live := reconcile.LiveCopies(view) - s.fullVoters(view.Config)
		w.reason, w.reasonNode = reconcile.Queued, 0
		s.admission.enqueue(s.classOf(view.Config, step, live), applicant{w, live, g.Bytes(), step.Node})
	case proceeds:
		s.take(w, g, step)
	}
}

// handedOverLately lets a queue that has come back be handed over again at once. The metadata must wait even so. Two
// nodes with stale views may each think the other a better leader, and only a leader that stays can bring them news.
func (s *Steward) handedOverLately(w *group, g *multiraft.Replica) bool {
	counts := w.handedOverIn == g.Term() || w.handedOverIn != 0 && w.id == ident.MetaGroup
	return counts && s.loop.Now()-w.handedOverAt < handoverGap
}

// classOf says what a move is for, given how many of the voters are up and have room.
func (s *Steward) classOf(c member.Config, step reconcile.Step, liveCopies int) sched.Class {
	isLeaving := func(m member.Member) bool { return s.departs(m.Node) }
	switch {
	case step.Action == reconcile.Change && liveCopies < c.Voters():
		return sched.Repair
	case slices.ContainsFunc(c.Members, isLeaving), !s.mayLead(s.mesh.Self()):
		return sched.Drain
	}
	return sched.Balance
}

func (s *Steward) departs(n ident.Node) bool {
	if s.cluster == nil {
		return false
	}
	node, _ := s.cluster.Node(n)
	return node.Departing()
}

// take carries out a step, if recent answers from the members confirm it.
func (s *Steward) take(w *group, g *multiraft.Replica, step reconcile.Step) {
	w.reason, w.reasonNode = step.Reason, step.Node
	s.trouble(w)
	if step.Action == reconcile.Wait {
		return
	}
	confirmed, ask := s.evidence(w, g).confirm(s.view(w, g, false), step)
	// A learner counts for nothing, and the answers to its entry will confirm the next step.
	if confirmed != step && step.Change.Op != member.AddLearner {
		w.reason, w.reasonNode = reconcile.Unconfirmed, confirmed.Node
		for _, n := range ask {
			s.mesh.WhenAnswered(n, func() {
				if s.groups[w.id] == w {
					s.touch(w)
				}
			})
		}
		g.Probe()
		return
	}
	if step.Action == reconcile.Transfer {
		w.handedOverAt, w.handedOverIn = s.loop.Now(), g.Term()
		s.stats.Handovers++
		g.HandOver(step.To)
	} else {
		if node, known := s.cluster.Node(step.Change.Node); known {
			step.Change.AddedIn = node.Boot
		}
		if err := g.Change(step.Change); err != nil {
			return // It no longer leads, or the configuration has moved on.
		}
		s.stats.Changes++
	}
	w.history = append(w.history[max(0, len(w.history)+1-historyMax):], Event{s.loop.Wall().UnixMilli(), step})
}

// postpone records why a group waits. It gives up its turn, which another can use.
func (s *Steward) postpone(w *group, why reconcile.Reason, n ident.Node) {
	s.admission.release(w)
	w.reason, w.reasonNode = why, n
	s.trouble(w)
}

// view shows a group to package reconcile. A quiesced leader has no fresh answers;
// with assumeFresh, the view is what it would be if it asked for them.
func (s *Steward) view(w *group, g *multiraft.Replica, assumeFresh bool) reconcile.View {
	v := reconcile.View{
		Config: g.Config(), Leader: g.ID(), Desired: w.record.Desired, Generation: w.record.Generation,
		Live: s.mesh.Alive, MayLead: s.mayLead,
	}
	// The metadata stays with any desired leader: a new one must hear from every node again.
	if i := slices.Index(v.Desired, s.mesh.Self()); w.id == ident.MetaGroup && i > 0 && s.mayLead(s.mesh.Self()) {
		v.Desired = slices.Clone(v.Desired)
		v.Desired[0], v.Desired[i] = v.Desired[i], v.Desired[0]
	}
	if spared := s.cluster.Spared(); spared != 0 && w.id != ident.MetaGroup {
		v.MayLead = func(n ident.Node) bool { return n != spared && s.mayLead(n) }
	}
	// Departing nodes serve most of a drain's bytes. So that no client waits behind those, they
	// give up at once the queues that are busy, or whose move will take a while.
	if mayLead := v.MayLead; g.Bytes() > heavyBytes || w.meter.work.PerSecond > heavyLoad {
		v.MayLead = func(n ident.Node) bool { return mayLead(n) && (w.id == ident.MetaGroup || !s.departs(n)) }
	}
	if mayLead := v.MayLead; g.LacksRoom() { // Its consumers would wait for the bodies that it cannot fetch.
		v.MayLead = func(n ident.Node) bool { return n != s.mesh.Self() && mayLead(n) }
	}
	v.MayLead = s.avoidSick(v.Desired, v.MayLead)
	v.Health = make([]reconcile.Health, len(v.Config.Members))
	for i, m := range v.Config.Members {
		h := g.Health(m.Replica)
		var node meta.Node
		if s.cluster != nil {
			node, _ = s.cluster.Node(m.Node)
		}
		// A new disk can take a node's name before the old one has been silent for long enough to seem dead.
		live := h.Live && !(node.Superseded && node.Down)
		v.Health[i] = reconcile.Health{Live: live, Lost: h.Lost, Ready: live && h.CaughtUp && (h.Fresh || assumeFresh), NoRoom: h.NoRoom, Zone: node.Zone, Rack: node.Rack}
	}
	return v
}

// evidence gathers what the rules in safety.go judge by.
func (s *Steward) evidence(w *group, g *multiraft.Replica) evidence {
	now := s.loop.Now()
	var e evidence
	for _, m := range g.Config().Members {
		h := g.Health(m.Replica)
		e.members = append(e.members, memberEvidence{
			silence: h.Silence, owing: h.Owing,
			tripIsRecent: s.mesh.HeardSince(m.Node, now-learnerTripMax), tripSinceChange: s.mesh.HeardSince(m.Node, w.changedAt),
			nodeDown: !s.mesh.Alive(m.Node), downFor: s.mesh.Since(m.Node),
		})
	}
	return e
}

// mayLead is false for a node that is in maintenance, full, stopping, or only just back.
func (s *Steward) mayLead(n ident.Node) bool {
	if s.cluster != nil {
		if node, _ := s.cluster.Node(n); node.Maintenance {
			return false
		}
	}
	// A node that has been up for as long as this one has is not on probation. Nor is any
	// when this one is stopping, since an election would make it the leader anyway.
	since, self := s.mesh.Since(n), s.mesh.Self()
	isProven := since >= probation || since >= s.mesh.Since(self) || s.mesh.Resting(self)
	return !s.mesh.Resting(n) && !s.mesh.Full(n) && isProven
}

// HandoversLeft counts the groups that this node leads, and that have another voter which is up and may lead.
func (s *Steward) HandoversLeft() (n int) {
	isSuccessor := func(m member.Member) bool {
		return m.Voter && m.Node != s.mesh.Self() && s.mesh.Alive(m.Node) && s.mayLead(m.Node)
	}
	for _, g := range s.host.Replicas() {
		if g.Leading() && slices.ContainsFunc(g.Config().Members, isSuccessor) {
			n++
		}
	}
	return n
}

// haltedNode returns a node whose copy has told its leader that it is halted, if any.
func haltedNode(g *multiraft.Replica) ident.Node {
	for _, m := range g.Config().Members {
		if g.Health(m.Replica).Halted {
			return m.Node
		}
	}
	return 0
}
