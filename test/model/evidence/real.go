package evidence

import (
	"math/rand/v2"
	"sync"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop/virtual"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/net/peer/memnet"
	"github.com/drover-mq/drover/internal/raft/rejoin"
)

// A model's state holds no pointers, so it has the real types in their stored form,
// and refers to that by number. Each call here decodes, acts and encodes again.

const (
	identityKey             = "identity"
	self        ident.Node  = 1
	member      ident.Node  = 2 // the one that may be suspended
	queue       ident.Group = 7
)

// value numbers a stored value. Zero is none.
type value uint32

type values struct {
	mu    sync.RWMutex
	ids   map[string]value
	bytes [][]byte
}

func newValues() *values { return &values{ids: map[string]value{"": 0}, bytes: [][]byte{nil}} }

func (v *values) get(id value) []byte {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.bytes[id]
}

func (v *values) put(b []byte) value {
	v.mu.Lock()
	defer v.mu.Unlock()
	id, known := v.ids[string(b)]
	if !known {
		id = value(len(v.bytes))
		v.ids[string(b)], v.bytes = id, append(v.bytes, b)
	}
	return id
}

// call names a call and its arguments.
type call struct {
	method           string
	identity, doubts value
	position         uint8
	args             any
}

// real makes one goroutine's calls, and remembers their results.
type real struct {
	values  *values
	results map[call]any
}

func newReal(v *values) real { return real{v, map[call]any{}} }

// opened is a disk as the product sees it.
type opened struct {
	store    *memnet.Store
	identity *peer.Identity
	doubts   *rejoin.Doubts
}

// on calls f with what d holds, unless the result of the same call is known.
func on[T any](r real, d disk, method string, args any, f func(opened) T) T {
	key := call{method, d.identity, d.doubts, d.position, args}
	result, known := r.results[key]
	if !known {
		store := &memnet.Store{Values: map[string][]byte{identityKey: r.values.get(d.identity)}, Synced: uint64(d.position)}
		result = f(opened{store, must(peer.ReadIdentity(store)), must(rejoin.DecodeDoubts(r.values.get(d.doubts)))})
		r.results[key] = result
	}
	return result.(T)
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// draws is a source of randomness that gives what it is told to: self's ID as a
// 64-bit number, and then a run's random half as a 32-bit one.
type draws []uint64

func (d *draws) Uint64() uint64 {
	next := (*d)[0]
	*d = (*d)[1:]
	return next
}

func (r real) beginRun(d disk, mark peer.LocalMark, random uint8) (identity value, _ peer.LocalMark) {
	type begun struct {
		identity value
		mark     peer.LocalMark
	}
	d.doubts = 0
	b := on(r, d, "begin", begun{value(random), mark}, func(o opened) begun {
		memory, source := memnet.Memory{self: mark}, draws{uint64(random) << 32}
		if o.identity == nil {
			source = draws{uint64(self), source[0]}
		}
		must(peer.BeginRun(o.store, peer.Start{Rand: rand.New(&source), Memory: memory}))
		return begun{r.values.put(o.store.Get(identityKey)), memory[self]}
	})
	return b.identity, b.mark
}

func (r real) boot(d disk) ident.Boot {
	return on(r, disk{identity: d.identity}, "boot", nil, func(o opened) ident.Boot { return o.identity.Boot() })
}

func (r real) endRun(d disk) (identity value) {
	return on(r, disk{identity: d.identity}, "end", nil, func(o opened) value {
		o.identity.EndRun()
		return r.values.put(o.store.Get(identityKey))
	})
}

// checkRun changes the identity only if it does not remember boot. The doubts change if they
// absorb that proof, as multiraft.Evidence has them do.
func (r real) checkRun(d disk, boot ident.Boot, hasMetadata bool) disk {
	return on(r, d, "check", [2]any{boot, hasMetadata}, func(o opened) disk {
		absorb := func() bool {
			absorbed := o.doubts.Absorb(o.identity)
			if absorbed && hasMetadata {
				o.doubts.Add(ident.MetaGroup, rejoin.Doubt{Trust: rejoin.Doubted})
			}
			return absorbed
		}
		options := peer.Options{Identity: o.identity, OnOldDisk: func(ident.Node) {}, Absorb: absorb}
		peer.New(virtual.NewWorld(0).NewLoop(), nil, o.store, options).CheckRun(member, boot)
		return disk{identity: r.values.put(o.store.Get(identityKey)), doubts: r.values.put(o.doubts.Encode())}
	})
}

func (r real) doubtOn(doubts value, g ident.Group) rejoin.Doubt {
	return on(r, disk{doubts: doubts}, "of", g, func(o opened) rejoin.Doubt { return o.doubts.Of(g) })
}

// changeDoubts returns d's record of doubts after a change.
func (r real) changeDoubts(d disk, method string, args any, change func(opened)) (doubts value) {
	return on(r, d, method, args, func(o opened) value {
		change(o)
		return r.values.put(o.doubts.Encode())
	})
}

func (r real) judgeQueues(d disk, registered registration, nextGroup ident.Group, affected bool) (doubts value) {
	return r.changeDoubts(d, "judge", [3]any{registered, nextGroup, affected}, func(o opened) {
		doubt := o.doubts.JudgeQueues(o.identity, registered.real(), nextGroup)
		if affected {
			o.doubts.Add(queue, doubt)
		}
	})
}

func (r real) judgeMetadata(d disk) (doubts value) {
	return r.changeDoubts(d, "judge metadata", nil, func(o opened) { o.doubts.Add(ident.MetaGroup, o.doubts.JudgeMetadata(o.identity)) })
}

func (r real) create(d disk, addedIn ident.Boot) (doubts value) {
	return r.changeDoubts(d, "create", addedIn, func(o opened) { o.doubts.Add(queue, o.doubts.OnCreation(o.identity, queue, addedIn)) })
}

func (r real) clear(d disk, g ident.Group) (doubts value) {
	return r.changeDoubts(disk{doubts: d.doubts}, "clear", g, func(o opened) { o.doubts.Clear(g) })
}

func (r registration) real() rejoin.Registration {
	real := rejoin.Registration{Boot: r.boot, Seq: uint64(r.seq)}
	if r.suspends {
		real.Suspensions = []rejoin.Suspension{{Node: member, Position: uint64(r.position)}}
	}
	return real
}
