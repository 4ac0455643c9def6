package multiraft

import (
	"maps"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/trust"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/rejoin"
)

const (
	// liftPeriod is long enough for a caretaker's slowest retry.
	liftPeriod   = 3 * campaignWaitMax
	postponedMax = 1 << 16
	// flushPausePerThousand is some thirty times what it takes to encode so many doubts.
	flushPausePerThousand = 10 * time.Millisecond
)

// Evidence applies what package trust knows about the disk to a host's replicas. Package
// registrar brings it the metadata's word.
//
// A run starts in three steps: Judge, a sync, and, once the metadata has committed the
// run's registration, Confirm. Until then the queues' replicas are Starting.
type Evidence struct {
	host *Host
	disk *trust.Disk
	// flushing says that the end of some doubt is on its way to the disk.
	flushing bool
	// inquiring has every replica with a round of questions under way, and some whose round has ended.
	inquiring map[*Replica]bool

	confirmed      bool
	postponed      []postponed
	metadataVoters []ident.Node
	markedDown     []ident.Node // as the metadata has them
	suspended      map[ident.Node]bool
	blocked        map[ident.Group]bool // those whose leaders here may await a node
	liftedUntil    time.Duration
	// testifying has the trust.Suspension.Seq of each suspended node for which testaments are left.
	testifying map[ident.Node]uint64
	// standing are the suspensions of this node that have held since before any promise that it can have forgotten.
	standing      []trust.Standing
	bequestsTimer *loop.Timer
	// waived are the nodes that an operator has given up in this run.
	waived []ident.Node
	// askers are the runs whose questions about the metadata this run has answered.
	askers map[ident.Node]*rejoin.Askers
}

// Evidence returns the host's.
func (h *Host) Evidence() *Evidence { return &h.evidence }

// Distrust records that this node's replica of a group may have lost something that it
// acknowledged. It is then silent until it has rejoined. This also holds for a replica
// that is dropped without a tombstone, and later made again. Any write after this call
// reaches the disk after the record.
func (h *Host) Distrust(id ident.Group) {
	h.Wake(id)
	h.evidence.disk.Add(id, trust.Doubt{Level: trust.Old})
	h.evidence.standing = nil // This run may have made promises since one was lifted.
	if r := h.groups[id]; r != nil && !r.stopped() {
		r.rejoin.restart()
	}
}

// Judge takes the metadata's record of this node's last run. It returns the doubt that
// this casts on the queues' replicas.
func (ev *Evidence) Judge(registered trust.Registration) trust.Doubt {
	return ev.disk.Judge(registered, func(yield func(ident.Group, ident.Boot) bool) {
		for _, r := range ev.host.all {
			if self, _ := r.Config().Find(r.replica); !yield(r.id, self.AddedIn) {
				return
			}
		}
	})
}

// Confirm says that the metadata has registered this run. The queues' replicas then start, each when it is needed (starter.go).
func (ev *Evidence) Confirm() {
	ev.confirmed = true
	ev.host.starter.begin(ev.host.all)
	for _, p := range ev.postponed {
		ev.host.receiveQuestion(p.envelope, p.question)
	}
	ev.postponed = nil
}

type postponed struct {
	envelope
	question
}

// postpone keeps a question until Confirm. If there are too many, the asker repeats it.
func (ev *Evidence) postpone(e envelope, q question) {
	if len(ev.postponed) < postponedMax {
		ev.postponed = append(ev.postponed, postponed{e, q})
	}
}

// Confirmed reports whether Confirm has been called.
func (ev *Evidence) Confirmed() bool { return ev.confirmed }

// hasVerdict reports whether the doubt that the disk records on a replica is all that there is.
//
// The metadata's own cannot wait for a registration. If its disk seems sound, that is by a
// mark in this machine's memory, and the one thing that could be wrong is a later run on
// another machine. That run had to ask a majority of the voters, who noted it.
func (ev *Evidence) hasVerdict(r *Replica) bool {
	if r.id != ident.MetaGroup {
		return ev.confirmed
	}
	vouched := func(m member.Member) bool { return ev.host.mesh.Marks.Vouched(m.Node) }
	// The voters that its own log names may be gone. Later ones count too, as the metadata's
	// leader has named them or, if there is none, as another member has.
	return ev.disk.Of(r.id).Level != trust.Sound || ev.disk.IsNew() ||
		r.Config().Majority(vouched) || member.Initial(ev.metadataVoters).Majority(vouched) || r.rejoin.newest.Majority(vouched)
}

