// Package inquiry asks other nodes questions that have one answer each. Nothing is
// sent twice, so a question is answered at most once, and those to one node arrive
// in order. Questions and answers are coded as CBOR.
package inquiry

import (
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/drover-mq/drover/internal/base/codec"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/net/peer"
)

// Desk asks and answers the questions of one peer.Kind, on the loop.
type Desk[Question, Answer any] struct {
	// Bulky has its answers coded off the loop, and sent on the bulk lane, so that they delay no client. They may then pass each other.
	Bulky bool

	loop   loop.Loop
	mesh   *peer.Mesh
	kind   peer.Kind
	answer func(Question, func(Answer))
	lastID uint64
	open   map[uint64]pending[Answer]
}

type pending[Answer any] struct {
	to    ident.Node
	timer *loop.Timer
	done  func(Answer, bool)
}

// New returns a desk that answers with a function, which must call reply once at most.
func New[Question, Answer any](l loop.Loop, mesh *peer.Mesh, kind peer.Kind, answer func(q Question, reply func(Answer))) *Desk[Question, Answer] {
	d := &Desk[Question, Answer]{loop: l, mesh: mesh, kind: kind, answer: answer, open: make(map[uint64]pending[Answer])}
	d.lastID = uint64(mesh.Boot()) << 40 // An answer to an earlier run must match nothing.
	mesh.Handle(kind, d.receive)
	return d
}

// Ask calls done once, and never before it returns: with the node's answer, or with
// false when patience has run out.
func (d *Desk[Question, Answer]) Ask(to ident.Node, q Question, patience time.Duration, done func(a Answer, answered bool)) {
	d.lastID++
	id := d.lastID
	timer := d.loop.After(patience, func() {
		var none Answer
		delete(d.open, id)
		done(none, false)
	})
	d.open[id] = pending[Answer]{to, timer, done}
	d.send(to, id, false, q)
}

// Reply is one node's answer.
type Reply[Answer any] struct {
	From   ident.Node
	Answer Answer
}

// AskAll asks each of some nodes once. It calls done with the answers, in the order in which
// they came, when all are in or patience has run out.
func (d *Desk[Question, Answer]) AskAll(nodes []ident.Node, q Question, patience time.Duration, done func([]Reply[Answer])) {
	nodes = slices.Compact(slices.Sorted(slices.Values(nodes)))
	if len(nodes) == 0 {
		d.loop.Defer(func() { done(nil) })
	}
	var replies []Reply[Answer]
	open := len(nodes)
	for _, n := range nodes {
		d.Ask(n, q, patience, func(a Answer, answered bool) {
			if answered {
				replies = append(replies, Reply[Answer]{n, a})
			}
			if open--; open == 0 {
				done(replies)
			}
		})
	}
}

func (d *Desk[Question, Answer]) send(to ident.Node, id uint64, isAnswer bool, body any) {
	var encoded []byte
	head, encode := wire.Bool(wire.Uint(nil, id), isAnswer), func() {
		var err error
		if encoded, err = encoding.Marshal(body); err != nil {
			panic(err) // The type cannot be coded, whatever its value.
		}
	}
	if d.Bulky && isAnswer {
		d.loop.Go(encode, func() { d.mesh.SendBulkWithBody(to, d.kind, encoded, head) })
		return
	}
	encode()
	d.mesh.Send(to, d.kind, head, encoded)
}

// encoding sorts maps, so that a simulated run repeats byte for byte.
var encoding, _ = cbor.EncOptions{Sort: cbor.SortCoreDeterministic}.EncMode()

func (d *Desk[Question, Answer]) receive(from ident.Node, msg []byte) {
	r := wire.NewReader(msg)
	id, isAnswer := r.Uint(), r.Bool()
	body := r.Take(r.Len())
	if !isAnswer {
		var q Question
		err := codec.Unmarshal(body, &q)
		if err == nil {
			d.answer(q, func(a Answer) { d.send(from, id, true, a) })
		}
		return
	}
	var a Answer
	var err error
	decode, take := func() { err = codec.Unmarshal(body, &a) }, func() {
		if p, ok := d.open[id]; ok && p.to == from && err == nil {
			delete(d.open, id)
			p.timer.Stop()
			p.done(a, true)
		}
	}
	if d.Bulky {
		d.loop.Go(decode, take)
		return
	}
	decode()
	take()
}
