package controller

import (
	"cmp"
	"sync"
	"time"

	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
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
	// Statuses take at most one part in statusOneIn of the loop.
	statusOneIn = 5
	// jobsMax bounds the queries that pass over all views at once.
	jobsMax = 2
	// jobPatience is how long a feed waits for an answer, and so a query for its turn. partPatience is the same for a part of a list.
	jobPatience  = 10 * time.Second
	partPatience = 25 * time.Second
)

// answerer serves the nodes' requests.
type answerer struct {
	*term
	vacancies vacancies
	bequests  bequests
	proposer  *proposer
	publisher *publisher
	tracker   *tracker
	declarer  *declarer
	lessor    *lessor
	revoker   *revoker
	matcher   *matcher
	inspector *inspector
	census    *census
	chronicle *chronicle

	lookups, largeGrants, pages lookups
	searches                    searches
	// patterns are those of the wills' authors.
	patterns auth.Cache

	stopLeases *stopLeases

	open        map[requestKey]struct{}
	jobs        int
	awaitingJob []func()
	// awaitingStatus will share the next status, which is not begun before statusDueAt.
	awaitingStatus []asked
	statusDueAt    time.Duration
}

type requestKey struct {
	node ident.Node
	id   uint64
}

// asked is a request in hand.
type asked struct {
	from    *node
	boot    ident.Boot // the run of from that has asked
	request *protocol.Request
	held    *heldReply // nil unless it was read before its barrier
}

// heldReply keeps an answer until a barrier shows that the state was current when the question came.
type heldReply struct {
	msg      []byte
	isProven bool
}

func (q asked) key() requestKey { return requestKey{q.from.ID, q.request.ID} }

func (a *answerer) onRequest(n *node, request *protocol.Request) {
	q := asked{from: n, boot: n.Boot, request: request}
	if _, again := a.open[q.key()]; again || len(a.open) >= openMax {
		return
	}
	a.open[q.key()] = struct{}{}
	switch request.Op {
	case protocol.Do:
		a.do(q)
	case protocol.Census:
		a.answer(q, a.census.exchange(n.ID, request.Usage))
	case protocol.Claim:
		a.answer(q, a.census.grant(n.ID, request.Claim))
	case protocol.LeasePage:
		a.pages.add(func() { a.reply(q, a.lessor.page(n.ID, request)) })
	case protocol.Locate:
		a.lookups.add(func() { a.answer(q, a.tracker.locate(request.Group)) })
	case protocol.LookupFresh:
		read := func() { a.lookups.add(func() { a.read(q) }) }
		a.tracker.whenNameIsKnown(request.Name, func() { a.proposer.barrier(read) })
	case protocol.LookupMany:
		mayDeny := a.tracker.knowsAllNames()
		a.proposer.barrier(func() { a.lookups.add(func() { a.lookUpMany(q, mayDeny) }) })
	case protocol.Queues, protocol.SafeToStop:
		// A refresh has every queue report, which takes the loop of each node, and above all this one's.
		if request.Op == protocol.SafeToStop || !request.Query.Sums && a.state.Queues.Len() < freshQueuesMax {
			a.tracker.refresh()
		}
		a.after(max(0, a.tracker.refreshed+refreshWait-a.loop.Now()), func() { a.proposer.barrier(func() { a.read(q) }) })
	case protocol.RollCall:
		if request.Roll.IsSame(a.state) { // A barrier is an entry, and an idle cluster must write none.
			a.read(q)
		} else {
			a.proposer.barrier(func() { a.read(q) })
		}
	case protocol.Preview:
		a.readBesideBarrier(q)
	case protocol.Lease:
		a.proposer.leasing = true
		a.lessor.expect(n.ID)
		fallthrough
	default:
		a.proposer.barrier(func() { a.read(q) })
	}
}

// readBesideBarrier is for an answer that takes about as long to work out as an entry takes. The state has all that this leader
// has confirmed to anybody, so only another leader could have made it stale, and the barrier rules that out afterwards too.
func (a *answerer) readBesideBarrier(q asked) {
	q.held = new(heldReply)
	a.proposer.barrier(func() {
		if q.held.isProven = true; q.held.msg != nil {
			a.sendReply(q, q.held.msg)
		}
	})
	a.read(q)
}