// levelOf is what a replica says of itself.
func (ev *Evidence) levelOf(r *Replica) trust.Level {
	level := ev.disk.Of(r.id).Level
	// A later run on another machine need only have asked the witness, so no other voter can vouch for the mark.
	witness := ev.witnessOf(r.id).Node
	if !r.Status().TakesPart() && !ev.hasVerdict(r) || witness != 0 && !ev.host.mesh.Marks.Vouched(witness) {
		return max(level, trust.Doubted)
	}
	return level
}

// clear ends a doubt. The thousands that end together share a few writes.
func (ev *Evidence) clear(id ident.Group) {
	ev.disk.Clear(id)
	if !ev.flushing {
		ev.flushing = true
		ev.host.loop.Defer(ev.flush)
	}
}

// flush writes all doubts that remain. While they are many it pauses in proportion, or a rejoin would cost their square.
func (ev *Evidence) flush() {
	if ev.flushing = ev.disk.Flush(); !ev.flushing {
		return
	}
	again := ev.flush
	if thousands := ev.disk.Doubts() / 1000; thousands > 0 {
		again = func() { ev.host.loop.After(time.Duration(thousands)*flushPausePerThousand, ev.flush) }
	}
	ev.host.log.Sync(again)
}

// SetMetadataVoters names them as the metadata's leader last did.
func (ev *Evidence) SetMetadataVoters(voters []ident.Node) {
	ev.metadataVoters = voters
	if r := ev.host.groups[ident.MetaGroup]; r != nil {
		r.touch()
	}
}

// SetDown names the nodes that the metadata has as down. Its replica does not hope for their answers.
func (ev *Evidence) SetDown(nodes []ident.Node) {
	ev.markedDown = nodes
	if r := ev.host.groups[ident.MetaGroup]; r != nil {
		r.Reconsider()
	}
}

// MetadataComesFirst reports whether the queues' replicas should wait a moment for the metadata's to get its answers.
// Beside a dead voter, one more reboot would stop the metadata until then, and queues that serve would invite it.
// Safety does not rest on this. See journal/bugs/quick-reboots-beside-a-dead-zone.md.
func (ev *Evidence) MetadataComesFirst() bool {
	r := ev.host.groups[ident.MetaGroup]
	isDown := func(n ident.Node) bool { return slices.Contains(ev.markedDown, n) }
	return r != nil && r.Status() == rejoin.Asking && ev.host.loop.Now()-r.rejoin.beganAt < vouchingMax && slices.ContainsFunc(ev.metadataVoters, isDown)
}

// Waive has every replica that has yet to rejoin go on without n, at the risk of loss.
func (ev *Evidence) Waive(n ident.Node) {
	if !slices.Contains(ev.waived, n) {
		ev.waived = append(ev.waived, n)
	}
	for _, r := range ev.host.all {
		r.Waive(n)
	}
}

// applyWaivers takes a replica that has just been created. If it was added to its group before this run, it
// shares the doubt on the whole disk. The operator's waivers were for that doubt, and so apply to it too.
func (ev *Evidence) applyWaivers(r *Replica, addedIn ident.Boot) {
	if addedIn != ev.disk.Boot() {
		for _, n := range ev.waived {
			r.Waive(n)
		}
	}
}

// Shares reports whether some group here has a member on n.
func (ev *Evidence) Shares(n ident.Node) bool { return ev.host.shared[n] > 0 }

// Suspend stops the queues' replicas from exchanging Raft's messages with n.
func (ev *Evidence) Suspend(n ident.Node) {
	ev.suspended[n] = true
	ev.host.peerChanged(n, peer.Down)
}

// Resume undoes Suspend.
func (ev *Evidence) Resume(n ident.Node) {
	delete(ev.suspended, n)
	delete(ev.testifying, n)
	if ev.host.mesh.Alive(n) {
		ev.host.peerChanged(n, peer.Up)
	}
}

