package peer

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
)

const (
	identityKey = "identity"
	marksKey    = "marks"
	// markPeriod bounds how much a witness forgets when it crashes.
	markPeriod = time.Second
	historyMax = 256
)

// Identity is who a disk is, and the story of its runs.
//
// From inside, an old copy of a disk looks like an ordinary crash. So every
// frame tells how far the sender's log is synced, peers keep the highest such
// mark, and their frames show it back. A mark that is not part of the disk's
// own story proves that the disk has forgotten something it once promised.
type Identity struct {
	Node    ident.Node
	Cluster ident.Cluster
	Name    string
	// history holds where each run ended. The last is the present one.
	history []mark
}

// mark is a point in a disk's story.
type mark struct {
	boot     ident.Boot
	position uint64
}

func (k mark) append(b []byte) []byte { return wire.Uint(wire.Uint(b, k.boot), k.position) }
func readMark(r *wire.Reader) mark    { return mark{ident.Boot(r.Uint()), r.Uint()} }

// ReadIdentity returns the identity on a disk, or nil if it is new.
func ReadIdentity(s Store) (*Identity, error) {
	b := s.Get(identityKey)
	if b == nil {
		return nil, nil
	}
	r := wire.NewReader(b)
	id := &Identity{Node: ident.Node(r.Fixed()), Cluster: ident.Cluster(r.Fixed()), Name: r.Text()}
	for range r.Count() {
		id.history = append(id.history, readMark(r))
	}
	if r.Err() != nil || len(id.history) == 0 {
		return nil, fmt.Errorf("the disk's identity: %w", wire.ErrMalformed)
	}
	return id, nil
}

// BeginRun records a new run of the disk, giving it an identity if it has none.
// The caller syncs the store before it sends anything.
func BeginRun(s Store, name string, rnd *rand.Rand) (*Identity, error) {
	id, err := ReadIdentity(s)
	if err != nil {
		return nil, err
	}
	var runs ident.Boot
	if id == nil {
		id = &Identity{Node: ident.Node(rnd.Uint64() | 1), Name: name}
	} else {
		id.history[len(id.history)-1].position = s.Position()
		runs = id.Boot() >> 32
	}
	if id.Name != name {
		return nil, fmt.Errorf("this data directory belongs to node %q, not %q: check --name and --data", id.Name, name)
	}
	// The random half tells apart two runs that began from copies of one disk.
	id.history = append(id.history, mark{boot: (runs+1)<<32 | ident.Boot(rnd.Uint32())})
	id.history = id.history[max(0, len(id.history)-historyMax):]
	id.save(s)
	return id, nil
}

// Boot is the present run.
func (id *Identity) Boot() ident.Boot { return id.history[len(id.history)-1].boot }

func (id *Identity) save(s Store) {
	b := wire.Bytes(wire.Fixed(wire.Fixed(nil, id.Node), id.Cluster), id.Name)
	b = wire.Count(b, len(id.history))
	for _, k := range id.history {
		b = k.append(b)
	}
	s.Put(identityKey, b)
}

// remembers reports whether k is part of this disk's story, given the position
// that the present run has reached.
func (id *Identity) remembers(k mark, position uint64) bool {
	if k.boot == id.Boot() {
		return k.position <= position
	}
	if k.boot == 0 || len(id.history) == historyMax && k.boot < id.history[0].boot {
		return true
	}
	return slices.ContainsFunc(id.history, func(run mark) bool {
		return run.boot == k.boot && k.position <= run.position
	})
}

// FirstRun reports whether this disk is new, and so cannot be an old one.
func (m *Mesh) FirstRun() bool { return len(m.id.history) == 1 }

// Vouched reports whether n, in this run, has shown a mark that this disk
// remembers, or that it holds none.
func (m *Mesh) Vouched(n ident.Node) bool {
	k := m.links[n]
	return n == m.Self() || k != nil && k.vouched
}

// Disown silences the node for good, on proof that its disk lost synced writes.
func (m *Mesh) Disown(witness ident.Node) {
	if !m.silenced {
		m.silenced = true
		m.opts.OnOldDisk(witness)
	}
}

// witness checks the sender's mark of this disk, and updates ours of its disk.
func (m *Mesh) witness(k *link, h *header) bool {
	position := m.store.Position()
	if !m.id.remembers(h.mark, position) || !m.id.remembers(mark{boot: h.echoBoot}, position) {
		m.Disown(k.node)
		return false
	}
	// A mark from an earlier run is evidence until its owner has seen it.
	seen := mark{h.boot, h.position}
	sameRun := seen.boot == k.mark.boot
	if sameRun && seen.position > k.mark.position || !sameRun && (k.mark.boot == 0 || h.flags&flagVouched != 0) {
		k.mark, m.marksChanged = seen, true
	}
	if h.flags&flagVouched == 0 || !k.vouched {
		m.greet(k)
	}
	if !k.vouched {
		k.vouched = true
		m.emit(k, Vouched)
	}
	return true
}

func (m *Mesh) loadMarks() {
	for r := wire.NewReader(m.store.Get(marksKey)); r.Len() > 0; {
		k := m.link(ident.Node(r.Fixed()))
		k.mark = readMark(r)
		k.boot = k.mark.boot
	}
}

func (m *Mesh) saveMarks() {
	if !m.marksChanged {
		return
	}
	m.marksChanged = false
	var b []byte
	for _, n := range slices.Sorted(maps.Keys(m.links)) {
		if k := m.links[n]; k.mark.boot != 0 {
			b = k.mark.append(wire.Fixed(b, n))
		}
	}
	m.store.Put(marksKey, b)
}
