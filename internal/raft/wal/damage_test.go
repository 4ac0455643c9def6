package wal

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"reflect"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
)

func tolerate(error) {}

// flip damages the one copy of some text that the disk has.
func (r *rig) flip(text string) {
	r.t.Helper()
	spots := r.disk.Find([]byte(text))
	if len(spots) != 1 {
		r.t.Fatalf("%q is at %v", text, spots)
	}
	r.disk.Inflict(memdisk.FlippedBit, spots[0], 1, r.world.Rand())
}

func (r *rig) scrub() {
	var cursor Cursor
	for finished := false; !finished; {
		r.await(func(done func()) {
			r.log.Verify(&cursor, 700, func(_ int, f bool) {
				finished = f
				done()
			})
		})
	}
}

// sickModel is a quiet model whose disk may be harmed.
func sickModel(t *testing.T, seed uint64) *model {
	m := quietModel(t, seed)
	for _, s := range m.log.Streams() {
		for s.HasHoles() {
			m.fill(s, &m.now.Streams[s.Group()]) // So that every hole is the test's doing.
		}
	}
	m.sync()
	m.options.OnFault = tolerate
	m.restart() // It forgets what is kept for laggards, which the image does not have.
	m.log.OnReclaim(nil)
	m.settle()
	return m
}

// repairFromImage plays the other nodes, and returns how many entries they gave.
func (m *model) repairFromImage() (count int) {
	for _, s := range m.log.Streams() {
		si := m.now.Streams[s.Group()]
		for _, index := range s.Holes() {
			e := raftpb.Entry{Index: index, Data: si.committed()[index]}
			if index > si.Checkpoint.Index {
				e = si.Entries[index-si.Checkpoint.Index-1]
			}
			if !s.Fill(e) {
				m.t.Fatalf("group %d refused entry %d", s.Group(), index)
			}
			count++
		}
	}
	return count
}

// checkMended requires the log to be as it was, on files without a blemish.
func (m *model) checkMended() {
	m.t.Helper()
	m.sync()
	position := m.log.Position() // A Fill counts as a write.
	m.checkRunning()
	m.powerCycle() // It finds bad sectors in room that was never used, too.
	m.settle()
	m.loop.Kill()
	m.disk.Crash(m.rand)
	m.options.OnFault = func(err error) { m.t.Fatalf("after the repair: %v", err) }
	m.open()
	m.scrub()
	m.checkRunning()
	if m.log.LostRecords() || m.log.Position() != position {
		m.t.Fatalf("lost records: %t; the position went from %d to %d", m.log.LostRecords(), position, m.log.Position())
	}
}

func TestHarmToOneFileCostsOnlyEntriesThatCanBeNamed(t *testing.T) {
	repaired := 0
	for _, seed := range modelSeeds(*seeds * 6) {
		harm, running := memdisk.Harms[seed%6], seed/6%2 == 0
		t.Run(fmt.Sprint(seed, " ", harm), func(t *testing.T) {
			m := sickModel(t, seed)
			position := m.log.Position()
			m.disk.Inflict(harm, m.disk.AnySpot(m.rand), 1+m.rand.IntN(1000), m.rand)
			if running {
				m.scrub()
			} else {
				m.powerCycle()
			}
			m.world.RunFor(5 * tickPeriod)
			if m.sync(); m.log.Position() != position {
				t.Fatalf("the harm moved the position from %d to %d", position, m.log.Position())
			}
			repaired += m.repairFromImage()
			m.checkMended()
		})
	}
	if repaired == 0 {
		t.Fatal("no live entry was ever hit")
	}
}

func TestAFlippedBitCostsOneEntryAtMost(t *testing.T) {
	for seed := range uint64(*seeds) {
		m := sickModel(t, seed)
		for range 30 {
			d := m.disk.Clone()
			name := d.Corrupt(m.rand)
			l, damaged := must(OpenReadOnly(d)), 0
			for _, s := range l.Streams() {
				damaged += len(s.Holes())
			}
			im, err := imageOf(l)
			if damaged == 0 && !reflect.DeepEqual(im, m.now) || damaged > 1 || l.Position() != m.log.Position() {
				t.Fatalf("seed %d: a bit in %s damaged %d entries, or changed the log unnoticed (%v)", seed, name, damaged, err)
			}
		}
	}
}

