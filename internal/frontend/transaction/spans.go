package transaction

import "slices"

// spansMax bounds what a scout keeps for one queue.
const spansMax = 32

// spans are some of a transaction's messages, by their indexes. Once there are spansMax, the last also takes in the messages between later ones.
// That can only fail a commit whose queue has been deleted.
type spans []span

type span struct{ from, to int32 }

// with adds a message that is not before any other.
func (s spans) with(message int) spans {
	m := int32(message)
	if n := len(s); n == spansMax || n > 0 && m <= s[n-1].to {
		s[n-1].to = m + 1
		return s
	}
	return append(s, span{m, m + 1})
}

func (s spans) has(message int) bool {
	return slices.ContainsFunc(s, func(x span) bool { return int(x.from) <= message && message < int(x.to) })
}

func (s spans) count() (n int) {
	for _, x := range s {
		n += int(x.to - x.from)
	}
	return n
}

// A coverage counts the messages of some spans that a queue's name has had at the commit.
type coverage struct{ count, next int }

// with takes each message once, and none out of order.
func (c coverage) with(message int, of spans) coverage {
	if message < c.next || !of.has(message) {
		return c
	}
	return coverage{c.count + 1, message + 1}
}
