//go:build interop

package interop

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"
)

func TestSalvagedMessagesCanBePublishedAgain(t *testing.T) {
	t.Parallel()
	lost, fresh := startCluster(t, 1), startCluster(t, 1)
	before, after := dial(t, lost.node(0).AMQPURL()), dial(t, fresh.node(0).AMQPURL())
	before.queue("orders", nil)
	before.send("", "orders", "acked", "first")
	before.expect("orders", "acked", "first")
	sent := amqp.Publishing{Body: []byte{0, 0xff}, MessageId: "7", Timestamp: time.Unix(1e9, 0), Headers: table{"nested": table{"n": int32(1)}}}
	before.sendMessage("", "orders", sent)
	before.send("", "orders", "last")
	dir, file := lost.node(0).DataDir(), filepath.Join(t.TempDir(), "messages.jsonl")
	lost.kill(lost.node(0))

	wantEqual(t, "inspect's report", strings.Contains(fresh.command(t, "inspect", dir, "--salvage", file), "2 messages in"), true)
	after.queue("orders", nil)
	fresh.command(t, "republish", file, "--amqp-url", fresh.node(0).AMQPURL())

	got := after.take("orders")
	wantEqual(t, "the body", string(got.Body), string(sent.Body))
	wantEqual(t, "the message ID", got.MessageId, sent.MessageId)
	wantEqual(t, "the timestamp", got.Timestamp.Unix(), sent.Timestamp.Unix())
	wantEqual(t, "the header", got.Headers["nested"].(table)["n"], any(int32(1)))
	after.expect("orders", "last")
}