// read answers a question from a state that is known to be current.
func (a *answerer) read(q asked) {
	switch request := q.request; request.Op {
	case protocol.LookupFresh:
		if record := a.lookUp(request.Name); record != nil {
			a.answer(q, record)
		} else {
			a.refuse(q, a.noQueue(request.Name))
		}
	case protocol.CatchUp:
		a.publisher.flushCluster()
		a.answer(q, true)
	case protocol.CheckSeal:
		record := a.state.Queues.Record(request.Group)
		a.answer(q, record == nil || record.AcceptsSeal(request.Version))
	case protocol.Lease:
		grant := func() { a.reply(q, a.lessor.grant(q.from.ID, request.Name, request.Version)) }
		if a.lessor.isLargeGrant(q.from.ID, request.Name, request.Version) {
			a.largeGrants.add(grant) // To its holder, that is a slow link.
		} else {
			grant()
		}
	case protocol.Status:
		a.askStatus(q)
	case protocol.Queues:
		a.whenInformed(func() {
			a.tracker.whenReadmitted(func() {
				begun := a.inspector.listings.begun
				a.job(q, func() (func() any, *meta.Error) { return a.inspector.listQueues(request.Query, begun) })
			})
		})
	case protocol.Preview:
		drain := meta.Drain{Selection: request.Selection, AllowSharedRacks: request.AllowSharedRacks}
		a.job(q, func() (func() any, *meta.Error) { return a.inspector.preview(drain) })
	case protocol.SafeToStop:
		a.answerStop(q)
	case protocol.Catalog, protocol.Definitions:
		a.job(q, func() (func() any, *meta.Error) {
			definitions := a.state.PackDefinitions(request.Op == protocol.Definitions)
			return func() any { return definitions() }, nil
		})
	case protocol.Routing:
		a.job(q, func() (func() any, *meta.Error) {
			part := a.state.Routing(request.Routing)
			return func() any { return part }, nil
		})
	case protocol.RollCall:
		a.answer(q, request.Roll.Answer(a.state))
	case protocol.Bequeath:
		a.answer(q, a.bequests.keep(a.state, request.Bequest))
	case protocol.Retained:
		a.searches.add(q)
	case protocol.Deleted:
		a.answer(q, a.state.DeletedSpans(request.Groups))
	case protocol.Drains:
		records := a.chronicle.all()
		a.answerOffLoop(q, func() any { return records })
	case protocol.Audit:
		entries := a.state.Audit.All()
		a.answerOffLoop(q, func() any { return entries })
	default:
		a.refuse(q, meta.Errorf(meta.Invalid, "the metadata leader does not know request %d: it runs an older Drover", request.Op))
	}
}

// askStatus gives one status to all who wait for one. While many queues are in trouble, as after a blackout, each takes
// a pass over those. All that had waited for a new leader would otherwise hold its loop until it was voted out.
func (a *answerer) askStatus(q asked) {
	if a.awaitingStatus = append(a.awaitingStatus, q); len(a.awaitingStatus) > 1 {
		return
	}
	if rest := a.statusDueAt - a.loop.Now(); rest > 0 {
		a.after(rest, func() { a.whenInformed(a.answerStatus) })
	} else {
		a.whenInformed(a.answerStatus)
	}
}

func (a *answerer) answerStatus() {
	began, askers := a.loop.Now(), a.awaitingStatus
	build := a.inspector.status()
	a.awaitingStatus, a.statusDueAt = nil, began+statusOneIn*(a.loop.Now()-began)
	shared := sync.OnceValue(func() any { return encodedBody(meta.Encode(build())) })
	for _, q := range askers {
		a.answerOffLoop(q, shared)
	}
}

// whenInformed gives the nodes up to reportsWait to report to a new leader. Until they have, it
// knows of no warning and no count, and would describe any cluster as healthy.
func (a *answerer) whenInformed(answer func()) {
	if a.tracker.roster.isInformed() || a.loop.Now()-a.began > reportsWait {
		a.tracker.whenAllAreKnown(answer)
	} else {
		a.after(refreshWait, func() { a.whenInformed(answer) })
	}
}

