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
	// Any use of the queue ends a claim, since an application that has found its queue will count on it. A queue that is
	// in constant use needs one that is firm for a while: only a message ends that, and an Inspect is told to ask again.
	firmUntilMillis int64
}

type claims []claim

func (cs *claims) add(c claim) {
	if i := cs.find(c.gateway); i >= 0 {
		(*cs)[i].firmUntilMillis = c.firmUntilMillis
	} else {
		*cs = append(*cs, c)
	}
}

func (cs *claims) find(gateway ident.Node) int {
	return slices.IndexFunc(*cs, func(c claim) bool { return c.gateway == gateway })
}

func (cs *claims) drop(gateway ident.Node) {
	*cs = slices.DeleteFunc(*cs, func(c claim) bool { return c.gateway == gateway })
}

// check ends the claims that a gateway's command conflicts with. It reports whether the command may apply, as any may that rests on no claim.
// A claim that has served its purpose is firm no longer.
func (cs *claims) check(by ident.Node, cmd *Command, nowMillis int64) (mayApply bool) {
	if len(*cs) > 0 {
		*cs = slices.DeleteFunc(*cs, func(c claim) bool { return c.endsWith(by, cmd.Verb, nowMillis) })
	}
	if cmd.Verb != Purge && cmd.Verb != Seal || cmd.N == 0 {
		return true
	}
	i := cs.find(by)
	if i < 0 || (*cs)[i].from > cmd.N {
		return false
	}
	(*cs)[i].firmUntilMillis = 0
	return true
}

func (c claim) endsWith(by ident.Node, v Verb, nowMillis int64) bool {
	isUse := v == Consume || v == Get || v == Inspect
	return by != c.gateway && (v.AddsMessage() || isUse && nowMillis >= c.firmUntilMillis)
}

// areAgainst reports whether any gateway but the given one has a claim.
func (cs *claims) areAgainst(gateway ident.Node) bool {
	return slices.ContainsFunc(*cs, func(c claim) bool { return c.gateway != gateway })
}

func (cs *claims) append(b []byte) []byte {
	b = wire.Count(b, len(*cs))
	for _, c := range *cs {
		b = wire.Int(wire.Uint(wire.Fixed(b, c.gateway), c.from), c.firmUntilMillis)
	}
	return b
}

func readClaims(r *wire.Reader) (cs claims) {
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		cs = append(cs, claim{ident.Node(r.Fixed()), r.Uint(), r.Int()})
	}
	return cs
}
