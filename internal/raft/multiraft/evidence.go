package multiraft

import (
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/rejoin"
)

const (
	doubtsKey = "rejoin/doubts"
	// clearedSaveDelay gathers the thousands of doubts that end together into one write.
	clearedSaveDelay = 20 * time.Millisecond
	// liftPeriod is long enough for a caretaker's slowest retry.
	liftPeriod   = 3 * campaignWaitMax
	postponedMax = 1 << 16
)

// Evidence is what a host knows about whether its disk is current, and about the nodes
// that its replicas might wait for. Package registrar brings it the metadata's word.
//
// A run starts in three steps: Judge, a sync, and, once the metadata has committed the
// run's registration, Confirm. Until then the queues' replicas are silent.
type Evidence struct {
	host   *Host
	doubts *rejoin.Doubts
	// unsaved says that the disk has yet to be told of some change to doubts.
	unsaved   bool
	saveTimer *loop.Timer

	confirmed      bool
	postponed      []postponed
	metadataVoters []ident.Node
	replaced       map[ident.Node]bool
	suspended      map[ident.Node]bool
	liftedUntil    time.Duration
}

// Evidence returns the host's.
func (h *Host) Evidence() *Evidence { return &h.evidence }

// Distrust records that this node's replica of a group may have lost something that it
// acknowledged. It is then silent until it has rejoined. This also holds for a replica
// that is dropped without a tombstone, and later made again. Any write after this call
// reaches the disk after the record.
func (h *Host) Distrust(id ident.Group) {
	h.evidence.doubt(id, rejoin.Doubt{Trust: rejoin.Lost})
	if r := h.groups[id]; r != nil && !r.halted && r.Phase() != rejoin.Unconfirmed {
		r.rejoin.confirm()
	}
}

func (ev *Evidence) load(h *Host) (err error) {
	ev.host, ev.replaced, ev.suspended = h, map[ident.Node]bool{}, map[ident.Node]bool{}
	ev.doubts, err = rejoin.DecodeDoubts(h.log.Get(doubtsKey))
	return err
}

func (ev *Evidence) history() rejoin.History { return ev.host.mesh.Identity() }

// judgeHoles takes the log's word that it has lost records from its middle. An old disk
// holds all that came before its position, and so may excuse a node that it had suspended
// by then. A log with a hole may have lost what it promised that node, and excuses nobody.
func (ev *Evidence) judgeHoles() {
	if !ev.host.log.LostRecords() {
		return
	}
	for _, r := range ev.host.sorted {
		ev.doubts.Add(r.id, rejoin.Doubt{Trust: rejoin.Lost})
	}
	ev.doubts.NoteHole()
	ev.unsaved = true
	ev.Save()
	ev.host.log.AcceptLoss()
}

// judgeMetadata needs nobody's word, so it is done as the host starts.
func (ev *Evidence) judgeMetadata() {
	doubt := ev.doubts.JudgeMetadata(ev.history())
	if ev.host.groups[ident.MetaGroup] != nil {
		ev.doubt(ident.MetaGroup, doubt)
	}
}

// Judge takes the metadata's record of this node's last run, and the ID that it would give
// the next queue. It returns the doubt that this casts on the queues' replicas.
func (ev *Evidence) Judge(registered rejoin.Registration, nextGroup ident.Group) rejoin.Doubt {
	doubt := ev.doubts.JudgeQueues(ev.history(), registered, nextGroup)
	for _, r := range ev.host.sorted {
		self, _ := r.Config().Find(r.replica)
		if r.id != ident.MetaGroup && self.AddedIn != ev.host.mesh.Boot() {
			ev.doubts.Add(r.id, doubt)
		}
	}
	ev.unsaved = true
	ev.Save()
	return doubt
}

// Absorb takes proof that the disk lost writes before some start that had no evidence. It
// reports whether that start has been judged, in which case the replicas that have rejoined
// since are sound all the same. Those that have not are now known to be Lost.
func (ev *Evidence) Absorb() bool {
	if !ev.doubts.Absorb(ev.history()) {
		return false
	}
	if ev.host.groups[ident.MetaGroup] != nil {
		// The queues have the next registration to check this by. The metadata has only
		// a mark, which may be from before a run on another machine.
		ev.doubts.Add(ident.MetaGroup, rejoin.Doubt{Trust: rejoin.Doubted})
	}
	ev.unsaved = true
	ev.Save()
	return true
}

