package gateway

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	amqp091 "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/loop"
)

// These tests use amqp091-go, whose codec is independent of ours.

func TestEveryMethodReachesTheBroker(t *testing.T) {
	r := newRig(t, Options{})
	c, ch := r.dial()
	args := amqp091.Table{"k": "v"}
	same(t, must(ch.QueueDeclare("q", true, false, true, false, args)), amqp091.Queue{Name: "q", Messages: 3, Consumers: 2})
	must(ch.QueueDeclarePassive("q", false, true, false, true, nil))
	check(t, ch.ExchangeDeclare("e", "topic", true, false, true, false, args))
	check(t, ch.QueueBind("q", "key", "e", false, args))
	check(t, ch.QueueUnbind("q", "key", "e", args))
	check(t, ch.ExchangeBind("to", "key", "from", true, nil))
	check(t, ch.ExchangeUnbind("to", "key", "from", false, nil))
	check(t, ch.Qos(7, 0, true))
	must(ch.Consume("q", "tag", true, false, false, false, args))
	check(t, ch.Cancel("tag", false))
	check(t, ch.Ack(1, true))
	check(t, ch.Nack(2, false, true))
	check(t, ch.Reject(3, false))
	//lint:ignore SA1019 older applications use it
	check(t, ch.Recover(true))
	check(t, ch.Flow(true))
	check(t, ch.Tx())
	check(t, ch.TxCommit())
	check(t, ch.TxRollback())
	same(t, must(ch.QueuePurge("q", false)), 5)
	same(t, must(ch.QueueDelete("q", true, false, false)), 4)
	check(t, ch.ExchangeDelete("e", true, false))
	check(t, c.UpdateSecret("new", "why"))
	check(t, c.Close())
	same(t, r.calls(), []string{
		"declare {q false true true false map[k:v] false}", "declare {q true false false true map[] true}",
		"exchange {e topic false true false true map[k:v]}",
		"bind {e q false key map[k:v]}", "unbind {e q false key map[k:v]}",
		"bind {from to true key map[]}", "unbind {from to true key map[]}",
		"qos 7 0 true", "consume {q tag true false map[k:v]}", "cancel tag",
		"settle 1 true 0", "settle 2 false 1", "settle 3 false 2", "recover true",
		"tx", "commit", "rollback", "purge q", "delete q true false", "delete-exchange e true", "close",
	})
}

func TestMessagesOfEverySizeArriveUnchanged(t *testing.T) {
	r := newRig(t, Options{})
	_, ch := r.dial()
	check(t, ch.Confirm(false))
	c := must(amqp091.DialConfig("amqp://ann:secret@"+r.addr, amqp091.Config{FrameSize: 4096}))
	defer c.Close()
	deliveries := must(must(c.Channel()).Consume("q", "", true, false, false, false, nil))
	headers := amqp091.Table{"n": int16(-1), "list": []any{"a", 1.5}, "at": time.Unix(5, 0), "in": amqp091.Table{"x": []byte{1}}}
	for _, size := range []int{0, 1, 4088, 4089, frameBytesMax - 8, frameBytesMax, (256 << 10) + 1, 16 << 20} {
		body := make([]byte, size)
		rand.Read(body)
		if !must(ch.PublishWithDeferredConfirm("ex", "q", false, false, amqp091.Publishing{Headers: headers, AppId: "app", Body: body})).Wait() {
			t.Fatal("nacked")
		}
		d := <-deliveries
		same(t, []any{d.Exchange, d.RoutingKey, d.AppId, d.Headers, bytes.Equal(d.Body, body)}, []any{"ex", "q", "app", headers, true})
	}
	r.awaitCall("passed 8")
}

func TestGet(t *testing.T) {
	_, ch := newRig(t, Options{}).dial()
	for range 2 {
		check(t, ch.Publish("", "q", false, false, amqp091.Publishing{Body: []byte("hello")}))
	}
	for tag := range uint64(2) {
		d, ok, err := ch.Get("q", true)
		same(t, []any{ok, err, d.DeliveryTag, d.MessageCount, d.Redelivered, string(d.Body)}, []any{true, nil, tag + 1, uint32(1 - tag), true, "hello"})
	}
	_, ok, err := ch.Get("q", true)
	same(t, []any{ok, err}, []any{false, nil})
}

// amqp091-go applies a multiple ack to every tag that it has not yet reported,
// even one for which it already holds a nack.
func TestClientNeverTakesANackForAnAck(t *testing.T) {
	r := newRig(t, Options{})
	_, ch := r.dial()
	check(t, ch.Confirm(false))
	confirms := ch.NotifyPublish(make(chan amqp091.Confirmation, 3))
	for _, key := range []string{"slow", "full", "slow"} {
		check(t, ch.Publish("", key, false, false, amqp091.Publishing{}))
	}
	check(t, ch.Qos(0, 0, false))
	r.onLoop(r.broker.resume)
	same(t, []bool{(<-confirms).Ack, (<-confirms).Ack, (<-confirms).Ack}, []bool{true, false, true})
}

func TestCancelNotificationAndRevocation(t *testing.T) {
	r := newRig(t, Options{})
	c, ch := r.dial()
	cancels, closes := ch.NotifyCancel(make(chan string, 1)), c.NotifyClose(make(chan *amqp091.Error, 1))
	must(ch.Consume("q", "tag", false, false, false, false, nil))
	r.onLoop(func() { r.broker.sinks[0].Cancelled("tag") })
	same(t, <-cancels, "tag")
	r.onLoop(func() { r.broker.revoke(amqp.Errorf(amqp.ConnectionForced, "user deleted")) })
	same(t, (<-closes).Code, amqp.ConnectionForced)
}

func TestTLSAndListing(t *testing.T) {
	https := httptest.NewTLSServer(nil) // for its certificate
	defer https.Close()
	r := newRig(t, Options{})
	addr := r.listen(func(l net.Listener) net.Listener { return tls.NewListener(l, https.TLS) })
	c := must(amqp091.DialTLS("amqps://guest:secret@"+addr, https.Client().Transport.(*http.Transport).TLSClientConfig.Clone()))
	closes := c.NotifyClose(make(chan *amqp091.Error, 1))
	must(c.Channel())
	same(t, c.Properties["version"], "4.3.0")

	query := func(q Query) []Connection {
		return must(loop.Await(t.Context(), r.opts.Loop, func(done func([]Connection, error)) { done(r.Connections(q), nil) }))
	}
	got := query(Query{})[0]
	peer := c.LocalAddr().String()
	same(t, []any{got.Name, got.User, got.VHost, got.PeerAddr, got.TLS, got.Channels}, []any{peer + " -> " + addr, "guest", "/", peer, true, 1})
	same(t, len(query(Query{Name: "other", CloseBecause: "a mistake"})), 0)
	same(t, len(query(Query{Name: got.Name, CloseBecause: "go away"})), 1)
	same(t, (<-closes).Reason, "CONNECTION_FORCED - go away")
}
