package repair

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/multiraft"
	"github.com/drover-mq/drover/internal/raft/rejoin"
)

const (
	// A member that does not answer is given twice as long in the next sweep, since
	// the answer may be large or the link slow.
	patienceMin = 500 * time.Millisecond
	patienceMax = 30 * time.Second
	// Sweeps that leave damage are kept apart by a pause that doubles.
	pauseMin = 50 * time.Millisecond
	pauseMax = 4 * time.Second
	// warnAfter is how long a repair may get nowhere before an operator is told.
	warnAfter = 5 * time.Second
)

// task repairs one replica, in sweeps. A sweep offers each other member in turn the whole
// list of damaged entries, a request at a time. It ends by reading the rest from this
// node's disk again, since a fault may pass.
type task struct {
	service *Service
	replica *multiraft.Replica
	since   time.Duration // when it began, or last got anywhere
	pause   *loop.Timer   // pending between sweeps
	// fruitless counts the sweeps since it last got anywhere, and timeouts the requests
	// that went unanswered.
	fruitless, timeouts int

	// These describe the present sweep.
	sources []ident.Node // still to be asked; the first is being asked
	todo    []uint64     // what the first has not been asked for yet
	asked   request
	timeout *loop.Timer // pending while asked has no answer
	// lacking are the voters that have said that they lack the entry lacked.
	lacking []ident.Replica
	lacked  rejoin.EntryID
}

func (t *task) gone() bool { return t.service.host.Replica(t.replica.GroupID()) != t.replica }

func (t *task) beginSweep() {
	t.sources, t.lacking = nil, nil
	if !t.gone() {
		t.replica.ShedDamage()
		t.sources = t.rankSources()
	}
	t.todo = t.replica.Stream().Damaged()
	t.ask()
}

// rankSources returns the other members' nodes, those with a sick disk last.
func (t *task) rankSources() []ident.Node {
	mesh := t.service.mesh
	var well, sick []ident.Node
	for _, n := range t.replica.Peers() {
		if mesh.Sick(n) {
			sick = append(sick, n)
		} else {
			well = append(well, n)
		}
	}
	return append(well, sick...)
}

func (t *task) nextSource() {
	t.sources, t.todo = t.sources[1:], t.replica.Stream().Damaged()
	t.ask()
}

// ask sends the sweep's next request.
func (t *task) ask() {
	s, r := t.service, t.replica
	if t.gone() || len(t.sources) == 0 {
		t.reread()
		return
	}
	s.requests++
	t.asked = request{header: header{r.GroupID(), r.ID(), s.requests, r.AppliedTerm()}, applied: r.Applied(), blocking: t.blocking()}
	for _, index := range t.todo[:min(len(t.todo), requestEntriesMax)] {
		t.asked.wanted = append(t.asked.wanted, t.name(index))
	}
	if len(t.asked.wanted) == 0 || !s.mesh.Alive(t.sources[0]) {
		t.nextSource()
		return
	}
	s.mesh.Send(t.sources[0], peer.Repair, t.asked.encode())
	t.timeout = s.loop.After(min(patienceMin<<min(t.timeouts, 8), patienceMax), func() {
		t.timeouts++
		t.nextSource()
	})
}

func (t *task) name(index uint64) rejoin.EntryID {
	return rejoin.EntryID{Index: index, Term: t.replica.Stream().KnownTerm(index)}
}

// blocking returns the first damaged entry that a stopped replica has yet to apply, or zero.
func (t *task) blocking() rejoin.EntryID {
	r := t.replica
	if !r.AwaitsRepair() {
		return rejoin.EntryID{}
	}
	damaged := r.Stream().Damaged()
	i, _ := slices.BinarySearch(damaged, r.Applied()+1)
	if i == len(damaged) {
		return rejoin.EntryID{}
	}
	return t.name(damaged[i])
}

func (t *task) hear(from ident.Node, a answer) {
	if !t.timeout.Pending() || a.number != t.asked.number || from != t.sources[0] {
		return
	}
	t.timeout.Stop()
	if t.gone() || a.replica == 0 || t.replica.Config().Removed(a.replica) || t.replica.Forked() {
		t.nextSource()
		return
	}
	t.store(a.entries, t.asked.wanted)
	if blocking := t.blocking(); blocking.Index != 0 && blocking == t.asked.blocking {
		t.takeVerdict(a, blocking)
	}
	t.resumeIfAble()

	through := min(a.through, t.asked.wanted[len(t.asked.wanted)-1].Index)
	done, _ := slices.BinarySearch(t.todo, through+1)
	t.todo = t.todo[max(done, 1):]
	t.service.log.Sync(t.ask)
}

