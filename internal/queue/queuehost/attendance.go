package queuehost

import (
	"cmp"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/queue"
)

// unattendedAfter is how long the gateways of all awaited consumers must have been away before the metadata marks
// their queue. The mark moves a hash exchange's keys, so it must outlast any pause that an exclusive queue does.
const unattendedAfter = 10 * time.Second

// attendance says whether a queue lives only for awaited consumers: see queue.Queue.UnattendedFromMillis.
type attendance uint8

const (
	attended attendance = iota
	brieflyUnattended
	longUnattended
)

// reviewAttendance has the metadata told as soon as the queue becomes unattended, or stops being so.
func (l *leader) reviewAttendance() {
	if now := l.judgeAttendance(); now != l.attendance {
		l.attendance = now
		l.host.options.Changed(l.id)
	}
}

// judgeAttendance sets the timer if time alone will change its answer.
func (l *leader) judgeAttendance() attendance {
	from := l.state().UnattendedFromMillis()
	if from == queue.Never {
		return attended
	}
	if millis := min(from-l.clock.nowMillis(), awaitSilent.Milliseconds()); millis > 0 {
		l.wakeBy(l.now() + time.Duration(millis)*time.Millisecond + expiryGrain)
		return attended
	}
	for _, k := range l.links {
		if len(l.session(k.gateway, k.epoch).Awaited) == 0 {
			continue
		}
		if left := unattendedAfter - k.absence(); left > 0 {
			l.wakeBy(l.now() + left)
			return brieflyUnattended
		}
	}
	return longUnattended
}

// absence is how long k's awaited consumers are known to have been away.
func (k *link) absence() time.Duration {
	l := k.leader
	awaited := l.now() - cmp.Or(k.awaitedSince, l.now())
	if l.host.mesh.Alive(k.gateway) {
		return awaited
	}
	down := l.host.mesh.Since(k.gateway)
	if k.spoke { // A gateway whose disk has stalled is not alive, yet may have served until just now.
		down = min(down, k.silence())
	}
	return max(awaited, down)
}

// IsUnattended reports whether this node leads a queue that the metadata should mark as unattended.
// One that isMarked already stays so under a new leader, which may not know how long its consumers have been away.
func (h *Host) IsUnattended(g ident.Group, isMarked bool) bool {
	m := h.machines[g]
	return m != nil && m.leader != nil && (m.leader.attendance == longUnattended || m.leader.attendance == brieflyUnattended && isMarked)
}
