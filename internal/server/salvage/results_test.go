package salvage

import (
	"fmt"
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/raft/cold"
)

func TestATransactionsWaitingMessageIsSalvagedForEachOfItsQueues(t *testing.T) {
	address := queue.Address{Commit: queue.CommitID{Source: 7}, To: []queue.Addressee{{Name: "invoices", Group: 8}, {Name: "labels", Group: 9}}}.Append(nil)
	result := amqp.NewMessage("shop", "billed", (&amqp.Properties{MessageID: "id"}).Encode(), []byte("result"))
	tx := queue.Transaction{Acks: queue.AppendDelivery(nil, 0, 1), Results: queue.AppendResult(nil, amqp.AppendEnvelope(nil, address), result, 6)}
	var commands []byte
	for _, c := range []queue.Command{
		{Verb: queue.Publish, Data: amqp.NewMessage("shop", "paid", nil, []byte("done"))},
		{Verb: queue.Publish, Data: amqp.NewMessage("shop", "paid", nil, []byte("next"))},
		{Verb: queue.Get, Consumer: 1},
		tx.Command(),
	} {
		commands = c.Append(commands)
	}
	entry := queue.EncodeEntry(0, []queue.Op{{Kind: queue.Batch, Gateway: 1, First: 1, Commands: commands}})
	var got []string
	r := reader{queue: new(queue.Queue), tally: Tally{VHost: "/", Queue: "orders"}, emit: func(m *Message) error {
		got = append(got, fmt.Sprintf("%s %s %s/%s <%s> %s", m.Queue, m.State, m.Exchange, m.RoutingKey, m.MessageID, m.Body))
		return nil
	}}
	if err := r.queue.Apply(1, entry); err != nil {
		t.Fatal(err)
	}
	r.takeQueue(func(p cold.Piece) []byte { return entry[p.From:p.To] }, nil)
	if !slices.Equal(got, []string{"orders queued shop/paid <> next", "invoices dead shop/billed <id> result", "labels dead shop/billed <id> result"}) {
		t.Errorf("salvaged %q", got)
	}
}

func TestAResultWhoseAddressBookIsLostIsSalvagedWithoutAQueue(t *testing.T) {
	var got []string
	r := reader{tally: Tally{VHost: "/", Queue: "orders"}, emit: func(m *Message) error {
		got = append(got, fmt.Sprintf("<%s> %s", m.Queue, m.Body))
		return nil
	}}
	envelope := amqp.AppendEnvelope(nil, queue.Address{Book: queue.BookID{1}}.Append(nil))
	if r.take(Unknown, append(envelope, amqp.NewMessage("shop", "billed", nil, []byte("result"))...)); !slices.Equal(got, []string{"<> result"}) {
		t.Errorf("salvaged %q", got)
	}
}
