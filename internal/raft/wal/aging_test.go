package wal

import (
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
)

// writeInTurn has some streams take turns to write for 40 segments, and returns how many
// checkpoints they were asked for, in all and in one turn at most.
func writeInTurn(r *rig, streamCount int) (asks, mostInATurn int) {
	inTurn := 0
	r.log.OnReclaim(func(s *Stream) {
		asks, inTurn = asks+1, inTurn+1
		checkpointAll(s)
	})
	r.loop.AfterTurn = func() { mostInATurn, inTurn = max(mostInATurn, inTurn), 0 }
	var streams []*Stream
	for g := range ident.Group(streamCount) {
		streams = append(streams, found(r.log, g+1))
	}
	for i := 0; r.log.reclaimer.ageOf(0) < 40; i++ {
		commit(streams[i%streamCount], body("traffic", 100))
		if i%16 == 0 {
			r.sync()
		}
	}
	return asks, mostInATurn
}

func TestManyStreamsAreAskedAFewAtATimeAndLessOften(t *testing.T) {
	const streams = 2000
	r := newRig(t, 1, Options{SegmentBytes: 256 << 10})
	asks, mostInATurn := writeInTurn(r, streams)
	if mostInATurn > 2*looksPerTurn {
		t.Errorf("one turn asked for %d checkpoints", mostInATurn)
	}
	if each := asks / streams; each < 3 || each > 40/askAgeMax {
		t.Errorf("each stream was asked %d times", each)
	}
	if got := len(r.log.segments); got > 2*askAgeMax {
		t.Errorf("the log keeps %d segments", got)
	}
	if got := len(r.log.reclaimer.aging.items); got > 2*streams {
		t.Errorf("the line has %d items", got)
	}
}

func TestACrowdedDiskKeepsNoMoreLogForManyStreams(t *testing.T) {
	r := newRig(t, 1, Options{SegmentBytes: 256 << 10})
	r.disk.SetCapacity(crowdedBytesMax)
	r.powerCycle()
	const streams = 2000
	if asks, _ := writeInTurn(r, streams); asks/streams <= 2*40/askAgeMax {
		t.Errorf("each stream was asked only %d times, and the log keeps %d segments", asks/streams, len(r.log.segments))
	}
}

// Each checkpoint keeps a body that is some three segments old, as if it were still on its way to a consumer.
func TestBodiesThatTheNextCheckpointFreesAreNotCopied(t *testing.T) {
	const streamCount = 2000
	r := newRig(t, 1, Options{SegmentBytes: 256 << 10})
	r.log.OnReclaim(func(s *Stream) { checkpointAll(s, max(s.LastIndex()-3, s.first)) })
	var streams []*Stream
	for g := range ident.Group(streamCount) {
		streams = append(streams, found(r.log, g+1))
	}
	copied := map[*segment]bool{}
	for i := 0; r.log.reclaimer.ageOf(0) < 60; i++ {
		if commit(streams[i%streamCount], body("traffic", 100)); i%16 != 0 {
			continue
		}
		r.sync()
		if s := r.log.reclaimer.chooseVictim(); s != nil && s.number > 20 {
			copied[s] = true
		}
	}
	if len(copied) > 0 || len(r.log.segments) > 2*askAgeMax+2 {
		t.Errorf("%d segments were copied, and the log keeps %d", len(copied), len(r.log.segments))
	}
}
