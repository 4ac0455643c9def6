package meta

import "github.com/drover-mq/drover/internal/base/ident"

// LeaseNote is what a leader tells its successor about the leases on exchanges. Each entry has a whole
// one, so only the last counts. It needs version.Third.
type LeaseNote struct {
	_ struct{} `cbor:",toarray"`
	// Known is a version of exchanges. No node can route without the changes up to it.
	Known uint64
	// Holders has a bit for each of the Nodes that the State had before the entry, in order of ID. It is set
	// for those that may have a lease, or may be granted one once the entry is applied.
	Nodes   int
	Holders []byte
}

// NoteLeases returns the note for the next entry.
func (t *NodeTable) NoteLeases(known uint64, mayHold func(ident.Node) bool) *LeaseNote {
	note := &LeaseNote{Known: known, Nodes: len(t.nodes), Holders: make([]byte, (len(t.nodes)+7)/8)}
	for i := range t.nodes {
		if mayHold(t.nodes[i].ID) {
			note.Holders[i/8] |= 1 << (i % 8)
		}
	}
	return note
}

// Leaseholders appends the holders in the note of an entry that is about to be applied. It fails if
// there is no note, or if nodes have been added since it was written.
func (t *NodeTable) Leaseholders(holders []ident.Node, note *LeaseNote) (_ []ident.Node, ok bool) {
	if note == nil || note.Nodes != len(t.nodes) || 8*len(note.Holders) < note.Nodes {
		return holders, false
	}
	for i := range t.nodes {
		if note.Holders[i/8]&(1<<(i%8)) != 0 {
			holders = append(holders, t.nodes[i].ID)
		}
	}
	return holders, true
}
