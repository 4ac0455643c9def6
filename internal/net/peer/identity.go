package peer

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
)

const (
	identityKey = "identity"
	historyMax  = 256
)

// Identity is who a disk is, and the history of its runs. It implements
// rejoin.History, which draws the conclusions.
//
// From inside, an old copy of a disk looks like an ordinary crash. What tells them
// apart is a mark, a run and a position in its log, that was kept somewhere else: in
// the machine's [Memory], or by a peer (marks.go). A mark that is not in the disk's
// history proves that the disk has forgotten something that it synced.
type Identity struct {
	Node    ident.Node
	Cluster ident.Cluster
	Name    string

	history            []run // the last is the present one
	unmarkedAt, lostAt ident.Boot
	// exposedBy is not zero if this run has seen proof that the disk is an old one.
	// The next run takes a higher number, so that peers do not take it for an earlier one.
	exposedBy ident.Boot
	// absorbed says that this proof needs no further doubt: see Options.Absorb.
	absorbed bool
	// Marks from before exposedAt are no news. It is the run that followed the latest proof.
	exposedAt ident.Boot

	store  Store
	memory Memory
}

type run struct {
	mark // where it ended, as far as this disk knows
	// whole says that this is where it really ended.
	whole bool
}

// mark is a point in a disk's history.
type mark struct {
	boot     ident.Boot
	position uint64
}

func (k mark) append(b []byte) []byte { return wire.Uint(wire.Uint(b, k.boot), k.position) }
func readMark(r *wire.Reader) mark    { return mark{ident.Boot(r.Uint()), r.Uint()} }

// LocalMark is how far a run has synced its log, as its own machine remembers.
type LocalMark struct {
	Boot     ident.Boot
	Position uint64
	// Starting is a later run that has done nothing yet but write its own number.
	Starting ident.Boot
}

// Memory keeps a LocalMark where it outlives the process, but not the machine, and
// does not go back in time with the disk. Load returns the last that was stored, or none.
type Memory interface {
	Load(ident.Node) (LocalMark, bool)
	Store(ident.Node, LocalMark)
}

// Start is what BeginRun needs besides the disk.
type Start struct {
	Name   string
	Rand   *rand.Rand
	Memory Memory // may be nil
	// TrustDisk takes the disk to be current unless there is proof that it is not.
	TrustDisk bool
	// Forgot is such proof: the store is known to have lost something, though not what.
	Forgot bool
}

// HasIdentity reports whether a disk has one.
func HasIdentity(s Store) bool { return s.Get(identityKey) != nil }

// ReadIdentity returns the identity on a disk, or nil if it is new.
func ReadIdentity(s Store) (*Identity, error) {
	b := s.Get(identityKey)
	if b == nil {
		return nil, nil
	}
	r := wire.NewReader(b)
	id := &Identity{Node: ident.Node(r.Fixed()), Cluster: ident.Cluster(r.Fixed()), Name: r.Text(), store: s}
	id.unmarkedAt, id.lostAt, id.exposedBy = ident.Boot(r.Uint()), ident.Boot(r.Uint()), ident.Boot(r.Uint())
	id.absorbed, id.exposedAt = r.Bool(), ident.Boot(r.Uint())
	for range r.Count() {
		id.history = append(id.history, run{readMark(r), r.Bool()})
	}
	if r.Err() != nil || len(id.history) == 0 {
		return nil, fmt.Errorf("the disk's identity: %w", wire.ErrMalformed)
	}
	return id, nil
}

func (id *Identity) save() {
	b := wire.Bytes(wire.Fixed(wire.Fixed(nil, id.Node), id.Cluster), id.Name)
	b = wire.Uint(wire.Uint(wire.Uint(b, id.unmarkedAt), id.lostAt), id.exposedBy)
	b = wire.Uint(wire.Bool(b, id.absorbed), id.exposedAt)
	b = wire.Count(b, len(id.history))
	for _, r := range id.history {
		b = wire.Bool(r.append(b), r.whole)
	}
	id.store.Put(identityKey, b)
}

// BeginRun records a new run of the disk, giving it an identity if it has none.
// The caller syncs the store before it sends anything.
func BeginRun(s Store, start Start) (*Identity, error) {
	id, err := ReadIdentity(s)
	switch {
	case err != nil:
		return nil, err
	case id == nil:
		id = &Identity{Node: ident.Node(start.Rand.Uint64() | 1), Name: start.Name, store: s, memory: start.Memory}
		id.history = []run{{mark: mark{boot: nextBoot(0, start.Rand)}}}
		id.remember(LocalMark{Starting: id.Boot()})
	case id.Name != start.Name:
		return nil, fmt.Errorf("this data directory belongs to node %q, not %q: check --name and --data", id.Name, start.Name)
	default:
		id.memory = start.Memory
		id.restart(start)
	}
	id.save()
	return id, nil
}

