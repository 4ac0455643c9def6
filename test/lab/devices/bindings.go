package devices

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"
)

// bindings gives one topic exchange a binding for each device. They share a few queues, whose cost is not the subject.
func bindings(ctx context.Context, s *Stage, devices int) error {
	const exchange, queues = "fleet", 100
	via, holder := s.Nodes()[0], s.Nodes()[3]
	keyOf := func(device int) string { return "to." + nameOf(device) + ".#" }
	var declared, bound []object
	for i := range queues {
		declared = append(declared, object{"vhost": "/", "name": fmt.Sprint("q", i), "durable": true})
	}
	for i := range devices {
		bound = append(bound, object{"vhost": "/", "source": exchange, "destination": fmt.Sprint("q", i%queues), "destination_type": "queue", "routing_key": keyOf(i)})
	}
	file := object{"exchanges": []object{{"vhost": "/", "name": exchange, "type": "topic", "durable": true}}, "queues": declared, "bindings": bound}
	if err := s.time("import_s", func() error { return call(ctx, via, http.MethodPost, "/api/definitions", file) }); err != nil {
		return err
	}
	conn, err := amqp.Dial(holder.AMQPURL())
	if err != nil {
		return err
	}
	defer conn.Close()
	ch, err := conn.Channel()
	if err != nil {
		return err
	}
	returned := ch.NotifyReturn(make(chan amqp.Return, 1))
	publish := func(device int) error {
		confirm, err := ch.PublishWithDeferredConfirm(exchange, "to."+nameOf(device)+".command", true, false, amqp.Publishing{})
		if err == nil && (!confirm.Wait() || len(returned) > 0) {
			err = errors.New("a message was refused or returned")
		}
		return err
	}
	rssBefore := holder.Usage().RSSBytes
	return inTurn(
		func() error { return ch.Confirm(false) },
		func() error {
			return s.timeBesideProbe(ctx, "first_publish", func() error { return publish(devices - 1) })
		},
		func() error {
			s.Figures["holder_rss_gain_mib"] = float64((holder.Usage().RSSBytes - rssBefore) >> 20)
			return s.timeEach("publish", 1000, func(i int) error { return publish(i * 7919 % devices) })
		},
		func() error {
			return s.timeEach("bind_and_publish", 100, func(i int) error {
				return errors.Join(ch.QueueBind("q0", keyOf(devices+i), exchange, false, nil), publish(devices+i))
			})
		},
		func() error {
			return s.timeBesideProbe(ctx, "delete_exchange", func() error { return ch.ExchangeDelete(exchange, false, false) })
		})
}

// timeBesideProbe also notes how long the metadata takes meanwhile to answer somebody else.
func (s *Stage) timeBesideProbe(ctx context.Context, figure string, do func() error) error {
	done := make(chan error, 1)
	go func() { done <- s.time(figure+"_s", do) }()
	var took []time.Duration
	for ; len(took) == 0 || len(done) == 0; time.Sleep(5 * time.Millisecond) {
		began := time.Now()
		if err := call(ctx, s.Nodes()[1], http.MethodGet, "/api/global-parameters", nil); err != nil {
			return errors.Join(err, <-done)
		}
		took = append(took, time.Since(began))
	}
	s.noteSpread(figure+"_probe", took)
	return <-done
}