// With a segment and its catalog both harmed, the log may forget. It must say so,
// and must not take an entry that was replaced for the one that replaced it.
func TestAHoleIsReportedAndRevivesNothing(t *testing.T) {
	holes := 0
	for _, seed := range modelSeeds(*seeds * 6) {
		m := sickModel(t, seed)
		s := m.log.segments[m.rand.IntN(len(m.log.segments))]
		position := m.log.Position()
		m.disk.Inflict(memdisk.MissingFile, memdisk.Spot{Name: s.path(catalogSuffix)}, 0, m.rand)
		m.disk.Inflict(memdisk.Harms[seed%6], memdisk.Spot{Name: s.name, Offset: m.rand.IntN(s.usedBytes)}, 1+m.rand.IntN(300), m.rand)
		m.loop.Kill()
		if _, err := OpenReadOnly(m.disk); errors.Is(err, ErrCorrupt) {
			continue // That was all there was.
		}
		m.open()
		lost := m.log.LostRecords()
		for range 2 {
			for _, s := range m.log.Streams() {
				m.checkNothingRevived(seed, s, lost || m.log.Position() < position)
			}
			m.settle()
			m.checkAccounts()
			m.powerCycle()
			if m.log.LostRecords() != lost {
				t.Fatalf("seed %d: a restart changed LostRecords", seed)
			}
		}
		if lost {
			holes++
		}
	}
	if holes == 0 {
		t.Fatal("there never was a hole")
	}
}

// checkNothingRevived compares what a stream calls committed, and can read, with the model.
func (m *model) checkNothingRevived(seed uint64, s *Stream, mayHaveLost bool) {
	si := m.now.Streams[s.Group()]
	if !mayHaveLost && (s.HardState() != si.State || s.LastIndex() != si.last()) {
		m.t.Fatalf("seed %d: group %d went back in silence", seed, s.Group())
	}
	known := si.committed()
	for _, index := range slices.Sorted(maps.Keys(known)) {
		if s.Replica() != si.Replica || index > s.HardState().Commit || !s.Retains(index) {
			continue
		}
		if data, err := m.fetch1(s, index); err == nil && !slices.Equal(data, known[index]) {
			m.t.Fatalf("seed %d: group %d has the wrong entry %d:\n%s", seed, s.Group(), index, cmp.Diff(known[index], data))
		}
	}
}

func (r *rig) fetch1(s *Stream, index uint64) ([]byte, error) {
	data, err := r.fetch(s, index)
	if err != nil {
		return nil, err
	}
	return data[0], nil
}

func TestAHoleDoesNotReviveAReplacedEntry(t *testing.T) {
	r := newRig(t, 1, Options{OnFault: tolerate})
	s := found(r.log, 1)
	s.Append(raftpb.HardState{Term: 1}, []raftpb.Entry{{Index: 2, Term: 1, Data: []byte("doomed")}})
	r.sync()
	hole := memdisk.Spot{Name: r.log.head().name, Offset: r.log.head().usedBytes}
	s.Append(raftpb.HardState{Term: 2}, []raftpb.Entry{{Index: 2, Term: 2, Data: []byte("replacement")}})
	r.sync()
	s.Append(raftpb.HardState{Term: 2, Commit: 3}, []raftpb.Entry{{Index: 3, Term: 2, Data: []byte("follows the hole")}})
	r.sync()
	r.disk.Inflict(memdisk.LostWrite, hole, 40, nil)

	r.powerCycle()
	if s := r.log.Streams()[0]; !r.log.LostRecords() || s.LastIndex() != 1 || s.HardState().Term != 2 {
		t.Fatalf("lost records: %t; the log ends at %d, with %v", r.log.LostRecords(), s.LastIndex(), s.HardState())
	}
	r.settle()
	if list := ListAside(r.disk); len(list) != 1 || len(r.disk.Find([]byte("follows the hole"))) == 0 {
		t.Fatalf("the entry after the hole was not set aside: %v", list)
	}
	r.log.AcceptLoss()
	r.sync()
	r.powerCycle()
	if r.log.LostRecords() {
		t.Fatal("the hole is reported for ever")
	}
}

