package broker

import (
	"math"
	"time"

	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/traffic"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
)

const (
	// lagBytesMax is by how much the queue of a client that is behind may grow, or else this part of its vhost's limit.
	lagBytesMax = 16 << 20
	lagShare    = 8
	// A shedder looks at the queue more often while that changes.
	lagPauseMin, lagPauseMax = 500 * time.Millisecond, 2 * time.Second
	// shedPrefetch lets it reach past the messages that the client has to acknowledge.
	shedPrefetch = 8192
)

// A shedder keeps a consumer that cannot keep up from filling disks with messages that may be lost. It drops the oldest of those, and no other.
// A backlog that the consumer has found, or that shrinks, is not its fault. See journal/mqtt-slow-subscribers.md.
type shedder struct {
	con       *consumer
	mayBeLost func(Delivery) bool
	timer     *loop.Timer
	isAsking  bool
	// These are about the queue, as the looks have found it.
	lastReady   int
	lowestBytes int64
	// lastPassed is the channel's first unpassed tag at the last look. hasStalled says that it had been so at the look before.
	lastPassed uint64
	hasStalled bool
}

// ShedIfBehind has a consumer watched until its client has caught up. It is cheap to repeat.
func (ch *Channel) ShedIfBehind(consumerTag string, mayBeLost func(Delivery) bool) {
	con := ch.consumers.byTag[consumerTag]
	if con == nil {
		return
	}
	if con.shedder == nil {
		con.shedder = &shedder{con: con, mayBeLost: mayBeLost, lowestBytes: math.MaxInt64}
		con.shedder.noteIfEmpty()
	}
	if s := con.shedder; !s.isAsking && !s.timer.Pending() {
		s.timer = ch.b.node.Loop.After(lagPauseMin, s.look)
	}
}

// noteIfEmpty tells a backlog that the consumer has found from one that grows before the first look.
func (s *shedder) noteIfEmpty() {
	s.con.ch.b.node.Handle(s.con.queue).Stats(func(counted queue.Stats, err error) {
		if err == nil && counted.Ready == 0 {
			s.lowestBytes = 0
		}
	})
}

// firstUnpassed is zero if all has been written.
func (s *shedder) firstUnpassed() (tag uint64) {
	if l := &s.con.ch.ledger; l.passedBefore < l.entries.Len() {
		return l.entries.At(l.passedBefore).tag
	}
	return 0
}

func (s *shedder) isBehind() bool {
	ch := s.con.ch
	isFull := s.firstUnpassed() != 0 || ch.ledger.prefetched >= s.con.prefetch
	return isFull && !ch.hasEnded() && ch.consumers.has(s.con)
}

func (s *shedder) look() {
	if !s.isBehind() {
		return
	}
	b := s.con.ch.b
	q := b.node.Handle(s.con.queue)
	lookAgain := func(pause time.Duration) { s.isAsking, s.timer = false, b.node.Loop.After(pause, s.look) }
	s.isAsking = true
	q.Stats(func(counted queue.Stats, err error) {
		hasRead := s.lastPassed != s.firstUnpassed()
		s.hasStalled, s.lastPassed = !hasRead && s.lastPassed != 0, s.firstUnpassed()
		if err == nil && counted.Ready == 0 && hasRead { // What is left to shed was never there: the queue's size includes what the client holds.
			s.con.session.StopShedding()
		}
		if err != nil || counted.Ready == 0 || counted.Ready == s.lastReady && !s.isShortOfRoom() {
			lookAgain(lagPauseMax)
			return
		}
		s.lastReady = counted.Ready
		q.Weigh(func(weighed queue.Stats, err error) {
			if err == nil && weighed.Bytes > 0 && s.isBehind() {
				s.shedAbove(weighed.Bytes)
			}
			lookAgain(lagPauseMin)
		})
	})
}

func (s *shedder) isShortOfRoom() bool {
	ch := s.con.ch
	return ch.b.blockedChannels > 0 || ch.b.tenants.WhyBlocked(ch.conn.tenants.VHost) != ""
}

func (s *shedder) shedAbove(queueBytes int64) {
	con, ch := s.con, s.con.ch
	var unpassed []session.Delivery
	for i := ch.ledger.passedBefore; i < ch.ledger.entries.Len(); i++ {
		unpassed = append(unpassed, ch.ledger.entries.At(i).delivery)
	}
	s.lowestBytes = min(s.lowestBytes, queueBytes)
	keptBytes := s.lowestBytes + min(lagBytesMax, ch.conn.tenants.VHost.BytesMax()/lagShare)
	if s.hasStalled && s.isShortOfRoom() {
		keptBytes = s.lowestBytes
	}
	if queueBytes <= keptBytes {
		return
	}
	if con.prefetch < shedPrefetch && !con.session.IsShortOfMemory() {
		con.prefetch = shedPrefetch
		con.session.SetPrefetch(shedPrefetch, nil)
	}
	con.session.Shed(queueBytes-keptBytes, unpassed)
}

// drop reports whether it has taken a delivery that has just come. It may be called on nil.
func (s *shedder) drop(d session.Delivery) (isDropped bool) {
	if s == nil || !s.con.session.IsShedding() {
		return false
	}
	if !s.isBehind() {
		s.con.session.StopShedding()
		return false
	}
	shown := asDelivered(s.con.queue, d.Payload, d.Attempts, d.Counting)
	shown.Redelivered = d.Redelivered
	if !s.mayBeLost(shown) {
		d.Spare()
		return false
	}
	d.Drop()
	s.con.ch.conn.NoteSkipped(s.con.queue.Name, traffic.MaxLen)
	return true
}
