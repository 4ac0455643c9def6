package multiraft

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/trust"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/rejoin"
)

// A replica that has suspended a member tells the others how far it is. They keep that testament, and
// pass it on with their answers when the member rejoins. So the member need not wait for a replica that has died meanwhile.

const (
	bequestsKey = "testaments"
	// bequestsBytesMax keeps that value small. The testaments beyond it last only as long as the run.
	bequestsBytesMax = 64 << 10
	// bequestsGather lets the testaments for one node share a write.
	bequestsGather = 250 * time.Millisecond
)

// bequest is a testament that a replica keeps for the member on a node.
type bequest struct {
	to ident.Node
	rejoin.Testament
}

// Testify has each replica leave a testament for the node of a suspension, which Suspend has begun in an earlier turn.
func (ev *Evidence) Testify(s trust.Suspension) {
	ev.testifying[s.Node] = s.Seq
	ev.host.inParts(func(r *Replica) {
		if r.IsMember(s.Node) {
			r.rejoin.testify()
		}
	})
}

// HeedTestaments takes the suspensions of this node that the metadata had in force when it judged this run.
func (ev *Evidence) HeedTestaments(standing []trust.Standing) { ev.standing = standing }

// testify sends the other members a testament for each member that this node has suspended.
func (j *rejoiner) testify() {
	r, h := j.r, j.r.host
	if len(h.evidence.testifying) == 0 || r.id == ident.MetaGroup || j.Status() != rejoin.Active {
		return
	}
	members := r.Config().Members
	for _, away := range members {
		seq, suspended := h.evidence.testifying[away.Node]
		if !suspended {
			continue
		}
		t := rejoin.Testament{Standing: trust.Standing{By: h.mesh.Self(), Boot: h.mesh.Boot(), Seq: seq}, Term: r.hard.Term, Last: r.lastEntry()}
		for _, m := range members {
			if m.Replica != r.replica && h.mesh.Alive(m.Node) {
				e := envelope{kindTestament, r.id, r.replica, m.Replica, r.hard.Term, m.Node}
				h.sendAtEase(e, t.Append(wire.Fixed(h.begin(e), away.Node)), true)
			}
		}
	}
}

// receiveTestament keeps the first testament of a member's latest suspension, since that is the easiest to reach.
func (j *rejoiner) receiveTestament(e envelope, in *wire.Reader) {
	b := bequest{ident.Node(in.Fixed()), rejoin.ReadTestament(in)}
	isRepeat := slices.ContainsFunc(j.bequests, func(old bequest) bool { return old.to == b.to && old.Standing == b.Standing })
	if in.Err() != nil || b.By != e.node || isRepeat {
		return
	}
	isMember := func(n ident.Node) bool {
		return slices.ContainsFunc(j.r.Config().Members, func(m member.Member) bool { return m.Node == n })
	}
	j.bequests = slices.DeleteFunc(j.bequests, func(old bequest) bool {
		return old.to == b.to && old.By == b.By || !isMember(old.to) || !isMember(old.By)
	})
	j.keep(b)
}

func (j *rejoiner) keep(b bequest) {
	j.bequests = append(j.bequests, b)
	if ev := &j.r.host.evidence; !ev.bequestsTimer.Pending() {
		ev.bequestsTimer = j.r.host.loop.After(bequestsGather, ev.saveBequests)
	}
}

// saveBequests stores the testaments for nodes that are away. One that is lost costs only a wait, so nothing waits for the sync.
func (ev *Evidence) saveBequests() {
	var data []byte
	for _, r := range ev.host.all {
		for _, b := range r.rejoin.bequests {
			if len(data) < bequestsBytesMax && !ev.host.mesh.Heard(b.to) {
				data = b.Append(wire.Fixed(wire.Uint(data, r.id), b.to))
			}
		}
	}
	ev.host.log.Put(bequestsKey, data)
}

// loadBequests reverses saveBequests. A testament stays true, however old the disk is.
func (ev *Evidence) loadBequests() {
	for in := wire.NewReader(ev.host.log.Get(bequestsKey)); in.Len() > 0 && in.Err() == nil; {
		r, b := ev.host.groups[ident.Group(in.Uint())], bequest{ident.Node(in.Fixed()), rejoin.ReadTestament(in)}
		if r != nil && in.Err() == nil {
			r.rejoin.bequests = append(r.rejoin.bequests, b)
		}
	}
}

// testamentsFor returns those that this replica keeps for the member on n.
func (j *rejoiner) testamentsFor(n ident.Node) (testaments []rejoin.Testament) {
	for _, b := range j.bequests {
		if b.to == n {
			testaments = append(testaments, b.Testament)
		}
	}
	return testaments
}

// inherit reads the testaments that end an answer, and keeps those whose suspensions have held.
func (j *rejoiner) inherit(in *wire.Reader) {
	for in.Len() > 0 && in.Err() == nil {
		t := rejoin.ReadTestament(in)
		isNew := !slices.ContainsFunc(j.inherited, func(old rejoin.Testament) bool { return old.By == t.By })
		if in.Err() == nil && isNew && slices.Contains(j.r.host.evidence.standing, t.Standing) {
			j.inherited = append(j.inherited, t)
		}
	}
}