func TestTheLastBatchIsATearUntilItIsCatalogued(t *testing.T) {
	for _, wait := range []time.Duration{0, 2 * catalogDelay} {
		r := newRig(t, 1, Options{})
		s := found(r.log, 1)
		r.sync()
		commit(s, []byte("the last word"))
		r.sync()
		r.world.RunFor(wait)
		r.flip("the last word")
		l := must(OpenReadOnly(r.disk))
		torn := l.Streams()[0].LastIndex() == 1 && l.Position() == r.log.Position()-1
		rotten := slices.Equal(l.Streams()[0].Holes(), []uint64{2}) && l.Position() == r.log.Position()
		if wait == 0 && !torn || wait > 0 && !rotten {
			t.Fatalf("after %v: torn %t, rotten %t", wait, torn, rotten)
		}
	}
}

func TestRotInAnEntrysDataNeedsNoCatalog(t *testing.T) {
	r := newRig(t, 1, Options{OnFault: tolerate})
	s := found(r.log, 1)
	commit(s, []byte("will rot"))
	r.sync()
	commit(s, []byte("stays sound"))
	r.sync()
	r.flip("will rot")
	r.powerCycle()
	if s := r.log.Streams()[0]; r.log.LostRecords() || !slices.Equal(s.Holes(), []uint64{2}) || s.LastIndex() != 3 {
		t.Fatalf("lost records: %t; damaged are %v of %d", r.log.LostRecords(), s.Holes(), s.LastIndex())
	}
}

func TestCopyingDoesNotLaunderRot(t *testing.T) {
	for _, live := range []bool{true, false} {
		announced := 0
		r := newRig(t, 1, Options{SegmentBytes: 4 << 10, CacheBytes: 1, OnFault: tolerate, OnDamage: func(*Stream) { announced++ }})
		s := found(r.log, 1)
		rotten, sound := commit(s, []byte("will rot")), commit(s, []byte("stays sound"))
		r.sync()
		r.flip("will rot")
		if !live {
			checkpointAll(s, sound)
		}
		r.churn(found(r.log, 2), 20)
		r.powerCycle()

		s = r.log.Streams()[0]
		_, err := r.fetch(s, rotten)
		if live && (announced != 1 || !errors.Is(err, ErrCorrupt)) || !live && (announced != 0 || len(s.Holes()) != 0) {
			t.Fatalf("live: %t; announced %d times; damaged are %v; Fetch gave %v", live, announced, s.Holes(), err)
		}
		if kept := r.disk.Contains([]byte("ill rot")); kept != live || string(must(r.fetch1(s, sound))) != "stays sound" {
			t.Fatalf("live: %t; what is left of the entry is kept: %t", live, kept)
		}
	}
}

func TestAdoptingACheckpoint(t *testing.T) {
	r := newRig(t, 1, Options{})
	s := found(r.log, 1)
	for range 4 {
		commit(s, []byte("entry"))
	}
	checkpointed := Checkpoint{Index: 3, Term: 1, Live: []uint64{3}}
	s.Checkpoint(checkpointed, 4)

	s.Install(Snapshot{Checkpoint: Checkpoint{Index: 4, Term: 1, Live: []uint64{2, 3}}}, s.HardState())
	if s.LastIndex() != 5 || !slices.Equal(s.Holes(), []uint64{2}) {
		t.Fatalf("within the log: it ends at %d, and damaged are %v", s.LastIndex(), s.Holes())
	}
	s.Append(s.HardState(), []raftpb.Entry{{Index: 6, Term: 1, Data: []byte("committed elsewhere")}, {Index: 7, Term: 1, Data: []byte("doomed")}})
	s.Install(Snapshot{Checkpoint: Checkpoint{Index: 9, Term: 2, Live: []uint64{2, 5, 6, 7, 8}}, Terms: Terms{{1, 1}, {7, 2}}}, s.HardState())
	r.sync()
	r.powerCycle()
	s = r.log.Streams()[0]
	if s.LastIndex() != 9 || s.HardState().Term != 2 || !slices.Equal(s.Holes(), []uint64{2, 7, 8}) {
		t.Fatalf("beyond the log: it ends at %d, with %v, and damaged are %v", s.LastIndex(), s.HardState(), s.Holes())
	}
	s.Fill(raftpb.Entry{Index: 8, Data: []byte("repaired")})
	r.checkAccounts()
	if got := string(must(r.fetch1(s, 8))); got != "repaired" {
		t.Fatalf("entry 8 is %q", got)
	}
}

