package feed

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/base/fair"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/latency"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
	"github.com/drover-mq/drover/internal/net/peer"
)

const (
	// callTimeout spans an election, and the lease that a new leader waits out.
	callTimeout = 10 * time.Second
	// A command, a lookup or a list waits up to overtimeMax longer while the metadata is slow and not gone:
	// that is, unless it has had no leader for leaderlessMax. The API gives up after 30 s.
	overtimeMax   = 15 * time.Second
	leaderlessMax = 5 * time.Second

	resendPeriod = 2 * time.Second
	crowdedPause = 6 * time.Second
	sweepPeriod  = 250 * time.Millisecond
	// censusTimeout is short because a client may be waiting to connect.
	censusTimeout = time.Second
	// At most about sentMax requests are with the leader at once, shared fairly among vhosts. Others wait here, or fail if there are
	// callsMax in all. A large cluster divides clusterSentMax, which the leader answers in about a second, down to sentMin for each node.
	sentMax        = 1024
	sentMin        = 64
	clusterSentMax = 1 << 15
	callsMax       = 1 << 17
	// Beyond promptCallsMax unanswered requests, the next wait for a reply and leave together,
	// as in Nagle's algorithm. So a node's clients cost the leader few packets, however many they are.
	promptCallsMax = 4
	// inlineBytesMax is the size from which a reply is decoded off the loop.
	inlineBytesMax = 64 << 10
)

// calls are the requests that have no answer yet.
type calls struct {
	pending    meta.Ordered[uint64, call]
	sent       *fair.Account
	declares   declares
	lastID     uint64
	floor      uint64 // no ID below it is pending
	sweepTimer *loop.Timer
	// hopeUntil is leaderlessMax after a sweep last found a leader in reach.
	hopeUntil time.Duration
	// lookedUpAt is when a lookup was last answered. While that goes on, the others are only waiting in line.
	lookedUpAt time.Duration
	// moment is the last that a leader has named. It had passed by momentHeardAt.
	moment        protocol.Moment
	momentHeardAt time.Duration
}

// fitWindow follows a change of the cluster's size.
func (cs *calls) fitWindow(nodes int) {
	most := min(max(clusterSentMax/max(nodes, 1), sentMin), sentMax)
	cs.sent.SetLimit(int64(most / 2)) // One vhost may take twice the limit.
	cs.declares.fit(nodes, most)
}

// hasRoom reports whether a request on behalf of no vhost would be sent at once.
func hasRoom(sent *fair.Account) bool {
	h := sent.Holder("")
	defer h.Reset()
	return h.Take(1)
}

type call struct {
	request            protocol.Request
	resendAt, deadline time.Duration
	turn               fair.Holder // its place in calls.sent
	// refusal is why the last attempt was certainly not applied.
	refusal *meta.Error
	// wanted, unless it is nil, is asked before each attempt. Its error ends the call, but see meta.Unwatched.
	wanted func() error
	// overdueAt is when the first attempt should have had its answer.
	overdueAt time.Duration
	done      func(body []byte, err error)
	// isDeclare says that its turn is in calls.declares. It got that at turnAt.
	isDeclare bool
	turnAt    time.Duration
}

func (k *call) isLookup() bool {
	return k.request.Op == protocol.LookupFresh || k.request.Op == protocol.LookupMany
}

// ask sends a request until it is answered or has expired, which takes at least timeout.
func ask[T any](c *Client, r protocol.Request, timeout time.Duration, done func(*T, error)) {
	askFor(c, r.Name.VHost, r, timeout, nil, done)
}

// askFor is ask on behalf of a vhost, or of none for "". It returns nil if it has refused the request.
func askFor[T any](c *Client, vhost string, r protocol.Request, timeout time.Duration, wanted func() error, done func(*T, error)) *call {
	return askInTurn(c, &call{request: r, deadline: c.loop.Now() + timeout, turn: c.sent.Holder(vhost), wanted: wanted}, done)
}

