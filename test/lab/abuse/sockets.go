package abuse

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/test/lab/observe"
)

// These acts are meant for Config.TLS and Config.Drain, and do less harm without them.

// clientHandshakes repeats one TLS greeting, which costs the attacker nothing and the node a signature.
func clientHandshakes(ctx context.Context, a *Attacker) error {
	ours, theirs := net.Pipe()
	defer theirs.Close()
	go func() { _ = tls.Client(ours, observe.AnyCertificate()).Handshake() }()
	greeting := make([]byte, 16<<10)
	size, err := theirs.Read(greeting)
	if err != nil {
		return err
	}
	ports := []string{a.node(0).AMQPAddress(), a.node(0).HTTPAddress()}
	a.flood(ctx, a.scaled(1000), func(_ context.Context, i int) {
		for s, err := a.dialTCP(ports[i%2]); err == nil; s, err = a.dialTCP(ports[i%2]) {
			_, _ = s.Write(greeting[:size])
			_, _ = s.Read(make([]byte, 1))
			s.Close()
		}
	})
	return nil
}

// clingingClients go to the newest node, which is the next to be drained. They take deliveries that they never read,
// and begin messages that they never end.
func clingingClients(ctx context.Context, a *Attacker) error {
	queues := a.scaled(200)
	c, err := a.confirming(0)
	if err != nil {
		return err
	}
	if err := errors.Join(a.fanOut("all", queues, nil), c.send(ctx, "all", "", amqp.Publishing{Body: make([]byte, 100<<10)}, 20)); err != nil {
		return err
	}
	a.flood(ctx, queues, func(ctx context.Context, i int) {
		for ; ctx.Err() == nil; time.Sleep(time.Second) {
			if c, err := a.logInAt(a.stage.last(), attackerPassword); err == nil {
				c.socket.deaf.Store(true)
				_, _ = c.Consume(queueName(i), "", false, false, false, true, nil)
				_, _ = c.socket.Write(append(beginPublish(1, 1<<20), frame(3, 1, make([]byte, 64<<10))...))
			}
		}
	})
	return nil
}