func TestALogWithoutItsIdentityIsLeftAlone(t *testing.T) {
	r := newRig(t, 1, Options{SegmentBytes: 1 << 10})
	r.log.Put("identity", []byte("mine"))
	s := found(r.log, 1)
	for range 3 {
		commit(s, body("x", 900))
		r.sync()
	}
	r.settle()
	first := r.log.segments[0]
	must(0, errors.Join(r.disk.Remove(first.name), r.disk.Remove(first.path(catalogSuffix))))
	r.disk.Intercept(func(op memdisk.Op, name string) error {
		if op != memdisk.OpRead && op != memdisk.OpOpen && op != memdisk.OpList {
			t.Errorf("%s of %s", op, path.Base(name))
		}
		return nil
	})
	_, err := Open(r.disk, r.loop, Options{Identified: func(l *Log) bool { return l.Get("identity") != nil }})
	if !errors.Is(err, ErrCorrupt) {
		t.Fatalf("got %v", err)
	}
}

// Damage to a segment and its catalog can cut a stream short at the next start, even if no read
// has missed an entry. So the log is repaired only when a restart would not read that segment.
func TestADamagedHeadIsLeftAtOnceAndCountsUntilARestartWouldNotReadIt(t *testing.T) {
	r := newRig(t, 1, Options{OnFault: tolerate})
	s := found(r.log, 1)
	for range 3 {
		commit(s, []byte("an entry"))
		r.sync()
	}
	r.world.RunFor(2 * catalogDelayMax)
	head := r.log.head()
	r.disk.Inflict(memdisk.MissingFile, memdisk.Spot{Name: head.path(catalogSuffix)}, 0, nil)
	r.disk.Inflict(memdisk.LostWrite, memdisk.Spot{Name: head.name, Offset: segmentHeaderBytes}, 100, nil)
	r.scrub()
	if r.log.head() == head {
		t.Error("the log still writes to the damaged file")
	}
	last := commit(s, []byte("a later entry"))
	if r.sync(); !r.world.RunUntil(time.Minute, func() bool { return r.log.DamagedSegments() == 0 }) {
		t.Fatal("the segment is never replaced")
	}
	r.powerCycle()
	if streams := r.log.Streams(); r.log.LostRecords() || len(streams) != 1 || streams[0].LastIndex() != last {
		t.Fatal("a log that counted as repaired lost records in a power cut")
	}
}

func TestARetryThatCannotCopyTheFileReportsTheDamage(t *testing.T) {
	r := newRig(t, 1, Options{OnFault: tolerate})
	s := found(r.log, 1)
	r.sync()
	name := r.log.head().name
	r.disk.Inflict(memdisk.BadSectors, memdisk.Spot{Name: name, Offset: segmentHeaderBytes}, 1, nil)
	r.disk.Intercept(func(op memdisk.Op, file string) error {
		if file == name && op == memdisk.OpWrite {
			return syscall.EIO
		}
		return nil
	})
	commit(s, []byte("an entry"))
	if r.sync(); r.log.DamagedSegments() != 1 {
		t.Fatal("the log has replaced a part of its file by zeros, and calls it sound")
	}
}