// nextBoot counts runs in its upper half. The random lower half tells apart two runs
// that began from copies of one disk.
func nextBoot(after ident.Boot, rnd *rand.Rand) ident.Boot {
	return (after>>32+1)<<32 | ident.Boot(rnd.Uint32())
}

// restart closes the last run, with what the machine's memory shows of it, and opens the next.
func (id *Identity) restart(start Start) {
	last := &id.history[len(id.history)-1]
	last.position = id.store.Position()
	var local LocalMark
	if id.memory != nil {
		local, _ = id.memory.Load(id.Node)
	}
	lost := id.exposedBy != 0 && !id.absorbed || start.Forgot
	if !id.remembers(mark{local.Boot, local.Position}) {
		lost, id.exposedBy = true, max(id.exposedBy, local.Boot)
	}
	// A mark from an earlier run says nothing of the last, which was on another machine.
	marked := !lost && (local.Boot == last.boot || local.Starting == last.boot)
	if marked {
		local = LocalMark{Boot: last.boot, Position: last.position}
	}

	local.Starting = nextBoot(max(last.boot, id.exposedBy), start.Rand)
	if lost || id.exposedBy != 0 {
		id.exposedAt, id.exposedBy, id.absorbed = local.Starting, 0, false
	}
	switch {
	case lost:
		id.lostAt = local.Starting
	case marked || start.TrustDisk:
		last.whole = true
	default:
		id.unmarkedAt = local.Starting
	}
	id.history = append(id.history, run{mark: mark{boot: local.Starting}})
	id.history = id.history[max(0, len(id.history)-historyMax):]
	id.remember(local)
}

func (id *Identity) remember(local LocalMark) {
	if id.memory != nil {
		id.memory.Store(id.Node, local)
	}
}

// EndRun records an orderly stop. The caller sends nothing afterwards, and closes the store.
func (id *Identity) EndRun() {
	id.history[len(id.history)-1].whole = true
	id.save()
}

// Boot is the present run.
func (id *Identity) Boot() ident.Boot { return id.history[len(id.history)-1].boot }

// FirstRun reports whether this disk is new, and so cannot be an old one.
func (id *Identity) FirstRun() bool { return len(id.history) == 1 }

// UnmarkedAt implements rejoin.History.
func (id *Identity) UnmarkedAt() ident.Boot { return id.unmarkedAt }

// LostAt implements rejoin.History.
func (id *Identity) LostAt() ident.Boot { return id.lostAt }

// Holds implements rejoin.History.
func (id *Identity) Holds(boot ident.Boot, position uint64) bool {
	if boot == id.Boot() {
		return position <= id.store.Position()
	}
	return slices.ContainsFunc(id.history, func(r run) bool { return r.boot == boot && position <= r.position })
}

// WholeSince implements rejoin.History. Zero stands for the disk's first run.
func (id *Identity) WholeSince(boot ident.Boot) bool {
	if boot == id.Boot() {
		return true
	}
	past := id.history[:len(id.history)-1]
	for _, r := range slices.Backward(past) {
		if !r.whole || r.boot <= boot {
			return r.whole && r.boot == boot
		}
	}
	return boot == 0 && len(id.history) < historyMax
}

// remembers reports whether k is no news: it is in the history, or is from before a
// loss that is known already, or from before the history begins.
func (id *Identity) remembers(k mark) bool {
	tooOld := len(id.history) == historyMax && k.boot < id.history[0].boot
	return k.boot == 0 || k.boot < id.exposedAt || tooOld || id.Holds(k.boot, k.position)
}

// doubted reports whether k, which the disk does not remember, can have been lost before
// a start that had no evidence. If not, some evidence was wrong.
func (id *Identity) doubted(k mark) bool {
	past := id.history[:len(id.history)-1]
	if i := slices.IndexFunc(id.history, func(r run) bool { return r.boot == k.boot }); i >= 0 {
		return i < len(past) && !past[i].whole
	}
	// An unknown run began from some earlier state of the disk. Whichever start followed
	// its return, the run before that did not end where the machine's memory said.
	return slices.ContainsFunc(past, func(r run) bool { return r.boot < k.boot }) && max(id.unmarkedAt, id.lostAt) != 0
}
