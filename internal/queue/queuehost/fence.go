package queuehost

import (
	"cmp"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session/protocol"
	"github.com/drover-mq/drover/internal/queue/session/sweep"
)

// fenceAfter is how long a gateway must seem dead before it loses its
// consumers, when no new consumer is waiting on it. A false fence is safe, but
// costs flagged repeats.
const fenceAfter = 5 * time.Second

// A fence does not say that a gateway's clients have left, so a queue awaits their consumers
// (queue.Session.Awaited), and is not deleted as unused meanwhile. It stops once the gateway has
// restarted, or once no client can still be connected. Thousands of queues may await one dead
// node, so they send it nothing until the mesh says that it is back.
const (
	// awaitRefusing is for a gateway that refuses connections. If that is only a firewall's doing, it has let its clients go by then.
	// It is also for one that has been replaced, which serves no client even if it still runs.
	awaitRefusing = 30 * time.Second
	// awaitSilent is for any other. It is well beyond the two minutes after which clients give up on a frozen node.
	awaitSilent = 5 * time.Minute
)

// fate is the part of a link that decides whether its gateway lives.
type fate struct {
	watched bool
	retired bool
	// fenced is the session's Fences once the last fence proposed has applied.
	fenced uint64

	// forgotten says that the gateway no longer has the session.
	forgotten bool
	// awaitedSince is when this leader first saw awaited consumers, or zero. dismissed says that it has given up on them.
	awaitedSince time.Duration
	dismissed    bool

	// probed and answered are readings of Host.probes.
	probed, answered uint64
	// vouched is the last command that any answer has vouched for.
	vouched uint64
	// unheededSince is when the gateway was first probed since it last showed that it hears this leader, or zero.
	unheededSince time.Duration
	// heard is the last command whose result it has said that it has.
	heard uint64

	// held are commands behind the barrier, until the other gateways have
	// answered a probe of at least heldFor.
	held    []queue.Op
	heldFor uint64
	// returning says that some of held give messages back, and have yet to.
	returning bool
}

// busy reports whether, once all that is proposed has applied, the session may
// have consumers or unsettled messages.
func (l *leader) busy(k *link) bool {
	s := l.session(k.gateway, k.epoch)
	return k.fenced <= s.Fences && (s.Busy() || k.joined > s.Applied)
}

func (l *leader) watch(k *link, on bool) {
	switch {
	case on && !k.watched:
		l.host.mesh.WatchLoosely(k.gateway)
	case !on && k.watched:
		l.host.mesh.UnwatchLoosely(k.gateway)
	}
	k.watched = on
}

// retire ends a link whose gateway has started a new session.
func (l *leader) retire(k *link) {
	k.retired = true
	k.reads.Reset()
	l.watch(k, false)
	l.takeHeld(k)
}

func (l *leader) probe(k *link) {
	l.host.mesh.Doubt(k.gateway)
	l.host.probes++
	k.probed, k.owed = l.host.probes, true
	k.unheededSince = cmp.Or(k.unheededSince, l.now())
	l.mark(k)
}

// noteHearing looks in a request for a sign that its gateway hears this leader. One whose port is blocked
// goes on sending, and can never answer a probe, so to speak is not enough to be spared.
func (l *leader) noteHearing(k *link, req *protocol.Request) {
	switch {
	case req.Answer > k.answered || req.Seen > k.seen || req.Heard > k.heard:
		k.unheededSince, k.heard = 0, max(k.heard, req.Heard)
	case k.watched && k.unheededSince == 0 && !l.host.mesh.Alive(k.gateway):
		l.probe(k)
	}
}

// silence is how long the gateway has either said nothing, or shown no sign of a probe.
func (l *leader) silence(k *link) time.Duration {
	return l.now() - min(k.heardAt, cmp.Or(k.unheededSince, k.heardAt))
}

func (l *leader) fence(k *link) {
	k.fenced = l.session(k.gateway, k.epoch).Fences + 1
	l.add(queue.Op{Kind: queue.Fence, Gateway: k.gateway, Epoch: k.epoch}, true)
	l.host.options.Log.Debug("fencing a gateway", "group", l.id, "gateway", k.gateway)
}

// unknown takes a gateway's word that it has no such session.
func (l *leader) unknown(gateway ident.Node, epoch queue.Epoch) {
	k := l.find(gateway)
	if k == nil || k.epoch != epoch {
		return
	}
	if k.forgotten = true; l.busy(k) {
		l.fence(k)
	}
	l.mark(k)
}

func (l *leader) peerChanged(k *link, change sweep.Change) {
	if change.MayHaveLost && l.busy(k) {
		l.probe(k) // Its answer shows what was lost.
	} else if k.watched {
		l.mark(k)
	}
}

