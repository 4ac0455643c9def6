package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/cold"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/transfer"
)

// Package transfer moves snapshots. This file has the decisions that are Raft's:
// when a leader offers one, whether a node accepts it, and how it is installed.

// resumeWindow is how long the part of a snapshot is kept for a new offer.
const resumeWindow = time.Minute

func (h *Host) newTransfers() *transfer.Service {
	o := h.opts.Transfer
	o.Replica, o.OnOffer, o.OnComplete, o.Sync = h.soundReplica, h.receiveOffer, h.decodeArrival, h.log.Sync
	return transfer.New(h.loop, h.mesh, h.opts.Cold, o)
}

// soundReplica needs no evidence about the disk: an old one holds less, but what it
// has applied is committed all the same.
func (h *Host) soundReplica(id ident.Group) transfer.Replica {
	if r := h.groups[id]; r != nil && !r.Forked() && (!r.halted || r.awaitsRepair) {
		return r
	}
	return nil
}

// Era is that of the last entry applied.
func (r *Replica) Era() uint64 { return member.Era(r.appliedTerm) }

// Transfers is what brings snapshots here, and takes them elsewhere.
func (h *Host) Transfers() *transfer.Service { return h.transfers }

func (r *Replica) storage() transfer.Storage {
	return transfer.Storage{Stream: r.stream, Space: r.cold}
}

func (f *remote) withdraw() {
	if f.offer != nil {
		f.offer.Withdraw()
		f.offer = nil
	}
}

// makeOffer sends a follower the present state, unless an offer stands.
func (r *Replica) makeOffer(f *remote) {
	h := r.host
	if f.offer != nil && f.offer.Stands() {
		return
	}
	f.withdraw()
	state := r.freeze()
	o := h.transfers.NewOffer(transfer.Route{Group: r.id, Local: r.replica, Remote: f.Replica, Node: f.Node}, r.storage(), state.index)
	f.offer, f.target, f.targetSet = o, o.Index, h.loop.Now()
	if r.appliedTerm != r.hard.Term {
		r.lead.setTarget(f) // A new leader's state can be well behind what is committed.
	}
	h.convert(state.roughBytes, state.encode, func() {
		if f.offer == o {
			o.Send(r.hard.Term, state.checkpoint)
		}
	})
}

func (h *Host) receiveOffer(o *transfer.Offered) {
	im, err := decodeImage(o.Checkpoint.State)
	self, _ := im.config.Find(o.Local)
	if err != nil || self.Node != h.mesh.Self() || h.evidence.suspends(o.Group, o.Node) {
		return
	}
	if h.isGone(o.Group, o.Local) {
		h.tellAbsent(envelope{kindRaft, o.Group, o.Remote, o.Local, o.LeaderTerm, o.Node})
		return
	}
	h.EraseIfRemoved(o.Group, im.config)
	r, a := h.groups[o.Group], h.transfers.Arrival(o.Group)
	superseded := a != nil && (o.Local < a.Local || o.LeaderTerm < a.LeaderTerm ||
		o.LeaderTerm == a.LeaderTerm && o.Checkpoint.Index < a.Checkpoint.Index)
	if superseded || r != nil && !r.heeds(o) {
		return
	}
	if a != nil && !a.Continues(o) {
		h.abandon(o.Group)
		a = nil
	}
	switch {
	case r != nil && o.Checkpoint.Index <= r.hard.Commit:
		h.abandon(o.Group)
		r.stepSnapshot(o, im.config, nil) // Raft only has to say how far it is.
	case r != nil:
		h.transfers.Accept(o, r.storage(), im.manifest, im.config)
	case a != nil && a.Stream != nil:
		h.transfers.Accept(o, a.Storage, im.manifest, im.config)
	default:
		space := h.opts.Cold.Space(cold.Name{Group: o.Group, Replica: o.Local})
		h.transfers.Accept(o, transfer.Storage{Stream: h.log.Create(o.Group, o.Local), Space: space}, im.manifest, im.config)
	}
}

func (r *Replica) heeds(o *transfer.Offered) bool {
	return r.replica == o.Local && r.TakesPart() && !r.halted && o.LeaderTerm >= r.hard.Term && !r.Config().Removed(o.Remote)
}

// decodeArrival is called off by a newer offer, and by the end of the arrival.
func (h *Host) decodeArrival(a *transfer.Arrival) {
	o := a.Offered
	var d decoded
	h.convert(len(o.Checkpoint.State), func() { d = h.decode(o.Group, o.Checkpoint) }, func() {
		if h.transfers.Arrival(o.Group) == a && a.Offered == o {
			h.installArrival(a, d)
		}
	})
}

// installArrival has Raft answer the leader, once the log has synced the snapshot.
func (h *Host) installArrival(a *transfer.Arrival, d decoded) {
	r := h.groups[a.Group]
	if r != nil {
		r.process() // This may write a checkpoint, and so let go of something.
	}
	if h.transfers.Arrival(a.Group) != a || !a.Complete() {
		return
	}
	defer h.abandon(a.Group)
	if r == nil {
		var err error
		r, err = h.install(a.Stream, d, a.LeaderTerm)
		if err != nil {
			h.opts.Log.Error("refusing a snapshot", "group", a.Group, "cause", err)
			return
		}
		r.process() // It takes part only after its first review.
	}
	r.stepSnapshot(a.Offered, d.image.config, &d)
}

// stepSnapshot shows Raft a snapshot. If Raft takes it, it calls for adoptOffer.
func (r *Replica) stepSnapshot(o *transfer.Offered, config member.Config, d *decoded) {
	if r.halted || !r.TakesPart() {
		return
	}
	c := o.Checkpoint
	r.offered = d
	r.members.meet(member.Member{Replica: o.Remote, Node: o.Node})
	r.raft.OfferSnapshot(o.Remote, o.LeaderTerm, raftpb.SnapshotMetadata{Index: c.Index, Term: c.Term}, config)
	r.process()
	r.offered = nil
}

// adoptOffer replaces the copy by the snapshot that Raft has taken.
func (r *Replica) adoptOffer() {
	d := *r.offered
	if d.err != nil {
		r.quarantine(d.err)
		return
	}
	r.restore(d)
	r.raft.SnapshotTaken(r.Config())
	r.stream.Install(d.Checkpoint, r.hard)
}

// abandon drops what has arrived of a group's snapshot.
func (h *Host) abandon(id ident.Group) {
	if a := h.transfers.Arrival(id); a != nil {
		a.End()
		h.opts.OnChange(id)
	}
}

// ExpireArrivals drops the parts of snapshots that no leader has offered for a time.
func (h *Host) ExpireArrivals(idle time.Duration) {
	for _, a := range slices.Clone(h.transfers.Arrivals()) {
		if a.Idle() > idle {
			h.abandon(a.Group)
		}
	}
}

// SetIntake bounds how fast this node takes in snapshots.
func (h *Host) SetIntake(bytesPerSecond int64) { h.transfers.SetRate(bytesPerSecond) }

// Arriving counts the snapshots of which this node holds a part.
func (h *Host) Arriving() int { return len(h.transfers.Arrivals()) }

// ArrivingBytes is the whole size of the snapshots that are on their way.
func (h *Host) ArrivingBytes() (n int64) {
	for _, a := range h.transfers.Arrivals() {
		n += a.Bytes()
	}
	return n
}