// askInTurn is askFor for a call that has its holder.
func askInTurn[T any](c *Client, k *call, done func(*T, error)) *call {
	r, began, weight := &k.request, c.loop.Now(), int64(1+len(k.request.Names)/namesPerPlace)
	k.turnAt = began
	if !k.turn.Take(weight) {
		if c.pending.Len() >= callsMax {
			done(nil, meta.Errorf(meta.Unavailable, "too many requests are waiting for the metadata (%w)", health.MetadataRequests))
			return nil
		}
		k.turn.Wait(weight, func() {
			if k.turnAt = c.loop.Now(); !c.expired(k, k.turnAt) { // Otherwise each call that a sweep ends would send the next, past any window.
				c.sendCall(k)
			}
		})
	}
	k.done = func(body []byte, err error) {
		k.turn.Reset()
		if k.isLookup() || r.Op == protocol.Lease || r.Op == protocol.Locate {
			c.opts.Latency.Observe(latency.Metadata, c.loop.Now()-began)
		}
		if err != nil {
			done(nil, err)
		} else {
			decodeReply(c.loop, body, done)
		}
	}
	c.enlist(k)
	c.sendCall(k)
	return k
}

func decodeReply[T any](l loop.Loop, body []byte, done func(*T, error)) {
	answer := new(T)
	var err error
	decode := func() {
		if bad := meta.Decode(body, answer); bad != nil {
			answer, err = nil, meta.Errorf(meta.Unavailable, "cannot read the metadata leader's answer: %v", bad)
		}
	}
	if len(body) > inlineBytesMax {
		l.Go(decode, func() { done(answer, err) })
		return
	}
	decode()
	done(answer, err)
}

func (c *Client) enlist(k *call) {
	c.lastID++
	k.request.ID = c.lastID
	c.pending.Put(c.lastID, k)
	if !c.sweepTimer.Pending() {
		c.sweepTimer = c.loop.After(sweepPeriod, c.sweep)
	}
}

func (c *Client) sendCall(k *call) {
	if k.turn.Waiting() {
		return
	}
	now := c.loop.Now()
	dueAt := now + c.mesh.WideStrain().Stretch(resendPeriod) + c.mesh.Slack(c.leader)
	if k.overdueAt = cmp.Or(k.overdueAt, dueAt); !c.subscribed() {
		return
	}
	if k.wanted != nil {
		wantedAt, err := k.wantedAt(now)
		if err != nil {
			c.pending.Delete(k.request.ID)
			k.done(nil, err)
			return
		}
		if c.Cluster().Upgrade.Active >= version.Fourth {
			k.request.WantedAt = new(c.moment.Before(c.momentHeardAt - wantedAt))
		}
	}
	for c.floor < k.request.ID && c.pending.Get(c.floor) == nil {
		c.floor++
	}
	if k.request.Floor, k.resendAt = c.floor, dueAt; k.isLookup() && c.pending.Len() > promptCallsMax {
		k.resendAt += crowdedPause // It is far likelier to wait in a crowd than to be lost, and repeats would slow the leader further.
	}
	msg := protocol.ToController{Request: &k.request}
	if c.pending.Len() <= promptCallsMax {
		c.send(c.leader, msg)
	} else {
		c.mesh.SendUnhurried(c.leader, peer.ToController, meta.Encode(msg))
	}
}

// wantedAt returns the last time at which the call's client is known to have wanted it, or why it is not to be sent.
func (k *call) wantedAt(now time.Duration) (time.Duration, error) {
	err := k.wanted()
	u, isUnwatched := err.(meta.Unwatched)
	switch {
	case !isUnwatched:
		return now, err
	case u.MustApply, now < k.overdueAt && k.request.TurnedBack < protocol.TurnsBackMax:
		return u.SentAt, nil
	}
	return 0, meta.ErrWithdrawn
}

func (c *Client) resendAll() {
	for _, k := range c.pending.Values() {
		c.sendCall(k)
	}
}

