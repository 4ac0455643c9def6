package group

import (
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/drover-mq/drover/test/model/search"
)

// A search is exhaustive only because its scene is small. Random walks look into scenes
// that have every kind of fault at once. They prove nothing, but can find much.

const (
	walkTries = 4000
	// walkTermMax leaves room in a term's bits for healing.
	walkTermMax = 16
)

// Walk takes the random walks with the seeds from zero up to walks. Its result counts
// their steps as States, and has a trace from which no one step can be left out.
func (sc Scene) Walk(walks uint64) search.Result[Step] {
	return takeWalks(walks, func() walker[Step] { return newShared(sc).newModel() })
}

type walker[S any] interface {
	walk(*rand.Rand) ([]S, error)
	replay([]S) error
}

func takeWalks[S any](walks uint64, newWalker func() walker[S]) (r search.Result[S]) {
	var mu sync.Mutex
	var seeds atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			var m walker[S]
			for i, seed := 0, seeds.Add(1); seed <= walks; i, seed = i+1, seeds.Add(1) {
				if i%20_000 == 0 {
					m = newWalker() // What it remembers would grow without end.
				}
				trace, err := m.walk(rand.New(rand.NewPCG(seed, 0)))
				mu.Lock()
				r.States, r.Depth = r.States+len(trace), max(r.Depth, len(trace))
				if err != nil && r.Err == nil {
					seeds.Store(walks)
					r.Trace = shrink(m, trace)
					r.Err = m.replay(r.Trace)
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	return r
}

// walk draws which kinds of step it takes and how often, and anew now and then which links
// work. With the same odds throughout, all walks would be much alike.
func (m *Model) walk(random *rand.Rand) (trace []Step, _ error) {
	ops := drawOps(random)
	if m.scene.Fills {
		ops = slices.Concat(ops, slices.Repeat([]Op{Offer}, 5+random.IntN(40)), slices.Repeat([]Op{Fetch}, random.IntN(8)))
	}
	if m.scene.Witnesses {
		ops = append(ops, slices.Repeat([]Op{Stop, Release}, 1+random.IntN(8))...)
	}
	m.Start()
	var reachable set
	for try := 0; try < walkTries && m.hasRoom(); try++ {
		if try == 0 || random.IntN(200) == 0 {
			reachable = set(random.Uint32() | random.Uint32())
		}
		step := m.randomStep(ops[random.IntN(len(ops))], random)
		if step.Op >= Append && (step.Node == step.Peer || !reachable.has(step.Node) || !reachable.has(step.Peer)) {
			continue
		}
		before := m.State
		if possible := m.take(step); !possible || m.State == before {
			continue
		}
		trace = append(trace, step)
		if now := m.State; m.err == nil && m.damaged != before.damaged {
			m.err = m.Check(&now) // A loss is likeliest to show when a replica has just rejoined.
		}
		if m.err != nil {
			return trace, m.err
		}
	}
	end := m.State
	return trace, m.Check(&end)
}

// drawOps returns a list to draw steps from. It leaves out about half of the rarer kinds,
// since a walk with all of them spends its time waiting for answers.
func drawOps(random *rand.Rand) (ops []Op) {
	for op := range Offer {
		weight := random.IntN(2)
		switch op {
		case Append, RequestVote, Ask:
			weight = 20 + random.IntN(100)
		case Sync, Change, Hurry, Tell, BeginEra:
			weight = 2 + random.IntN(20)
		case Campaign, Propose, CopyDisk, Restore, Suspend, Testify:
			weight = 1 + random.IntN(4)
		}
		ops = append(ops, slices.Repeat([]Op{op}, weight)...)
	}
	return ops
}

func (m *Model) randomStep(op Op, random *rand.Rand) Step {
	s := Step{Op: op, Node: Node(random.IntN(int(m.nodes)))}
	if op >= Append {
		s.Peer = Node(random.IntN(int(m.nodes)))
	}
	if (op >= Append && op <= Deliver || op == Offer) && random.IntN(5) == 0 {
		s.Fate = Fate(random.IntN(len(fateNames)))
	}
	variants := m.variants(op, s.Node)
	if s.Arg = uint8(random.IntN(int(max(variants, 1)))); op == Append && random.IntN(3) > 0 {
		s.Arg = m.replicas[s.Node].log.length
	}
	return s
}

// hasRoom reports whether the state's arrays can take another step, and then healing.
func (m *Model) hasRoom() bool {
	for n := range m.nodes {
		if r := &m.replicas[n]; r.log.length >= entriesMax-4 || r.term.within() >= walkTermMax {
			return false
		}
	}
	return true
}

// shrink leaves out steps, one or two at a time, for as long as the trace still fails.
func shrink[S any](m walker[S], trace []S) []S {
	for i := len(trace) - 1; i >= 0; i-- {
		for j := i; j >= 0; j-- {
			shorter := slices.Delete(slices.Clone(trace), i, i+1)
			if j < i {
				shorter = slices.Delete(shorter, j, j+1)
			}
			if err := m.replay(shorter); err != nil && !errors.Is(err, ErrImpossible) {
				return shrink(m, shorter)
			}
		}
	}
	return trace
}
