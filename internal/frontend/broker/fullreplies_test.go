package broker

import (
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/publisher"
)

// newFullRPC fills a vhost with requests in "rpc".
func newFullRPC(t *testing.T, requests int) (r *rig, client, server *app) {
	r = newRig(t)
	client = r.connect(1)
	client.durable("rpc", nil)
	client.ok(client.consume(Consume{Queue: publisher.ReplyTo, NoAck: true}))
	client.durable("pile", nil)
	client.send("", "pile", strings.Repeat("m", storedMax))
	for range requests {
		client.sendWith("", "rpc", "question", amqp.Properties{ReplyTo: publisher.ReplyTo})
	}
	r.settle()
	r.apply(meta.SetLimit{Limit: meta.Limit{Tenant: meta.Tenant{VHost: "/"}, Kind: meta.MaxStoredBytes, Value: storedMax}})
	r.world.RunFor(5 * time.Second)
	return r, client, r.connect(1)
}

func TestAFullVHostHoldsNoDirectReply(t *testing.T) {
	for _, mode := range []string{"with acks", "without acks", "in transactions"} {
		t.Run(mode, func(t *testing.T) {
			const count = 5
			r, client, server := newFullRPC(t, count)
			blocked := ""
			server.conn.NotifyBlocked(func(reason string) { blocked = reason })
			if mode == "in transactions" {
				server.do(server.TxSelect)
			}
			for i := range count {
				d := server.mustGet("rpc", mode == "without acks")
				server.send("", string(d.Message.Header().ReplyTo()), strings.Repeat("a", 2*storedMax))
				if mode != "without acks" {
					server.Settle(d.Tag, false, Ack)
				}
				if mode == "in transactions" {
					server.do(server.TxCommit)
				}
				if r.settle(); len(client.deliveries) != i+1 || blocked != "" {
					t.Fatalf("%d of %d replies came, and the responder is blocked for %q", len(client.deliveries), i+1, blocked)
				}
			}
		})
	}
}

func TestAReplyTakesNoOtherMessageIntoAFullVHost(t *testing.T) {
	large := strings.Repeat("a", storedMax/2)
	for name, send := range map[string]func(server *app, address string){
		"by CC": func(server *app, address string) {
			server.sendWith("", address, large, amqp.Properties{Headers: amqp.Table{"CC": []any{"rpc"}}})
		},
		"in its transaction": func(server *app, address string) {
			server.do(server.TxSelect)
			server.send("", address, "answer")
			server.send("", "rpc", large)
			server.Settle(0, true, Ack)
			server.beginCommit()
		},
	} {
		r, _, server := newFullRPC(t, 1)
		before := r.storedBytes()
		send(server, string(server.mustGet("rpc", false).Message.Header().ReplyTo()))
		if r.settle(); r.storedBytes() > before {
			t.Errorf("%s, %d bytes got in", name, r.storedBytes()-before)
		}
	}
}
