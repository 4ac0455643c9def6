package interop

import (
	"fmt"
	"strings"
	"testing"

	amqp "github.com/rabbitmq/amqp091-go"
)

// broadcastToQueuesThatEnd publishes one message.
func broadcastToQueuesThatEnd(c client) {
	for i := range 5 {
		c.bound(fmt.Sprint("van-", i), "amq.fanout", "", nil)
	}
	c.send("amq.fanout", "", "snow")
	for i := range 5 {
		must(c.t, errorOf(c.QueueDelete(fmt.Sprint("van-", i), false, false, false)))
	}
}

func TestTheOverviewCountsABroadcastOnceAndKeepsItWhenItsQueuesEnd(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 3)
	broadcastToQueuesThatEnd(dial(t, h.node(0).AMQPURL()))
	for _, request := range []string{"GET /api/overview", "GET /api/vhosts/%2F"} {
		var doc struct {
			Stats struct{ Publish int } `json:"message_stats"`
		}
		eventually(t, request+" counts one publish", func() bool {
			apiOf(h.node(1)).do(t, request, "", &doc)
			return doc.Stats.Publish == 1
		})
	}
}

func TestASearchForDropsFindsAKeyAndSaysWhatAnEmptyAnswerCovers(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 1)
	dial(t, h.node(0).AMQPURL()).send("amq.topic", "vans.van-7.cmd", "unlock")
	for search, want := range map[string]string{"van-7": "exchange amq.topic", "unroutable": "exchange amq.topic", "van-8": `has "van-8" in its name`} {
		if out := h.command(t, "drops", search); !strings.Contains(out, want) {
			t.Errorf("a search for %s gave:\n%s", search, out)
		}
	}
}

func TestAConnectionIsClosedByTheNameThatItsClientGaveIfThatIsUnique(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 1)
	connect := func(name string) chan *amqp.Error {
		conn, err := amqp.DialConfig(h.node(0).AMQPURL(), amqp.Config{Properties: amqp.Table{"connection_name": name}})
		must(t, err)
		t.Cleanup(func() { conn.Close() })
		return conn.NotifyClose(make(chan *amqp.Error, 1))
	}
	van, twins := connect("van-7"), []chan *amqp.Error{connect("twin"), connect("twin")}

	out, err := h.Command(t.Context(), h.node(0), "connection", "close", "twin").CombinedOutput()
	if err == nil || !strings.Contains(string(out), "2 connections") {
		t.Errorf("closing one of two gave %v: %s", err, out)
	}
	h.command(t, "connection", "close", "van-7")
	wantRefusal(t, receive(t, van), amqp.ConnectionForced, "closed by an operator")
	wantEqual(t, "the twins that were closed", len(twins[0])+len(twins[1]), 0)
}
