package multiraft

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/rejoin"
)

const (
	// Questions are repeated after askPeriod, and then ever more rarely.
	askPeriod    = 250 * time.Millisecond
	askPeriodMax = 4 * time.Second
	// askAgainAfter failed campaigns, a replica suspects that its floor is out of reach.
	askAgainAfter = 3
	// anyReplica addresses a question to whichever replica of the group a node holds.
	anyReplica ident.Replica = counterMax - 1
)

// rejoiner carries out package rejoin's decisions for one replica: it asks the
// questions, answers those of others, and passes on what it hears.
type rejoiner struct {
	rejoin.State
	r *Replica

	// These describe the present round of questions. nonce is zero between rounds.
	nonce    uint64
	beganAt  time.Duration
	asked    int          // how many of the members to ask have had the question
	fence    uint64       // that they had it with
	searched []ident.Node // have answered, for whichever replica they hold
	stale    bool         // something has changed since the last Advance
	timer    *loop.Timer
}

// Phase is how far the copy is in rejoining its group after a restart.
func (r *Replica) Phase() rejoin.Phase { return r.rejoin.Phase() }

// TakesPart reports whether the copy has rejoined far enough to vote and to follow.
func (r *Replica) TakesPart() bool { return r.rejoin.TakesPart() }

// Awaited returns the nodes without which the copy cannot rejoin. It includes this node
// if its own disk is an old one and no other copy can stand in for it.
func (r *Replica) Awaited() []ident.Node { return r.rejoin.Awaited() }

// review runs when all that is committed has been applied, so the configuration is known.
func (j *rejoiner) review() {
	if j.Phase() == rejoin.Active {
		return
	}
	if j.Phase() == rejoin.Unconfirmed && j.r.host.evidence.confirms(j.r) {
		j.confirm()
	}
	if j.Inquiring() {
		j.advance()
	} else {
		j.nonce = 0
	}
	if j.Reach(j.r.lastEntry()) {
		j.r.host.evidence.clear(j.r.id)
		j.r.changed()
	}
}

// confirm starts afresh, from the doubt that the disk records.
func (j *rejoiner) confirm() {
	r := j.r
	j.Confirm(r.replica, r.host.evidence.doubts.Of(r.id))
	j.nonce = 0
	switch j.Phase() {
	case rejoin.Active:
		j.takePart()
	case rejoin.Stopped:
		r.halt()
		r.machine.LeaderChanged()
		r.disclaimToAll(kindDiverged)
	}
	r.touch()
	r.changed()
}

func (j *rejoiner) takePart() {
	r := j.r
	if r.hard.Term > 1 && !r.host.mesh.Identity().FirstRun() {
		r.election.pokeAll() // What the leader has sent so far was ignored.
	}
}

func (j *rejoiner) advance() {
	r := j.r
	if j.nonce == 0 {
		j.nonce, j.beganAt, j.asked, j.stale = r.host.loop.Rand().Uint64()|1, r.host.loop.Now(), 0, true
		j.searched = nil
		j.repeatIn(askPeriod)
	}
	if !j.stale {
		return
	}
	j.stale = false
	repeats := j.Repeats()
	term := j.Advance(rejoin.View{
		Own: j.answer(), Replaced: r.host.evidence.isReplaced, Unsearched: j.unsearched(),
		Patient: j.patient(), Random: j.nonce >> 1,
	})
	r.changed()
	switch {
	case term != 0:
		j.nonce = 0
		r.raft.RaiseTerm(term)
		r.raft.Abstain()
		r.election.restart()
		r.election.pokeAll()
	case j.Repeats() != repeats:
		j.nonce = 0
		j.advance()
	default:
		j.ask()
	}
}

// answered reports whether waiting for n is in vain: it is this node, or has said all it can.
func (j *rejoiner) answered(n ident.Node) bool {
	return n == j.r.host.mesh.Self() || j.r.host.evidence.isReplaced(n) || slices.Contains(j.searched, n)
}

func (j *rejoiner) unsearched() []ident.Node {
	self := j.r.host.mesh.Self()
	holders := j.r.host.opts.Holders(j.r.id)
	foundsCluster := j.r.id == ident.MetaGroup && j.r.Config().Voters() == 1 // Nobody else could say.
	if holders == nil && !foundsCluster {
		return []ident.Node{self}
	}
	return slices.DeleteFunc(slices.Clone(holders), func(n ident.Node) bool { return n == self || slices.Contains(j.searched, n) })
}

// patient reports whether answers may simply not have had the time to come.
func (j *rejoiner) patient() bool { return j.r.host.loop.Now()-j.beganAt < askPeriod }

// ask sends the question to those that have not had it in its present form.
func (j *rejoiner) ask() {
	for _, n := range j.Awaited() {
		members, _ := j.Questions()
		isMember := slices.ContainsFunc(members, func(m member.Member) bool { return m.Node == n })
		if !isMember && n != j.r.host.mesh.Self() {
			j.Meet(member.Member{Replica: anyReplica, Node: n})
		}
	}
	members, fence := j.Questions()
	if fence != j.fence {
		j.fence, j.asked, j.searched = fence, 0, nil
	}
	for _, m := range members[j.asked:] {
		j.askOne(m)
	}
	j.asked = len(members)
}

func (j *rejoiner) askOne(m member.Member) {
	r := j.r
	if r.host.mesh.Alive(m.Node) {
		e := envelope{kindQuestion, r.id, r.replica, m.Replica, r.hard.Term, m.Node}
		r.host.send(e, question{j.nonce, j.fence, !j.TakesPart()}.append(r.host.begin(e)))
	}
}

