package interop

import (
	"fmt"
	"testing"

	amqp "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/test/lab/cluster"
)

func TestFullDiskBlocksPublishersOnly(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 3)
	publisher, consumer, full := dial(t, h.node(0).AMQPURL()), dial(t, h.node(1).AMQPURL()), h.node(2)
	publisher.queue("q", nil)
	notices := publisher.conn.NotifyBlocked(make(chan amqp.Blocking, 2))
	must(t, full.Inject(cluster.Faults{DiskFull: true}))

	// Only a client that publishes is told, so publish until then.
	var sent []string
	var held *amqp.DeferredConfirmation
	var notice amqp.Blocking
	eventually(t, "the publisher is blocked", func() bool {
		var err error
		sent = append(sent, fmt.Sprint(len(sent)))
		held, err = publisher.PublishWithDeferredConfirm("", "q", false, false, text(sent[len(sent)-1]))
		must(t, err)
		select {
		case <-held.Done():
			wantEqual(t, "confirmed", held.Acked(), true)
		case notice = <-notices:
		}
		return notice.Active
	})
	wantEqual(t, "the reason", notice.Reason, "low on disk (node n3)")
	consumer.expect("q", sent[:len(sent)-1]...)

	must(t, full.Inject(cluster.Faults{}))
	wantEqual(t, "blocked", receive(t, notices).Active, false)
	receive(t, held.Done())
	wantEqual(t, "confirmed", held.Acked(), true)
	consumer.expect("q", sent[len(sent)-1])
}

func TestLowMemoryBlocksPublishers(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 1, "GOMEMLIMIT=1MiB")
	c := dial(t, h.node(0).AMQPURL())
	notices := c.conn.NotifyBlocked(make(chan amqp.Blocking, 1))
	eventually(t, "the publisher is blocked", func() bool {
		must(t, c.Publish("amq.fanout", "", false, false, text("m")))
		return len(notices) > 0
	})
	wantEqual(t, "the notice", <-notices, amqp.Blocking{Active: true, Reason: "low on memory"})
	h.kill(h.node(0)) // or the client's close would wait behind its publish
}

func TestQueueWithoutAMajority(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 3)
	args := table{"x-quorum-initial-group-size": 1}

	// The metadata's leader must survive, since nobody else knows the counts that a declare answers with.
	declarer, lonely := dial(t, h.node(0).AMQPURL()), ""
	eventually(t, "a queue is placed away from the metadata's leader", func() bool {
		lonely += "q"
		declarer.queue(lonely, args)
		return h.placement(t, lonely).Leader != h.metadataLeader(t).Name
	})
	h.kill(h.named(h.placement(t, lonely).Leader))

	publisher, getter := dial(t, h.node(0).AMQPURL()), dial(t, h.node(1).AMQPURL())
	refused := make(chan error, 1)
	go func() {
		_, _, err := getter.Get(lonely, false)
		refused <- err
	}()
	confirm, err := publisher.PublishWithDeferredConfirm("", lonely, false, false, text("m"))
	must(t, err)

	// An application can still start, and use its other queues.
	starting := dial(t, h.node(0).AMQPURL())
	starting.queue(lonely, args)
	starting.queue("other", args)
	starting.send("", "other", "m")

	receive(t, confirm.Done())
	wantEqual(t, "confirmed", confirm.Acked(), false)
	wantEqual(t, "the publisher is closed", publisher.IsClosed(), false)
	wantRefusal(t, receive(t, refused), amqp.InternalError, "a majority of its copies may be down")
	wantEqual(t, "the connection is closed", getter.conn.IsClosed(), true)
}

func TestANodeThatIsCutOffLetsItsClientsGo(t *testing.T) { cutOffANode(t) }

func TestEveryCellOfANodeThatIsCutOffLetsItsClientsGo(t *testing.T) { cutOffANode(t, "--cells=3") }

func cutOffANode(t *testing.T, args ...string) {
	t.Parallel()
	h := startClusterWith(t, cluster.Config{Nodes: 3, Proxies: true, Args: args})
	lonely := h.node(0)
	stranded, bystander := dial(t, lonely.AMQPURL()), dial(t, h.node(1).AMQPURL())
	closed := stranded.conn.NotifyClose(make(chan *amqp.Error, 1))
	stranded.queue("q", nil)
	stranded.send("", "q", "held")
	receive(t, stranded.consume("q"))

	h.Cut([]*cluster.Node{lonely}, h.Nodes())
	h.Cut(h.Nodes(), []*cluster.Node{lonely})
	confirm, err := stranded.PublishWithDeferredConfirm("", "q", false, false, text("in doubt"))
	must(t, err)
	wantRefusal(t, receive(t, closed), amqp.ConnectionForced, "cut off from its cluster")
	wantEqual(t, "confirmed", confirm.Wait(), false)
	wantEqual(t, "ready", lonely.API().Ready(t.Context()) == nil, false)
	wantEqual(t, "a new client gets in", errorOf(amqp.Dial(lonely.AMQPURL())) == nil, false)
	wantEqual(t, "redelivered", bystander.expect("q", "held").Redelivered, true)

	h.Heal(true)
	awaitLogin(t, lonely.AMQPURL()).send("", "q", "back")
	must(t, lonely.API().Ready(t.Context()))
}
