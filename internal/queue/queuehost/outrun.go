package queuehost

import "time"

// A consumer that outruns the disk keeps its queue waiting for a page, in which a message may have expired. That looks like
// a backlog which has died behind a disk that stands still, except that pages go on being loaded, and nothing in them dies.

const (
	// loadGapMax ends a run of loads. It is less than any wait that relies on one, so that the run has gone on during that wait.
	loadGapMax = 5 * time.Second
	// outrunPatience is the least that new settings wait for messages which may have expired.
	outrunPatience = 2 * loadGapMax
)

// liveRun is a run of loads of ready messages during which none has died.
type liveRun struct {
	died        uint64
	since, last time.Duration
}

func (pg *paging) isInLiveRun() bool {
	l := pg.leader
	return pg.run.last != 0 && pg.run.died == l.state().Store().Died() && l.now()-pg.run.last <= loadGapMax
}

// noteLoad follows the proposal of one.
func (pg *paging) noteLoad() {
	l := pg.leader
	if !pg.isInLiveRun() {
		pg.run = liveRun{died: l.state().Store().Died(), since: l.now()}
	}
	pg.run.last = l.now()
}

// isOutrun reports whether the pages that the queue waits for turn out to be live. The run's first load must have been applied.
// It may be called on nil.
func (pg *paging) isOutrun() bool {
	if pg == nil {
		return false
	}
	l := pg.leader
	if !pg.isInLiveRun() || l.state().HasExcess() {
		return false
	}
	for id, line := range l.state().Store().LinesToPage(spillMessages, l.host.options.SpillBytes) {
		waits := !id.IsOutflow() && line.Middle.Len() > 0 && line.MiddleFrom == line.HeadFrom
		if at := pg.of(id).loadedAt; waits && (at == 0 || l.now()-at > loadGapMax) {
			return false // The loads of one priority say nothing of another's.
		}
	}
	appliedThrough, known := l.proposedAt()
	return known && appliedThrough > pg.run.since+time.Second
}
