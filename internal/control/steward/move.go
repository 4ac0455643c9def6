package steward

import (
	"cmp"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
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
	// These three are explained at freshView.
	riskySilenceMax = 250 * time.Millisecond
	heirSilenceMax  = 50 * time.Millisecond
	learnerTripMax  = 1500 * time.Millisecond
	adjustPeriod    = 100 * time.Millisecond
	// bytesPerMove turns the pace into a rate for bodies received.
	bytesPerMove = 256 << 10
	// However bad latency looks, and moves may not be its cause, a node's share of
	// the work is paced to take no longer than patience, up to these rates.
	patience      = 25 * time.Second
	rateFloorMax  = 200
	bytesFloorMax = 64 << 20
	// repairPatience is the same for queues that are short of a copy, and so at risk.
	repairPatience = 4 * time.Second
	// admitGapMin has fast-paced moves start in bunches, which share frames and syncs.
	admitGapMin    = 10 * time.Millisecond
	spareFromNodes = 16
	historyMax     = 8
)

// admission decides which moves run. Only the start of a move waits for it: one
// that has begun, perhaps under another leader, is cheapest to finish.
type admission struct {
	arrivingBytes int64 // the most since no snapshot was arriving
	pace          *reconcile.Pace
	fixedRate     float64
	runningMax    int
	nextStart     time.Duration
	starter       *loop.Timer
	running       []*group
	waiting       []applicant
	backlog       int // the most that have waited, since none did
	repairs       int // the same, of those that are short of a copy
	sorted        bool
	stats         Stats
}

type applicant struct {
	*group
	liveCopies int
	bytes      int64
	repair     bool // a voter is down or lost
}

// Stats describe the moves that a node leads.
type Stats struct {
	Running, Waiting   int
	Rate               float64
	Changes, Handovers uint64
}

// Stats returns the present figures.
func (s *Steward) Stats() Stats {
	st := s.stats
	st.Running, st.Waiting, st.Rate = len(s.running), len(s.waiting), s.rate()
	return st
}

func (s *Steward) startAdmission(o Options) {
	s.pace, s.fixedRate, s.runningMax = reconcile.NewPace(), float64(o.MoveRate), cmp.Or(o.MovesMax, 64)
	loop.Every(s.loop, adjustPeriod, func() {
		s.pace.Adjust(len(s.running)+len(s.waiting) > 0 || s.host.Arriving() > 0)
		if s.arrivingBytes = max(s.arrivingBytes, s.host.ArrivingBytes()); s.host.Arriving() == 0 {
			s.arrivingBytes = 0
		}
		s.host.SetIntake(s.intakeRate())
		s.weighBacklog()
		for _, w := range s.running {
			s.touch(w)
		}
		s.admit()
	})
}

// weighBacklog notes the most that have waited, so that the floors do not sink
// as the work gets done.
func (s *Steward) weighBacklog() {
	repairs := 0
	for _, a := range s.waiting {
		if a.repair {
			repairs++
		}
	}
	if s.backlog = max(s.backlog, len(s.waiting)); len(s.waiting) == 0 {
		s.backlog = 0
	}
	if s.repairs = max(s.repairs, repairs); repairs == 0 {
		s.repairs = 0
	}
}

// rate is how many moves to start in a second.
func (s *Steward) rate() float64 {
	floor := max(float64(s.backlog)/patience.Seconds(), float64(s.repairs)/repairPatience.Seconds())
	return cmp.Or(s.fixedRate, max(s.pace.Rate(), min(floor, rateFloorMax)))
}

// intakeRate is how many bytes of bodies to receive in a second.
func (s *Steward) intakeRate() int64 {
	floor := min(s.arrivingBytes/int64(patience.Seconds()), bytesFloorMax)
	rate := max(int64(cmp.Or(s.fixedRate, s.pace.Rate()))*bytesPerMove, floor)
	if s.cluster != nil && s.cluster.MoveBytesPerSecond > 0 {
		return min(rate, s.cluster.MoveBytesPerSecond)
	}
	return rate
}

// Committed takes a sample of commit latency.
func (s *Steward) Committed(latency time.Duration) { s.pace.Observe(latency) }

