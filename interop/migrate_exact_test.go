package interop

import (
	wire "encoding/binary"
	"fmt"
	"strings"
	"testing"

	amqp "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/internal/amqp/verbatim"
)

// exactClient sends and shows properties as they are on the wire.
type exactClient struct{ client }

func dialExactly(t *testing.T, url string) exactClient {
	conn, _, err := verbatim.Dial(url, amqp.Config{}, patience)
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	c := client{t: t, conn: conn}.another()
	must(t, c.Confirm(false))
	return exactClient{c}
}

// awkwardProperties are written out by hand, since no client library sends them all.
func awkwardProperties() []string {
	sized := func(fields string) string {
		return string(wire.BigEndian.AppendUint32(nil, uint32(len(fields)))) + fields
	}
	deep := ""
	for range 40 {
		deep = "\x01kF" + sized(deep)
	}
	all := []string{
		"\x00\x00",                  // none at all
		"\x20\x00" + sized(""),      // an empty table
		"\x84\x80" + "\x00\x00\x00", // an empty content type, correlation ID and message ID
		"\x10\x44" + "\x01" + strings.Repeat("\x00", 8) + "\x04east",                                         // a delivery mode, the time 0 and a cluster ID
		"\x20\x00" + sized("\x01zL\x00\x00\x00\x00\x00\x00\x00\x07\x01ab\xff\x01mV\x01uS"+sized("\xff\xfe")), // unsorted keys, and rare types
		"\x20\x00" + sized(deep),
		"\x20\x00" + sized("\x10x-delivery-countI\x00\x00\x00\x07"), // the publisher's own
	}
	for _, priority := range []byte{3, 2, 1, 0, 9, 3, 5, 0, 200, 4, 6, 1, 31, 7} {
		all = append(all, "\x18\x00\x02"+string([]byte{priority}))
	}
	return all
}

// sendAwkward publishes each of those, with its number as its body, and once more with a body of several frames.
func (c exactClient) sendAwkward(exchange, key string) {
	for n, properties := range awkwardProperties() {
		c.sendMessage(exchange, key, verbatim.Publishing([]byte(properties), fmt.Append(nil, n)))
	}
	c.sendMessage(exchange, key, verbatim.Publishing([]byte("\x00\x00"), []byte(strings.Repeat("large", 100_000))))
	c.sendMessage(exchange, key, verbatim.Publishing([]byte("\x00\x00"), nil))
}

// deliveries describes all that a consumer sees of each of a queue's messages.
func (c exactClient) deliveries(queue string) (seen []string) {
	state, err := c.inspect(queue)
	must(c.t, err)
	for deliveries := c.consume(queue); len(seen) < state.Messages; {
		d := receive(c.t, deliveries)
		properties, body := verbatim.Content(d.Body)
		seen = append(seen, fmt.Sprintf("%.20q (%d bytes) from %q by %q with %q", body, len(body), d.Exchange, d.RoutingKey, []byte(properties)))
	}
	return seen
}

// testSameDeliveries fills twins of each kind of queue, and moves one of each through some nodes of the source.
// The target must then deliver just what the source does from the other.
func testSameDeliveries(t *testing.T, from, to side, through []string) {
	kinds := map[string]table{
		"classic": {"x-queue-type": "classic"}, "ranked": {"x-queue-type": "classic", "x-max-priority": int32(5)}, "quorum": {"x-queue-type": "quorum"},
	}
	old := dialExactly(t, from.urls[0])
	for kind, args := range kinds {
		for _, twin := range []string{"kept-", "moved-"} {
			old.queue(twin+kind, args)
			must(t, old.QueueBind(twin+kind, "key", "amq.direct", false, nil))
		}
	}
	old.sendAwkward("amq.direct", "key")
	old.queue("moved-again", nil)
	old.sendMessage("", "moved-again", verbatim.Publishing([]byte("\x80\x00\x04text"), []byte("returned")))
	must(t, old.take("moved-again").Reject(true))

	from.urls = through
	startMover(t, from, to, "--only", "moved", "--window", "4").finish(t, 0)
	moved := dialExactly(t, to.urls[0])
	for kind := range kinds {
		want, got := old.deliveries("kept-"+kind), moved.deliveries("moved-"+kind)
		wantEqual(t, "the messages of "+kind, len(want), len(awkwardProperties())+2)
		wantEqual(t, "what "+kind+" delivers", "\n"+strings.Join(got, "\n"), "\n"+strings.Join(want, "\n"))
	}
	again := dial(t, to.urls[0]).take("moved-again")
	wantEqual(t, "a message that had been given back", fmt.Sprint(string(again.Body), again.ContentType, again.Headers), "returnedtextmap[x-migrate-redelivered:true]")
}

func TestAMovedQueueDeliversTheSameBytesInTheSameOrder(t *testing.T) {
	t.Parallel()
	from := startLoneDrover(t)
	testSameDeliveries(t, from, startLoneDrover(t), from.urls)
}
