package wal

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk"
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

func TestAYoungLogSaysHowMuchItWillGrow(t *testing.T) {
	r := newRig(t, 1, Options{SegmentBytes: roomSegmentBytes})
	busy := found(r.log, 1)
	r.log.OnReclaim(func(s *Stream) { checkpointAll(s) })
	r.settle()
	bound := r.log.Stats().DiskBytes + r.log.GrowthBytes()
	for range 30 {
		if r.acknowledge(busy, 1); r.log.Stats().DiskBytes-r.log.Stats().LiveBytes > bound {
			t.Fatalf("it was to take %d bytes, and has %+v", bound, r.log.Stats())
		}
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

// Each turn decides on several records before it writes any, as Raft does. Some are larger than a
// segment, and some fall short of one by less than their headers.
func TestWhateverTheLogAcceptsItCanWriteAndStillTurnOver(t *testing.T) {
	for seed := range uint64(*seeds) {
		r := newRig(t, seed, Options{SegmentBytes: roomSegmentBytes})
		random := r.world.Rand()
		r.disk.SetCapacity(16*roomSegmentBytes + random.Int64N(roomSegmentBytes))
		backlog, busy := found(r.log, 1), found(r.log, 2)
		r.world.RunFor(2 * tickPeriod)
		for range 60 {
			r.loop.Post(func() {
				var accepted [][]byte
				for range 3 {
					sizes := []int{random.IntN(roomSegmentBytes), roomSegmentBytes - random.IntN(200), random.IntN(4 * roomSegmentBytes)}
					if data := make([]byte, sizes[random.IntN(3)]); r.log.Room().Accepts(EntryBytes(data)) {
						r.log.Expect(EntryBytes(data))
						accepted = append(accepted, data)
					}
				}
				for _, data := range accepted {
					commit(backlog, data)
				}
				r.log.CaughtUp()
			})
			r.world.RunFor(time.Duration(random.IntN(1000)) * time.Microsecond)
		}
		r.sync()
		r.log.OnReclaim(func(s *Stream) {
			if s == busy {
				checkpointAll(s)
			}
		})
		r.acknowledge(busy, 4)
	}
}

func TestAWriteThatFindsTheDiskFullDoesNotMakeTheNextMeasurementTooHigh(t *testing.T) {
	r := newRig(t, 1, Options{SegmentBytes: roomSegmentBytes})
	r.disk.SetCapacity(16 * roomSegmentBytes)
	r.world.RunFor(5 * tickPeriod / 2)
	r.log.Spend(2 * roomSegmentBytes) // That begins a measurement.
	r.log.writeFault(disk.ErrFull)
	r.world.RunFor(tickPeriod / 10)
	if free, _, _ := r.disk.Space(); r.log.Room().FreeBytes > free {
		t.Fatalf("the disk has %d bytes free, and the log counts on %+v", free, r.log.Room())
	}
}

func TestOnlyACrowdedDiskBoundsBursts(t *testing.T) {
	const gib = 1 << 30
	r := newRig(t, 1, Options{SegmentBytes: roomSegmentBytes})
	for _, c := range []struct {
		free, total int64
		bounded     bool
	}{{100 * gib, 1000 * gib, false}, {3 * gib, 1000 * gib, true}, {3 * gib, 4 * gib, false}, {gib, 4 * gib, true}} {
		if r.log.space.set(c.free, c.total); (r.log.BurstBytes() == roomSegmentBytes) != c.bounded {
			t.Errorf("with %d of %d bytes free, a burst may have %d", c.free, c.total, r.log.BurstBytes())
		}
	}
}

// Each record takes a file of its own, and so nearly twice its size.
func TestRoomBesideTheLogLeavesOutTheFilesThatPendingWritesNeed(t *testing.T) {
	r := newRig(t, 1, Options{SegmentBytes: roomSegmentBytes})
	r.disk.SetCapacity(64 * roomSegmentBytes)
	s := found(r.log, 1)
	r.world.RunFor(2 * tickPeriod)
	for range 30 {
		commit(s, make([]byte, roomSegmentBytes/2))
	}
	promised := r.log.Room().FreeBytes
	r.sync()
	spareBytes, _ := r.log.space.unclaimed() // It has made new ones since, and catalogs, which it can do without.
	if free, _, _ := r.disk.Space(); promised > free+spareBytes+roomSegmentBytes {
		t.Fatalf("the log promised %d bytes, and left %d", promised, free)
	}
}

func TestAWriteBesideTheLogThatIsMeasuredWhileItIsBookedRaisesNoAlarm(t *testing.T) {
	r := newRig(t, 1, Options{SegmentBytes: 24 << 10})
	r.disk.SetCapacity(32 << 20)
	r.settle()
	leave := func(name string, bytes int64) int64 {
		free, _, _ := r.disk.Space()
		if err := must(r.disk.Create(name)).Allocate(free - r.log.LowMarkBytes() - bytes); err != nil {
			t.Fatal(err)
		}
		return free - r.log.LowMarkBytes() - bytes
	}
	leave("other", 1<<20)
	r.world.RunFor(2 * tickPeriod)

	release := r.log.Book(768 << 10)
	written := leave("cold", 256<<10)
	r.world.RunFor(tickPeriod)
	release()
	if r.log.Spend(written); r.log.Room().Low {
		t.Fatal("the alarm is raised with 256 KiB to spare")
	}
}

func TestALogThatHasRaisedTheAlarmFreesRoomWellPastIt(t *testing.T) {
	r := newRig(t, 1, Options{SegmentBytes: roomSegmentBytes})
	r.disk.SetCapacity(256 * roomSegmentBytes)
	streams := []*Stream{found(r.log, 1), found(r.log, 2), found(r.log, 3)}
	r.settle()
	r.fillUp(streams...)
	r.disk.SetCapacity(280 * roomSegmentBytes)
	if r.world.RunFor(10 * time.Second); r.log.Room().Low {
		t.Fatal("the alarm has not ended")
	}
	streams[0].Erase()
	r.world.RunFor(time.Minute)
	if room := r.log.Room(); room.AboveLowBytes < r.log.LowMarkBytes() {
		t.Fatalf("a third of the disk was garbage, but the log has %+v", room)
	}
}
