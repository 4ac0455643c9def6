package wal

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/ident"
)

const modelGroups = 5

var modelKeys = []string{"a", "b"}

// lacked stands for the data of a hole. The model writes nothing so short.
var lacked = []byte("hole")

func isLacked(data []byte) bool { return slices.Equal(data, lacked) }

// image is all that a log promises to recover.
type image struct {
	Streams [modelGroups + 1]streamImage
	Erased  [modelGroups + 1]ident.Replica
	Values  [2]string
}

// streamImage is zero for a stream that would not survive. Its slices are
// never changed, so that images can share them.
type streamImage struct {
	Replica    ident.Replica
	State      raftpb.HardState
	Checkpoint Checkpoint
	Bodies     [][]byte
	Entries    []raftpb.Entry // after the checkpoint
}

func (s *streamImage) last() uint64 { return s.Checkpoint.Index + uint64(len(s.Entries)) }

func (s *streamImage) term(index uint64) uint64 {
	if index == s.Checkpoint.Index {
		return s.Checkpoint.Term
	}
	return s.Entries[index-s.Checkpoint.Index-1].Term
}

// committed maps what the stream must retain, and knows to be committed, to its data.
func (s *streamImage) committed() map[uint64][]byte {
	known := map[uint64][]byte{}
	for i, index := range s.Checkpoint.Live {
		known[index] = s.Bodies[i]
	}
	for _, e := range s.Entries {
		if e.Index <= s.State.Commit {
			known[e.Index] = e.Data
		}
	}
	return known
}

func imageOf(l *Log) (im image, err error) {
	for _, s := range l.Streams() {
		si := streamImage{Replica: s.Replica(), State: s.HardState()}
		if si.Checkpoint, err = s.ReadCheckpoint(); err != nil {
			return im, err
		}
		if si.Checkpoint, err = si.Checkpoint.Whole(); err != nil {
			return im, err
		}
		for _, index := range si.Checkpoint.Live {
			if s.IsHole(index) {
				si.Bodies = append(si.Bodies, lacked)
				continue
			}
			list := []wanted{l.want(index, *s.retained(index))}
			s.read(list)
			if _, err := s.soundPrefix(list); err != nil {
				return im, err
			}
			si.Bodies = append(si.Bodies, list[0].entry().Data)
		}
		if s.LastIndex() > si.Checkpoint.Index {
			if si.Entries, err = s.ReadEntries(si.Checkpoint.Index+1, s.LastIndex()+1, math.MaxUint64); err != nil {
				return im, err
			}
		}
		im.Streams[s.Group()] = si
	}
	for g := range im.Erased {
		im.Erased[g] = l.Erased(ident.Group(g))
	}
	for i, key := range modelKeys {
		im.Values[i] = string(l.Get(key))
	}
	return im, nil
}

// model drives a log at random, and knows what a crash may leave of it.
type model struct {
	*rig
	rand *rand.Rand

	now      image
	history  []image // after each write
	durable  int     // no crash may go back beyond history[durable]
	position uint64

	fetching int
	begun    map[ident.Group]begunParts // nil unless it writes parts
}

func newModel(t testing.TB, seed uint64) *model {
	r := rand.New(rand.NewPCG(seed, 1))
	o := Options{SegmentBytes: 512 << r.IntN(5), CacheBytes: 1 << (8 + 4*r.IntN(3))}
	m := &model{rig: newRig(t, seed, o), rand: r, history: []image{{}}}
	m.log.OnReclaim(m.reclaim)
	if seed&withParts != 0 {
		m.begun = map[ident.Group]begunParts{}
	}
	return m
}

func (m *model) reclaim(s *Stream) {
	if m.rand.IntN(3) > 0 {
		m.checkpoint(s, &m.now.Streams[s.Group()])
	}
}

func (m *model) wrote() { m.history = append(m.history, m.now) }

func (m *model) data() []byte {
	size := m.rand.IntN(120)
	if m.rand.IntN(60) == 0 {
		size = m.rand.IntN(3 * m.options.SegmentBytes)
	}
	if size < 8 {
		return nil
	}
	b := make([]byte, size)
	le.PutUint64(b, m.rand.Uint64())
	b[size-1] = 0xff
	return b
}