// view shows a group to package reconcile. A quiesced leader has no fresh answers;
// with assumeFresh, the view is what it would be if it asked for them.
func (s *Steward) view(w *group, g *multiraft.Replica, assumeFresh bool) reconcile.View {
	v := reconcile.View{
		Config: g.Config(), Leader: g.ID(), Desired: w.record.Desired, Generation: w.record.Generation,
		Live: s.mesh.Alive, MayLead: s.mayLead,
	}
	// A new metadata leader has to hear from every node, which no preference is worth.
	if i := slices.Index(v.Desired, s.mesh.Self()); w.id == ident.MetaGroup && i > 0 && s.mayLead(s.mesh.Self()) {
		v.Desired = slices.Clone(v.Desired)
		v.Desired[0], v.Desired[i] = v.Desired[i], v.Desired[0]
	}
	if spared := sparedNode(s.cluster); spared != 0 && w.id != ident.MetaGroup {
		v.MayLead = func(n ident.Node) bool { return n != spared && s.mayLead(n) }
	}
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

// freshView counts only the members that have answered lately.
//
// Demoting one of three voters gives up that one's help for good, so it must not
// rest on the last words of another that has died too. Nor must a promotion while a
// voter is down, after which the quorum needs every live voter and the new one. For
// those steps an answer has to be very recent, and later than the loss of any voter.
// Its node must also have answered a question asked after the placement came and the
// learner joined. The round that makes the learner its offer asks one.
//
// A handover closes the queue until it succeeds or is given up, so the transferee must
// have answered just now. A slow link can meet that: each answer prompts a new look.
// A whole move can fit into "just now", so the answer must also be later than the
// last change. That delays nothing: a transferee needs that entry before it can take over.
//
// A leader that was paused takes the answers that waited for it to be new. So a
// learner is promoted only after a round trip that began lately, by this node's clock,
// and once it has what the leader had when it last asked.
func (s *Steward) freshView(w *group, g *multiraft.Replica, step reconcile.Step) reconcile.View {
	v := s.view(w, g, false)
	if step.Action == reconcile.Transfer && g.Health(step.To).Silence > min(heirSilenceMax, s.loop.Now()-w.proposedAt) {
		transferee := slices.IndexFunc(v.Config.Members, func(m member.Member) bool { return m.Replica == step.To })
		v.Health[transferee].Ready = false
	}
	for i, m := range v.Config.Members {
		if step.Change.Op == member.Promote && m.Replica == step.Change.Replica {
			v.Health[i].Ready = v.Health[i].Ready && s.mesh.AnsweredSince(m.Node, s.loop.Now()-learnerTripMax) && !g.Health(m.Replica).Owing
		}
	}
	limit, voterDown := riskySilenceMax, false
	for i, m := range v.Config.Members {
		voterDown = voterDown || m.Voter && !v.Health[i].Live
		if m.Voter && !s.mesh.Alive(m.Node) {
			limit = min(limit, s.mesh.Since(m.Node))
		}
	}
	promotes := step.Change.Op == member.Promote && voterDown
	if step.Change.Op != member.Demote && !promotes || v.Config.Voters()%2 == 0 {
		return v
	}
	for i, m := range v.Config.Members {
		counts := m.Voter || promotes && m.Replica == step.Change.Replica
		if counts && (g.Health(m.Replica).Silence > limit || !s.mesh.AnsweredSince(m.Node, w.changedAt)) {
			v.Health[i].Ready = false
		}
	}
	return v
}

// sparedNode returns the metadata leader, if the cluster can afford to have it lead
// no queue. Its loop is busiest just when a drain must not be felt, and a slow
// follower delays no confirm.
func sparedNode(c *meta.Cluster) ident.Node {
	if c == nil || len(c.Nodes) < spareFromNodes {
		return 0
	}
	return c.Leader
}

func (s *Steward) mayLead(n ident.Node) bool {
	if s.cluster != nil {
		if node, _ := s.cluster.Node(n); node.Maintenance {
			return false
		}
	}
	// Since counts from this node's own start at the most.
	since := s.mesh.Since(n)
	return !s.mesh.Resting(n) && (since >= probation || since >= s.mesh.Since(s.mesh.Self()))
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
		s.hold(w, reconcile.StalePlacement, 0)
		return
	}
	view := s.view(w, g, true)
	step := reconcile.Next(view)
	starts := step.Change.Op == member.AddLearner || step.Action == reconcile.Transfer && reconcile.Settled(view)
	switch halted := haltedNode(g); {
	case halted != 0 && (step.Action == reconcile.Done || step.Action == reconcile.Wait && step.Node == halted):
		s.hold(w, reconcile.Halted, halted) // Its node is well, so nothing else would name it.
	case step.Action == reconcile.Done:
		s.release(w)
		w.reason, w.reasonNode = 0, 0
	case step.Action == reconcile.Wait && (step.Reason.Blocked() || !w.admitted):
		s.hold(w, step.Reason, step.Node)
	case step.Action == reconcile.Transfer && w.handedOverAt != 0 && s.loop.Now()-w.handedOverAt < handoverGap:
		s.hold(w, reconcile.CatchingUp, step.Node)
	case step.Change.Op == member.AddLearner && s.cluster != nil && s.cluster.MovesPaused:
		s.hold(w, reconcile.Paused, 0)
	case starts && !w.admitted && w.id != ident.MetaGroup: // Everything else depends on the metadata.
		live := reconcile.LiveCopies(view)
		s.enqueue(applicant{w, live, g.Bytes(), step.Action == reconcile.Change && live < view.Config.Voters()})
	default:
		s.take(w, g, step)
	}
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

// take carries out a step, if fresh answers from the members bear it out.
func (s *Steward) take(w *group, g *multiraft.Replica, step reconcile.Step) {
	w.reason, w.reasonNode = step.Reason, step.Node
	s.trouble(w)
	if step.Action == reconcile.Wait {
		return
	}
	if fresh := reconcile.Next(s.freshView(w, g, step)); fresh != step {
		w.reason, w.reasonNode = reconcile.Unconfirmed, fresh.Node
		g.Probe()
		return
	}
	if step.Action == reconcile.Transfer {
		w.handedOverAt = s.loop.Now()
		s.stats.Handovers++
		g.HandOver(step.To)
	} else if g.Change(step.Change) == nil {
		w.proposedAt = s.loop.Now()
		s.stats.Changes++
	} else {
		return
	}
	w.history = append(w.history[max(0, len(w.history)+1-historyMax):], Event{s.loop.Wall().UnixMilli(), step})
}

// hold records why a group waits. It gives up its place, which another can use.
func (s *Steward) hold(w *group, why reconcile.Reason, n ident.Node) {
	s.release(w)
	w.reason, w.reasonNode = why, n
	s.trouble(w)
}

func (s *Steward) enqueue(a applicant) {
	a.reason, a.reasonNode = reconcile.Queued, 0
	if !a.queued {
		a.queued, s.sorted = true, false
		s.waiting = append(s.waiting, a)
	}
}

func (s *Steward) release(w *group) {
	if w.queued = false; w.admitted {
		w.admitted = false
		s.running = slices.DeleteFunc(s.running, func(o *group) bool { return o == w })
	}
}

// admit starts the most endangered moves, and of those the largest, since they
// decide when a drain ends.
func (s *Steward) admit() {
	if !s.sorted {
		s.sorted = true
		slices.SortStableFunc(s.waiting, func(a, b applicant) int {
			return cmp.Or(cmp.Compare(a.liveCopies, b.liveCopies), cmp.Compare(b.bytes, a.bytes))
		})
	}
	now := s.loop.Now()
	for len(s.waiting) > 0 && len(s.running) < s.runningMax && !s.starter.Pending() {
		if s.nextStart > now {
			s.starter = s.loop.After(max(s.nextStart-now, admitGapMin), s.admit)
			return
		}
		w := s.waiting[0].group
		if s.waiting = s.waiting[1:]; w.queued {
			s.nextStart = max(s.nextStart, now-2*admitGapMin) + time.Duration(float64(time.Second)/s.rate())
			w.queued, w.admitted = false, true
			s.running = append(s.running, w)
			s.touch(w)
		}
	}
}
