package multiraft

import (
	"fmt"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/raft/member"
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
type Label struct{ VHost, Name string }

// image is what a checkpoint or a snapshot holds.
type image struct {
	label         Label
	prior, config member.Config // see membership
	lineage       lineage
	state         []byte // the machine's
}

const imageVersion = 3

func (im image) encode() []byte {
	b := make([]byte, 0, 128+len(im.state))
	b = wire.Bytes(wire.Bytes(append(b, imageVersion), im.label.VHost), im.label.Name)
	return append(im.lineage.append(im.config.Append(im.prior.AppendOptional(b))), im.state...)
}

func decodeImage(b []byte) (image, error) {
	r := wire.NewReader(b)
	if v := r.Byte(); v > imageVersion {
		return image{}, fmt.Errorf("snapshot version %d: %w", v, wal.ErrNewerFormat)
	}
	im := image{label: Label{r.Text(), r.Text()}, prior: member.ReadOptionalConfig(r), config: member.ReadConfig(r), lineage: readLineage(r)}
	im.state = r.Take(r.Len())
	return im, r.Err()
}

// frozen is a copy as of one entry. It shares nothing that the loop changes.
type frozen struct {
	index, term uint64
	head        []byte // the image, up to the machine's state
	roughBytes  int
	encodeState func() (state []byte, live []uint64)
}

func (g *Replica) freeze() *frozen {
	f := &frozen{index: g.applied, term: g.appliedTerm, head: image{label: g.label, prior: g.members.prior, config: g.Config(), lineage: g.lineage}.encode()}
	f.roughBytes, f.encodeState = g.machine.Snapshot()
	return f
}

func (f *frozen) encode() wal.Checkpoint {
	state, live := f.encodeState()
	return wal.Checkpoint{Index: f.index, Term: f.term, State: append(f.head, state...), Live: live}
}

// decoded is a snapshot that is ready to be restored, unless err is set.
type decoded struct {
	wal.Checkpoint
	image image
	state any // the machine's
	err   error
}

// decode touches nothing that the loop changes.
func (h *Host) decode(id ident.Group, c wal.Checkpoint) decoded {
	d := decoded{Checkpoint: c}
	if d.image, d.err = decodeImage(c.State); d.err == nil {
		d.state, d.err = h.opts.Decode(id, d.image.state)
	}
	return d
}

func (g *Replica) restore(d decoded) {
	g.machine.Restore(d.state)
	g.label, g.applied, g.appliedTerm = d.image.label, d.Index, d.Term
	g.checkpointed, g.saving = d.Index, nil
	g.lineage = d.image.lineage
	g.members.set(d.image.prior, d.image.config)
}
