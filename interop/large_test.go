package interop

import (
	"bytes"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"
	"golang.org/x/sync/errgroup"
)

var (
	largeMiB        = flag.Int("large-mib", 18, "the size of a message in TestLargeMessagesBesideSmallOnes")
	largePublishers = flag.Int("large-publishers", 3, "the number of its publishers")
)

func TestLargeMessagesAndTransactions(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 4, "DROVER_MAX_MESSAGE_SIZE=40MiB", "DROVER_MEMORY_LIMIT=4GiB")
	a := dial(t, h.node(0).AMQPURL())
	body := make([]byte, 40<<20)
	rand.Read(body)
	a.queue("dead", nil)
	a.queue("large", deadLetterTo("dead", table{}))
	a.sendMessage("", "large", amqp.Publishing{Body: body})
	err := publishing("", amqp.Publishing{Body: append(body, 0)})(a.another())
	wantRefusal(t, err, amqp.PreconditionFailed, "--max-message-size")

	const count = 10_000 // 70 MB
	a.queue("batch", nil)
	tx := a.another()
	must(t, tx.Tx())
	for i := range count {
		must(t, tx.Publish("", "batch", false, false, amqp.Publishing{Body: body[i : i+7000]}))
	}
	must(t, tx.TxCommit())

	h.drain(t, h.named(h.placement(t, "large").Leader))
	b := dial(t, h.node(1).AMQPURL())
	must(t, b.take("large").Reject(false))
	wantEqual(t, "the large message is whole", bytes.Equal(b.take("dead").Body, body), true)
	batch := b.consume("batch")
	for i := range count {
		if !bytes.Equal(receive(t, batch).Body, body[i:i+7000]) {
			t.Fatalf("message %d of the transaction is wrong", i)
		}
	}
}

// TestLargeMessagesBesideSmallOnes has some publishers each send large messages to a queue of their own, from
// which a consumer on another node takes them. With -v it shows the worst confirm of a small message meanwhile.
func TestLargeMessagesBesideSmallOnes(t *testing.T) {
	t.Parallel()
	const each = 3
	h := startCluster(t, 3, "DROVER_MAX_MESSAGE_SIZE=128MiB", "DROVER_MEMORY_LIMIT=4GiB")
	body := make([]byte, *largeMiB<<20)
	rand.Read(body)
	began := time.Now()
	worst := worstConfirmDuring(t, h, func() {
		var publishers errgroup.Group
		var refused atomic.Bool // A delivery that never comes ends the test before the publishers are asked.
		defer func() { wantEqual(t, "whether a large message went unconfirmed", refused.Load(), false) }()
		var consumers []<-chan amqp.Delivery
		for i := range *largePublishers {
			c, queue := dial(t, h.node(i).AMQPURL()), fmt.Sprint("large", i)
			c.queue(queue, nil)
			consumers = append(consumers, dial(t, h.node(i+1).AMQPURL()).consume(queue))
			publishers.Go(func() error {
				for range each {
					if confirm, err := c.PublishWithDeferredConfirm("", queue, false, false, amqp.Publishing{Body: body}); err != nil || !confirm.Wait() {
						refused.Store(true)
						return errors.Join(errors.New("a large message was not confirmed"), err)
					}
				}
				return nil
			})
		}
		for range each {
			for _, deliveries := range consumers {
				d := receive(t, deliveries)
				wantEqual(t, "the message is whole", bytes.Equal(d.Body, body), true)
				if d.Redelivered {
					t.Log("a first delivery was flagged, since its lease had ended")
				}
				must(t, d.Ack(false))
			}
		}
		must(t, publishers.Wait())
	})
	t.Logf("it took %.1f s; the worst small confirm took %v", time.Since(began).Seconds(), worst.Round(time.Millisecond))
	for _, n := range h.Nodes() {
		t.Logf("%s peaked at %d MiB, and used %v", n.Name, n.PeakBytes()>>20, n.Usage().CPU)
	}
}

// Very large messages take another way between nodes than small ones, which must not overtake them in their queue.
func TestLargeAndSmallMessagesKeepTheirOrderWhenTheLeaderDies(t *testing.T) {
	t.Parallel()
	const count = 18
	h := startCluster(t, 3, "DROVER_MAX_MESSAGE_SIZE=32MiB", "DROVER_MEMORY_LIMIT=4GiB")
	dial(t, h.node(0).AMQPURL()).queue("mixed", nil)
	leader := h.named(h.placement(t, "mixed").Leader)
	h.gone[leader.Name] = true
	publisher, large := dial(t, h.node(0).AMQPURL()), make([]byte, 18<<20)
	body := func(i int) []byte { return [][]byte{large, nil, nil}[i%3] }
	var confirms []*amqp.DeferredConfirmation
	for i := range count {
		confirm, err := publisher.PublishWithDeferredConfirm("", "mixed", false, false, amqp.Publishing{MessageId: fmt.Sprint(i), Body: body(i)})
		must(t, err)
		if confirms = append(confirms, confirm); i == count/2 {
			confirms[0].Wait()
			leader.Kill()
		}
	}
	deliveries := dial(t, h.node(1).AMQPURL()).consume("mixed")
	for i, confirm := range confirms {
		wantEqual(t, fmt.Sprint("the confirm of message ", i), confirm.Wait(), true)
		d := receive(t, deliveries)
		wantEqual(t, "the next message", fmt.Sprint(d.MessageId, " of ", len(d.Body)), fmt.Sprint(i, " of ", len(body(i))))
		must(t, d.Ack(false))
	}
}
