package multiraft

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/wal"
	"github.com/drover-mq/drover/test/model/group"
)

// This file has the real counterpart of each step of the model. A step only does what a
// timer, a client or the network could. Where the replica refuses, nothing happens.

// take takes a step.
func (p *replay) take(s group.Step) {
	n, peer := p.nodes[s.Node], p.nodes[s.Peer]
	if s.Op == group.Campaign || s.Op >= group.Append && s.Op < group.Ask {
		p.reconnect(n)
	}
	if s.Op == group.Ask && p.cut[peer.addr] {
		defer p.silence(peer, n)
	}
	if s.Op >= group.Append && s.Op <= group.Ask {
		p.reconnect(peer)
	}
	switch r := n.group(); {
	case s.Op >= group.Crash && s.Op <= group.PutBack:
		p.fault(s.Op, n)
	case s.Op == group.Deliver:
		p.deliver(extract(&p.late, n, peer, anyFrame))
	case s.Op == group.Suspend:
		p.suspend(n, peer)
	case r == nil:
	case s.Op >= group.Append && s.Op <= group.Ask:
		p.exchange(s, n, peer)
	default:
		p.act(s, n, r)
	}
	p.settle()
}

func (p *replay) act(s group.Step, n *testNode, r *Replica) {
	switch s.Op {
	case group.Campaign, group.Caretake:
		p.campaign(n, r, s.Op == group.Caretake)
	case group.Propose:
		p.stallLeader(n)
		_ = r.Propose([]byte("x"))
	case group.Change:
		ch := p.scene.Changes[s.Arg]
		ch.Version, ch.Generation = r.Config().Version, 1
		if ch.Op == member.AddLearner {
			ch.Node = p.nodes[ch.Node-1].id()
			ch.AddedIn, p.holders = p.registered[ch.Node].Boot, append(p.holders, ch.Node)
		}
		p.stallLeader(n)
		_ = r.Change(ch)
	case group.Sync:
		p.resumeWrites(n)
	case group.Hurry:
		p.extras[n].hurried = true
		r.Reconsider()
	case group.GiveUp:
		for _, o := range p.nodes {
			p.resumeWrites(o)
		}
		p.extras[n].hurried = true
		p.run(time.Minute, func() bool { return false })
	case group.Waive:
		p.waived = p.waived || !p.extras[p.nodes[s.Peer]].emptied
		p.silence(p.nodes[s.Peer], n)
		r.Waive(p.nodes[s.Peer].id())
	default:
		p.Fatalf("%v cannot be replayed", s)
	}
}

// silence cuts a node off until a step needs it, since no waiver applies to a node that is heard.
func (p *replay) silence(n, from *testNode) {
	p.cut[n.addr] = true
	p.run(time.Minute, func() bool { return !from.mesh.Heard(n.id()) })
}

func (p *replay) reconnect(n *testNode) {
	if p.cut[n.addr] {
		delete(p.cut, n.addr)
		p.run(3*time.Second, func() bool { return false })
	}
}

func (p *replay) stallWrites(n *testNode) {
	if n.stalled == nil {
		n.stalled = new([]func())
	}
}

// stallLeader leaves what a leader appends unsynced, unless the scene's disks are quick.
func (p *replay) stallLeader(n *testNode) {
	if !p.scene.QuickDisks {
		p.stallWrites(n)
	}
}

func (p *replay) resumeWrites(n *testNode) {
	if stalled := n.stalled; stalled != nil {
		n.stalled = nil
		for _, write := range *stalled {
			write()
		}
	}
}

// campaign fires n's timer. As in the model, any node that has ever been in n's term may
// have granted a pre-vote. If those are too few, the others are really asked.
func (p *replay) campaign(n *testNode, r *Replica, caretaker bool) {
	r.election.forgetLeader()
	if caretaker {
		r.election.standAsCaretaker()
	}
	p.loseSent()
	r.election.campaign()
	p.settle()
	preVoting := func() bool { return r.raft().Status().RaftState == raft.StatePreCandidate }
	if p.scene.Without&group.SyncBeforeStanding != 0 {
		p.stallWrites(n)
	}
	term := r.Term()
	for i, o := range p.nodes {
		if o != n && preVoting() && p.extras[o].reached >= term {
			r.step(raftpb.Message{Type: raftpb.MsgPreVoteResp, From: uint64(i + 1), Term: term + 1})
		}
	}
	for _, o := range slices.Backward(p.nodes) {
		if o != n && preVoting() && o.group() != nil {
			o.group().election.forgetLeader()
			p.deliver(extract(&p.sent, n, o, ofType(raftpb.MsgPreVote)))
			p.deliver(extract(&p.sent, o, n, ofType(raftpb.MsgPreVoteResp)))
		}
	}
	p.settle()
}

