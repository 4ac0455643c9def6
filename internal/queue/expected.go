package queue

import (
	"cmp"
	"iter"
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
)

// A result that has passed its Vet can no longer be refused, returned, or given to an alternate exchange. So until it arrives,
// its queue expects it: it keeps room for it, is not empty for a delete, and does not expire before the result could be dead-lettered.
//
// No time ends an expectation. Its last result does, or a Withdraw. That comes from the gateway, if it knows that the commit
// has had no effect, or from the queue's leader, once the source has answered an Inquire. See journal/expected-results.md.

// CommitID names a commit by the first delivery that it settles. The source takes the commit only while
// the session holds that delivery, and never uses its number again. So it needs no record of commits that it must refuse.
type CommitID struct {
	Source   ident.Group
	Gateway  ident.Node
	Epoch    Epoch
	Delivery uint64
}

func (id CommitID) compare(o CommitID) int {
	return cmp.Or(cmp.Compare(id.Source, o.Source), cmp.Compare(id.Gateway, o.Gateway), id.Epoch.Compare(o.Epoch), cmp.Compare(id.Delivery, o.Delivery))
}

func (id CommitID) append(b []byte) []byte {
	return wire.Uint(id.Epoch.Append(wire.Fixed(wire.Uint(b, id.Source), id.Gateway)), id.Delivery)
}

func readCommitID(r *wire.Reader) CommitID {
	return CommitID{ident.Group(r.Uint()), ident.Node(r.Fixed()), ReadEpoch(r), r.Uint()}
}

// amount is some messages, and the size of their bodies.
type amount struct{ messages, bodyBytes int64 }

func (a amount) plus(o amount) amount {
	return amount{a.messages + o.messages, a.bodyBytes + o.bodyBytes}
}

func (a amount) minus(o amount) amount {
	return amount{a.messages - o.messages, a.bodyBytes - o.bodyBytes}
}

// expectation is what one commit has yet to bring.
type expectation struct {
	id CommitID
	amount
	sinceMillis int64
}

// expectations is nil while it would say nothing.
type expectations struct {
	all   []expectation // by ID
	total amount
	// sparedUntilMillis is the earliest that the queue may expire, for the sake of results that have come late.
	sparedUntilMillis int64
}

func (e *expectations) find(id CommitID) (int, bool) {
	if e == nil {
		return 0, false
	}
	return slices.BinarySearchFunc(e.all, id, func(x expectation, id CommitID) int { return x.id.compare(id) })
}

// ExpectsResults reports whether some commit may still bring the queue a message that it has vetted.
func (in *Inbox) ExpectsResults() bool { return in.expected != nil && len(in.expected.all) > 0 }

// Expected yields those commits, in order.
func (in *Inbox) Expected() iter.Seq[CommitID] {
	return func(yield func(CommitID) bool) {
		if in.expected == nil {
			return
		}
		for _, x := range in.expected.all {
			if !yield(x.id) {
				return
			}
		}
	}
}

// totalExpected is what all of them have yet to bring.
func (in *Inbox) totalExpected() amount {
	if in.expected == nil {
		return amount{}
	}
	return in.expected.total
}

// expect follows a Vet that has passed. The commit must not be expected already.
func (in *Inbox) expect(x expectation) {
	if in.expected == nil {
		in.expected = new(expectations)
	}
	xs := in.expected
	i, _ := xs.find(x.id)
	xs.all, xs.total = slices.Insert(xs.all, i, x), xs.total.plus(x.amount)
}

// withdraw returns what a commit had yet to bring, if it was expected.
func (in *Inbox) withdraw(e *env, id CommitID) (left amount, wasExpected bool) {
	xs := in.expected
	i, ok := xs.find(id)
	if !ok {
		return amount{}, false
	}
	left = xs.all[i].amount
	xs.all, xs.total = slices.Delete(xs.all, i, i+1), xs.total.minus(left)
	if len(xs.all) == 0 && xs.sparedUntilMillis <= e.nowMillis {
		in.expected = nil
	}
	return left, true
}

// noteResult precedes the storing of a Forward with IsResult. expiresMillis is when the queue would expire but for results.
func (in *Inbox) noteResult(e *env, c *Command, expiresMillis int64) {
	xs := in.expected
	i, ok := xs.find(c.Stamp.Commit)
	if !ok {
		return
	}
	x := &xs.all[i]
	if e.settings.mayBeForDelays() && x.putsOff(expiresMillis) {
		xs.sparedUntilMillis = max(xs.sparedUntilMillis, expiresMillis+e.nowMillis-x.sinceMillis)
	}
	arrived := amount{1, min(int64(c.N), x.bodyBytes)}
	x.amount, xs.total = x.minus(arrived), xs.total.minus(arrived)
	if x.messages == 0 {
		in.withdraw(e, x.id)
	}
}

// putsOff reports whether a queue that mayBeForDelays puts off its expiry for as long as x takes. A commit that begins
// when it is overdue does not count, or steady commits would keep it for ever.
func (x expectation) putsOff(expiresMillis int64) bool { return x.sinceMillis < expiresMillis }

// putOff returns when results let a queue expire, which would otherwise do so at some time.
func (in *Inbox) putOff(e *env, expiresMillis int64) int64 {
	switch xs := in.expected; {
	case xs == nil || !e.settings.mayBeForDelays():
		return expiresMillis
	case slices.ContainsFunc(xs.all, func(x expectation) bool { return x.putsOff(expiresMillis) }):
		return Never
	default:
		return max(expiresMillis, xs.sparedUntilMillis)
	}
}

// restartExpiry follows a change of Settings.Expires.
func (in *Inbox) restartExpiry() {
	if in.expected != nil {
		in.expected.sparedUntilMillis = 0
	}
}

func (in *Inbox) readExpectations(r *wire.Reader) {
	in.expected = &expectations{sparedUntilMillis: r.Int()}
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		in.expect(expectation{readCommitID(r), amount{r.Int(), r.Int()}, r.Int()})
	}
}

func (e *expectations) append(b []byte) []byte {
	b = wire.Count(wire.Int(b, e.sparedUntilMillis), len(e.all))
	for _, x := range e.all {
		b = wire.Int(wire.Int(wire.Int(x.id.append(b), x.messages), x.bodyBytes), x.sinceMillis)
	}
	return b
}