func (a *answerer) do(q asked) {
	cmd, err := meta.DecodeCommand(q.request.Command)
	if err != nil || len(q.request.Command) > protocol.CommandBytesMax {
		a.refuse(q, meta.Errorf(meta.Invalid, "the metadata leader cannot read the command: %v", err))
		return
	}
	switch cmd.(type) {
	case meta.Join, meta.SetHealth, meta.Place, meta.Settle, meta.FinishDrain, meta.Rewind, meta.Presume, meta.BeginEra, meta.Overtake, meta.Retain, meta.ApplyPolicies, meta.AdvanceHold, meta.Raise, meta.SetStopLease,
		meta.GroupQueues, meta.UngroupQueues, meta.FreeNames, meta.NoteDrain:
		a.refuse(q, meta.Errorf(meta.Refused, "only the controller may propose %T", cmd))
		return
	}
	complete := func() { a.complete(q, cmd) }
	switch c := cmd.(type) {
	case meta.DeleteQueue:
		c.Late = c.Late || !a.tracker.roster.isInformed() // It may have waited for this leader.
		if q := a.state.Queues.Record(c.Group); q != nil && q.AutoDelete {
			c.Late = c.Late || a.tracker.roster.clientsAreMoving()
		}
		withSeal := func(c meta.DeleteQueue) {
			a.tracker.withSeal(c, a.loop.Now()+sealWait, func(cmd meta.Command) { a.complete(q, cmd) })
		}
		if q.request.WantedAt == nil {
			a.yieldToLeaver(c, withSeal)
		} else if a.judge(q, c) != nil { // The sooner its sender has a moment, the closer that is.
			withSeal(c)
		}
	case meta.DeclareQueue:
		a.tracker.whenNameIsKnown(meta.Name{VHost: c.VHost, Name: c.Name}, func() { a.complete(q, a.state.Typed(c)) })
	case meta.AttachDevice:
		a.tracker.whenNameIsKnown(meta.Name{VHost: c.Client.VHost, Name: c.SessionQueue}, complete)
	case meta.ReserveEra:
		if err := a.tracker.checkRecovery(c); err != nil {
			a.refuse(q, err)
		} else {
			complete()
		}
	case meta.BeginImport, meta.CommitImport, meta.ReleaseHold:
		if err := meta.CheckHolds(a.state.Upgrade.Active); err != nil {
			a.refuse(q, err)
		} else {
			complete()
		}
	case meta.BeginRestore, meta.NoteFills, meta.EndRestore:
		if err := meta.CheckRestores(a.state.Upgrade.Active); err != nil {
			a.refuse(q, err)
		} else {
			complete()
		}
	case meta.RestoreRetained, meta.BringRetained:
		if err := meta.CheckRestoreRetained(a.state.Upgrade.Active); err != nil {
			a.refuse(q, err)
		} else {
			complete()
		}
	case meta.Remove:
		if err := a.tracker.roster.checkRemoval(c.Selection); err != nil {
			a.refuse(q, err)
		} else {
			complete()
		}
	default:
		complete()
	}
}

// judge returns the command to propose, or turns it back and returns nil.
func (a *answerer) judge(q asked, cmd meta.Command) meta.Command {
	if cmd = a.fence.judge(a.state, cmd, q.request); cmd == nil {
		a.reply(q, protocol.Reply{Overtaken: new(a.fence.now())})
	}
	return cmd
}

// complete fills in the policies and the initial members of what a command declares, and proposes it.
func (a *answerer) complete(q asked, cmd meta.Command) {
	origin := meta.Origin{Node: q.from.ID, Boot: q.boot, Seq: q.request.ID, Floor: q.request.Floor}
	ended := a.matcher.births.begin(cmd)
	dropped := func() {
		delete(a.open, q.key())
		ended()
	}
	if a.judge(q, cmd) == nil { // The placer would count a queue that is never made.
		ended()
		return
	}
	submit := func(cmd meta.Command) {
		if cmd = a.judge(q, cmd); cmd == nil {
			ended()
			return
		}
		if err := cmp.Or(a.state.CheckDisk(cmd, a.proposer.fullDisk()), a.checkNamesakes(cmd)); err != nil {
			a.refuse(q, err)
			ended()
			return
		}
		if claim, isClaim := cmd.(meta.ClaimWill); isClaim {
			cmd = a.judgeWill(claim)
		}
		a.fence.pass(a.state, cmd)
		done := func(out meta.Outcome) {
			ended()
			out.Result = a.bequests.handOver(cmd, out.Result)
			a.whenReserved(cmd, func() { a.enforce(q, cmd, out) })
		}
		a.proposer.submit(proposal{meta.Request{Origin: origin, Command: encode(cmd)}, done, a.state.Removals(cmd)})
	}
	a.matcher.withMatch(cmd, dropped, func(cmd meta.Command) { a.declarer.withInitialMembers(cmd, q.from.ID, dropped, submit) })
}

// willPatternsMax is how many permissions of wills' authors the leader keeps compiled, or twice that.
const willPatternsMax = 64

func (a *answerer) judgeWill(c meta.ClaimWill) meta.ClaimWill {
	if a.patterns.Len() >= willPatternsMax {
		a.patterns.Age()
	}
	return a.state.Judged(c, &a.patterns)
}

// enforce goes on to applied once every node knows of any right that a command has taken away, and its exchanges are sure to stay.
func (a *answerer) enforce(q asked, cmd meta.Command, out meta.Outcome) {
	a.revoker.whenKnown(cmd, out, func(unaware []string, unreached *meta.Error) {
		out.Result.Unaware = unaware
		a.whenDelaysFollow(cmd, out, func(unconfirmed *meta.Error) {
			out.Err = cmp.Or(unreached, out.Err, unconfirmed)
			a.applied(q, cmd, out)
		})
	})
}