// frame is a message between two replicas.
type frame struct {
	from, to *testNode
	msg      []byte
}

type filter func(kind, raftpb.MessageType) bool

func anyFrame(kind, raftpb.MessageType) bool { return true }

func ofType(want raftpb.MessageType) filter {
	return func(k kind, t raftpb.MessageType) bool { return k == kindRaft && t == want }
}

func ofKind(want ...kind) filter {
	return func(k kind, _ raftpb.MessageType) bool { return slices.Contains(want, k) }
}

// extract takes the frames from one node to another out of a list.
func extract(frames *[]frame, from, to *testNode, wanted filter) (found []frame) {
	*frames = slices.DeleteFunc(*frames, func(f frame) bool {
		in := wire.NewReader(f.msg)
		e, _ := readEnvelope(in, f.from.id())
		matches := f.from == from && f.to == to && wanted(e.kind, raftpb.MessageType(in.Byte()))
		if matches {
			found = append(found, f)
		}
		return matches
	})
	return found
}

func (p *replay) deliver(frames []frame) {
	for _, f := range frames {
		f.to.receive(f.from.id(), f.msg)
	}
	p.settle()
}

// loseSent loses what no step has delivered. Requests for votes are sent only once, so they stay.
func (p *replay) loseSent() {
	for from, x := range p.extras {
		for _, to := range p.nodes {
			x.voteRequests = append(x.voteRequests, extract(&p.sent, from, to, ofType(raftpb.MsgVote))...)
		}
	}
	p.sent = nil
}

// exchange has n send one message to peer, and gives it and the reply their fate.
func (p *replay) exchange(s group.Step, n, peer *testNode) {
	p.loseSent()
	requests, isReply := p.send(s, n, peer)
	if s.Fate == group.Late {
		p.late = append(p.late, requests...)
		return
	}
	if s.Op == group.Ask && p.scene.Without&group.SyncBeforeAnswer != 0 {
		p.stallWrites(peer)
	} else {
		p.resumeWrites(peer)
	}
	p.deliver(requests)
	switch replies := extract(&p.sent, peer, n, isReply); {
	case s.Fate == group.ReplyLate:
		p.late = append(p.late, replies...)
	case s.Fate == group.Prompt:
		if s.Op == group.RequestVote {
			p.stallLeader(n) // It may be about to lead.
		}
		p.deliver(replies)
	}
}

// send has n send the message of a step, and says what a reply to it looks like.
func (p *replay) send(s group.Step, n, peer *testNode) (requests []frame, isReply filter) {
	r, to := n.group(), s.Peer.Replica()
	isRequest, isReply := filter(nil), ofKind()
	switch s.Op {
	case group.RequestVote:
		return extract(&p.extras[n].voteRequests, n, peer, anyFrame), ofType(raftpb.MsgVoteResp)
	case group.Append:
		p.sendEntries(r, to, peer, p.base+uint64(s.Arg))
		isRequest, isReply = ofType(raftpb.MsgApp), ofType(raftpb.MsgAppResp)
	case group.Tell:
		p.tell(r, to, peer)
		isRequest = ofKind(kindRaft, kindNotLeader, kindRemoved)
	case group.Ask:
		if r.rejoin.Inquiring() {
			r.rejoin.askOne(member.Member{Replica: to, Node: peer.id()})
		}
		isRequest, isReply = ofKind(kindQuestion), ofKind(kindAnswer)
	}
	p.settle()
	if requests = extract(&p.sent, n, peer, isRequest); len(requests) > 1 {
		requests = requests[:1] // The others are a timer's.
	}
	return requests, isReply
}

