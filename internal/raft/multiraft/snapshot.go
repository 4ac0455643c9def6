package multiraft

import (
	"fmt"
	"iter"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/raft/cold"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/rejoin"
	"github.com/drover-mq/drover/internal/raft/wal"
)

// The loop only freezes a state, or swaps in a decoded one. The work in between
// is done off it if the state is large, while the group carries on. So whoever
// starts that work keeps a pointer to it, whatever overtakes the work clears that
// pointer, and a result that nothing points to is dropped.

// convert runs work on a state of some size, and then done. For a small state
// both have run when it returns.
func (h *Host) convert(stateBytes int, work, done func()) {
	// By default 64 KiB, which takes under a millisecond. Tests that checkpoint
	// often thereby take both ways.
	if int64(stateBytes) > h.opts.CheckpointBytes/32 {
		h.loop.Go(work, done)
		return
	}
	work()
	done()
}

// Label says what a group is, so that a copy can be named without metadata.
type Label struct {
	VHost, Name string
	// Declaration is the owner's own encoding of whatever else never changes about the group.
	Declaration string
}

func (l Label) String() string {
	if l == (Label{}) {
		return "the metadata"
	}
	return fmt.Sprintf("%s in vhost %s", l.Name, l.VHost)
}

// image is what a checkpoint or a snapshot holds.
type image struct {
	label         Label
	prior, config member.Config // see membership
	lineage       lineage
	filling       bool   // see filling.go
	respilledAt   uint64 // see checkpoints
	mark          []byte // see Timekeeper
	manifest      cold.Manifest
	state         []byte // the machine's
}

// An image has markedImageVersion only if it has a mark, which needs version.Sixth.
const imageVersion, markedImageVersion = 6, 7

func (im image) encode() []byte {
	return append(im.manifest.Append(im.head()), im.state...)
}

// head encodes all that comes before the manifest.
func (im image) head() []byte {
	const usualBytes = 160 // of all but the mark and the label
	b := append(make([]byte, 0, usualBytes+len(im.mark)+len(im.label.VHost)+len(im.label.Name)+len(im.label.Declaration)), imageVersion)
	if len(im.mark) > 0 {
		b = wire.Bytes(append(b[:0], markedImageVersion), im.mark)
	}
	b = wire.Bytes(wire.Bytes(wire.Bytes(b, im.label.VHost), im.label.Name), im.label.Declaration)
	return wire.Uint(wire.Bool(im.lineage.append(im.config.Append(im.prior.AppendOptional(b))), im.filling), im.respilledAt)
}

func decodeImage(b []byte) (image, error) {
	in := wire.NewReader(b)
	var mark []byte
	switch v := in.Byte(); {
	case v > markedImageVersion:
		return image{}, fmt.Errorf("snapshot version %d: %w", v, wal.ErrNewerFormat)
	case v == markedImageVersion:
		mark = in.Bytes()
	}
	im := image{mark: mark, label: Label{in.Text(), in.Text(), in.Text()}, prior: member.ReadOptionalConfig(in), config: member.ReadConfig(in), lineage: readLineage(in)}
	im.filling, im.respilledAt, im.manifest = in.Bool(), in.Uint(), cold.ReadManifest(in)
	im.state = in.Take(in.Len())
	return im, in.Err()
}

// Snapshot is what a tool needs of a stopped copy's checkpoint.
type Snapshot struct {
	Label    Label
	Manifest cold.Manifest
	State    []byte // the machine's
}

// ReadSnapshot decodes a checkpoint.
func ReadSnapshot(c wal.Checkpoint) (Snapshot, error) {
	im, err := decodeImage(c.State)
	return Snapshot{im.label, im.manifest, im.state}, err
}

// frozen is a copy as of one entry. It shares nothing that the loop changes.
type frozen struct {
	index, term uint64
	head        []byte   // of the image
	ends        *filling // the spell that the image says is over, if any
	manifest    cold.Manifest
	roughBytes  int
	encodeState func() (state []byte, live []uint64, blocks cold.Set)
	partBytes   int // zero if the state must stay whole
	// next takes the place of encodeState for a PartEncoder. After encode it is nil unless the checkpoint goes on in parts.
	next Encoder

	// These are set by encode.
	restBytes  int // roughly those of the parts
	checkpoint wal.Checkpoint
	needed     cold.Manifest // the part of manifest that the state refers to
}

func (r *Replica) freeze() *frozen {
	f := &frozen{index: r.applied, term: r.appliedTerm}
	if r.fill.spell != nil && r.fill.spell.ending {
		f.ends = r.fill.spell
	}
	im := image{label: r.label, prior: r.members.prior, config: r.Config(), lineage: r.lineage, filling: r.fill.spell != f.ends, respilledAt: r.checkpoints.respilledAt}
	if t, hasClock := r.machine.(Timekeeper); hasClock {
		im.mark = t.Mark()
	}
	f.head = im.head()
	f.freezeMachine(r)
	f.manifest = r.cold.Manifest()
	f.roughBytes += f.manifest.RoughBytes()
	return f
}