// judge fences a gateway that is dead, and sets the timer if one is in doubt.
func (l *leader) judge(k *link, s *queue.Session) {
	mesh, busy := l.host.mesh, l.busy(k)
	l.watch(k, busy || len(k.held) > 0 || len(s.Awaited) > 0)
	l.judgeAwaited(k, s)
	switch {
	case !busy && len(k.held) > 0:
		l.wakeBy(l.now() + retryAfter) // Its probe may be lost, or it may be dead.
	case !busy:
	case mesh.BootOf(k.gateway) > k.epoch.Boot:
		l.fence(k)
	case !mesh.Alive(k.gateway):
		// A gateway whose disk has stalled is not alive, yet may serve well.
		if min(mesh.Since(k.gateway), l.silence(k)) >= fenceAfter {
			l.fence(k)
		} else {
			l.wakeBy(l.now() + retryAfter/4)
		}
	case k.unsure(s):
		l.wakeBy(k.sentAt + retryAfter)
	}
}

// judgeAwaited dismisses the consumers that cannot come back.
func (l *leader) judgeAwaited(k *link, s *queue.Session) {
	if len(s.Awaited) == 0 {
		k.awaitedSince, k.dismissed = 0, false
		return
	}
	mesh := l.host.mesh
	k.awaitedSince = cmp.Or(k.awaitedSince, l.now())
	waited := l.now() - k.awaitedSince
	ended := k.forgotten || mesh.BootOf(k.gateway) > k.epoch.Boot
	replaced := l.host.options.Replaced != nil && l.host.options.Replaced(k.gateway)
	switch {
	case k.dismissed:
	case ended || waited >= awaitSilent || waited >= awaitRefusing && (mesh.Refuses(k.gateway) || replaced):
		k.dismissed = true
		l.add(queue.Op{Kind: queue.Dismiss, Gateway: k.gateway, Epoch: k.epoch}, true)
	case mesh.Alive(k.gateway):
		l.wakeBy(l.now() + retryAfter)
	default:
		l.wakeBy(l.now() + awaitRefusing - waited%awaitRefusing)
	}
}

// mayHaveDeserted reports whether the queue is auto-delete, and k's consumers may have left it unnoticed. A declare must then be logged.
func (l *leader) mayHaveDeserted(k *link) bool {
	settings, _, _ := l.state().Settings()
	s := l.session(k.gateway, k.epoch)
	return settings.AutoDelete && (len(s.Awaited) > 0 || s.Busy() && l.down(k))
}

// fenceDeserters precedes a declare, which saves an auto-delete queue only from consumers that have been fenced.
func (l *leader) fenceDeserters(declarer *link) {
	for _, k := range l.links {
		if k != declarer && l.busy(k) && l.down(k) && l.mayHaveDeserted(k) {
			l.fence(k)
		}
	}
}

// unsure reports whether the gateway may have missed something, with nothing
// to follow that would show it.
func (k *link) unsure(s *queue.Session) bool {
	return !k.synced || k.paused || k.seen < k.sent || k.answered < k.probed || len(s.TimedOut)+len(s.Awaited) > 0
}

func (l *leader) tickLink(k *link, now time.Duration) {
	l.tickBodies(&k.bodies, now)
	if l.awaitsRoom(k) {
		l.mark(k)
	}
	if !k.watched {
		return
	}
	onlyAwaited := !l.busy(k) && len(k.held) == 0
	worthAsking := !onlyAwaited || l.host.mesh.Alive(k.gateway)
	if worthAsking && now >= k.sentAt+retryAfter && k.unsure(l.session(k.gateway, k.epoch)) {
		l.probe(k)
	}
	l.mark(k)
}

// needsBarrier reports whether a command would go wrong if a dead gateway's consumers
// and messages were still counted as in use. A delete without conditions would not. To fence for it would make those messages ready, and drop them.
func needsBarrier(c *queue.Command) bool {
	return c.Verb == queue.Consume || c.Verb == queue.Get || c.Verb == queue.Claim && c.Options&queue.Closes == 0
}

// hold puts commands behind the barrier.
//
// A client whose gateway has died can reconnect elsewhere before the queue
// knows. Its new consumer would then get later messages before the ones that
// it never acked. So it waits until each other gateway that may hold messages
// has been fenced, or has shown that it lives and sent what it had to give back.
func (l *leader) hold(k *link, op queue.Op, b batch) {
	if len(k.held) == 0 {
		l.barrier = append(l.barrier, k)
	}
	k.returning = k.returning || b.returns
	if b.joins {
		k.heldFor = l.host.probes + 1
	}
	k.held = append(k.held, op)
	l.waitingBytes += op.Size()
}

func (l *leader) takeHeld(k *link) []queue.Op {
	held := k.held
	k.held, k.returning = nil, false
	l.barrier = slices.DeleteFunc(l.barrier, func(o *link) bool { return o == k })
	for i := range held {
		l.waitingBytes -= held[i].Size()
	}
	return held
}

func (l *leader) openGate() {
	for len(l.barrier) > 0 {
		k := l.barrier[0]
		if l.inDoubt(k) && (l.down(k) || l.host.mesh.BootOf(k.gateway) > k.epoch.Boot) {
			l.turnAway(k)
			continue
		}
		if !l.cleared(k) {
			return
		}
		for _, behind := range l.barrier[1:] {
			l.letReturnsPass(behind)
		}
		for _, op := range skipAbandoned(l.takeHeld(k)) {
			l.add(op, true)
		}
		k.joined, k.fenced = k.accepted, 0
		l.mark(k)
	}
}