// sendEntries sends the append that Raft would, if it had been slow to send those before.
func (p *replay) sendEntries(r *Replica, to ident.Replica, peer *testNode, last uint64) {
	f := r.members.remote(to)
	if r.lead == nil || f == nil {
		return
	}
	if peer.group() == nil {
		p.extras[peer].takesOffers = true
		f.offer = nil
		r.out.makeOffer(f, 0)
		p.settle()
		p.extras[peer].takesOffers = false
		return
	}
	last = min(last, r.LastIndex())
	m := raftpb.Message{Type: raftpb.MsgApp, To: uint64(to), Term: r.Term(), Commit: r.hard.Commit}
	m.Index = max(f.match, p.base, min(peer.group().hard.Commit, last)) // Raft ignores one that begins below its commit index.
	m.LogTerm, _ = r.stream.Term(m.Index)
	if last > m.Index {
		m.Entries, _ = r.stream.ReadEntries(m.Index+1, last+1, 1<<20)
	}
	f.missing, f.pace = false, Behind
	r.out.sendRaft(&m)
}

func (p *replay) tell(r *Replica, to ident.Replica, peer *testNode) {
	e := envelope{kindNotLeader, r.id, r.replica, to, r.Term(), peer.id()}
	switch other := peer.group(); {
	case !r.takesPart() || other == nil:
	case r.Config().Removed(to):
		e.kind = kindRemoved
		r.out.tellRemoved(e)
	case r.lead != nil:
		r.lead.sendCommit(kindRaft, r.members.remote(to))
	case other.takesPart():
		other.raft().RaiseTerm(r.Term()) // as a pre-vote or a refusal would
		other.election.forgetLeader()
		r.out.disclaim(e)
	}
}

func (p *replay) fault(op group.Op, n *testNode) {
	x := p.extras[n]
	if op == group.CopyDisk {
		x.copy = &testNode{disk: n.disk.Clone()}
		return
	}
	p.kill(n)
	n.stalled = nil
	if op != group.Crash {
		clear(p.net.Memory(n.addr))
	}
	switch op {
	case group.Empty:
		x.emptied = true
	case group.Shelve:
		x.standIn = &testNode{addr: n.addr, disk: memdisk.New()}
		p.start(x.standIn)
		p.holders = append(p.holders, x.standIn.id()) // It is to get a copy in the other's place.
	case group.PutBack:
		p.kill(x.standIn)
		p.holders = slices.DeleteFunc(p.holders, func(id ident.Node) bool { return id == x.standIn.id() })
		x.standIn = nil
	case group.Restore, group.RestoreLost:
		p.restoreUnnoticed(n, x.copy)
	case group.Tear:
		p.Fatal("a torn disk cannot be replayed: restore a copy instead")
	}
	if !x.emptied && x.standIn == nil {
		p.start(n)
		p.intercept(n)
	}
	if op == group.RestoreLost {
		n.Distrust(testGroup)
	}
	p.run(time.Second, func() bool {
		return !slices.ContainsFunc(p.nodes, func(o *testNode) bool {
			return !o.down && !n.down && !(n.mesh.Alive(o.id()) && o.mesh.BootOf(n.id()) == n.mesh.Boot() && o.mesh.Alive(n.id()))
		})
	})
}

// restoreUnnoticed puts an old disk back. The peers here are always in touch, and their
// marks would expose it, as in life they may not. So it gets the present one's record.
func (p *replay) restoreUnnoticed(n, old *testNode) {
	l := p.NewLoop()
	defer l.Kill()
	log, err := wal.Open(old.disk, l, wal.Options{SegmentBytes: 64 << 10})
	p.must(err)
	for synced := false; !synced || log.Position() < n.log.Position(); {
		synced = false
		log.PutCounted("trust", n.log.Get("trust"))
		log.Sync(func() { synced = true })
		p.await("its sync", time.Second, func() bool { return synced })
	}
	n.disk = old.disk
}

// String describes each replica: its status and term, and the terms of its entries.
func (p *replay) String() string {
	var all []string
	for i, n := range p.nodes {
		text := fmt.Sprint(group.Node(i), " gone")
		if r := n.group(); r != nil && !n.down {
			var terms []uint64
			for index := p.base + 1; index <= r.LastIndex(); index++ {
				term, _ := r.stream.Term(index)
				terms = append(terms, term)
			}
			text = fmt.Sprintf("%v %v %v %d %v", group.Node(i), r.Status(), strings.TrimPrefix(r.soft.RaftState.String(), "State"), r.Term(), terms)
		}
		all = append(all, text)
	}
	return strings.Join(all, "; ")
}
