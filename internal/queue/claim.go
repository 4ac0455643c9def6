package queue

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
)

// A Purge or a Seal can arrive long after its client has given up, connected elsewhere and
// published again. So a gateway first sends a Claim, and sends the command only if its client
// still waits when the Claim is answered. The command applies only if the claim still stands.
//
// A claim ends when another gateway adds a message. Every message that the command drops was
// therefore published while its client waited: other gateways' came before the Claim, and the
// gateway's own precede the command in its session.

// claim stands for all of a session's Claim commands from one number on.
type claim struct {
	gateway ident.Node
	from    uint64
	// firm says that only a message ends it. Otherwise any use of the queue does, since an
	// application that has found its queue will count on it. A queue that is in constant use needs a firm one.
	firm bool
}

type claims []claim

func (cs *claims) add(c claim) {
	if i := cs.find(c.gateway); i >= 0 {
		(*cs)[i].firm = c.firm
	} else {
		*cs = append(*cs, c)
	}
}

func (cs *claims) find(gateway ident.Node) int {
	return slices.IndexFunc(*cs, func(c claim) bool { return c.gateway == gateway })
}

// stands reports whether the claim that a session made with the given command has not ended.
func (cs *claims) stands(gateway ident.Node, number uint64) bool {
	i := cs.find(gateway)
	return i >= 0 && (*cs)[i].from <= number
}

func (cs *claims) drop(gateway ident.Node) {
	*cs = slices.DeleteFunc(*cs, func(c claim) bool { return c.gateway == gateway })
}

// overtake ends the claims that a gateway's command conflicts with.
func (cs *claims) overtake(by ident.Node, v Verb) {
	if len(*cs) > 0 {
		*cs = slices.DeleteFunc(*cs, func(c claim) bool { return c.endsWith(by, v) })
	}
}

func (c claim) endsWith(by ident.Node, v Verb) bool {
	isUse := v == Consume || v == Get || v == Inspect
	return by != c.gateway && (v.AddsMessage() || isUse && !c.firm)
}

// EndsAClaim reports whether a gateway's command would end the claim of another.
func (q *Queue) EndsAClaim(by ident.Node, v Verb) bool {
	return slices.ContainsFunc(q.claims, func(c claim) bool { return c.endsWith(by, v) })
}

func (cs *claims) append(b []byte) []byte {
	b = wire.Count(b, len(*cs))
	for _, c := range *cs {
		b = wire.Bool(wire.Uint(wire.Fixed(b, c.gateway), c.from), c.firm)
	}
	return b
}

func readClaims(r *wire.Reader) (cs claims) {
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		cs = append(cs, claim{ident.Node(r.Fixed()), r.Uint(), r.Bool()})
	}
	return cs
}
