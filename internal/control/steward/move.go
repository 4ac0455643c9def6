package steward

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/reconcile"
	"github.com/drover-mq/drover/internal/raft/multiraft"
)

const (
	// probation is how long a node must have been back to be given leaders.
	probation = 3 * time.Second
	// handoverGap keeps a handover that fails from being tried so often that
	// the queue is never open.
	handoverGap = 2 * time.Second
	historyMax  = 8
)

// Stats describe the moves that a node leads.
type Stats struct {
	Running, Waiting   int
	Rate               float64
	Changes, Handovers uint64
}

// Stats returns the present figures.
func (s *Steward) Stats() Stats {
	st := s.stats
	st.Running, st.Waiting, st.Rate = len(s.admission.running), len(s.admission.waiting), s.admission.rate()
	return st
}

// Committed takes a sample of commit latency.
func (s *Steward) Committed(latency time.Duration) { s.admission.pace.Observe(latency) }

// pace adjusts the rates of moves, and looks again at those that are running.
func (s *Steward) pace() {
	received := s.host.Transfers().Stats().ReceivedBytes
	s.admission.pace.Received(int64(received - s.receivedBytes))
	s.receivedBytes = received
	s.admission.adjust(s.host.Arriving(), s.host.ArrivingBytes())
	s.host.SetIntake(s.admission.intakeRate(s.throttle().MoveBytesPerSecond))
	for _, w := range s.admission.running {
		s.touch(w)
	}
	s.admission.admit()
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
	verdict, why, node := situation{
		step: step, settled: reconcile.Settled(view), halted: haltedNode(g), paused: s.throttle().MovesPaused,
		admitted: w.admitted, urgent: urgent,
		handedOverLately: w.handedOverAt != 0 && s.loop.Now()-w.handedOverAt < handoverGap,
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
		s.admission.enqueue(applicant{w, live, g.Bytes(), step.Action == reconcile.Change && live < view.Config.Voters()})
	case proceeds:
		s.take(w, g, step)
	}
}

// take carries out a step, if recent answers from the members confirm it.
func (s *Steward) take(w *group, g *multiraft.Replica, step reconcile.Step) {
	w.reason, w.reasonNode = step.Reason, step.Node
	s.trouble(w)
	if step.Action == reconcile.Wait {
		return
	}
	confirmed, ask := s.evidence(w, g).confirm(s.view(w, g, false), step)
	if confirmed != step {
		w.reason, w.reasonNode = reconcile.Unconfirmed, confirmed.Node
		for _, n := range ask {
			s.mesh.AnsweredSince(n, s.loop.Now())
		}
		g.Probe()
		return
	}
	if step.Action == reconcile.Transfer {
		w.handedOverAt = s.loop.Now()
		s.stats.Handovers++
		g.HandOver(step.To)
	} else {
		if node, known := s.cluster.Node(step.Change.Node); known {
			step.Change.AddedIn = node.Boot
		}
		if err := g.Change(step.Change); err != nil {
			return // It no longer leads, or the configuration has moved on.
		}
		w.proposedAt = s.loop.Now()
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
	v.MayLead = s.avoidSick(v.Desired, v.MayLead)
	v.Health = make([]reconcile.Health, len(v.Config.Members))
	for i, m := range v.Config.Members {
		h := g.Health(m.Replica)
		v.Health[i] = reconcile.Health{Live: h.Live, Lost: h.Lost, Ready: h.Live && h.CaughtUp && (h.Fresh || assumeFresh)}
		if !h.Live && s.cluster != nil {
			node, known := s.cluster.Node(m.Node)
			v.Health[i].Expected = known && !node.Unwanted()
		}
	}
	return v
}

// evidence gathers what the rules in safety.go judge by.
func (s *Steward) evidence(w *group, g *multiraft.Replica) evidence {
	now := s.loop.Now()
	e := evidence{sinceProposal: now - w.proposedAt}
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
	// A node that has been up for as long as this one has is not on probation.
	since := s.mesh.Since(n)
	return !s.mesh.Resting(n) && !s.mesh.Full(n) && (since >= probation || since >= s.mesh.Since(s.mesh.Self()))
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