func (c *Client) sweep() {
	now := c.loop.Now()
	if c.hasLeaderInReach() && !c.leadsAlone() {
		c.hopeUntil = now + leaderlessMax
	}
	for _, k := range c.pending.Values() {
		if k.isDeclare && k.turn.Waiting() && c.declares.areAnswered(now) {
			k.deadline = now + callTimeout // It is only waiting in line.
		}
		if c.expired(k, now) {
			c.pending.Delete(k.request.ID)
			k.done(nil, c.unavailable(k))
		} else if now >= k.resendAt {
			c.sendCall(k)
		}
	}
	if c.pending.Len() > 0 && !c.sweepTimer.Pending() {
		c.sweepTimer = c.loop.After(sweepPeriod, c.sweep)
	}
}

// hasLeaderInReach is false without a majority: a leader that loses it says so, and is then no longer ours.
func (c *Client) hasLeaderInReach() bool {
	return c.leader != 0 && c.mesh.Heard(c.leader) && c.complaint == ""
}

// leadsAlone reports whether this node takes itself for the leader, although most voters are down to it.
func (c *Client) leadsAlone() bool {
	if c.leader != c.mesh.Self() || c.Cluster() == nil {
		return false
	}
	voters := c.Cluster().Voters
	return 2*len(slices.DeleteFunc(slices.Clone(voters), c.mesh.Alive)) >= len(voters)
}

func hasADownNode(cl *meta.Cluster) bool {
	return cl != nil && slices.ContainsFunc(cl.Nodes, func(n meta.Node) bool { return n.Down && !n.Departing() })
}

// expired is more patient where an error would leave its sender in doubt, cost an AMQP client its connection, or waste the parts of a list.
func (c *Client) expired(k *call, now time.Duration) bool {
	op := k.request.Op
	isPatient := op == protocol.Do || op == protocol.Queues && k.request.Query.Part || k.isLookup() && now-c.lookedUpAt < callTimeout
	if isPatient && k.refusal == nil && now < c.hopeUntil {
		return now >= k.deadline+overtimeMax
	}
	return now >= k.deadline
}

func (c *Client) unavailable(k *call) *meta.Error {
	switch {
	case k.refusal != nil:
		return k.refusal
	case c.complaint != "":
		return meta.Errorf(meta.Unavailable, "this node cannot join the cluster: %s", c.complaint)
	case !c.Known():
		return meta.Errorf(meta.Unavailable, "this node has not found a cluster: run `drover init` once, and check --join and the secret")
	}
	if k.request.Op == protocol.Do && c.hasLeaderInReach() && hasADownNode(c.Cluster()) {
		return meta.Errorf(meta.Unavailable, "the metadata has a leader, but the change did not finish in time. Some nodes are down, and a new queue waits until most of its nodes answer: see `drover status`")
	}
	if c.hasLeaderInReach() && c.leader != c.mesh.Self() { // A leader that is cut off can reach itself.
		return meta.Errorf(meta.Unavailable, "the metadata has a leader, but it did not answer in time. It may only be busy, so try again")
	}
	var names []string
	if cl := c.Cluster(); cl != nil {
		for _, n := range cl.Voters {
			names = append(names, cl.NodeName(n))
		}
	}
	return meta.Errorf(meta.Unavailable, "the metadata did not answer in time: check that a majority of its voters (%s) are running and that this node can reach them", strings.Join(names, ", "))
}

