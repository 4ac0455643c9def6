package trust

import (
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
)

// Witness is a voter of the metadata that a run names as it stops in order. Zero is none.
//
// The metadata's replica has nobody to register with, so its own note of an orderly stop proves nothing: a later
// run may have made promises. But no run from a disk that names a witness takes part before it has asked that
// witness, and a run from any older disk is in doubt, and asks it too. So the witness knows if there has been one.
type Witness struct {
	Node ident.Node
	// Boot is the witness's run, since it remembers only in memory who has asked. NamedBy is the run that stopped.
	Boot, NamedBy ident.Boot
}

// Append encodes w. The zero value takes no bytes.
func (w Witness) Append(b []byte) []byte {
	if w.Node == 0 {
		return b
	}
	return wire.Uint(wire.Uint(wire.Fixed(b, w.Node), w.Boot), w.NamedBy)
}

// ReadWitness reverses Append, which must have been the last to write.
func ReadWitness(in *wire.Reader) Witness {
	if in.Len() == 0 {
		return Witness{}
	}
	return Witness{ident.Node(in.Fixed()), ident.Boot(in.Uint()), ident.Boot(in.Uint())}
}

// Witness returns the one that the metadata's replica has yet to ask. Clear forgets it.
func (d *Disk) Witness() Witness { return d.witness }

// NameWitness comes just before Stop. It takes the mark out of the machine's memory, where it would vouch
// for a copy of the disk that names no witness. The caller calls Synced once it has closed the store.
func (d *Disk) NameWitness(n ident.Node, boot ident.Boot) {
	if d.start.Memory != nil {
		d.start.Memory.Store(d.start.Node, ident.Mark{})
	}
	d.witness = Witness{n, boot, d.boot}
}
