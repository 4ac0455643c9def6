package interop

import (
	"strings"
	"testing"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/test/lab/cluster"
	"github.com/drover-mq/drover/test/lab/load"
)

// fillWithDelayed publishes until the broker blocks the connection, and returns how many messages were confirmed.
func fillWithDelayed(t *testing.T, h *herd, delay time.Duration, bodyBytes int) (confirmed int) {
	c := dial(t, h.node(0).AMQPURL())
	t.Cleanup(h.node(0).Kill) // Or the client's close could wait behind its publish.
	notices := c.conn.NotifyBlocked(make(chan amqp.Blocking, 100))
	for {
		confirm, err := c.PublishWithDeferredConfirm("later", "", false, false, delayed(delay, strings.Repeat("m", bodyBytes)))
		must(t, err)
		select {
		case <-confirm.Done():
			wantEqual(t, "confirmed", confirm.Acked(), true)
			confirmed++
			time.Sleep(5 * time.Millisecond)
		case <-notices:
			return confirmed
		}
	}
}

func TestDelayedMessagesThatFillTheDisksArrive(t *testing.T) {
	t.Parallel()
	h := startClusterWith(t, cluster.Config{Nodes: 3, Disks: []load.Bytes{256 << 20}})
	c := dial(t, h.node(1).AMQPURL())
	c.exchange("later", delayedType, table{"x-delayed-type": "fanout"})
	c.bound("a", "later", "", nil)
	wantAll(t, c, fillWithDelayed(t, h, 40*time.Second, 256<<10), "a")
}

func TestAFullQueueHoldsUpNoOtherQueuesDelayedMessages(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 1)
	c := dial(t, h.node(0).AMQPURL())
	c.exchange("later", delayedType, table{"x-delayed-type": "direct"})
	c.queue("full", table{"x-max-length": 1, "x-overflow": "reject-publish"})
	must(t, c.QueueBind("full", "full", "later", false, nil))
	c.bound("other", "later", "other", nil)
	for range 2 {
		c.sendMessage("later", "full", delayed(time.Millisecond, "m"))
	}
	for range 2000 {
		c.sendMessage("later", "other", delayed(time.Millisecond, "m"))
	}
	wantAll(t, c, 2000, "other")
}