// onReply ignores a reply that follows a gap in the feed, so that a caller sees
// the effect of its own command. The request is then sent again.
func (c *Client) onReply(from ident.Node, r *protocol.Reply) {
	k := c.pending.Get(r.ID)
	if k == nil || from != c.leader || !c.subscribed() {
		return
	}
	defer c.mesh.Hurry(from)
	if r.Overtaken != nil {
		c.moment, c.momentHeardAt = *r.Overtaken, c.loop.Now()
		k.request.TurnedBack++
		c.sendCall(k)
		return
	}
	if c.pending.Delete(r.ID); k.isLookup() {
		c.lookedUpAt = c.loop.Now()
	}
	if r.Err != nil && r.Err.Kind == meta.Unavailable {
		// The refusal is remembered under the old ID, so the next try needs a new one.
		k.refusal, k.resendAt = r.Err, 0
		c.enlist(k)
		return
	}
	if now := c.loop.Now(); k.isDeclare {
		defer c.declares.answered(now, now-k.turnAt) // Last, since it may send others.
	}
	if r.Err != nil {
		k.done(nil, r.Err)
	} else {
		k.done(r.Body, nil)
	}
}

// Do applies a command at most once, retrying across changes of leader. After
// an error of kind meta.Unavailable it may or may not have been applied. A
// change of nodes or users is in Cluster by the time done is called.
func (c *Client) Do(cmd meta.Command, done func(meta.Result, error)) { c.DoIf(cmd, nil, done) }

// DoIf is Do for a command that is not sent, or sent again, once wanted returns an error. It may have been applied by then,
// or may be later, but not after a later command for one of its meta.Subjects, or one that removes what it meta.Adds.
// A node that was out of touch has the current Cluster before it sends anything, so wanted can check rights against that.
func (c *Client) DoIf(cmd meta.Command, wanted func() error, done func(meta.Result, error)) {
	switch cmd := cmd.(type) {
	case meta.Import:
		(&importCall{c: c, parts: cmd.Split(), wanted: wanted, done: done}).advance()
	case meta.DeleteQueue:
		c.Forget(cmd.Group)
		c.do(cmd, wanted, done)
	default:
		c.do(cmd, wanted, done)
	}
}

func (c *Client) do(cmd meta.Command, wanted func() error, done func(meta.Result, error)) {
	b, err := meta.EncodeCommand(cmd)
	if err != nil {
		done(meta.Result{}, meta.Errorf(meta.Invalid, "%v", err))
		return
	}
	c.doEncoded(cmd, b, wanted, done)
}

func (c *Client) doEncoded(cmd meta.Command, b []byte, wanted func() error, done func(meta.Result, error)) {
	if len(b) > protocol.CommandBytesMax {
		done(meta.Result{}, meta.Errorf(meta.Invalid, "the request is larger than %d bytes (%w)", protocol.CommandBytesMax, health.RequestBytes))
		return
	}
	k, account := &call{request: protocol.Request{Op: protocol.Do, Command: b}, deadline: c.loop.Now() + callTimeout, wanted: wanted}, c.sent
	if _, k.isDeclare = cmd.(meta.DeclareQueue); k.isDeclare {
		account = c.declares.account(c.loop.Now())
	}
	k.turn = account.Holder(onBehalfOf(cmd))
	askInTurn(c, k, func(r *meta.Result, err error) {
		if err != nil {
			done(meta.Result{}, err)
			return
		}
		if r.Queue != nil {
			c.remember(r.Queue)
		}
		done(*r, nil)
	})
}

// onBehalfOf names the vhost whose clients can cause any number of such commands.
func onBehalfOf(cmd meta.Command) (vhost string) {
	switch c := cmd.(type) {
	case meta.DeclareQueue:
		return c.VHost
	case meta.DeclareExchange:
		return c.Exchange.VHost
	case meta.DeleteExchange:
		return c.VHost
	case meta.Bind:
		return c.Binding.VHost
	case meta.Unbind:
		return c.Binding.VHost
	case meta.DeleteQueue, meta.ExpectSeal, meta.Forestall:
		return "\x00deletions" // It names no vhost, and must not hold up operators.
	case meta.AttachDevice:
		return c.Client.VHost
	case meta.PutRetained:
		return c.VHost
	case meta.DetachDevice, meta.ClaimWill, meta.DisarmWill:
		return "\x00devices"
	case meta.RenewDeclarer:
		return "\x00declarers"
	}
	return ""
}
