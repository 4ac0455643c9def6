package gateway_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/verbatim"
	"github.com/drover-mq/drover/internal/frontend/gateway"
)

func (s server) channel091(t *testing.T, config amqp091.Config) (*amqp091.Connection, *amqp091.Channel) {
	conn, err := amqp091.DialConfig("amqp://admin:a-password@"+s.amqp, config)
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	ch, err := conn.Channel()
	check(t, err)
	return conn, ch
}

// startWithMover returns a server that has the queue "q", and a channel that carries headers byte for byte.
func startWithMover(t *testing.T) (server, *amqp091.Channel) {
	s := startServer(t)
	s.ask(t, "PUT", "/api/queues/%2F/q", `{"durable": true}`)
	conn, _, err := verbatim.Dial("amqp://admin:a-password@"+s.amqp, amqp091.Config{}, patience)
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	mover, err := conn.Channel()
	check(t, err)
	check(t, mover.Confirm(false))
	return s, mover
}

func TestNoValidHeaderEndsAGoConsumersConnection(t *testing.T) {
	s, mover := startWithMover(t)
	store := func(headers amqp.Table) {
		h := bytes.Replace(amqp.Properties{Headers: headers}.Encode(), []byte("longl"), []byte("longL"), 1)
		confirm, err := mover.PublishWithDeferredConfirm("", "q", false, false, verbatim.Publishing(h, nil))
		check(t, err)
		same(t, confirm.Wait(), true)
		d, _, err := mover.Get("q", false)
		check(t, err)
		got, _ := verbatim.Content(d.Body)
		same(t, bytes.Equal(got, h), true)
		check(t, d.Reject(true))
		_, err = mover.QueueDeclarePassive("q", true, false, false, false, nil)
		check(t, err)
	}
	deep, wide := amqp.Table{}, amqp.Table{}
	for i := range 9000 {
		if wide[fmt.Sprint("k", i)] = nil; i < 50 {
			deep = amqp.Table{"k": []any{deep}}
		}
	}
	_, consumer := s.channel091(t, amqp091.Config{Properties: amqp091.Table{"connection_name": "worker"}})
	for _, headers := range []amqp.Table{deep, wide, {"list": make([]any, 9000)}, {"long": 7}} {
		headers["a"] = "plain"
		store(headers)
		d, _, err := consumer.Get("q", true)
		check(t, err)
		same(t, d.Headers["a"], any("plain"))
	}

	store(amqp.Table{"large": strings.Repeat("x", 10_000)})
	narrow, ch := s.channel091(t, amqp091.Config{FrameSize: 8192})
	_, _, err := ch.Get("q", true)
	same(t, strings.Contains(fmt.Sprint(err), "(311)"), true)
	ch, err = narrow.Channel()
	check(t, err)
	eventually(t, "the message is back", func() bool {
		q, err := ch.QueueDeclarePassive("q", true, false, false, false, nil)
		return err == nil && q.Messages == 1
	})
}

// The reader is always this amqp091-go, which shows the tag of an integer by its type, and cannot read L.
func TestEachLibraryGetsIntegersWithTagsThatItKnows(t *testing.T) {
	s, mover := startWithMover(t)
	const long = int64(-5e9)
	published := []any{uint8(200), int16(-2), uint16(60_000), uint32(4e9)}
	for _, c := range []struct {
		properties amqp091.Table
		want       []any
	}{
		{amqp091.Table{"product": "Pika Python Client Library", "version": "1.3.2"}, published},
		{amqp091.Table{"platform": "golang", "version": "1.11.0"}, published},
		{amqp091.Table{"platform": "golang", "version": "1.10.0"}, []any{uint8(200), int16(-2), int32(60_000), int64(4e9)}},
		{amqp091.Table{"version": "β"}, []any{int16(200), int16(-2), int32(60_000), int64(4e9)}},
		{amqp091.Table{"product": "py-amqp"}, []any{uint8(200), int32(-2), uint16(60_000), uint32(4e9)}},
	} {
		h := amqp.Properties{Headers: amqp.Table{"list": published, "inner": amqp.Table{"long": long}}}.Encode()
		if c.properties["product"] != "py-amqp" {
			h = bytes.Replace(h, []byte("longl"), []byte("longL"), 1)
		}
		confirm, err := mover.PublishWithDeferredConfirm("", "q", false, false, verbatim.Publishing(h, nil))
		check(t, err)
		same(t, confirm.Wait(), true)
		_, consumer := s.channel091(t, amqp091.Config{Properties: c.properties})
		d, _, err := consumer.Get("q", true)
		check(t, err)
		same(t, d.Headers, amqp091.Table{"list": c.want, "inner": amqp091.Table{"long": long}})
	}
}

func TestOnlyTheLibraryThatWritesTheTagLAndTheMoverAreSentIt(t *testing.T) {
	for product, isSent := range map[string]bool{"RabbitMQ": false, "Bunny": false, "": false, "py-amqp": true, amqp.VerbatimProduct: true} {
		quirks := gateway.QuirksOf(&amqp.ConnectionStartOk{ClientProperties: amqp.Table{"product": product}})
		same(t, quirks&amqp.LacksTagL == 0, isSent)
	}
}

func TestALargeMessagesHeadersAreReadableToo(t *testing.T) {
	s, mover := startWithMover(t)
	h := bytes.Replace(amqp.Properties{Headers: amqp.Table{"long": int64(5e9)}}.Encode(), []byte("longl"), []byte("longL"), 1)
	confirm, err := mover.PublishWithDeferredConfirm("", "q", false, false, verbatim.Publishing(h, make([]byte, 1<<20)))
	check(t, err)
	same(t, confirm.Wait(), true)
	_, consumer := s.channel091(t, amqp091.Config{})
	d, _, err := consumer.Get("q", true)
	check(t, err)
	same(t, d.Headers, amqp091.Table{"long": int64(5e9)})
}