// applied answers a command once it has taken effect.
func (a *answerer) applied(q asked, cmd meta.Command, out meta.Outcome) {
	if out.Err != nil && !a.mayRepeatDeletion(cmd, out.Err) {
		a.refuse(q, out.Err)
		return
	}
	a.whenInForce(cmd, func(err *meta.Error) {
		if out.Err == nil {
			err = cmp.Or(a.outranked(cmd), err)
		}
		err = cmp.Or(err, out.Err)
		a.lessor.whenHeeded(cmd, out, func() {
			// The asker must see what it did. Its updates go first, on the same link.
			if a.publisher.sentAccess != a.state.Access() || out.Changes.Cluster || len(out.Result.Nodes) > 0 {
				a.publisher.flushCluster()
			}
			if err != nil {
				a.refuse(q, err)
			} else {
				a.answer(q, out.Result)
			}
		})
	})
}

// mayRepeatDeletion reports whether a command has found nothing to delete, perhaps because of an earlier one that is not yet in force.
func (a *answerer) mayRepeatDeletion(cmd meta.Command, err *meta.Error) bool {
	switch c := cmd.(type) {
	case meta.DeletePolicy: // Under a hold that cannot be told, and the answer must not say that anything is saved.
		return err.Kind == meta.NotFound && !a.state.Hold(c.VHost).Active()
	case meta.DeleteVHost:
		return err.Kind == meta.NotFound
	}
	return false
}

func (a *answerer) answer(q asked, body any)        { a.reply(q, protocol.Reply{Body: meta.Encode(body)}) }
func (a *answerer) refuse(q asked, err *meta.Error) { a.reply(q, protocol.Reply{Err: err}) }

func (a *answerer) reply(q asked, reply protocol.Reply) {
	a.sendReply(q, q.encode(reply, a.state.Upgrade.Active))
}

// encode may be called on any goroutine.
func (q asked) encode(reply protocol.Reply, raised version.Number) []byte {
	reply.ID = q.request.ID
	return meta.Encode(protocol.ToFeed{Reply: &reply, Raised: raised})
}

func (a *answerer) sendReply(q asked, msg []byte) {
	if q.held != nil && !q.held.isProven {
		q.held.msg = msg
		return
	}
	delete(a.open, q.key())
	a.sendAnySize(q.from.ID, msg)
}

func (t *term) sendAnySize(to ident.Node, msg []byte) {
	if len(msg) >= bulkBytesMin {
		t.mesh.SendBulk(to, peer.ToFeed, msg)
	} else {
		t.mesh.Send(to, peer.ToFeed, msg)
	}
}

// encodedBody is an answer that meta.Encode has given.
type encodedBody []byte

// answerOffLoop answers with what build gives, which must read only immutable things.
func (a *answerer) answerOffLoop(q asked, build func() any, then ...func()) {
	var msg []byte
	raised := a.state.Upgrade.Active
	a.offLoop(func() {
		built := build()
		body, isEncoded := built.(encodedBody)
		if !isEncoded {
			body = meta.Encode(built)
		}
		msg = q.encode(protocol.Reply{Body: body}, raised)
	}, func() {
		a.sendReply(q, msg)
		for _, f := range then {
			f()
		}
	})
}

// job answers a question that takes a pass over all queues. Prepare gathers the
// input on the loop, and returns the pass.
func (a *answerer) job(q asked, prepare func() (func() any, *meta.Error)) {
	a.startJob(q, prepare, func(build func() any, done func()) { a.answerOffLoop(q, build, done) })
}

// startJob waits for a job's turn, prepares it, and hands its pass to run, which calls done when that has ended.
func (a *answerer) startJob(q asked, prepare func() (func() any, *meta.Error), run func(build func() any, done func())) {
	deadline := a.loop.Now() + jobPatience
	if q.request.Op == protocol.Queues && q.request.Query.Part {
		deadline = a.loop.Now() + partPatience
	}
	a.awaitingJob = append(a.awaitingJob, func() {
		if a.loop.Now() > deadline { // the asker has given up
			delete(a.open, q.key())
		} else if build, err := prepare(); err != nil {
			a.refuse(q, err)
		} else {
			a.jobs++
			run(build, func() {
				a.jobs--
				a.startJobs()
			})
		}
	})
	a.startJobs()
}

func (a *answerer) startJobs() {
	for a.jobs < jobsMax && len(a.awaitingJob) > 0 {
		start := a.awaitingJob[0]
		a.awaitingJob = a.awaitingJob[1:]
		start()
	}
}
