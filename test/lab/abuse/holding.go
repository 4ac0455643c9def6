package abuse

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"
)

// These acts make a node hold what it has been asked for: lists, deliveries and requests.

// catalogListing fills the catalog with the largest arguments, and lists it again and again.
func catalogListing(ctx context.Context, a *Attacker) error {
	c, err := a.connect(0)
	err = errors.Join(err, a.becomePolicymaker(ctx))
	large, made := amqp.Table{"pad": make([]any, 4000)}, 0
	for ; err == nil; made++ {
		name := queueName(made)
		if _, err = c.QueueDeclare(name, true, false, false, false, large); err == nil {
			err = c.ExchangeDeclare(name, "direct", true, false, false, false, large)
		}
		if err == nil {
			err = c.QueueBind(name, "", name, false, large)
		}
	}
	if err := wantRefusal(err, amqp.PreconditionFailed, "no memory for more"); err != nil {
		return err
	}
	paths := []string{"/api/queues", "/api/exchanges", "/api/bindings", "/api/queues?sort=messages", "/api/overview"}
	a.flood(ctx, len(paths), func(ctx context.Context, i int) {
		for ctx.Err() == nil {
			_ = a.ask(ctx, http.MethodGet, paths[i], "")
		}
	})
	for _, path := range paths[:4] {
		var items []struct{}
		text, err := a.stage.requestAs(ctx, a.name, http.MethodGet, path, "")
		if err := errors.Join(err, json.Unmarshal([]byte(text), &items)); err != nil || len(items) < made-1 {
			return fmt.Errorf("%s has %d items, of %d or more: %.300v", path, len(items), made-1, err)
		}
	}
	return nil
}

// assignedArrivals is assignedBacklog with the consumers there first.
func assignedArrivals(ctx context.Context, a *Attacker) error {
	const depth, batch, consumers = 500_000, 10_000, 40
	queues := a.scaled(20)
	c, err := a.confirming(0)
	err = errors.Join(err, a.fanOut("all", queues, nil))
	for i := 0; i < queues && err == nil; i++ {
		var d client
		d, err = a.connect(0)
		for n := 0; n < consumers && err == nil; n++ {
			_, err = d.Consume(queueName(i), "", false, false, false, false, nil)
		}
		if err == nil {
			d.socket.deaf.Store(true)
		}
	}
	for sent := 0; sent < depth && err == nil; sent += batch {
		err = c.send(ctx, "all", "", amqp.Publishing{}, batch)
	}
	if err == nil && c.depth("q0") == 0 {
		err = errors.New("every message was assigned")
	}
	return err
}

// heldRequests has two users begin requests that they never finish. A third must still be served.
func heldRequests(ctx context.Context, a *Attacker) error {
	users := []string{a.name + "-1", a.name + "-2"}
	err := a.becomePolicymaker(ctx)
	for _, user := range users {
		err = errors.Join(err, a.stage.addUser(ctx, user, newcomerPassword, a.name), a.stage.put(ctx, "/api/users/"+user, `{"tags": ["management"]}`))
	}
	for i := 0; i < 20 && err == nil; i++ {
		var s *socket
		if s, err = a.dial(a.node(0).HTTPAddress()); err == nil {
			login := base64.StdEncoding.EncodeToString([]byte(users[i%2] + ":" + newcomerPassword))
			_, err = fmt.Fprintf(s, "PUT /api/queues/%s/q HTTP/1.1\r\nHost: h\r\nAuthorization: Basic %s\r\nContent-Length: 2\r\n\r\n{", a.name, login)
		}
	}
	// A held request ends after two minutes.
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for i := 0; i < 10 && err == nil; i++ {
		time.Sleep(100 * time.Millisecond)
		err = a.ask(ctx, http.MethodGet, "/api/whoami", "")
	}
	return err
}