func (f *frozen) freezeMachine(r *Replica) {
	h := r.host
	if m, hasParts := r.machine.(PartEncoder); hasParts {
		f.roughBytes, f.next = m.SnapshotParts()
	}
	if f.next == nil {
		f.roughBytes, f.encodeState = r.machine.Snapshot()
	}
	isQueue := r.id != ident.MetaGroup && !r.id.IsShelf()
	if f.next != nil || isQueue && h.opts.AllowsParts != nil && h.opts.AllowsParts() {
		f.partBytes = h.opts.PartBytes
	}
}

// FreezeState returns the present state of a group's machine, which is encoded as it is read, once and on any goroutine.
// Equal states give equal parts on every node. parts is nil if the node has no copy, or if the copy has stopped.
func (h *Host) FreezeState(id ident.Group) (label Label, applied uint64, parts iter.Seq[[]byte]) {
	if s, i := h.shelves.Seat(id); s != nil {
		return s.SeatLabel(i), s.SeatIndex(i, s.replica.applied), slices.Values([][]byte{s.SeatState(i)})
	}
	r := h.groups[id]
	if r == nil || r.stopped() {
		return Label{}, 0, nil
	}
	var f frozen
	f.freezeMachine(r)
	if f.next != nil {
		return r.label, r.applied, allParts(f.next, defaultPartBytes)
	}
	return r.label, r.applied, func(yield func([]byte) bool) {
		state, _, _ := f.encodeState()
		yield(state)
	}
}

// encodeMachine returns no state if that takes more than one part.
func (f *frozen) encodeMachine() (state []byte, live []uint64, blocks cold.Set) {
	next := f.next
	if next == nil {
		state, live, blocks = f.encodeState()
		if f.encodeState = nil; f.partBytes == 0 || len(state) <= f.partBytes {
			return state, live, blocks
		}
		f.next, f.restBytes = cut(state), len(state)
		return nil, live, blocks
	}
	first, isLast := next(f.partBytes)
	if f.next = nil; isLast {
		return first, nil, nil
	}
	f.next, f.restBytes = putBack(first, next), max(f.roughBytes, len(first))
	return nil, nil, nil
}

func (f *frozen) encode() {
	state, live, blocks := f.encodeMachine()
	f.needed = f.manifest.Trim(blocks)
	f.checkpoint = wal.Checkpoint{Index: f.index, Term: f.term, State: append(f.needed.Append(f.head), state...), Live: f.needed.WithEntries(live)}
}

// decoded is a snapshot that is ready to be restored, unless err is set.
type decoded struct {
	wal.Snapshot
	image image
	state any // the machine's
	err   error
}

// decode touches nothing that the loop changes. It leaves out a state that is in parts.
func (h *Host) decode(id ident.Group, s wal.Snapshot) decoded {
	d := decoded{Snapshot: s}
	switch d.image, d.err = decodeImage(s.State); {
	case d.err != nil:
	case id.IsShelf() && s.Rest.ID != 0:
		d.err = wire.ErrMalformed
	case s.Rest.ID != 0 || s.Parts != nil:
	case id.IsShelf():
		d.state, d.err = decodeShelf(d.image.state, rejoin.EntryID{Index: s.Index, Term: s.Term})
	default:
		d.state, d.err = h.opts.Decode(id, d.image.state)
	}
	return d
}

// install replaces what the replica has applied by another's later state. It keeps the bodies
// that it has, and the rest are holes. If mayFill is false they count as damage: see filling.go.
func (r *Replica) install(d decoded, hard raftpb.HardState, mayFill bool) {
	d.image.manifest = r.cold.Localize(d.image.manifest)
	if len(d.image.mark) > 0 {
		d.image.mark = r.host.opts.AdoptMark(d.image.mark)
	}
	r.checkpoints.keepReplaced(&d)
	lacks := len(d.image.manifest.Missing) > 0 || r.stream.WouldLack(d.Snapshot)
	d.image.filling = r.fill.spell != nil || mayFill && lacks
	d.State = d.image.encode()
	r.stream.Install(d.Snapshot, hard)
	r.restore(d)
	if lacks {
		r.holed()
	}
}

func (r *Replica) holed() { r.host.loop.Defer(func() { r.host.opts.OnHoles(r.id) }) }

func (r *Replica) restore(d decoded) {
	if r.fill.spell = nil; d.image.filling {
		r.fill.spell = &filling{}
	}
	r.label = d.image.label // The machine asks for it.
	r.machine.Restore(d.state)
	if t, hasClock := r.machine.(Timekeeper); hasClock && len(d.image.mark) > 0 {
		t.Resume(d.image.mark)
	}
	r.checkpoints.liveBytes = r.machine.LiveBytes()
	r.checkpoints.peakBytes = r.checkpoints.liveBytes // The log that follows may free it all in one step.
	r.cold.Open(coldOwner{r}, d.image.manifest)
	r.applied, r.appliedTerm = d.Index, d.Term
	r.checkpoints.checkpointed, r.checkpoints.saving, r.checkpoints.hadReplaced = d.Index, nil, r.cold.KeepsReplaced()
	r.lineage, r.checkpoints.respilledAt = d.image.lineage, d.image.respilledAt
	r.members.set(d.image.prior, d.image.config)
	if len(d.image.manifest.Recipes) > 0 {
		r.checkpoints.absence = absence{through: d.Index, until: r.host.loop.Now() + returnGrace}
		r.cold.KeepRecipes(d.Index)
	}
}