// store writes the entries that were asked for, as far as the disk has room.
func (t *task) store(entries []raftpb.Entry, asked []rejoin.EntryID) {
	r := t.replica
	for _, e := range entries {
		i := slices.IndexFunc(asked, func(id rejoin.EntryID) bool { return id.Index == e.Index })
		if i < 0 || !t.service.log.Room().Accepts(len(e.Data)) {
			continue
		}
		// If the log has replaced the entry since the request, Repair sees that the terms differ.
		e.Term = asked[i].Term
		if r.Stream().Repair(e) {
			t.advanced()
		}
	}
}

func (t *task) advanced() { t.since, t.fruitless, t.timeouts = t.service.loop.Now(), 0, 0 }

// takeVerdict acts on a member's word about the entry at which the replica has stopped.
func (t *task) takeVerdict(a answer, blocking rejoin.EntryID) {
	r, log := t.replica, t.service.opts.Log
	era, theirEra := member.Era(r.LastTerm()), member.Era(a.appliedTerm)
	switch {
	case a.verdict == absent:
		t.countAbsent(a.replica, blocking)
	case a.verdict == noVerdict || theirEra < member.Era(r.AppliedTerm()):
	case theirEra > era:
		// What the log holds may have been committed, and then given up by an operator.
		r.GiveUp(fmt.Errorf("entry %d is damaged, and the group has gone on without this copy", blocking.Index))
	case a.verdict == doomed && blocking.Index > committed(r):
		log.Info("discarding a damaged entry that its group has replaced", "queue", r.Label(), "entry", blocking.Index)
		r.Discard(blocking.Index)
		t.advanced()
	case a.verdict == checkpointed && a.checkpoint.Index >= blocking.Index:
		if err := r.Adopt(a.checkpoint, a.terms); err != nil {
			log.Error("refusing another copy's checkpoint", "queue", r.Label(), "cause", err)
			return
		}
		t.advanced()
	}
}

// countAbsent discards an entry once the voters that may have it are no majority.
func (t *task) countAbsent(from ident.Replica, blocking rejoin.EntryID) {
	r := t.replica
	if t.lacked != blocking {
		t.lacked, t.lacking = blocking, nil
	}
	t.lacking = append(t.lacking, from)
	mayHave := func(m member.Member) bool { return !slices.Contains(t.lacking, m.Replica) }
	if blocking.Index <= committed(r) || r.Config().Majority(mayHave) {
		return
	}
	t.service.opts.Log.Info("discarding a damaged entry that was never committed", "queue", r.Label(), "entry", blocking.Index)
	// The count may be wrong, if an old disk is among those voters, or if the members have changed
	// since the configuration that is applied here. Rejoining allows for that.
	t.service.host.Distrust(r.GroupID())
	r.Discard(blocking.Index)
	t.advanced()
}

func (t *task) resumeIfAble() {
	if t.replica.AwaitsRepair() && t.blocking().Index == 0 {
		t.replica.Resume()
	}
}

// reread tries this node's own disk for the first of what is left, and ends the sweep.
func (t *task) reread() {
	stream := t.replica.Stream()
	damaged := stream.Damaged()
	var asked []rejoin.EntryID
	for _, index := range damaged[:min(len(damaged), requestEntriesMax)] {
		asked = append(asked, t.name(index))
	}
	stream.FetchSound(damaged[:len(asked)], answerBytesMax, func(entries []raftpb.Entry, _ int) {
		if !t.gone() {
			t.store(entries, asked)
			t.resumeIfAble()
		}
		t.endSweep()
	})
}

func (t *task) endSweep() {
	s, r := t.service, t.replica
	s.sweepEnded()
	subject := fmt.Sprint(r.GroupID(), "/", r.ID())
	if t.gone() || !needsRepair(r) {
		t.finish(subject)
		return
	}
	if s.loop.Now()-t.since > warnAfter {
		s.opts.Health.Raise(health.DamageUnrepaired, subject, t.explain())
	}
	t.pause = s.loop.After(min(pauseMin<<min(t.fruitless, 8), pauseMax), func() { s.enqueue(t) })
	t.fruitless++
}

func (t *task) finish(subject string) {
	s, r := t.service, t.replica
	s.opts.Health.Clear(health.DamageUnrepaired, subject)
	if s.tasks[r.GroupID()] == t {
		delete(s.tasks, r.GroupID())
	}
	if !t.gone() && !r.Forked() {
		s.opts.Log.Info("repaired a damaged copy", "queue", r.Label())
		r.Poke() // If it leads, a follower may be waiting for one of those entries.
	}
}

func (t *task) explain() string {
	r := t.replica
	name := fmt.Sprintf("queue %q in vhost %q", r.Label().Name, r.Label().VHost)
	if r.GroupID() == ident.MetaGroup {
		name = "the metadata"
	}
	cause := "no other copy in reach has them"
	if t.service.log.Room().Low {
		cause = "the disk may have no room for them"
	}
	effect := "its consumers wait when they reach them"
	if r.AwaitsRepair() {
		effect = "this copy has stopped"
	}
	return fmt.Sprintf("%d entries of %s are damaged and %s, so %s", len(r.Stream().Damaged()), name, cause, effect)
}
