package controller

import (
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
	"github.com/drover-mq/drover/internal/net/peer"
)

const (
	// openMax bounds the requests in hand. More are dropped, and sent again.
	openMax = 1 << 17
	// bulkBytesMin is the size from which a reply keeps out of the heartbeats' way.
	bulkBytesMin = 256 << 10
	// refreshWait is how long a query gives leaders to answer a refresh.
	refreshWait = 100 * time.Millisecond
	// jobsMax bounds the queries that hold a slice of all views at once.
	jobsMax = 2
	// jobPatience is how long a feed waits for an answer, and so a query for its turn.
	jobPatience = 10 * time.Second
)

// answerer serves the nodes' requests.
type answerer struct {
	open               map[requestKey]struct{}
	refreshed, audited time.Duration
	unconfirmedBefore  int // at the last audit
	jobs               int
	awaitingJob        []func()
}

type requestKey struct {
	node ident.Node
	id   uint64
}

// asked is a request in hand.
type asked struct {
	from    *node
	request *protocol.Request
}

func (q asked) key() requestKey { return requestKey{q.from.ID, q.request.ID} }

func (r *leaderState) onRequest(n *node, request *protocol.Request) {
	q := asked{n, request}
	if _, again := r.open[q.key()]; again || len(r.open) >= openMax {
		return
	}
	r.open[q.key()] = struct{}{}
	switch request.Op {
	case protocol.Do:
		r.do(q)
	case protocol.Locate:
		r.answer(q, r.locate(request.Group))
	case protocol.Queues, protocol.Preview, protocol.SafeToStop:
		r.refresh()
		r.after(max(0, r.refreshed+refreshWait-r.loop.Now()), func() { r.barrier(func() { r.read(q) }) })
	default:
		r.leasing = r.leasing || request.Op == protocol.Lease
		r.barrier(func() { r.read(q) })
	}
}

// read answers a question from a state that is known to be current.
func (r *leaderState) read(q asked) {
	switch request := q.request; request.Op {
	case protocol.LookupFresh:
		if record := r.state.Lookup(request.Name); record != nil {
			r.answer(q, record)
		} else {
			r.refuse(q, meta.NoQueue(request.Name))
		}
	case protocol.Lease:
		r.grant(q)
	case protocol.Status:
		r.answerOffLoop(q, r.status())
	case protocol.Queues:
		r.job(q, func() (func() any, *meta.Error) { return r.listQueues(request.Query) })
	case protocol.Preview:
		r.job(q, func() (func() any, *meta.Error) { return r.preview(request.Selection) })
	case protocol.SafeToStop:
		r.job(q, func() (func() any, *meta.Error) { return r.safeToStop(request.Selection) })
	case protocol.Catalog, protocol.Definitions:
		r.job(q, func() (func() any, *meta.Error) {
			d := r.state.Definitions(request.Op == protocol.Definitions)
			return func() any { return d }, nil
		})
	case protocol.Audit:
		r.answer(q, r.state.Audit())
	default:
		r.refuse(q, meta.Errorf(meta.Invalid, "the metadata leader does not know request %d: it runs an older Drover", request.Op))
	}
}

func (r *leaderState) do(q asked) {
	cmd, err := meta.DecodeCommand(q.request.Command)
	if err != nil || len(q.request.Command) > protocol.CommandBytesMax {
		r.refuse(q, meta.Errorf(meta.Invalid, "the metadata leader cannot read the command: %v", err))
		return
	}
	switch cmd.(type) {
	case meta.Join, meta.SetHealth, meta.Place, meta.Settle, meta.FinishDrain, meta.Rewind:
		r.refuse(q, meta.Errorf(meta.Refused, "only the controller may propose %T", cmd))
		return
	}
	origin := meta.Origin{Node: q.from.ID, Boot: q.from.Boot, Seq: q.request.ID, Floor: q.request.Floor}
	r.withInitialMembers(cmd, q.from.ID, func() { delete(r.open, q.key()) }, func(cmd meta.Command) {
		r.submit(proposal{meta.Request{Origin: origin, Command: encode(cmd)}, func(out meta.Outcome) {
			if out.Err != nil {
				r.refuse(q, out.Err)
				return
			}
			r.whenKnown(rerouted(cmd, out), func() {
				// The asker must see what it did. Its updates go first, on the same link.
				if r.sentAccess != r.state.Access() || out.Changes.Cluster || len(out.Result.Nodes) > 0 {
					r.flushCluster()
				}
				r.answer(q, out.Result)
			})
		}})
	})
}

func (r *leaderState) answer(q asked, body any)        { r.reply(q, protocol.Reply{Body: meta.Encode(body)}) }
func (r *leaderState) refuse(q asked, err *meta.Error) { r.reply(q, protocol.Reply{Err: err}) }

func (r *leaderState) reply(q asked, reply protocol.Reply) {
	reply.ID = q.request.ID
	r.sendReply(q, meta.Encode(protocol.ToFeed{Reply: &reply}))
}

func (r *leaderState) sendReply(q asked, msg []byte) {
	delete(r.open, q.key())
	if len(msg) >= bulkBytesMin {
		r.mesh.SendBulk(q.from.ID, peer.ToFeed, msg)
	} else {
		r.mesh.Send(q.from.ID, peer.ToFeed, msg)
	}
}

// answerOffLoop answers with what build gives, which must read only immutable things.
func (r *leaderState) answerOffLoop(q asked, build func() any, then ...func()) {
	var msg []byte
	r.offLoop(func() {
		msg = meta.Encode(protocol.ToFeed{Reply: &protocol.Reply{ID: q.request.ID, Body: meta.Encode(build())}})
	}, func() {
		r.sendReply(q, msg)
		for _, f := range then {
			f()
		}
	})
}

// job answers a question that takes a pass over all queues. Prepare gathers the
// input on the loop, and returns the pass.
func (r *leaderState) job(q asked, prepare func() (func() any, *meta.Error)) {
	deadline := r.loop.Now() + jobPatience
	r.awaitingJob = append(r.awaitingJob, func() {
		if r.loop.Now() > deadline { // the asker has given up
			delete(r.open, q.key())
		} else if build, err := prepare(); err != nil {
			r.refuse(q, err)
		} else {
			r.jobs++
			r.answerOffLoop(q, build, func() { r.jobs-- }, r.startJobs)
		}
	})
	r.startJobs()
}

func (r *leaderState) startJobs() {
	for r.jobs < jobsMax && len(r.awaitingJob) > 0 {
		start := r.awaitingJob[0]
		r.awaitingJob = r.awaitingJob[1:]
		start()
	}
}
