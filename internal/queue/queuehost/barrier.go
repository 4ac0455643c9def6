package queuehost

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/queue"
)

// A barrier holds back new consumers until the other gateways have shown that they live, or have been fenced.
type barrier struct {
	leader *leader
	line   []*link // those that hold back commands, in order of arrival
}

// A need is what a command needs of the other gateways. Each includes those before it.
type need uint8

const (
	noBarrier need = iota
	// passSilent needs the answers of those that live. To fence another would make its worker's jobs ready, and a delete would drop them.
	// One that has consumers is fenced all the same, since those refuse the delete.
	passSilent
	// outwaitSilent also waits until one that seems dead has answered, or has been fenced in its own time. So a worker rides out a pause.
	outwaitSilent
	// fenceSilent fences such a one at once.
	fenceSilent
)

// needOf says whether a command would go wrong if a gateway's consumers and messages were still counted as in use. A delete without conditions would not.
func needOf(c *queue.Command) need {
	switch {
	case c.Verb == queue.Consume, c.Verb == queue.Get:
		return fenceSilent
	case c.Verb != queue.Claim, c.Options&queue.Closes != 0:
		return noBarrier
	case c.Options&queue.IgnoreUnacked != 0:
		return passSilent
	}
	return outwaitSilent
}

// mayEndWithAConsumer reports whether a declare needs the barrier too. The end of a consumer that has
// gone must come first, or it would take along a queue that the declare's client counts on.
func (l *leader) mayEndWithAConsumer() bool {
	settings, _, _ := l.state().Settings()
	return settings.AutoDelete && slices.ContainsFunc(l.links, (*link).isBusy)
}

// hold puts commands behind the barrier.
//
// A client whose gateway has died can reconnect elsewhere before the queue
// knows. Its new consumer would then get later messages before the ones that
// it never acked. So it waits until each other gateway that may hold messages
// has been fenced, or has shown that it lives and sent what it had to give back.
func (br *barrier) hold(k *link, op queue.Op, b batch) {
	l := br.leader
	if len(k.held) == 0 {
		br.line = append(br.line, k)
	}
	k.returning, k.need = k.returning || b.returns, max(k.need, b.need)
	if b.need != noBarrier {
		k.heldFor = l.host.probes + 1
	}
	k.held = append(k.held, op)
	l.log.waitingBytes += op.Size()
}

func (br *barrier) takeHeld(k *link) []queue.Op {
	held := k.held
	k.held, k.returning, k.need = nil, false, noBarrier
	br.line = slices.DeleteFunc(br.line, func(o *link) bool { return o == k })
	for i := range held {
		br.leader.log.waitingBytes -= held[i].Size()
	}
	return held
}

func (br *barrier) open() {
	l := br.leader
	for len(br.line) > 0 {
		k := br.line[0]
		if br.inDoubt(k) && (k.isDown() || l.host.mesh.BootOf(k.gateway) > k.epoch.Boot) {
			br.turnAway(k)
			continue
		}
		if !br.clears(k) {
			return
		}
		for _, behind := range br.line[1:] {
			br.letReturnsPass(behind)
		}
		for _, op := range skipAbandoned(br.takeHeld(k)) {
			l.log.add(op, true)
		}
		k.joined, k.fenced = k.accepted, 0
		k.mark()
	}
}

// inDoubt reports whether k has yet to show that it lives. A gateway's last
// Consume can arrive after its client has subscribed again elsewhere, and would
// then take a share of the messages with it.
func (br *barrier) inDoubt(k *link) bool {
	return k.answered < k.heldFor && slices.ContainsFunc(br.leader.links, func(o *link) bool { return o != k && o.isBusy() })
}

// turnAway forgets the commands that k has at the barrier. If it lives, it resends them.
func (br *barrier) turnAway(k *link) {
	k.accepted = br.takeHeld(k)[0].First - 1
	if k.isBusy() {
		k.fence() // Its answers vouched for those commands.
	}
	k.mark()
}

// letReturnsPass gives back now what k's held commands will give back. Its
// answer to a probe vouched for them, so those ahead of it count on that.
func (br *barrier) letReturnsPass(k *link) {
	l := br.leader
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
	l.log.add(queue.Op{Kind: queue.GiveBack, Gateway: k.gateway, Epoch: k.epoch, First: k.held[0].First, Commands: commands}, true)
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

// clears reports whether k may pass the barrier, and works towards that.
func (br *barrier) clears(k *link) bool {
	cleared := true
	for _, other := range br.leader.links {
		switch {
		case other == k || other.answered >= k.heldFor || !other.isBusy():
		case other.isDown() && k.need == passSilent && !br.leader.session(other.gateway, other.epoch).HasConsumers():
		case other.isDown() && (k.need != outwaitSilent || br.leader.host.mesh.Refuses(other.gateway)):
			other.fence()
		default:
			cleared = false
			if other.probed < k.heldFor {
				other.probe()
			}
		}
	}
	if br.inDoubt(k) && k.probed < k.heldFor {
		k.probe()
	}
	return cleared && !br.inDoubt(k)
}
