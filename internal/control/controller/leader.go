package controller

import (
	"log/slog"
	"time"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
	"github.com/drover-mq/drover/internal/net/peer"
)

const tickPeriod = 100 * time.Millisecond

// leaderState is the soft state of one term as leader. Each embedded part has a file.
type leaderState struct {
	*Machine
	loop  loop.Loop
	mesh  *peer.Mesh
	log   *slog.Logger
	term  uint64
	began time.Duration
	ended bool

	advanceScheduled bool
	warnings         *health.Monitor // about the whole cluster
	warningsChecked  time.Duration

	proposer
	roster
	lobby
	publisher
	tracker
	planner
	declarer
	lessor
	answerer
}

func newLeaderState(m *Machine) *leaderState {
	c := m.c
	r := &leaderState{Machine: m, loop: c.loop, mesh: c.mesh, log: c.opts.Log, term: m.group.Term(), began: c.loop.Now()}
	r.nodes, r.joining = map[ident.Node]*node{}, map[ident.Node]meta.Node{}
	r.warnings = health.NewMonitor("", r.log)
	r.changedNodes = map[ident.Node]struct{}{}
	r.suspects = map[ident.Group]*track{}
	r.leases, r.open = map[meta.Name]*lease{}, map[requestKey]struct{}{}
	r.planWanted, r.placerStale = true, true
	r.sentVoters, r.sentAccess = m.voters(), m.state.Access()
	if m.state.Leased {
		r.oldLeasesEnd = r.began + leaseHold
	}
	for _, n := range m.state.Nodes() {
		r.nodeChanged(meta.NodeChange{New: n})
	}
	for _, q := range m.state.Records() {
		r.addTrack(q)
	}
	clear(r.changedNodes)
	r.joinedAt = 0
	r.log.Info("leading the metadata", "term", r.term, "nodes", len(r.nodes), "queues", r.tracks.Len()-1)
	r.soon(r.tick)
	return r
}

func (r *leaderState) current() bool { return r.group.Leading() && r.group.Term() == r.term }

func (r *leaderState) end() {
	r.ended = true
	notice := protocol.ToFeed{Pointer: &protocol.Pointer{Term: r.term}}
	for _, record := range r.state.Nodes() {
		if n := r.nodes[record.ID]; n != nil {
			r.watch(n, false)
			if n.subscribed() {
				r.c.send(n.ID, notice)
			}
		}
	}
}

// guard makes f do nothing once the leadership has ended.
func (r *leaderState) guard(f func()) func() {
	return func() {
		if !r.ended {
			f()
		}
	}
}

// soon runs f later in this turn, after runs it once d has passed, and offLoop
// runs it after work, each only if the leadership lasts until then.
func (r *leaderState) soon(f func()) { r.loop.Defer(r.guard(f)) }
func (r *leaderState) after(d time.Duration, f func()) *loop.Timer {
	return r.loop.After(d, r.guard(f))
}
func (r *leaderState) offLoop(work, f func()) { r.loop.Go(work, r.guard(f)) }

// tick costs a pass over the nodes, but never one over the queues.
func (r *leaderState) tick() {
	r.after(tickPeriod, r.tick)
	r.checkNodes()
	r.checkVoters()
	r.checkLeases()
	r.audit()
	if r.loop.Now()-r.warningsChecked >= warningsPeriod {
		r.checkWarnings()
	}
	r.advance()
}

// advance takes the next step towards convergence, if there is one to take.
func (r *leaderState) advance() {
	r.plan()
	r.finishDrains()
	r.noteProgress()
}

func (r *leaderState) advanceSoon() {
	if !r.advanceScheduled {
		r.advanceScheduled = true
		r.soon(func() {
			r.advanceScheduled = false
			r.advance()
		})
	}
}

func (r *leaderState) receive(from ident.Node, msg *protocol.ToController) {
	if msg.Subscribe != nil {
		r.onSubscribe(from, *msg.Subscribe)
		return
	}
	r.onRouteAcks(from, msg.RouteAcks)
	n := r.nodes[from]
	switch {
	case n == nil || !n.subscribed(): // it will be invited
	case msg.Reports != nil:
		r.onReports(n, msg.Reports)
	case msg.Request != nil:
		r.onRequest(n, msg.Request)
	}
}

// applied brings the soft state in line with an entry, whoever proposed it.
func (r *leaderState) applied(nonce uint64, outcomes []meta.Outcome) {
	var touched []ident.Node
	for _, out := range outcomes {
		for _, change := range out.Changes.Nodes {
			r.nodeChanged(change)
			touched = append(touched, change.New.ID)
		}
		for _, change := range out.Changes.Queues {
			r.recordChanged(change)
		}
		for _, change := range out.Changes.Routes {
			r.routeChanged(change)
		}
		if out.Changes.Cluster {
			r.clusterChanged()
		}
	}
	for _, id := range touched {
		r.reassess(r.state.Held(id))
		r.reassess(r.state.Owned(id))
	}
	r.flushNews() // so that a new queue's initialMembers hear of it before its clients do
	r.committed(nonce, outcomes)
	r.advance()
}
