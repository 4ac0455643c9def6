package gateway

import (
	"time"

	"github.com/drover-mq/drover/internal/amqp"
)

const (
	// rouseAfter is how long a consume waits in a backlog before its queue is told to have a leader ready.
	rouseAfter = 100 * time.Millisecond
	// rouseAhead is how far into a backlog that reaches. The channels that are rousing share it, since after a blackout all are.
	// Their queues would wake ahead of those that publishers wait for, and fall asleep again before their consumes came.
	rouseAhead = 256
)

// mayPassConsumes reports whether e is an ack that has nothing but basic.consume methods ahead of it, and so need not wait.
//
// A channel starts its consumers one by one, and each can take an election. Those that have started would otherwise stop at their
// prefetch count until the last had. A nack or a reject keeps its place, since its message may be meant for one of the new consumers.
// See journal/bugs/acks-wait-behind-consumes.md.
func (ch *channel) mayPassConsumes(e *event) bool {
	isAck := e.id == amqp.IDAck && e.err == nil
	return isAck && ch.state == channelOpen && (!ch.busy || ch.busyWith == idBasicConsume) && ch.passedTag >= ch.gotTag && ch.backlogIsOnlyConsumes()
}

// rouseSoon has the queues of the consumes in the backlog hold their elections side by side. The channel's
// publishes and settlements then wait for about one election, and not for one after another.
func (ch *channel) rouseSoon() {
	if !ch.rousing.Pending() {
		ch.conn.server.rousing++
		ch.rousing = ch.conn.loop.After(rouseAfter, ch.rouse)
	}
}

func (ch *channel) rouse() {
	ahead := rouseAhead / ch.conn.server.rousing
	ch.conn.server.rousing--
	if ch.rousing = nil; ch.state != channelOpen || ch.backlogMethods == 0 {
		return
	}
	for i := range min(len(ch.backlog), ahead) {
		e := &ch.backlog[i]
		if m, isConsume := e.method.(*amqp.BasicConsume); isConsume && !e.isRoused {
			e.isRoused = true
			ch.broker.Rouse(m.Queue)
		}
	}
	if len(ch.backlog) > ahead {
		ch.rouseSoon()
	}
}

func (ch *channel) backlogIsOnlyConsumes() bool {
	return len(ch.backlog) == 0 || ch.backlog[len(ch.backlog)-1].endsRunOfConsumes
}
