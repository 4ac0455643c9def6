package wal

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
)

const roomSegmentBytes = 64 << 10

// fillUp appends large entries, and keeps them live, until the log accepts no more.
func (r *rig) fillUp(streams ...*Stream) {
	for i := 0; r.log.Room().Accepts(1000); i++ {
		commit(streams[i%len(streams)], body("backlog", 1000))
		r.sync()
	}
}

// acknowledge writes small entries that die young, until so many segments are filled.
func (r *rig) acknowledge(s *Stream, segments uint32) {
	for end := r.log.head().number + segments; r.log.head().number < end; {
		for range 20 {
			commit(s, body("ack", 30))
		}
		r.sync()
	}
}

func TestTheLogGoesOnWhileAnotherProgramTakesEveryFreeByte(t *testing.T) {
	r := newRig(t, 1, Options{SegmentBytes: roomSegmentBytes})
	backlog, busy := found(r.log, 1), found(r.log, 2)
	r.settle()
	r.disk.SetFull(true)
	r.world.RunFor(2 * tickPeriod)
	if room := r.log.Room(); !room.Low || room.Allows(1) || !room.Accepts(1000) {
		t.Fatalf("with only its spare files, the log has %+v", room)
	}
	r.fillUp(backlog)

	for range 3 {
		r.log.OnReclaim(func(s *Stream) {
			if s.Group() == 2 {
				checkpointAll(s)
			}
		})
		r.acknowledge(busy, 10)
		r.powerCycle()
		backlog, busy = r.log.Streams()[0], r.log.Streams()[1]
	}

	backlog.Erase()
	r.await(r.log.Expunge)
	if r.disk.Contains([]byte("backlog")) || !r.log.Room().Accepts(1000) {
		t.Fatalf("after expunging, the backlog is still there, or the log has %+v", r.log.Room())
	}
}

func TestErasingOneOfSeveralBacklogsFreesAFullDisk(t *testing.T) {
	r := newRig(t, 1, Options{SegmentBytes: roomSegmentBytes})
	r.disk.SetCapacity(64 * roomSegmentBytes)
	var streams []*Stream
	for g := range ident.Group(3) {
		streams = append(streams, found(r.log, g+1))
	}
	r.settle()
	r.fillUp(streams...)
	if room := r.log.Room(); !room.Low || room.FreeBytes > roomSegmentBytes {
		t.Fatalf("the log stopped early, with %+v", room)
	}
	streams[0].Erase()
	r.world.RunFor(10 * time.Second)
	if room := r.log.Room(); room.Low {
		t.Fatalf("a third of the disk is garbage, but the log has %+v", room)
	}
}
