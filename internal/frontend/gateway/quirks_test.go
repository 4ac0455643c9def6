package gateway_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/verbatim"
)

func (s server) channel091(t *testing.T, config amqp091.Config) (*amqp091.Connection, *amqp091.Channel) {
	conn, err := amqp091.DialConfig("amqp://admin:a-password@"+s.amqp, config)
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	ch, err := conn.Channel()
	check(t, err)
	return conn, ch
}

func TestNoValidHeaderEndsAGoConsumersConnection(t *testing.T) {
	s := startServer(t)
	s.ask(t, "PUT", "/api/queues/%2F/q", `{"durable": true}`)
	conn, _, err := verbatim.Dial("amqp://admin:a-password@"+s.amqp, amqp091.Config{}, patience)
	check(t, err)
	defer conn.Close()
	mover, err := conn.Channel()
	check(t, err)
	check(t, mover.Confirm(false))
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
	_, _, err = ch.Get("q", true)
	same(t, strings.Contains(fmt.Sprint(err), "(311)"), true)
	ch, err = narrow.Channel()
	check(t, err)
	eventually(t, "the message is back", func() bool {
		q, err := ch.QueueDeclarePassive("q", true, false, false, false, nil)
		return err == nil && q.Messages == 1
	})
}
