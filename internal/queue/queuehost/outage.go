package queuehost

import (
	"cmp"
	"math"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session/protocol"
	"github.com/drover-mq/drover/internal/queue/session/sweep"
	"github.com/drover-mq/drover/internal/raft/member"
)

// A queue expires only on time in which it could be used, and some leader must have seen that it could. A leader that sees an
// outage logs a queue.Reopen. One that steps down with no such entry owed says so to the others: it vouches for its spell.
// A new leader for which nobody vouches assumes an outage. So whatever is forgotten or lost can only make an expiry late.

const (
	// outageMin is how long a queue must have been out of use for that not to count towards its expiry. A handover takes far less.
	outageMin = peer.OutageMin
	// recordWait is how long after an outage a leader waits for its queue's record. It must serve even if the metadata is down.
	recordWait = 3 * time.Second
	// vouchWait is how long a new leader waits for its predecessor's word.
	vouchWait = time.Second
	// lookBack is how far a leader's first look reaches, for an outage that ended after its predecessor's last.
	lookBack = 10 * time.Second
	// anyTerm is that of a spell which has passed from a shelf to its seat, or back, on one node.
	anyTerm = math.MaxInt64
)

// Reach is what a Host needs of a feed.Reach.
type Reach interface {
	OutSince(t time.Duration) bool
	AnsweredSince(t time.Duration) bool
	Serves(ident.Node, ident.Boot) bool
	Absence(n ident.Node, t time.Duration) (downFor time.Duration, wasDown bool)
}

// outages is what a copy knows of the times in which its group had no leader.
type outages struct {
	// metLeader says that some copy has led since this one was started.
	metLeader bool
	wasOnDisk bool // when the node started, so that it is not a new copy
	// leaderlessSince is zero while a leader is known, and before the first news of one.
	leaderlessSince time.Duration
	// doubtUntil is how long a leader that ended an outage waits for its queue's record.
	doubtUntil time.Duration
	// ledTerm is the last in which the copy knew a leader.
	ledTerm uint64
	vouch   vouch
}

// A vouch is a leader's word, heard at some time, that no outage until the end of its term is missing from the log.
type vouch struct {
	term uint64
	at   time.Duration
}

// mayBeOut reports whether the copy has known no leader for long, or at all.
func (o *outages) mayBeOut(now time.Duration) bool {
	return !o.metLeader || o.leaderlessSince != 0 && now-o.leaderlessSince >= outageMin
}

func (o *outages) noteLeader(g Members, now time.Duration) {
	if g.Leader() != 0 {
		o.metLeader, o.leaderlessSince, o.ledTerm = true, 0, g.Term()
	} else {
		o.leaderlessSince = cmp.Or(o.leaderlessSince, now)
	}
}

// A vigil is a leader's watch for outages, of a queue or of a shelf.
type vigil struct {
	lookedAt time.Duration
	// vouchBy is zero unless the word of the leader of priorTerm is awaited.
	vouchBy   time.Duration
	priorTerm uint64
	freezes   uint32 // Host.freezes, when it last looked
	// isCutOff says that a majority or the metadata was silent at the last look.
	isCutOff bool
}

// beginVigil precedes noteLeader, and reports whether the wait for an expiry must start again.
func (s *site) beginVigil(o *outages) (v vigil, mustReopen bool) {
	s.host.noteRunning()
	now, heard := s.host.loop.Now(), o.vouch
	v, o.vouch = vigil{lookedAt: now - lookBack, priorTerm: o.ledTerm, freezes: s.host.freezes}, vouch{}
	if o.mayBeOut(now) {
		o.doubtUntil = now + recordWait
		return v, true
	}
	if v.vouchBy = now + vouchWait; now-heard.at < outageMin {
		v.hear(heard.term)
	}
	return v, false
}

func (v *vigil) hear(vouchedTerm uint64) {
	if vouchedTerm != 0 && vouchedTerm >= v.priorTerm {
		v.vouchBy = 0
	}
}

// hasMissedTime reports, once, that nobody has vouched in time, or that the whole node was frozen.
func (v *vigil) hasMissedTime(h *Host) bool {
	h.noteRunning()
	hasMissed := v.freezes != h.freezes || v.vouchBy != 0 && h.loop.Now() >= v.vouchBy
	if hasMissed {
		v.freezes, v.vouchBy = h.freezes, 0
	}
	return hasMissed
}