func (m *model) step() {
	g := ident.Group(1 + min(m.rand.IntN(modelGroups), m.rand.IntN(modelGroups)))
	s, si := m.log.streams[g], &m.now.Streams[g]
	if s == nil {
		s = m.log.Create(g, m.now.Erased[g]+1)
	}
	m.addPart(s)
	switch n := m.rand.IntN(100); {
	case n < 20:
		m.world.RunFor(time.Duration(m.rand.IntN(3000)) * time.Microsecond)
	case n < 28:
		written := len(m.history) - 1
		m.log.Sync(func() {
			if written < m.durable || m.log.Position() < m.position {
				m.t.Fatalf("Sync went back: write %d after %d, position %d after %d", written, m.durable, m.log.Position(), m.position)
			}
			m.durable, m.position = written, m.log.Position()
		})
	case n < 30:
		i, v := m.rand.IntN(len(modelKeys)), m.data()
		m.log.Put(modelKeys[i], v)
		m.now.Values[i] = string(v)
		m.wrote()
	case n < 36:
		m.fill(s, si)
	case n < 37:
		m.rarity(s, si)
	case n < 39 || si.Replica == 0:
		m.install(s, si)
	case n < 48:
		m.checkpoint(s, si)
	case n < 54:
		m.fetch(s, si)
	default:
		m.append(s, si)
	}
}

func (m *model) rarity(s *Stream, si *streamImage) {
	switch m.rand.IntN(6) {
	case 0:
		s.Erase()
		m.now.Erased[s.group], *si = s.replica, streamImage{}
		m.wrote()
	case 1:
		m.log.Expunge(func() {})
	case 2:
		m.world.RunFor(15 * time.Second)
	}
}

func (m *model) append(s *Stream, si *streamImage) {
	from := si.last() + 1
	if m.rand.IntN(6) == 0 {
		from -= m.rand.Uint64N(from - si.State.Commit)
		si.State.Term, si.State.Vote = si.State.Term+1, m.rand.Uint64N(4)
	}
	var entries []raftpb.Entry
	for i := range m.rand.Uint64N(4) {
		entries = append(entries, raftpb.Entry{Index: from + i, Term: si.State.Term, Type: raftpb.EntryType(m.rand.IntN(2)), Data: m.data()})
	}
	if len(entries) > 0 {
		si.Entries = slices.Concat(si.Entries[:from-si.Checkpoint.Index-1], entries)
	}
	for si.State.Commit < si.last() && m.rand.IntN(3) > 0 {
		si.State.Commit++
	}
	s.Append(si.State, entries)
	m.wrote()
}

// snapshot returns a checkpoint that keeps some of the entries known.
func (m *model) snapshot(index, term uint64, known map[uint64][]byte) (c Checkpoint, bodies [][]byte) {
	c = Checkpoint{Index: index, Term: term, State: m.data()}
	keep := [...]int{20, 80, 100}[m.rand.IntN(3)]
	for _, i := range slices.Sorted(maps.Keys(known)) {
		if i <= index && m.rand.IntN(100) < keep {
			c.Live, bodies = append(c.Live, i), append(bodies, known[i])
		}
	}
	return c, bodies
}

func (m *model) checkpoint(s *Stream, si *streamImage) {
	old := si.Checkpoint.Index
	index := old + m.rand.Uint64N(si.State.Commit-old+1)
	si.Checkpoint, si.Bodies = m.snapshot(index, si.term(index), si.committed())
	si.Entries = append([]raftpb.Entry(nil), si.Entries[index-old:]...)
	keepFrom := index + 1 - m.rand.Uint64N(min(index, 4))
	want := max(s.FirstIndex(), keepFrom)
	m.endParts(s, &si.Checkpoint, func(p *Parts) {
		c := si.Checkpoint
		c.Parts = p
		s.Checkpoint(c, keepFrom)
	})
	if s.FirstIndex() != want {
		m.t.Fatalf("FirstIndex is %d, want %d", s.FirstIndex(), want)
	}
	m.wrote()
}

// fill supplies some of the bodies that a stream lacks, and one that it does not.
func (m *model) fill(s *Stream, si *streamImage) {
	for _, i := range m.rand.Perm(len(si.Bodies))[:min(len(si.Bodies), 4)] {
		e, wanted := raftpb.Entry{Index: si.Checkpoint.Live[i], Data: m.data()}, isLacked(si.Bodies[i])
		if s.Fill(e) != wanted {
			m.t.Fatalf("group %d: entry %d is a hole: %t, but Fill disagrees", s.group, e.Index, wanted)
		}
		if wanted {
			si.Bodies = slices.Clone(si.Bodies)
			si.Bodies[i] = e.Data
			m.wrote()
		}
	}
}

