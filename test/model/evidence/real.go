package evidence

import (
	"sync"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/trust"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/net/peer/memnet"
)

// A model's state holds no pointers, so it has the real record in its stored form,
// and refers to that by number. Each call here decodes, acts and encodes again.

const (
	recordKey               = "trust"
	addendumKey             = "trust/added"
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

// stored is a disk as package trust sees it.
type stored struct {
	record   value
	position uint8
}

// pack makes one value of the record and its addendum, which is empty for a new disk.
func pack(s trust.Store) []byte {
	if len(s.Get(recordKey)) == 0 {
		return nil
	}
	return wire.Bytes(wire.Bytes(nil, s.Get(recordKey)), s.Get(addendumKey))
}

func unpack(b []byte) map[string][]byte {
	if len(b) == 0 {
		return map[string][]byte{}
	}
	in := wire.NewReader(b)
	return map[string][]byte{recordKey: in.Bytes(), addendumKey: in.Bytes()}
}

// call names a call and its arguments.
type call struct {
	method string
	on     stored
	args   any
}

// real makes one goroutine's calls, and remembers their results.
type real struct {
	values  *values
	results map[call]any
}

func newReal(v *values) real { return real{v, map[call]any{}} }

type outcome[T any] struct {
	after  stored
	result T
}

// onStore calls f with what s holds, unless the outcome of the same call is known.
func onStore[T any](r real, s stored, method string, args any, f func(trust.Store) T) (stored, T) {
	key := call{method, s, args}
	o, known := r.results[key].(outcome[T])
	if !known {
		store := &memnet.Store{Values: unpack(r.values.get(s.record)), Synced: uint64(s.position)}
		o.result = f(store)
		o.after = stored{r.values.put(pack(store)), uint8(store.Synced)}
		r.results[key] = o
	}
	return o.after, o.result
}

// read asks the run that s records.
func read[T any](r real, s stored, method string, args any, f func(*trust.Disk) T) T {
	_, result := onStore(r, s, method, args, func(store trust.Store) T { return f(must(trust.Resume(store, trust.Start{}))) })
	return result
}

// change has the run that s records do something.
func (r real) change(s stored, method string, args any, f func(*trust.Disk)) stored {
	after, _ := onStore(r, s, method, args, func(store trust.Store) bool {
		f(must(trust.Resume(store, trust.Start{})))
		return true
	})
	return after
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (r real) begin(s stored, remembered ident.Mark, random uint8) (stored, ident.Boot) {
	return onStore(r, s, "begin", [2]any{remembered, random}, func(store trust.Store) ident.Boot {
		return must(trust.Begin(store, trust.Start{Node: self, Memory: memnet.Memory{self: remembered}, Random: uint32(random)})).Boot()
	})
}

func (r real) mark(s stored) ident.Mark { return read(r, s, "mark", nil, (*trust.Disk).Mark) }

func (r real) stop(s stored) stored { return r.change(s, "stop", nil, (*trust.Disk).Stop) }

func (r real) show(s stored, n note) (_ stored, goesOn bool) {
	return onStore(r, s, "show", n, func(store trust.Store) bool {
		d := must(trust.Resume(store, trust.Start{}))
		return d.Shown(n.boot, n.highest) && d.Shown(0, n.earlier)
	})
}

func (r real) doubtOn(s stored, g ident.Group) trust.Doubt {
	return read(r, stored{record: s.record}, "of", g, func(d *trust.Disk) trust.Doubt { return d.Of(g) })
}

func (r real) judge(s stored, registered registration, receipt trust.Receipt, hasQueue bool, addedIn ident.Boot) stored {
	after, _ := onStore(r, s, "judge", [4]any{registered, receipt, hasQueue, addedIn}, func(store trust.Store) trust.Doubt {
		anchor := &memnet.Anchor{Receipts: map[ident.Node]trust.Receipt{self: receipt}}
		d := must(trust.Resume(store, trust.Start{Node: self, Anchor: anchor}))
		return d.Judge(registered.real(), func(yield func(ident.Group, ident.Boot) bool) { _ = hasQueue && yield(queue, addedIn) })
	})
	return after
}

func (r real) create(s stored, addedIn ident.Boot) stored {
	return r.change(s, "create", addedIn, func(d *trust.Disk) { d.Created(queue, addedIn) })
}

func (r real) distrust(s stored) stored {
	return r.change(s, "distrust", nil, func(d *trust.Disk) { d.Add(queue, trust.Doubt{Level: trust.Old}) })
}

func (r real) clear(s stored, g ident.Group) stored {
	return r.change(s, "clear", g, func(d *trust.Disk) {
		d.Clear(g)
		d.Flush()
	})
}

func (r registration) real() trust.Registration {
	real := trust.Registration{Boot: r.boot, Seq: uint64(r.seq), Rewound: r.rewound}
	if r.suspends {
		real.Suspensions = []trust.Suspension{{Node: member, Position: uint64(r.position)}}
	}
	return real
}
