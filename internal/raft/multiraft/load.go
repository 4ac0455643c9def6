package multiraft

import (
	"errors"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/raft/wal"
)

// Raft is shown only the entries that are in memory. When it asks for others, the log loads them off the loop, and
// Raft is then made to ask again. Meanwhile the replica goes on writing, acknowledging and voting. If it has yet to apply
// those entries, they may change its members. So it does not stand, rejoin or describe itself until it has.

// loadPatience is how long a leader's own read may hold up its group, and how long a follower that waits for one counts as caught up.
const loadPatience = 2 * time.Second

// loader reads a replica's entries back for Raft, and holds up the steps that must wait for them.
type loader struct {
	r     *Replica
	loads *loads // nil unless entries are being loaded
}

// loads is what a replica keeps while its entries are being loaded.
type loads struct {
	from      []uint64 // the first entry of each
	postponed []postponedStep
	overdue   uint64 // the first entry of one that was to be applied, and has outlasted loadPatience
}

// postponedStep waits until all that is committed can be applied. It replaces an earlier one of the same kind for the same member.
type postponedStep struct {
	kind   stepKind
	member ident.Replica
	take   func()
}

type stepKind uint8

const (
	stepCampaign stepKind = iota
	stepTakeOver
	stepAnswer
)

// isAwaited reports whether the next entry to be applied is being loaded. It is current after process.
func (ld *loader) isAwaited() bool {
	return ld.loads != nil && !ld.r.stopped() && ld.r.node.LacksCommitted()
}

// load has entries read that Raft has asked for. One read for each member is enough, and the rest wait for the leader's next round.
func (ld *loader) load(lo, hi, maxBytes uint64) {
	r := ld.r
	if ld.loads == nil {
		ld.loads = &loads{}
	}
	ls := ld.loads
	if slices.Contains(ls.from, lo) {
		return
	}
	if lo != r.applied+1 && len(ls.from) > len(r.members.remotes) {
		r.wakeLeader()
		return
	}
	ls.from = append(ls.from, lo)
	var timer *loop.Timer
	var watch func()
	watch = func() {
		timer = r.host.loop.After(loadPatience, func() {
			ld.yieldIfHeldUp()
			ld.reportIfHeldUp(lo)
			watch()
		})
	}
	watch()
	r.stream.Load(lo, hi, maxBytes, func() {
		timer.Stop()
		ls.from = slices.DeleteFunc(ls.from, func(from uint64) bool { return from == lo })
		ld.use(lo)
	})
}

// use runs while the entries from lo on are in memory.
func (ld *loader) use(lo uint64) {
	if !ld.r.stopped() {
		ld.sendLoaded(lo)
		ld.r.process()
	}
	var steps []postponedStep
	if !ld.isAwaited() {
		steps, ld.loads.postponed = ld.loads.postponed, nil
	}
	if len(ld.loads.from) == 0 {
		ld.loads = nil
	}
	for _, step := range steps {
		step.take()
	}
}

func (ld *loader) sendLoaded(lo uint64) {
	r := ld.r
	defer r.surviveCorruption()
	if r.raft().Status().RaftState == raft.StateLeader {
		r.raft().SendFrom(lo)
	}
}

// postpone is for a replica whose load isAwaited.
func (ld *loader) postpone(kind stepKind, member ident.Replica, take func()) {
	isReplaced := func(s postponedStep) bool { return s.kind == kind && s.member == member }
	ld.loads.postponed = append(slices.DeleteFunc(ld.loads.postponed, isReplaced), postponedStep{kind, member, take})
}

// takeOverOnceLoaded postpones a leader's word to stand, for as long as that leader waits.
func (ld *loader) takeOverOnceLoaded(m raftpb.Message) {
	r := ld.r
	toldAt := r.host.loop.Now()
	ld.postpone(stepTakeOver, 0, func() {
		if r.takesPart() && r.fill.mayStand() && !r.isOverdue(r.host.loop.Now()-toldAt, handoverLimit) {
			r.step(m)
		}
	})
}

// yieldIfHeldUp follows a load that is overdue. A handover would need those entries too, so the leader leaves the others to elect one of their own.
func (ld *loader) yieldIfHeldUp() {
	r := ld.r
	standsStill := r.applied < r.LastIndex() && r.host.loop.Now()-r.appliedAt >= loadPatience
	if r.lead != nil && standsStill && r.SpareVoters() >= 0 {
		r.lead.abstain()
	}
}

// isHeldUp reports whether the replica has long been unable to apply anything. It says so with each answer to its leader.
func (ld *loader) isHeldUp() bool { return ld.loads != nil && ld.loads.overdue == ld.r.applied+1 }

// reportIfHeldUp follows a load that is overdue. The leader of an idle group would not ask.
func (ld *loader) reportIfHeldUp(lo uint64) {
	r := ld.r
	if lo != r.applied+1 {
		return
	}
	if ld.loads.overdue = lo; r.takesPart() && r.lead == nil && r.liveLeader() != 0 {
		r.out.sendRaft(&raftpb.Message{Type: raftpb.MsgHeartbeatResp, To: r.soft.Lead, Term: r.hard.Term})
	}
}

// HasTail reports whether Revive can do without LoadTail.
func (r *Replica) HasTail() bool { return r.stopped() || r.stream.IsLoaded(r.applied+1) }

// LoadTail reads the entries that the copy has yet to apply, which are in memory while use runs.
func (r *Replica) LoadTail(use func()) {
	r.stream.Load(r.applied+1, math.MaxUint64, math.MaxUint64, use)
}

// lacksOwnCheckpoint reports whether the checkpoint must be loaded before a snapshot can replace it. See sourcesOf.
func (ld *loader) lacksOwnCheckpoint(d *decoded) bool {
	r := ld.r
	if d.Index <= r.applied || !r.checkpoints.mayBeRespilledIn(d) {
		return false
	}
	_, err := loadedState(r.stream)
	return errors.Is(err, wal.ErrNotLoaded)
}