// look reports whether an outage has ended since the last look. An idle leader sits one out: on a slow network it steps down only
// after many seconds. Without the metadata, clients can neither log in nor find the queue, or are on the other side of a partition.
func (v *vigil) look(s *site) (hasEnded bool) {
	h, wasCutOff, since := s.host, v.isCutOff, v.lookedAt
	if h.options.Reach == nil {
		return false
	}
	hasMajority := s.members.Config().Majority(func(m member.Member) bool { return !h.mesh.OutSince(m.Node, since) })
	v.isCutOff, v.lookedAt = h.options.Reach.OutSince(since) || !hasMajority, h.loop.Now()
	return wasCutOff && !v.isCutOff
}

// isUnbroken reports whether nothing that the vigil has seen is still to be acted on.
func (v *vigil) isUnbroken(h *Host) bool {
	h.noteRunning()
	return !v.isCutOff && v.vouchBy == 0 && v.freezes == h.freezes
}

// passVigil ends a spell that owes no Reopen. It vouches for that, unless a last look finds an outage.
func (s *site) passVigil(v *vigil, o *outages) {
	h := s.host
	if !v.isUnbroken(h) {
		return
	}
	if v.look(s); v.isCutOff || h.options.Version() < version.Seventh {
		return
	}
	o.vouch = vouch{o.ledTerm, h.loop.Now()}
	for _, n := range s.electors() {
		h.mesh.Send(n, peer.ToQueue, wire.Uint(h.begin(protocol.KindVouch, s.id, queue.Epoch{}), o.ledTerm))
	}
}

// hearVouch takes a message of protocol.KindVouch. It wakes no seat, which has a shelf to vouch for it.
func (h *Host) hearVouch(g ident.Group, r *wire.Reader) {
	heard, m, s := vouch{r.Uint(), h.loop.Now()}, h.machines[g], h.shelves.byID[g]
	switch {
	case r.Err() != nil:
	case m != nil && m.leader != nil:
		m.leader.vigil.hear(heard.term)
	case m != nil:
		m.outages.vouch = heard
	case s != nil && s.lead != nil:
		s.lead.vigil.hear(heard.term)
	case s != nil:
		s.outages.vouch = heard
	}
}

// noteRunning catches a time in which the whole node was frozen.
func (h *Host) noteRunning() {
	now := h.loop.Now()
	if now-h.ranAt >= outageMin+outageMin/2 {
		h.doubtUntil = now + recordWait
	}
	wasFrozen := now-h.ranAt >= outageMin && h.options.Reach != nil // Only then does it keep noting.
	if h.ranAt = now; wasFrozen {
		h.freezes++
	}
}

// These are the costs of a look at a majority, and of an entry.
const (
	lookCost  = 5 * sweep.Passed
	entryCost = 5 * sweep.Served
)

func (h *Host) keepNotingRunning() {
	h.noteRunning()
	h.expiring.Sweep((*leader).reviewOutages, nil)
	h.shelves.all.Sweep((*Shelf).reviewOutages, nil)
	h.loop.Within(outageMin/2, h.keepNotingRunning)
}

// doubt is a leader's suspicion that it has missed a change of policy. Each time
// of doubt is known by its end: asked and answered are the last for which that was done.
type doubt struct{ asked, answered time.Duration }

// awaitsRecord reports whether the leader must propose nothing yet. After an outage, much may be
// waiting to expire or to overflow, under settings that an operator has replaced meanwhile in order to save it.
func (l *leader) awaitsRecord() bool {
	h, d := l.host, &l.doubt
	until := max(l.outages.doubtUntil, h.doubtUntil)
	if l.now() >= until || d.answered == until || h.options.Refresh == nil {
		return false
	}
	// A transient queue's dead letters wait for no disk, and the answer does. So it asks before it has any.
	settings, _, _ := l.state().Settings()
	mayDrop := l.state().MayDrop()
	if d.asked != until && (mayDrop || settings.Transient && settings.DeadLetter) {
		d.asked = until
		h.options.Refresh(l.id, func() {
			d.answered = max(d.answered, until)
			l.stepSoon()
		})
	}
	if mayDrop {
		l.wakeBy(until)
	}
	return mayDrop
}
