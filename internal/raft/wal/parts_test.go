package wal

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/wire"
)

// withParts is set in the seed of a model that writes checkpoints in parts.
const withParts = 1 << 32

// modelSeeds returns so many seeds for a model without parts, and half as many for one with them.
func modelSeeds(count int) (all []uint64) {
	for seed := range uint64(count) {
		if all = append(all, seed); seed < uint64(count/2) {
			all = append(all, seed|withParts)
		}
	}
	return all
}

// begunParts are those that a model has written for a stream's next checkpoint.
type begunParts struct {
	*Parts
	data []byte
}

// addPart writes one at some steps, so that crashes and evacuations come between the parts of a checkpoint.
func (m *model) addPart(s *Stream) {
	if m.begun == nil || m.rand.IntN(4) > 0 {
		return
	}
	b := m.begunFor(s)
	if b.Parts == nil {
		b.Parts = NewParts(m.log, s.group, s.replica)
	}
	part := append(m.data(), continued)
	b.Add(part)
	m.begun[s.group] = begunParts{b.Parts, append(b.data, part...)}
}

// begunFor drops what an erased stream or an earlier run has left.
func (m *model) begunFor(s *Stream) begunParts {
	b := m.begun[s.group]
	if delete(m.begun, s.group); b.Parts == nil || b.log == m.log && b.replica == s.replica {
		return b
	}
	if b.log == m.log {
		b.Release()
	}
	return begunParts{}
}

// endParts has write store a checkpoint with the parts that were begun, and adds those to what is expected.
func (m *model) endParts(s *Stream, expected *Checkpoint, write func(*Parts)) {
	b := m.begunFor(s)
	if write(b.Parts); b.Parts != nil {
		expected.State = slices.Concat(expected.State, b.data)
		b.Release()
	}
}

// checkpointInParts writes a state of some parts, and returns it.
func checkpointInParts(s *Stream, name string, count int) (state []byte) {
	p := NewParts(s.log, s.group, s.replica)
	defer p.Release()
	for i := range count {
		part := body(fmt.Sprintf("part %d of %s.", i, name), 1000)
		p.Add(part)
		state = append(state, part...)
	}
	s.Checkpoint(Checkpoint{Index: s.LastIndex(), Term: 1, Parts: p}, s.LastIndex()+1)
	return state
}

func wholeState(s *Stream) []byte { return must(must(s.ReadCheckpoint()).Whole()).State }

func TestACheckpointInPartsOverflowsNoSegmentAndFreesItsPredecessor(t *testing.T) {
	r := newRig(t, 1, Options{SegmentBytes: 8 << 10})
	s := found(r.log, 2)
	checkpointInParts(s, "the first", 100)
	want := checkpointInParts(s, "the second", 100)
	r.settle()
	if slices.ContainsFunc(r.log.segments, func(s *segment) bool { return s.usedBytes > 8<<10 }) {
		t.Error("a segment has overflowed")
	}
	if live := r.log.Stats().LiveBytes; live != s.Bytes()+int64(s.stateAt.size) || s.CheckpointBytes() < int64(len(want)) {
		t.Errorf("%d bytes are live, and the checkpoint counts %d", live, s.CheckpointBytes())
	}
	if r.powerCycle(); !bytes.Equal(wholeState(r.log.Stream(2)), want) || !bytes.Equal(must(OpenReadOnly(r.disk)).Remains()[0].Checkpoint.State, want) {
		t.Error("the state has changed")
	}
}

func TestDamageToAPartCostsNothingUnlessItsCatalogIsHitToo(t *testing.T) {
	for places := 1; places <= 2; places++ {
		r := newRig(t, 1, Options{SegmentBytes: 8 << 10, OnFault: tolerate})
		want := checkpointInParts(found(r.log, 1), "it", 30)
		r.settle()
		for _, spot := range r.disk.Find([]byte("part 9 of it."))[:places] {
			r.disk.Inflict(memdisk.FlippedBit, spot, 1, r.world.Rand())
		}
		r.powerCycle()
		switch s := r.log.Stream(1); {
		case places == 1 && (r.log.LostRecords() || !bytes.Equal(wholeState(s), want)):
			t.Error("damage in one place has cost the checkpoint")
		case places == 2 && (s != nil || !r.log.LostRecords()):
			t.Error("a checkpoint is used without one of its parts, or its loss is not reported")
		}
	}
}

func TestAPartThatRotsWhileTheLogRunsIsCopiedFromItsCatalogOrReported(t *testing.T) {
	for places := 1; places <= 2; places++ {
		reported := false
		r := newRig(t, 1, Options{SegmentBytes: 8 << 10, OnFault: tolerate, OnDamage: func(*Stream) { reported = true }})
		s := found(r.log, 1)
		checkpointInParts(s, "it", 30)
		r.settle()
		for _, spot := range r.disk.Find([]byte("part 9 of it."))[:places] {
			r.disk.Inflict(memdisk.FlippedBit, spot, 1, r.world.Rand())
		}
		r.scrub()
		r.scrub() // The first may only have found the catalog damaged.
		r.settle()
		if isLost := places == 2; reported != isLost || s.CheckpointDamaged() != isLost {
			t.Fatalf("with damage in %d places: reported %t, damaged %t", places, reported, s.CheckpointDamaged())
		}
		if places == 2 {
			checkpointInParts(s, "the next", 30)
			r.settle()
		}
		if s.CheckpointDamaged() || r.log.DamagedSegments() > 0 {
			t.Errorf("with damage in %d places, %d damaged files are left", places, r.log.DamagedSegments())
		}
	}
}

func TestAStateThatBeginsLikeTheNameOfPartsIsKept(t *testing.T) {
	r, state := newRig(t, 1, Options{}), []byte{continued, 1, 2}
	s := found(r.log, 1)
	s.Checkpoint(Checkpoint{Index: 1, Term: 1, State: state}, 2)
	sent := ReadSnapshot(wire.NewReader(s.Snapshot(must(s.ReadCheckpoint())).Append(nil)))
	if !bytes.Equal(sent.State, state) || sent.Rest != (Rest{}) {
		t.Errorf("it came back as %+v", sent)
	}
}
