package gateway

import (
	"maps"
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
)

// Deliveries that wait for a session's window hold memory that all consumers share. That is ordinary flow control while the node has room.
// When it has not, those that have not begun go back to their queues, and the session's consumers get no more until it takes frames again.
// A delivery that has begun cannot go back, so a client that leaves large ones unfinished is evicted. Its socket is idle, so the writer's timeout would never end it.

// windowTimeout is how long one delivery may stay unfinished while other consumers need its memory. Tests shorten it.
var windowTimeout = writeTimeout

func (s *session) watchWindow() {
	if len(s.waiting) == 0 || s.windowWatch.Pending() {
		return
	}
	s.windowWatch = s.conn.loop.After(min(slowAfter, windowTimeout), func() {
		if s.windowWatch = nil; s.state == channelOpen {
			s.reviewWaiting()
			s.watchWindow()
		}
	})
}

func (s *session) reviewWaiting() {
	now := s.conn.loop.Now()
	if !slices.ContainsFunc(s.waiting, crowdsOthers) {
		s.crowdingSince = now
		return
	}
	if now-s.waiting[0].waitsSince >= slowAfter {
		s.giveBackWaiting()
	}
	if len(s.waiting) > 0 && now-s.crowdingSince >= windowTimeout && s.conn.awaitingWindowBytes > lightBytes {
		s.conn.evict(amqp.Errorf(amqp.ResourceError, "this node is short of memory for deliveries, and the incoming-window of session %d has not let one finish for over %v", s.id, windowTimeout))
	}
}

func crowdsOthers(t transfer) bool { return t.lease.Holder != nil && t.lease.Holder.CrowdsOthers() }

// giveBackWaiting undoes the deliveries that have not begun, and their use of credit.
func (s *session) giveBackWaiting() {
	tags := map[*link][]uint64{}
	for i := range s.waiting {
		if t := &s.waiting[i]; t.mayGoBack() {
			tags[t.link] = append(tags[t.link], t.tag)
		}
	}
	s.withholdsCredit = true
	s.eachConsumer(func(l *link) {
		if l.subscription.SetCredit(0); len(tags[l]) == 0 || !l.subscription.TakeBack(tags[l]) {
			delete(tags, l)
			return
		}
		l.deliveryCount, l.waiting = l.deliveryCount-uint32(len(tags[l])), l.waiting-len(tags[l])
		l.owesFlow = l.owesFlow && !l.wantsDrain // A drain that had ended begins again.
		l.sayOwedFlow()
	})
	s.waiting = slices.DeleteFunc(s.waiting, func(t transfer) bool {
		hasGone := t.mayGoBack() && tags[t.link] != nil
		if hasGone {
			s.conn.awaitingWindowBytes -= t.pinnedBytes
		}
		return hasGone
	})
}

func (t *transfer) mayGoBack() bool { return t.tag != 0 && !t.hasBegun && t.link.state == linkAttached }

// resumeCredit ends what giveBackWaiting began, once the client takes frames again.
func (s *session) resumeCredit() {
	if s.withholdsCredit && len(s.waiting) == 0 && s.window > 0 {
		s.withholdsCredit = false
		s.eachConsumer((*link).useCredit)
	}
}

func (s *session) eachConsumer(f func(*link)) {
	for _, tag := range slices.Sorted(maps.Keys(s.consumers)) {
		if l := s.consumers[tag]; l.state == linkAttached {
			f(l)
		}
	}
}
