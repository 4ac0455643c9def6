// Package search visits every state that a model can reach, breadth first and on all
// cores, and returns a shortest way to one that breaks an invariant.
//
// It keeps a 64-bit fingerprint of each state. With 100 million states, the chance
// that any two share one, so that the second goes unvisited, is 1 in 3,700.
package search

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// A Model is used by one goroutine at a time. S must hold no pointers.
type Model[S, Step any] interface {
	// Start is the first state.
	Start() S
	// Successors visits each state that one step leads to, with the invariant that
	// the step broke, if any. The state is valid only during the visit.
	Successors(s *S, visit func(Step, *S, error))
	// Check is called once for each state.
	Check(s *S) error
	// Fingerprint is equal for states that differ only by a symmetry.
	Fingerprint(s *S) uint64
	// Richer visits the fingerprints of states that are like s, whose fingerprint is
	// given, except that more may still happen in them. If one of those has been
	// reached, s leads to nothing new.
	Richer(s *S, fingerprint uint64, visit func(uint64))
}

// Result is the outcome of a search. If Err is nil, it was exhaustive.
type Result[Step any] struct {
	States, Depth int
	Err           error
	Trace         []Step // leads to Err
}

// Format lists a trace's steps, with commas between them.
func Format[Step any](trace []Step) string {
	var steps []string
	for _, s := range trace {
		steps = append(steps, fmt.Sprint(s))
	}
	return strings.Join(steps, ", ")
}

// edge is how a state was first reached: from a state of the level before, by a step.
type edge[Step any] struct {
	parent uint32
	step   Step
}

// batch is a run of states in one level, and the unit of work.
type batch[Step any] struct {
	first  uint32 // the number of its first state in the level
	packed []byte
	edges  []edge[Step]
}

const batchStates = 512

type searcher[S, Step any] struct {
	seen *Set
	// edges has a slice for each level that is complete.
	edges [][]edge[Step]

	mu      sync.Mutex
	next    []batch[Step]
	failure atomic.Pointer[failure[Step]]
}

type failure[Step any] struct {
	edge[Step]
	err error
}

// Run searches the model. It calls newModel once for each core.
func Run[S, Step any](newModel func() Model[S, Step]) Result[Step] {
	models := make([]Model[S, Step], runtime.GOMAXPROCS(0))
	for i := range models {
		models[i] = newModel()
	}
	s := searcher[S, Step]{seen: NewSet()}
	start := models[0].Start()
	s.seen.Add(models[0].Fingerprint(&start))
	s.next = []batch[Step]{{packed: pack(nil, &start), edges: make([]edge[Step], 1)}}

	var r Result[Step]
	for len(s.next) > 0 && s.failure.Load() == nil {
		level := s.closeLevel()
		r.States, r.Depth = r.States+len(s.edges[len(s.edges)-1]), len(s.edges)-1
		var workers sync.WaitGroup
		for _, m := range models {
			workers.Go(func() { s.expand(m, level) })
		}
		workers.Wait()
	}
	if f := s.failure.Load(); f != nil {
		r.Err, r.Trace = f.err, s.trace(f.edge)
	}
	return r
}

// closeLevel numbers the states that were found last, and returns them as work.
func (s *searcher[S, Step]) closeLevel() <-chan batch[Step] {
	level := make(chan batch[Step], len(s.next))
	var edges []edge[Step]
	for _, b := range s.next {
		level <- batch[Step]{first: uint32(len(edges)), packed: b.packed}
		edges = append(edges, b.edges...)
	}
	close(level)
	s.edges, s.next = append(s.edges, edges), nil
	return level
}

func (s *searcher[S, Step]) expand(m Model[S, Step], level <-chan batch[Step]) {
	var found batch[Step]
	var parent uint32
	visit := func(step Step, next *S, err error) {
		if err == nil {
			if worthIt := s.admit(m, next); !worthIt {
				return
			}
			err = m.Check(next)
		}
		if err != nil {
			s.failure.CompareAndSwap(nil, &failure[Step]{edge[Step]{parent, step}, err})
			return
		}
		found.packed, found.edges = pack(found.packed, next), append(found.edges, edge[Step]{parent, step})
		if len(found.edges) == batchStates {
			s.submit(&found)
		}
	}
	var state S
	for b := range level {
		for parent = b.first; len(b.packed) > 0 && s.failure.Load() == nil; parent++ {
			b.packed = unpack(b.packed, &state)
			m.Successors(&state, visit)
		}
	}
	s.submit(&found)
}

// admit notes that a state has been reached, and reports whether it can lead to anything new.
func (s *searcher[S, Step]) admit(m Model[S, Step], state *S) bool {
	fingerprint := m.Fingerprint(state)
	worthIt := s.seen.Add(fingerprint)
	if worthIt {
		m.Richer(state, fingerprint, func(richer uint64) { worthIt = worthIt && !s.seen.Has(richer) })
	}
	return worthIt
}

// submit adds a copy of b to the next level, and empties b.
func (s *searcher[S, Step]) submit(b *batch[Step]) {
	if len(b.edges) == 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.next = append(s.next, batch[Step]{packed: slices.Clone(b.packed), edges: slices.Clone(b.edges)})
	b.packed, b.edges = b.packed[:0], b.edges[:0]
}

// trace returns the steps from the start up to last, which leaves the latest level.
func (s *searcher[S, Step]) trace(last edge[Step]) []Step {
	steps := make([]Step, len(s.edges))
	for level := len(steps) - 1; level >= 0; level-- {
		steps[level], last = last.step, s.edges[level][last.parent]
	}
	return steps
}
