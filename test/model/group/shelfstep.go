package group

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/drover-mq/drover/test/model/search"
)

// ShelfStep is a Step of the queue or of a shelf, or a SeatOp of the Step's node.
type ShelfStep struct {
	Shelf uint8 // zero for the queue, and for a fault
	Seat  SeatOp
	Step
}

// SeatOp is a step that only shelves have.
type SeatOp uint8

// The steps. Wake is the queue's, and the others are a shelf's.
const (
	Form   SeatOp = iota + 1 // has the queue's leader make the shelf, and board it
	Wake                     // takes the queue off its shelf
	Vacate                   // erases the shelf, whose seats have all left
	Lose                     // restarts the node, which cannot read the shelf
)

var (
	seatOpNames = []string{"", "form", "wake", "vacate", "lose"}
	shelfNames  = []string{"", "s: ", "t: "}
)

func (s ShelfStep) String() string {
	if s.Seat != 0 {
		return fmt.Sprint(shelfNames[s.Shelf], seatOpNames[s.Seat], " ", s.Node)
	}
	return shelfNames[s.Shelf] + s.Step.String()
}

// ParseShelfTrace is as ParseTrace. The steps of the two shelves begin with "s:" and "t:".
func ParseShelfTrace(text string) (trace []ShelfStep, _ error) {
	for line := range strings.FieldsFuncSeq(text, isSeparator) {
		var s ShelfStep
		words := strings.Fields(line)
		if k := slices.Index(shelfNames, words[0]+" "); k > 0 {
			s.Shelf, words = uint8(k), words[1:]
		}
		ok := len(words) == 2
		if op := slices.Index(seatOpNames, words[0]); op > 0 && ok {
			s.Seat, s.Node = SeatOp(op), Node(words[1][0]-'A')
		} else if s.Step, ok = parseStep(words); !ok {
			return nil, fmt.Errorf("%q is not a step", strings.TrimSpace(line))
		}
		trace = append(trace, s)
	}
	return trace, nil
}

// Walk is as Scene.Walk.
func (sc ShelfScene) Walk(walks uint64) search.Result[ShelfStep] {
	return takeWalks(walks, func() walker[ShelfStep] { return sc.models()() })
}

// walk draws anew, now and then, which links work and how readily the queue wakes.
func (m *ShelfModel) walk(random *rand.Rand) (trace []ShelfStep, _ error) {
	ops := drawOps(random)
	now := m.Start()
	var reachable set
	var next ShelfState
	var wakes int
	for try := 0; try < 2*walkTries && m.hasRoom(); try++ {
		if try == 0 || random.IntN(300) == 0 {
			reachable, wakes = set(random.Uint32()|random.Uint32()), random.IntN(4)*random.IntN(4)
		}
		step := m.randomStep(ops, wakes, random)
		if step.Op >= Append && (step.Node == step.Peer || !reachable.has(step.Node) || !reachable.has(step.Peer)) {
			continue
		}
		if possible := m.take(step); !possible || *m.save(&next) == now {
			continue
		}
		trace = append(trace, step)
		err := m.queue.err
		if err == nil && (m.queue.damaged != now.groups[0].damaged || m.seats != now.seats) {
			err = m.Check(&next)
		}
		if now = next; err != nil {
			return trace, err
		}
	}
	return trace, m.Check(&now)
}

func (m *ShelfModel) randomStep(ops []Op, wakes int, random *rand.Rand) ShelfStep {
	k, n := uint8(random.IntN(len(m.groups))), Node(random.IntN(int(m.queue.nodes)))
	switch draw := random.IntN(300); {
	case draw < wakes:
		return ShelfStep{0, Wake, Step{Node: n}}
	case draw >= 290:
		return ShelfStep{k, [...]SeatOp{Form, Form, Form, Form, Form, Form, Vacate, Vacate, Vacate, Lose}[draw-290], Step{Node: n}}
	}
	if m.bases[k].term == 0 {
		k = m.seats[n]
	}
	step := m.groups[k].randomStep(ops[random.IntN(len(ops))], random)
	isFault := step.Op >= Crash && step.Op < Append
	return ShelfStep{Shelf: when(!isFault, k), Step: step}
}

func (m *ShelfModel) hasRoom() bool {
	return !slices.ContainsFunc(m.groups[:], func(g *Model) bool { return !g.hasRoom() })
}
