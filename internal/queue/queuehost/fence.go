package queuehost

import (
	"cmp"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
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
	need      need // the greatest of theirs
}

// isBusy reports whether, once all that is proposed has applied, the session may
// have consumers or unsettled messages.
func (k *link) isBusy() bool {
	s := k.leader.session(k.gateway, k.epoch)
	return k.fenced <= s.Fences && (s.Busy() || k.joined > s.Applied)
}

func (k *link) watch(on bool) {
	l := k.leader
	switch {
	case on && !k.watched:
		l.host.mesh.WatchLoosely(k.gateway)
	case !on && k.watched:
		l.host.mesh.UnwatchLoosely(k.gateway)
	}
	k.watched = on
}

// retire ends a link whose gateway has started a new session.
func (k *link) retire() {
	k.retired = true
	k.reads.Reset()
	k.watch(false)
	k.leader.barrier.takeHeld(k)
}

func (k *link) probe() {
	l := k.leader
	l.host.mesh.Doubt(k.gateway)
	l.host.probes++
	k.probed, k.owed = l.host.probes, true
	k.unheededSince = cmp.Or(k.unheededSince, l.now())
	k.mark()
}

// noteHearing looks in a request for a sign that its gateway hears this leader. One whose port is blocked
// goes on sending, and can never answer a probe, so to speak is not enough to be spared.
func (k *link) noteHearing(req *protocol.Request) {
	switch {
	case req.Answer > k.answered || req.Seen > k.seen || req.Heard > k.heard:
		k.unheededSince, k.heard = 0, max(k.heard, req.Heard)
	case k.watched && k.unheededSince == 0 && !k.leader.host.mesh.Alive(k.gateway):
		k.probe()
	}
}

// silence is how long the gateway has either said nothing, or shown no sign of a probe.
func (k *link) silence() time.Duration {
	return k.leader.now() - min(k.heardAt, cmp.Or(k.unheededSince, k.heardAt))
}

func (k *link) fence() {
	l := k.leader
	k.fenced = l.session(k.gateway, k.epoch).Fences + 1
	l.log.add(queue.Op{Kind: queue.Fence, Gateway: k.gateway, Epoch: k.epoch}, true)
	l.host.options.Log.Debug("fencing a gateway", "group", l.id, "gateway", k.gateway)
}

// unknown takes a gateway's word that it has no such session.
func (l *leader) unknown(gateway ident.Node, epoch queue.Epoch) {
	k := l.find(gateway)
	if k == nil || k.epoch != epoch {
		return
	}
	if k.forgotten = true; k.isBusy() {
		k.fence()
	}
	k.mark()
}

func (k *link) peerChanged(change sweep.Change) {
	if change.MayHaveLost && k.isBusy() {
		k.probe() // Its answer shows what was lost.
	} else if k.watched {
		k.mark()
	}
}

// judge fences a gateway that is dead, and sets the timer if one is in doubt.
func (k *link) judge(s *queue.Session) {
	l := k.leader
	mesh, busy := l.host.mesh, k.isBusy()
	k.watch(busy || len(k.held) > 0 || len(s.Awaited) > 0)
	k.judgeAwaited(s)
	switch {
	case !busy && len(k.held) > 0:
		l.wakeBy(l.now() + retryAfter) // Its probe may be lost, or it may be dead.
	case !busy:
	case mesh.BootOf(k.gateway) > k.epoch.Boot:
		k.fence()
	case !mesh.Alive(k.gateway):
		// A gateway whose disk has stalled is not alive, yet may serve well.
		if min(mesh.Since(k.gateway), k.silence()) >= fenceAfter {
			k.fence()
		} else {
			l.wakeBy(l.now() + retryAfter/4)
		}
	case k.unsure(s):
		l.wakeBy(k.sentAt + retryAfter)
	}
}

// judgeAwaited dismisses the consumers that cannot come back.
func (k *link) judgeAwaited(s *queue.Session) {
	l := k.leader
	if len(s.Awaited) == 0 {
		k.awaitedSince, k.dismissed = 0, false
		return
	}
	mesh := l.host.mesh
	k.awaitedSince = cmp.Or(k.awaitedSince, l.now())
	waited := l.now() - k.awaitedSince
	switch {
	case k.dismissed:
	case k.forgotten || l.host.hasLostItsClients(k.gateway, k.epoch.Boot, waited):
		k.dismissed = true
		l.log.add(queue.Op{Kind: queue.Dismiss, Gateway: k.gateway, Epoch: k.epoch}, true)
	case mesh.Alive(k.gateway):
		l.wakeBy(l.now() + retryAfter)
	default:
		l.wakeBy(l.now() + awaitRefusing - waited%awaitRefusing)
	}
}

// hasLostItsClients reports whether no client can still be connected to a run of a gateway that has been away for some time.
func (h *Host) hasLostItsClients(gateway ident.Node, boot ident.Boot, away time.Duration) bool {
	isReplaced := h.options.Replaced != nil && h.options.Replaced(gateway)
	return h.mesh.BootOf(gateway) > boot || away >= awaitSilent || away >= awaitRefusing && (h.mesh.Refuses(gateway) || isReplaced)
}

// mayHaveDeserted reports whether the queue is auto-delete, and k's consumers may have left it unnoticed. A declare must then be logged.
func (k *link) mayHaveDeserted() bool {
	l := k.leader
	settings, _, _ := l.state().Settings()
	s := l.session(k.gateway, k.epoch)
	return settings.AutoDelete && (len(s.Awaited) > 0 || s.Busy() && k.isDown())
}

// unsure reports whether the gateway may have missed something, with nothing
// to follow that would show it.
func (k *link) unsure(s *queue.Session) bool {
	return !k.synced || k.paused || k.seen < k.sent || k.answered < k.probed || len(s.TimedOut)+len(s.Awaited) > 0
}

func (k *link) tick(now time.Duration) {
	l := k.leader
	l.tickBodies(&k.bodies, now)
	if k.awaitsRoom() {
		k.mark()
	}
	if !k.watched {
		return
	}
	onlyAwaited := !k.isBusy() && len(k.held) == 0
	worthAsking := !onlyAwaited || l.host.mesh.Alive(k.gateway)
	if worthAsking && now >= k.sentAt+retryAfter && k.unsure(l.session(k.gateway, k.epoch)) {
		k.probe()
	}
	k.mark()
}

// isDown spares a gateway that has just spoken although it is not alive. Two
// such would otherwise fence each other with every resubscription. One that a
// new leader knows only from the state has not spoken. One that does not hear is not spared.
func (k *link) isDown() bool {
	l := k.leader
	mesh := l.host.mesh
	quiet := !k.spoke || l.now()-k.heardAt >= min(mesh.Since(k.gateway), retryAfter)
	return !mesh.Alive(k.gateway) && (quiet || k.silence() >= retryAfter+mesh.Slack(k.gateway))
}