func (ev *Evidence) suspends(id ident.Group, n ident.Node) bool {
	return len(ev.suspended) > 0 && id != ident.MetaGroup && ev.suspended[n]
}

// admitCaretaker reports whether a group's replica may deal with a caretaker. If not, it
// has the suspensions lifted, so that it may when the caretaker tries again.
//
// After a restart a replica does not wait for a member that it had suspended. What the two
// decided under a third that votes is known to that one, which the replica does wait for.
// Nobody waits for a learner, so the two must never be a caretaker's majority.
func (ev *Evidence) admitCaretaker(id ident.Group) bool {
	admitted := len(ev.suspended) == 0 || id == ident.MetaGroup
	if !admitted {
		ev.liftedUntil = ev.host.loop.Now() + liftPeriod
	}
	return admitted
}

// MaySuspend is false for a while after suspensions have stood in a caretaker's way.
func (ev *Evidence) MaySuspend() bool { return ev.host.loop.Now() >= ev.liftedUntil }

// Wait is what waits for one node.
type Wait struct {
	Queues   int // the replicas of queues
	Metadata bool
	// Silent says that its answer is missing, and Erased that it has only erased the copies in question. Otherwise its disk
	// is old or damaged, and so are those of the other members of some quorum.
	Silent bool
	Erased bool `cbor:",omitempty"`
}

// Plus adds another wait for the same node to w, which may be zero.
func (w Wait) Plus(o Wait) Wait {
	return Wait{Queues: w.Queues + o.Queues, Metadata: w.Metadata || o.Metadata, Silent: w.Silent || o.Silent, Erased: o.Erased && (w.Erased || w == Wait{})}
}

// Waits returns the nodes without which some replica here cannot rejoin, or some leader cannot commit.
func (ev *Evidence) Waits() map[ident.Node]Wait {
	waits := map[ident.Node]Wait{}
	ev.eachInquiring(func(r *Replica) {
		for _, n := range r.Awaited() {
			w := Wait{Silent: r.rejoin.Silent(n), Erased: r.AwaitsErased(n)}
			if r.id == ident.MetaGroup {
				w.Metadata = true
			} else {
				w.Queues = r.copies()
			}
			waits[n] = waits[n].Plus(w)
		}
	})
	for id := range ev.blocked {
		var awaited []ident.Node
		if r := ev.host.groups[id]; r != nil && r.lead != nil {
			awaited = r.lead.awaited()
		}
		for _, n := range awaited {
			waits[n] = Wait{Queues: waits[n].Queues + 1, Metadata: waits[n].Metadata, Silent: true}
		}
		if awaited == nil {
			delete(ev.blocked, id)
		}
	}
	return waits
}

// Due returns, in order, the running nodes whose answers some replica here needs.
func (ev *Evidence) Due() []ident.Node {
	due := map[ident.Node]bool{}
	ev.eachInquiring(func(r *Replica) {
		for _, n := range r.rejoin.Awaited() {
			if r.rejoin.isDue(n) {
				due[n] = true
			}
		}
	})
	return slices.Sorted(maps.Keys(due))
}

// eachInquiring visits the replicas that have a round of questions under way, in no order.
func (ev *Evidence) eachInquiring(visit func(*Replica)) {
	for r := range ev.inquiring {
		if r.rejoin.Inquiring() {
			visit(r)
		} else {
			delete(ev.inquiring, r)
		}
	}
}

// Diverged counts the replicas that have been stopped for good.
func (ev *Evidence) Diverged() (count int) {
	for id := range ev.disk.AllDiverged() {
		if r := ev.host.groups[id]; r != nil && r.Diverged() {
			count++
		}
	}
	return count
}

// Settled reports whether every replica here has started and has rejoined, or never had to, and the disk knows it.
func (ev *Evidence) Settled() bool {
	hasWitnessToAsk := ev.host.groups[ident.MetaGroup] != nil && ev.disk.Witness().Node != 0
	if !ev.confirmed || ev.flushing || hasWitnessToAsk || !ev.host.starter.isDone() {
		return false
	}
	for id := range ev.disk.InDoubt() {
		if ev.host.groups[id] != nil {
			return false
		}
	}
	return true
}
