package queue

import (
	"slices"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/version"
)

// commitWidely finishes a new job with a result for all of some queues, and one for the last of them.
func (q *orderedQueue) commitWidely(names ...string) Code {
	var draft BookDraft
	var queues []Addressee
	var all []int32
	for i, name := range names {
		queues, all = append(queues, Addressee{Name: name}), append(all, int32(i))
	}
	routes := []int{draft.Add(all), draft.Add(all[len(all)-1:])}
	book, id := draft.Encode(queues)
	q.publish(1, Terms{})
	q.do(Command{Verb: Get, Consumer: 1})
	t := Transaction{Acks: AppendDelivery(nil, 0, q.store.ready.delivered), Book: book}
	for _, route := range routes {
		t.Results = AppendResult(t.Results, amqp.AppendEnvelope(nil, Address{Book: id, Route: route}.Append(nil)), []byte("x"), 1)
	}
	return q.command(t.Command(), 1).Code
}

func queuesOf(payload amqp.Message) (names string) {
	address, _ := payload.CutEnvelope()
	for _, to := range ReadAddress(address).To {
		names += to.Name
	}
	return names
}

func (q *orderedQueue) freeResultsBelow(position uint64) {
	q.apply(1, Op{Kind: Amend, Line: ResultLine, First: position, Revision: q.store.out.results.outbox.Version})
}

func newQueueForBooks(t *testing.T) *orderedQueue {
	q := newOrderedQueue(t, 0, Order{})
	q.active = version.Fourth
	return q
}

func TestShortAddressesAreWholeInABackupAndASalvage(t *testing.T) {
	for _, isInGap := range []bool{false, true} {
		q := newQueueForBooks(t)
		if isInGap {
			q.apply(1, Op{Kind: Gap, First: 1})
		}
		q.commitWidely("a", "b")
		var got []string
		for payload := range Published(q.log[len(q.log)-1]) {
			got = append(got, queuesOf(payload))
		}
		q.spill(ResultLine)
		state, _, _ := q.Freeze().Encode()
		saved, err := Restore(state)
		if err != nil {
			t.Fatal(err)
		}
		for e := range saved.Export(Leaving, 0, q.read) {
			got = append(got, queuesOf(e.Payload))
		}
		if !slices.Equal(got, []string{"ab", "b", "ab", "b"}) {
			t.Errorf("gap %v: the results are for %q", isInGap, got)
		}
	}
}

func TestAnAddressBookLastsAsLongAsItsResults(t *testing.T) {
	q := newQueueForBooks(t)
	for _, name := range []string{"a", "b", "a"} {
		q.commitWidely(name)
	}
	for freed, want := range []int{2, 2, 2, 2, 1, 1, 0} {
		if q.freeResultsBelow(uint64(freed)); len(q.store.out.results.books) != want {
			t.Errorf("after %d results there are %d books", freed, len(q.store.out.results.books))
		}
	}
}

func TestAFurtherAddressBookWaitsForRoom(t *testing.T) {
	q, long := newQueueForBooks(t), strings.Repeat("a", bookshelfBytesMax)
	got := []Code{q.commitWidely(long), q.commitWidely(long), q.commitWidely("b")}
	q.freeResultsBelow(4)
	if got = append(got, q.commitWidely("b")); !slices.Equal(got, []Code{OK, OK, NoRoom, OK}) {
		t.Errorf("the codes are %v", got)
	}
}
