package meta

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
)

// Transfer says that a machine is sending or receiving so many bytes that clients are better served by the others.
// It then leads no busy queue that another can.
type Transfer struct {
	Machine ident.Machine
	// TakesNoClients is set for one that is leaving, or that is new. Any other already has its share of them, and a
	// balancer may cut those off when it fails its check.
	TakesNoClients bool `cbor:",omitempty"`
}

// Transfers are in order of machine.
type Transfers []Transfer

// Of returns that of a node's machine.
func (ts Transfers) Of(n ident.Node) (Transfer, bool) {
	i := slices.IndexFunc(ts, func(t Transfer) bool { return t.Machine == n.Machine() })
	if i < 0 {
		return Transfer{}, false
	}
	return ts[i], true
}

// Has reports whether a node's machine is among them.
func (ts Transfers) Has(n ident.Node) bool {
	_, has := ts.Of(n)
	return has
}

// ShunsClients reports whether a balancer should send new clients to other nodes than the one of this name.
func (c *Cluster) ShunsClients(name string) bool {
	return len(c.Transfers) > 0 && slices.ContainsFunc(c.Nodes, func(n Node) bool {
		t, _ := c.Transfers.Of(n.ID)
		return t.TakesNoClients && n.Name == name && !n.Hidden()
	})
}
