package wal

import (
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
)

const (
	// A stream is asked for a checkpoint once its Raft log is askAgeMin segments old. Where that would make more than
	// asksPerSegment checkpoints for each segment written, the age rises to askAgeMax, if the disk has room to spare.
	askAgeMin      = 2
	askAgeMax      = 8
	asksPerSegment = 128
	// A turn looks at looksPerTurn streams, and at one more for each bytesPerLook that were written since the last.
	looksPerTurn = 32
	bytesPerLook = 4 << 10
	lookPause    = time.Millisecond
)

// agingLine has the streams with Raft log, in the order in which they grow old. So they are asked
// for checkpoints at the pace at which they were written to, and the log never searches all streams.
type agingLine struct {
	items []agingItem
	// overdue counts the first items, which are looked at whatever their age.
	overdue  int
	lookedAt traffic
	timer    *loop.Timer
}

// agingItem is out of date, and ignored, unless its stream is aging since that very time.
type agingItem struct {
	group ident.Group
	since traffic
}

// ageFromNow puts the stream at the end of the line, or takes it out if it has no Raft log.
func (s *Stream) ageFromNow() {
	l := s.log
	isListed := s.isAging && s.agingSince == l.reclaimer.traffic
	s.isAging, s.agingSince = len(s.entries) > 0, l.reclaimer.traffic
	if s.isAging && !isListed {
		l.reclaimer.aging.items = append(l.reclaimer.aging.items, agingItem{s.group, l.reclaimer.traffic})
	}
}

// askAge is the age at which a stream is asked for a checkpoint.
func (rc *reclaimer) askAge() int64 {
	wanted := min(int64(len(rc.aging.items)/asksPerSegment), askAgeMax)
	if wanted <= askAgeMin || !rc.log.space.isRoomy {
		return askAgeMin
	}
	return wanted
}

func (rc *reclaimer) hasAgedStream() bool {
	line := &rc.aging
	return line.overdue > 0 || len(line.items) > 0 && rc.ageOf(line.items[0].since) >= rc.askAge()
}

// askAged asks some of the streams that have grown old for checkpoints, and comes back for the rest.
func (rc *reclaimer) askAged() {
	l := rc.log
	line := &rc.aging
	if rc.onReclaim == nil || l.stopped != nil {
		return
	}
	if rc.askAll {
		rc.askAll, line.overdue = false, len(line.items)
	}
	looks := looksPerTurn + int(rc.traffic-line.lookedAt)/bytesPerLook
	line.lookedAt = rc.traffic
	for ; looks > 0 && rc.hasAgedStream(); looks-- {
		rc.lookAtOldest()
	}
	if rc.hasAgedStream() && !line.timer.Pending() {
		line.timer = l.loop.After(lookPause, l.flushSoonFunc)
	}
}

func (rc *reclaimer) lookAtOldest() {
	line := &rc.aging
	item := line.items[0]
	s := rc.log.streams[item.group]
	isCurrent := s != nil && s.isAging && s.agingSince == item.since
	isDue := isCurrent && rc.shouldCheckpoint(s)
	line.items, line.overdue = line.items[1:], max(line.overdue-1, 0)
	if isCurrent {
		s.isAging = false
		s.ageFromNow() // In case no checkpoint comes.
	}
	if isDue {
		rc.onReclaim(s)
	}
}

func (rc *reclaimer) shouldCheckpoint(s *Stream) bool {
	l := rc.log
	if len(s.entries) == 0 || !s.hasCheckpoint() {
		return false
	}
	oldest := l.segment(s.entries[0].segment)
	since := max(oldest.begun, s.checkpointed)
	if l.space.isTight {
		return oldest != l.head() && rc.oldWhenLow(since)
	}
	age := rc.ageOf(since)
	if s.logBytes < s.CheckpointBytes() {
		age -= checkpointShare * rc.checkpointBytes / int64(l.options.SegmentBytes)
	}
	return age >= rc.askAge()
}