// install brings a snapshot whose history leaves the stream's log at any uncommitted entry, or at none.
func (m *model) install(s *Stream, si *streamImage) {
	index := si.State.Commit + 1 + m.rand.Uint64N(12)
	agreed := min(index, si.State.Commit+m.rand.Uint64N(si.last()-si.State.Commit+1))
	hs, terms := si.State, Terms{}
	if agreed > 0 {
		terms = s.termsThrough(agreed)
	}
	if agreed < index {
		hs.Term, hs.Vote = hs.Term+1, 0
		terms = append(terms, Terms{{agreed + 1, hs.Term}}...)
	}
	hs.Commit, si.State.Commit = index, agreed
	known := si.committed()
	for i := agreed + 1; i <= index; i++ {
		known[i] = lacked
	}
	c, bodies := m.snapshot(index, terms.at(index), known)
	snap := Snapshot{Checkpoint: c, Terms: terms}
	for i := range m.rand.IntN(len(bodies) + 1) {
		if isLacked(bodies[i]) {
			bodies[i] = m.data()
		}
		snap.Bodies = bodies[:i+1]
	}
	lacksMore := false
	for i, live := range c.Live {
		lacksMore = lacksMore || live > agreed && isLacked(bodies[i])
	}
	if s.WouldLack(snap) != lacksMore {
		m.t.Fatalf("group %d would lack more: %t, but WouldLack disagrees", s.group, lacksMore)
	}
	var suffix []raftpb.Entry
	if agreed == index {
		suffix = append(suffix, si.Entries[index-si.Checkpoint.Index:]...)
	}
	*si = streamImage{Replica: s.replica, State: hs, Checkpoint: c, Bodies: bodies, Entries: suffix}
	m.endParts(s, &si.Checkpoint, func(p *Parts) {
		snap.Parts = p
		s.Install(snap, hs)
	})
	m.wrote()
}

func (m *model) fetch(s *Stream, si *streamImage) {
	known := si.committed()
	maps.DeleteFunc(known, func(_ uint64, data []byte) bool { return isLacked(data) })
	indexes := slices.Sorted(maps.Keys(known))
	if len(indexes) == 0 {
		return
	}
	indexes = indexes[m.rand.IntN(len(indexes)):]
	if data, ok := s.Cached(indexes[0]); ok && !slices.Equal(data, known[indexes[0]]) {
		m.t.Fatalf("group %d: entry %d is wrong in the cache", s.group, indexes[0])
	}
	m.fetching++
	s.Fetch(indexes, m.rand.IntN(2000), func(data [][]byte, err error) {
		m.fetching--
		if err != nil || len(data) == 0 {
			m.t.Fatalf("Fetch gave %d entries and %v", len(data), err)
		}
		for i := range data {
			if !slices.Equal(data[i], known[indexes[i]]) {
				m.t.Fatalf("group %d: fetched the wrong entry %d", s.group, indexes[i])
			}
		}
	})
}

// checkRecovered returns which write the log recovered to.
func (m *model) checkRecovered(l *Log) int {
	m.t.Helper()
	got, err := imageOf(l)
	if err != nil {
		m.t.Fatal(err)
	}
	if l.Position() < m.position {
		m.t.Fatalf("Position fell from %d to %d", m.position, l.Position())
	}
	for i := m.durable; i < len(m.history); i++ {
		if reflect.DeepEqual(got, m.history[i]) {
			return i
		}
	}
	m.t.Fatalf("recovered a state that never was, or lost a synced write (-synced +got):\n%s", cmp.Diff(m.history[m.durable], got))
	return 0
}

// crashCopy cuts the power to a copy of the disk, and checks what is left.
func (m *model) crashCopy() {
	d := m.disk.Clone()
	d.Crash(m.rand)
	l, err := OpenReadOnly(d)
	if err != nil {
		m.t.Fatal(err)
	}
	if l.Stats().ReadFaults > 0 {
		m.t.Fatal("a power loss was taken for damage")
	}
	m.checkRecovered(l)
}

// restart kills the process, with or without the power, and carries on.
func (m *model) restart() {
	m.loop.Kill()
	if m.rand.IntN(3) > 0 {
		m.disk.Crash(m.rand)
	}
	m.open()
	if m.log.retry.failures > 0 {
		m.sync() // The disk kept Open from making durable what it found.
	}
	m.log.OnReclaim(m.reclaim)
	m.now = m.history[m.checkRecovered(m.log)]
	m.history, m.durable, m.position = []image{m.now}, 0, m.log.Position()
	m.fetching = 0
	m.crashCopy()
}

func (m *model) checkRunning() {
	got, err := imageOf(m.log)
	if err != nil || !reflect.DeepEqual(got, m.now) {
		m.t.Fatalf("reads differ from writes: %v\n%s", err, cmp.Diff(m.now, got))
	}
	m.checkAccounts()
}

// TestCrashAnywhere loses power before a sample of all kinds of disk call,
// those of recovery included, and at moments between them.
func TestCrashAnywhere(t *testing.T) {
	for _, seed := range modelSeeds(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, seed)
			m.disk.Intercept(func(op memdisk.Op, _ string) error {
				if op != memdisk.OpRead && m.rand.IntN(8) == 0 {
					m.crashCopy()
				}
				return nil
			})
			for range 1000 {
				m.step()
				switch m.rand.IntN(150) {
				case 0:
					m.restart()
				case 1, 2, 3:
					m.checkRunning()
				}
			}
			m.settle()
			m.checkRunning()
			if m.fetching != 0 {
				t.Fatalf("%d fetches never ended", m.fetching)
			}
		})
	}
}