// inDoubt reports whether k has yet to show that it lives. A gateway's last
// Consume can arrive after its client has subscribed again elsewhere, and would
// then take a share of the messages with it.
func (l *leader) inDoubt(k *link) bool {
	return k.answered < k.heldFor && slices.ContainsFunc(l.links, func(o *link) bool { return o != k && l.busy(o) })
}

// turnAway forgets the commands that k has at the barrier. If it lives, it resends them.
func (l *leader) turnAway(k *link) {
	k.accepted = l.takeHeld(k)[0].First - 1
	if l.busy(k) {
		l.fence(k) // Its answers vouched for those commands.
	}
	l.mark(k)
}

// letReturnsPass gives back now what k's held commands will give back. Its
// answer to a probe vouched for them, so those ahead of it count on that.
func (l *leader) letReturnsPass(k *link) {
	if !k.returning {
		return
	}
	k.returning = false
	var commands []byte
	throttled, s := k.throttledAtBarrier(), l.session(k.gateway, k.epoch)
	for c := range k.heldCommands {
		if !settles(c.Verb) {
			c = queue.Command{Verb: queue.Skip}
		} else if c.Verb == queue.Settle && (c.Outcome == queue.Ack || c.Outcome == queue.Reject || c.Outcome == queue.SetAside) {
			c.Data = s.WithoutDeliveriesTo(throttled, c.Data)
		}
		commands = c.Append(commands)
	}
	l.add(queue.Op{Kind: queue.GiveBack, Gateway: k.gateway, Epoch: k.epoch, First: k.held[0].First, Commands: commands}, true)
}

func (k *link) heldCommands(yield func(queue.Command) bool) {
	var c queue.Command
	for _, op := range k.held {
		for r := wire.NewReader(op.Commands); r.Len() > 0; { // scan has checked them
			if c.Read(r); !yield(c) {
				return
			}
		}
	}
}

// throttledAtBarrier returns the consumers whose prefetch a held command changes, and that none releases. Their acks must keep
// their turn: the change may end a loan, and without it the same room would be given twice.
func (k *link) throttledAtBarrier() map[uint64]bool {
	throttled := map[uint64]bool{}
	for c := range k.heldCommands {
		if c.Verb == queue.Throttle || c.Verb == queue.Release {
			throttled[c.Consumer] = c.Verb == queue.Throttle
		}
	}
	return throttled
}

// skipAbandoned leaves out each Consume or Get that a later command of ops ends. Its
// client has gone, perhaps to another node, and until that command applied it would
// take turns from the consumer there, which would then get those messages late.
// A consumer that a later command pauses starts paused, since its client may have gone too.
func skipAbandoned(ops []queue.Op) []queue.Op {
	ended, paused := map[uint64]bool{}, map[uint64]bool{}
	var c queue.Command
	for _, op := range ops {
		for r := wire.NewReader(op.Commands); r.Len() > 0; { // scan has checked them
			if c.Read(r); c.Verb == queue.Cancel || c.Verb == queue.Release {
				ended[c.Consumer] = true
			} else if c.Verb == queue.Withhold || c.Verb == queue.Throttle && c.N == queue.Paused {
				paused[c.Consumer] = true
			}
		}
	}
	for i := 0; i < len(ops) && len(ended)+len(paused) > 0; i++ {
		var commands []byte
		for r := wire.NewReader(ops[i].Commands); r.Len() > 0; commands = c.Append(commands) {
			if c.Read(r); (c.Verb == queue.Consume || c.Verb == queue.Get) && ended[c.Consumer] {
				c = queue.Command{Verb: queue.Skip}
			} else if c.Verb == queue.Consume && paused[c.Consumer] {
				c.N = queue.Paused
			}
		}
		ops[i].Commands = commands
	}
	return ops
}

// settles includes Withhold, without which a Release after it would count an attempt against messages that no client saw.
func settles(v queue.Verb) bool {
	return v == queue.Settle || v == queue.Cancel || v == queue.Release || v == queue.Withhold || v == queue.KeepHeld
}

// cleared reports whether k may pass the barrier, and works towards that.
func (l *leader) cleared(k *link) bool {
	cleared := true
	for _, other := range l.links {
		switch {
		case other == k || other.answered >= k.heldFor || !l.busy(other):
		case l.down(other):
			l.fence(other)
		default:
			cleared = false
			if other.probed < k.heldFor {
				l.probe(other)
			}
		}
	}
	if l.inDoubt(k) && k.probed < k.heldFor {
		l.probe(k)
	}
	return cleared && !l.inDoubt(k)
}

// down spares a gateway that has just spoken although it is not alive. Two
// such would otherwise fence each other with every resubscription. One that a
// new leader knows only from the state has not spoken. One that does not hear is not spared.
func (l *leader) down(k *link) bool {
	mesh := l.host.mesh
	quiet := !k.spoke || l.now()-k.heardAt >= min(mesh.Since(k.gateway), retryAfter)
	return !mesh.Alive(k.gateway) && (quiet || l.silence(k) >= retryAfter+mesh.Slack(k.gateway))
}