// Confirm says that the metadata has registered this run.
func (ev *Evidence) Confirm() {
	ev.confirmed = true
	for _, r := range ev.host.sorted {
		r.touch()
	}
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

// confirms reports whether a replica may leave rejoin.Unconfirmed.
//
// The metadata's own cannot wait for a registration. If its disk seems sound, that is by a
// mark in this machine's memory, and the one thing that could be wrong is a later run on
// another machine. That run had to ask a majority of the voters, who noted it.
func (ev *Evidence) confirms(r *Replica) bool {
	mesh := ev.host.mesh
	switch doubt := ev.doubts.Of(r.id); {
	case doubt.Trust == rejoin.Diverged:
		return true
	case r.id != ident.MetaGroup:
		return ev.confirmed
	case doubt.Trust != rejoin.Sound, mesh.Identity().FirstRun():
		return true
	}
	vouched := func(m member.Member) bool { return mesh.Vouched(m.Node) }
	// After a long absence, the voters that its own log names may all be gone.
	return r.Config().Majority(vouched) || member.Initial(ev.metadataVoters).Majority(vouched)
}

// trustOf is what a replica says of itself.
func (ev *Evidence) trustOf(r *Replica) rejoin.Trust {
	trust := ev.doubts.Of(r.id).Trust
	if r.Phase() == rejoin.Unconfirmed {
		return max(trust, rejoin.Doubted)
	}
	return trust
}

// created takes a new replica, before anything of it is written.
func (ev *Evidence) created(id ident.Group, self member.Member) {
	ev.doubt(id, ev.doubts.OnCreation(ev.history(), id, self.AddedIn))
}

func (ev *Evidence) doubt(id ident.Group, d rejoin.Doubt) {
	if d.Trust != rejoin.Sound {
		ev.doubts.Add(id, d)
		ev.unsaved = true
		ev.Save()
	}
}

func (ev *Evidence) clear(id ident.Group) {
	if ev.doubts.Of(id).Trust == rejoin.Sound {
		return
	}
	ev.doubts.Clear(id)
	ev.unsaved = true
	if !ev.saveTimer.Pending() {
		ev.saveTimer = ev.host.loop.After(clearedSaveDelay, ev.Save)
	}
}

// Save writes what has changed. The write moves the log's position, so a disk that has
// lost it is an old one.
func (ev *Evidence) Save() {
	if ev.unsaved {
		ev.unsaved = false
		ev.host.log.PutCounted(doubtsKey, ev.doubts.Encode())
	}
}

// SetMetadataVoters names them as the metadata's leader last did.
func (ev *Evidence) SetMetadataVoters(voters []ident.Node) {
	ev.metadataVoters = voters
	if r := ev.host.groups[ident.MetaGroup]; r != nil {
		r.touch()
	}
}

// SetReplaced takes word of whether a disk's machine has come back with another disk.
func (ev *Evidence) SetReplaced(disk ident.Node, replaced bool) {
	if ev.replaced[disk] == replaced {
		return
	}
	ev.replaced[disk] = replaced
	for _, r := range ev.host.sorted {
		if r.rejoin.Inquiring() {
			r.rejoin.reconsider()
		}
	}
}

func (ev *Evidence) isReplaced(n ident.Node) bool { return ev.replaced[n] }

// Waive has every replica that has yet to rejoin go on without n, at the risk of loss.
func (ev *Evidence) Waive(n ident.Node) {
	for _, r := range ev.host.sorted {
		r.Waive(n)
	}
}

// Waive has the copy go on without n, if it has yet to rejoin, at the risk of loss.
func (r *Replica) Waive(n ident.Node) {
	if r.Phase() != rejoin.Active {
		r.rejoin.Waive(n)
		r.rejoin.reconsider()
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
	// Silent says that its answer is missing. Otherwise its disk is old or damaged, and so
	// are those of the other members of some quorum.
	Silent bool
}

// Waits returns the nodes without which some replica here cannot rejoin.
func (ev *Evidence) Waits() map[ident.Node]Wait {
	waits := map[ident.Node]Wait{}
	ev.eachDoubted(func(r *Replica) {
		for _, n := range r.Awaited() {
			w := waits[n]
			w.Silent = w.Silent || !r.rejoin.answered(n)
			if r.id == ident.MetaGroup {
				w.Metadata = true
			} else {
				w.Queues++
			}
			waits[n] = w
		}
	})
	return waits
}

// Diverged counts the replicas that have been stopped for good.
func (ev *Evidence) Diverged() (count int) {
	ev.eachDoubted(func(r *Replica) {
		if r.Diverged() {
			count++
		}
	})
	return count
}

// Settled reports whether every replica here has rejoined, or never had to.
func (ev *Evidence) Settled() bool {
	settled := ev.confirmed
	ev.eachDoubted(func(*Replica) { settled = false })
	return settled
}

// eachDoubted visits the replicas that are in doubt, in no order.
func (ev *Evidence) eachDoubted(visit func(*Replica)) {
	for id := range ev.doubts.Groups() {
		if r := ev.host.groups[id]; r != nil {
			visit(r)
		}
	}
}
