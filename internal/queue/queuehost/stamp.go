package queuehost

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/queue"
)

// newStamp returns what the log should say of this leader's clock, without the readings, and whether that is news.
func (l *leader) newStamp() (_ queue.Clock, isNews bool) {
	walls, most := l.clock.wallsMillis(new([8]int64))
	c := queue.Clock{Term: l.term, WallAheadMillis: slices.Max(walls) - l.clock.nowMillis(), Corroborated: most} // In doubt, an outage begins late.
	isNews = c.Term != l.stamped.Term || c.Corroborated != l.stamped.Corroborated || hasMoved(c.WallAheadMillis, l.stamped.WallAheadMillis)
	for now := range l.clock.readings(l.clock.nowMillis()) {
		then, wasHeard := readingOf(&l.stamped, now.Node)
		isNews = isNews || !wasHeard || now.Boot != then.Boot || hasMoved(now.WallMillis, then.WallMillis)
	}
	return c, isNews
}

func hasMoved(millis, fromMillis int64) bool {
	return (time.Duration(millis-fromMillis) * time.Millisecond).Abs() > wallGrain
}

// stamp has the next entry describe this leader's clock, if the log does not yet.
func (l *leader) stamp() {
	c, isNews := l.newStamp()
	c.LeaseMillis = l.nextLeaseMillis()
	if isNews || c.LeaseMillis != l.stamped.LeaseMillis {
		c.Readings = slices.AppendSeq(make([]queue.Reading, 0, len(l.clock.heard)+1), l.clock.readings(l.clock.nowMillis()))
		l.stamped = c
		l.log.addFirst(queue.Op{Kind: queue.SetClock, Clock: c})
	}
}

// correctStamp makes an entry if other copies' wall clocks show the last stamp to be wrong.
func (l *leader) correctStamp() {
	if _, isNews := l.newStamp(); isNews && l.stamped.Term == l.term {
		l.log.urgent = true
	}
}
