package peer

import (
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
)

// IdentityKey is where a Store keeps the disk's Identity.
const IdentityKey = "identity"

// ErrMixedCells reports a data directory that was put together from parts of several.
var ErrMixedCells = errors.New("the cells in this data directory are from different data directories")

// Identity is who a disk is.
type Identity struct {
	Node    ident.Node
	Cluster ident.Cluster
	Name    string
}

// HasIdentity reports whether a disk has one.
func HasIdentity(s Store) bool { return s.Get(IdentityKey) != nil }

// Identify returns the identity on a disk, after giving it one if it is new. The caller syncs the store before it
// sends anything. Unless on is zero, the disk must be a cell of that machine, since other nodes judge by its ID what fails with it.
func Identify(s Store, name string, on ident.Machine, rnd *rand.Rand) (Identity, error) {
	if !HasIdentity(s) {
		Identity{Node: ident.NewNode(on, rnd.Uint64()), Name: name}.save(s)
	}
	r := wire.NewReader(s.Get(IdentityKey))
	id := Identity{Node: ident.Node(r.Fixed()), Cluster: ident.Cluster(r.Fixed()), Name: r.Text()}
	switch {
	case r.Err() != nil:
		return id, fmt.Errorf("the disk's identity: %w", r.Err())
	case id.Name != name:
		return id, fmt.Errorf("this data directory belongs to node %q, not %q: check --name and --data", id.Name, name)
	case on != 0 && id.Node.Machine() != on:
		return id, fmt.Errorf("%w: one is from %v, and another from %v", ErrMixedCells, id.Node.Machine(), on)
	}
	return id, nil
}

func (id Identity) save(s Store) {
	s.Put(IdentityKey, wire.Bytes(wire.Fixed(wire.Fixed(nil, id.Node), id.Cluster), id.Name))
}