// repeatIn asks everybody again after a time. A message may have been lost, and a
// member that has answered may know more by then.
func (j *rejoiner) repeatIn(d time.Duration) {
	j.timer.Stop()
	j.timer = j.r.host.loop.After(d, func() {
		if j.Inquiring() {
			j.asked = 0
			j.reconsider()
			j.repeatIn(min(2*d, askPeriodMax))
		}
	})
}

// reconsider has the answers counted again.
func (j *rejoiner) reconsider() {
	j.stale = true
	j.r.touch()
}

func (j *rejoiner) peerChanged(n ident.Node, e peer.Event) {
	if j.nonce == 0 || e == peer.Down {
		return
	}
	members, _ := j.Questions()
	for _, m := range members {
		if m.Node == n {
			j.askOne(m)
		}
	}
}

// meet takes note of a sender. One that joined while this replica was away may be the
// only member that it can still find.
func (j *rejoiner) meet(e envelope) {
	if e.from >= j.r.Config().NextReplica && j.Meet(member.Member{Replica: e.from, Node: e.node}) {
		j.reconsider()
	}
}

// seekLeader is what a replica does in place of a campaign while it is below its floor.
func (j *rejoiner) seekLeader(failures int) {
	r, holder := j.r, j.Holder()
	e := envelope{kindStand, r.id, r.replica, holder.Replica, r.hard.Term, holder.Node}
	r.host.send(e, r.host.begin(e))
	if failures >= askAgainAfter {
		j.AskAgain()
	}
}

// question asks a member how far it is.
type question struct {
	nonce uint64
	fence uint64 // the term that it must enter first, or zero
	// silent says that the asker takes no part in the group meanwhile.
	silent bool
}

func (q question) append(b []byte) []byte {
	return wire.Bool(wire.Uint(wire.Fixed(b, q.nonce), q.fence), q.silent)
}

func readQuestion(in *wire.Reader) question {
	q := question{in.Fixed(), in.Uint(), in.Bool()}
	if q.fence >= counterMax {
		in.Fail()
	}
	return q
}

// answer describes this replica.
func (j *rejoiner) answer() rejoin.Answer {
	r := j.r
	a := rejoin.Answer{
		Trust: r.host.evidence.trustOf(r), Term: r.hard.Term, Last: r.lastEntry(),
		Prior: r.members.prior, Config: r.Config(),
	}
	var err error
	a.Pending, err = r.members.pendingConfig()
	if err != nil || r.applied < r.hard.Commit {
		a.Trust = rejoin.Lost // It cannot tell which changes its log holds.
	}
	return a
}

func (h *Host) receiveQuestion(e envelope, q question) {
	switch r := h.groups[e.group]; {
	case e.group != ident.MetaGroup && !h.evidence.confirmed:
		// To enter a fence is a promise, which a run may not make before it is registered.
		h.evidence.postpone(e, q)
	case r == nil || r.replica != e.to && e.to != anyReplica:
		h.answerForAbsent(e, q)
	default:
		e.to = r.replica
		r.rejoin.receiveQuestion(e, q)
	}
}

func (j *rejoiner) receiveQuestion(e envelope, q question) {
	r := j.r
	defer r.surviveCorruption()
	if r.Diverged() {
		r.host.answer(e, q, rejoin.Blank(q.fence))
		return
	}
	if f := r.members.remote(e.from); f != nil && f.Node == e.node {
		r.members.setStatus(f, false, q.silent)
	}
	j.meet(e)
	// One that was removed, as by a recovery, must not disturb the group. The answer tells it.
	if !r.halted && !r.Config().Removed(e.from) {
		r.raft.RaiseTerm(q.fence)
	}
	r.process()
	if r.host.groups[r.id] == r {
		r.host.answer(e, q, j.answer())
	}
}

func (j *rejoiner) receiveAnswer(e envelope, in *wire.Reader) {
	nonce, a := in.Fixed(), rejoin.ReadAnswer(in)
	if in.Err() != nil || nonce != j.nonce || max(a.Term, a.Last.Index) >= counterMax {
		return
	}
	j.r.host.EraseIfRemoved(j.r.id, a.Config)
	j.Hear(e.from, a)
	if !slices.Contains(j.searched, e.node) {
		j.searched = append(j.searched, e.node)
	}
	j.reconsider()
}

// answer sends a once all that it describes is durable.
func (h *Host) answer(e envelope, q question, a rejoin.Answer) {
	if e.group == ident.MetaGroup {
		// If the asker's disk is later put back to before this run, we must be able to say so.
		h.mesh.SaveMarks()
	}
	h.log.Sync(func() {
		reply := e.reply(kindAnswer, a.Term)
		h.send(reply, a.Append(wire.Fixed(h.begin(reply), q.nonce)))
	})
}

// answerForAbsent answers for a replica that this node does not have.
func (h *Host) answerForAbsent(e envelope, q question) {
	// A replica that has made room for its successor here was never removed, so its
	// erasure would not be explained.
	r := h.groups[e.group]
	succeeded := r != nil && e.to < r.replica && !r.Config().Removed(e.to)
	if h.isGone(e.group, e.to) && !succeeded {
		h.answer(e, q, rejoin.Answer{Erased: true})
		return
	}
	// It cannot keep a fence, and need not: a blank answer never stands in for a silent member's.
	h.answer(e, q, rejoin.Blank(q.fence))
}
