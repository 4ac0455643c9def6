package abuse

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"
	"golang.org/x/sync/errgroup"
)

// Findings are attacks that once worked, and their nearest relatives.
var Findings = []Act{
	{"costly-route", costlyRoute},
	{"costly-dead-letter", costlyDeadLetter},
	{"dead-letter-cycle", deadLetterCycle},
	{"dead-letter-headers", deadLetterHeaders},
	{"dead-letter-fields", deadLetterFields},
	{"many-keys", manyKeys("amq.direct", 13_000)},
	{"unknown-names", manyKeys("", 2048)},
	{"large-arguments", largeArguments},
	{"long-arguments", longArguments},
	{"many-bindings", manyBindings},
	{"broadcast-many", broadcastMany},
	{"broadcast-wide", broadcastWide},
	{"broadcast-large", broadcastLarge},
	{"broadcast-expires", broadcastExpires},
	{"vhost-quota", vhostQuota},
	{"unfinished-messages", unfinishedMessages},
	{"deaf-consumers", deafConsumers},
	{"assigned-backlog", assignedBacklog},
	{"prefetch-storm", prefetchStorm},
	{"rollback-storm", rollbackStorm},
	{"costly-to-parse", costlyToParse},
	{"costly-to-match", costlyToMatch},
	{"policy-storm", policyStorm},
	{"costly-permission", costlyPermission},
	{"policy-listing", policyListing},
	{"consumer-listing", consumerListing},
	{"catalog-listing", catalogListing},
	{"assigned-arrivals", assignedArrivals},
	{"held-requests", heldRequests},
	{"http-headers", httpHeaders},
	{"idle-sockets", idleSockets},
	{"peer-handshakes", peerHandshakes},
	{"wrong-passwords", wrongPasswords},
	{"guessing-crowd", guessingCrowd(0)},
	{"hasty-guessers", guessingCrowd(20 * time.Millisecond)},
	{"client-handshakes", clientHandshakes},
	{"clinging-clients", clingingClients},
	{"every-priority", everyPriority},
	{"priority-churn", priorityChurn},
	{"every-delay", everyDelay},
	{"delays-due-together", delaysDueTogether},
	{"delayed-broadcast", delayedBroadcast},
	{"delayed-cycle", delayedCycle},
	{"heavy-weights", heavyWeights},
}

const quarantine = "amq.quarantine"

// bindHashes binds q0 to amq.topic with keys that any long routing key keeps partly matched.
func bindHashes(c client, bindings int) error {
	_, err := c.QueueDeclare("q0", true, false, false, false, nil)
	for i := 0; i < bindings && err == nil; i++ {
		key := []byte(strings.Repeat("#.", 126) + "x")
		for bit := range 10 { // Keys that share no long prefix share no work.
			key[2*bit] = "#*"[i>>bit&1]
		}
		err = c.QueueBind("q0", string(key), "amq.topic", i < bindings-1, nil)
	}
	return err
}

func manyLongKeys() amqp.Table {
	return amqp.Table{"CC": slices.Repeat([]any{strings.Repeat(".", 254)}, 490)}
}

func costlyRoute(ctx context.Context, a *Attacker) error {
	c, err := a.confirming(0)
	if err != nil {
		return err
	}
	if err := bindHashes(c, a.scaled(1000)); err != nil {
		return err
	}
	m := amqp.Publishing{Headers: manyLongKeys()}
	if err := wantRefusal(c.send(ctx, "amq.topic", "k", m, 1), amqp.PreconditionFailed, "too costly to route"); err != nil {
		return err
	}
	a.flood(ctx, 30, func(ctx context.Context, i int) {
		for c, err := a.connect(i); err == nil; c.Channel, err = c.conn.Channel() {
			_ = errors.Join(c.Confirm(false), c.send(ctx, "amq.topic", "k", m, 1))
		}
	})
	return nil
}

func costlyDeadLetter(ctx context.Context, a *Attacker) error {
	const count = 20
	c, err := a.confirming(0)
	if err != nil {
		return err
	}
	_, err = c.QueueDeclare("source", true, false, false, false, amqp.Table{"x-message-ttl": 0, "x-dead-letter-exchange": "amq.topic"})
	if err := errors.Join(err, bindHashes(c, a.scaled(1000))); err != nil {
		return err
	}
	if err := c.send(ctx, "", "source", amqp.Publishing{Headers: manyLongKeys()}, count); err != nil {
		return err
	}
	return errors.Join(
		await(ctx, "the messages are in quarantine", func() bool { return c.depth(quarantine) == count }),
		a.awaitText(ctx, "/v1/status", `"quarantine"`))
}

// awaitText waits until the administrator is shown some text.
func (a *Attacker) awaitText(ctx context.Context, path, want string) error {
	return await(ctx, path+" has "+want, func() bool {
		text, _ := a.stage.request(ctx, http.MethodGet, path, "")
		return strings.Contains(text, want)
	})
}

// deadLetterCycle starts one message among twelve queues that all dead-letter to each other.
func deadLetterCycle(ctx context.Context, a *Attacker) error {
	const copies = 11 * 10 * 9 // The next step, to eight queues, would pass the limit.
	if err := a.fanOut("all", 12, amqp.Table{"x-message-ttl": 0, "x-dead-letter-exchange": "all"}); err != nil {
		return err
	}
	c, err := a.confirming(0)
	if err != nil {
		return err
	}
	if err := c.send(ctx, "", "q0", amqp.Publishing{Body: make([]byte, 100)}, 1); err != nil {
		return err
	}
	if err := await(ctx, "the copies are in quarantine", func() bool { return c.depth(quarantine) >= copies }); err != nil {
		return err
	}
	if n := c.depth(quarantine); n != copies {
		return fmt.Errorf("one message became %d, not %d", n, copies)
	}
	return nil
}

// deadLetterHeaders kills messages whose headers nearly fill a frame. Each must still be fetched.
func deadLetterHeaders(ctx context.Context, a *Attacker) error {
	c, err := a.confirming(0)
	if err != nil {
		return err
	}
	_, err1 := c.QueueDeclare("source", true, false, false, false, amqp.Table{"x-message-ttl": 0, "x-dead-letter-exchange": "amq.fanout"})
	_, err2 := c.QueueDeclare("target", true, false, false, false, nil)
	if err := errors.Join(err1, err2, c.QueueBind("target", "", "amq.fanout", false, nil)); err != nil {
		return err
	}
	for queue, headers := range map[string]amqp.Table{"target": manyLongKeys(), quarantine: {"pad": strings.Repeat("x", 131_030)}} {
		err := errors.Join(
			c.send(ctx, "", "source", amqp.Publishing{Headers: headers}, 1),
			await(ctx, "the message is in "+queue, func() bool { return c.depth(queue) == 1 }))
		for attempt := 0; attempt < 2 && err == nil; attempt++ { // The second has a delivery count too.
			var d amqp.Delivery
			if d, _, err = c.Get(queue, false); err == nil {
				err = d.Reject(true)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// deadLetterFields has many queues kill, at the same moment, a message with 25,000 headers.
func deadLetterFields(ctx context.Context, a *Attacker) error {
	queues, headers := a.scaled(a.scaled(200)), amqp.Table{}
	for i := range 25_000 {
		headers[strconv.FormatInt(int64(i), 36)] = nil
	}
	c, err := a.confirming(0)
	if err != nil {
		return err
	}
	_, err = c.QueueDeclare("target", true, false, false, false, nil)
	return errors.Join(err,
		a.fanOut("all", queues, amqp.Table{"x-message-ttl": a.scaled(2000), "x-dead-letter-exchange": "", "x-dead-letter-routing-key": "target"}),
		c.send(ctx, "all", "", amqp.Publishing{Headers: headers}, 2),
		await(ctx, "all have expired", func() bool { return c.depth("target") == 2*queues }))
}

// longArguments fills the catalog with the arguments that are longest on the wire, and lists them.
func longArguments(ctx context.Context, a *Attacker) error {
	err := a.fanOut("all", 1_000_000, amqp.Table{"pad": strings.Repeat("<", 65_000)})
	if err := errors.Join(wantRefusal(err, amqp.PreconditionFailed, "no memory for more"), a.becomePolicymaker(ctx)); err != nil {
		return err
	}
	a.flood(ctx, 2, func(ctx context.Context, _ int) {
		for ctx.Err() == nil {
			_ = a.ask(ctx, http.MethodGet, "/api/queues?columns=name", "")
		}
	})
	return nil
}

// manyBindings deletes a queue that has as many bindings as it may, while a node routes by them.
func manyBindings(ctx context.Context, a *Attacker) error {
	const clients = 100
	c, err := a.confirming(0)
	if err := errors.Join(err, a.fanOut("all", 1, nil)); err != nil {
		return err
	}
	var binders errgroup.Group
	for first := range clients {
		binders.Go(func() error {
			c, err := a.connect(first)
			for i := 1 + first; i < a.scaled(a.scaled(100_000)) && err == nil; i += clients {
				err = c.QueueBind("q0", fmt.Sprint("device.", i), "amq.topic", false, nil)
			}
			return err
		})
	}
	if err := errors.Join(binders.Wait(), c.send(ctx, "amq.topic", "device.1", amqp.Publishing{}, 1)); err != nil {
		return err
	}
	_, err = c.QueueDelete("q0", false, false, false)
	return err
}

// manyKeys publishes with as many keys as an exchange takes. None leads to a queue.
func manyKeys(exchange string, count int) func(context.Context, *Attacker) error {
	return func(ctx context.Context, a *Attacker) error {
		var keys []any
		for i := range count {
			keys = append(keys, fmt.Sprint(i))
		}
		a.flood(ctx, 12, func(_ context.Context, i int) {
			if c, err := a.connect(i); err == nil {
				_ = c.publishForEver(exchange, "", false, amqp.Publishing{Headers: amqp.Table{[]string{"CC", "BCC"}[i%2]: keys}})
			}
		})
		return nil
	}
}

func largeArguments(ctx context.Context, a *Attacker) error {
	c, err := a.connect(0)
	if err != nil {
		return err
	}
	_, err = c.QueueDeclare("large", true, false, false, false, amqp.Table{"pad": make([]any, 125_000)})
	if err := wantRefusal(err, amqp.PreconditionFailed, "arguments"); err != nil {
		return err
	}
	// The largest that are allowed, until the catalog is full.
	err = a.fanOut("all", 1_000_000, amqp.Table{"pad": make([]any, 4000)})
	return wantRefusal(err, amqp.PreconditionFailed, "no memory for more")
}

// broadcast is no attack at all, so it must succeed, and every consumer must then get its messages.
func broadcast(ctx context.Context, a *Attacker, queues, count, bodyBytes int) error {
	if err := a.fanOut("all", queues, nil); err != nil {
		return err
	}
	c, err := a.confirming(0)
	if err != nil {
		return err
	}
	if err := c.send(ctx, "all", "", amqp.Publishing{Body: make([]byte, bodyBytes)}, count); err != nil {
		return err
	}
	before, err := a.flaggedSlow(ctx)
	if err != nil {
		return err
	}
	var consumers errgroup.Group
	var flagged atomic.Int64
	for i := range queues {
		consumers.Go(func() error { return a.receive(ctx, queueName(i), count, bodyBytes, &flagged) })
	}
	if err := consumers.Wait(); err != nil || flagged.Load() == 0 {
		return err
	}
	// A busy machine can keep these clients from reading for a second, and docs/internals/promises.md then calls for the flag. Nothing else excuses one.
	after, err := a.flaggedSlow(ctx)
	if err == nil && flagged.Load() != after-before {
		err = fmt.Errorf("%d first deliveries were flagged, and %d because their client was slow", flagged.Load(), after-before)
	}
	return err
}

// flaggedSlow asks the node that receive uses how many deliveries it has flagged because their client was slow.
func (a *Attacker) flaggedSlow(ctx context.Context) (int64, error) {
	metrics, err := a.node(1).API().Metrics(ctx)
	return int64(metrics["drover_slow_deliveries_flagged_total"]), err
}

func (a *Attacker) receive(ctx context.Context, queue string, count, bodyBytes int, flagged *atomic.Int64) error {
	c, err := a.connect(1)
	if err != nil {
		return err
	}
	defer c.conn.Close()
	deliveries, err := c.Consume(queue, "", true, false, false, false, nil)
	for i := 0; i < count && err == nil; i++ {
		select {
		case d := <-deliveries:
			if len(d.Body) != bodyBytes {
				err = fmt.Errorf("message %d of %s has %d bytes", i+1, queue, len(d.Body))
			}
			if d.Redelivered {
				flagged.Add(1)
			}
		case <-ctx.Done():
			err = fmt.Errorf("%s delivered %d of %d", queue, i, count)
		}
	}
	return err
}

func broadcastMany(ctx context.Context, a *Attacker) error {
	return broadcast(ctx, a, a.scaled(1000), a.scaled(a.scaled(100)), 100<<10)
}

// broadcastWide sends one empty message at a time to very many queues, so that each costs every queue an entry.
func broadcastWide(ctx context.Context, a *Attacker) error {
	if err := a.fanOut("all", a.scaled(10_000), nil); err != nil {
		return err
	}
	a.flood(ctx, 3, func(ctx context.Context, i int) {
		for c, err := a.confirming(i); err == nil; {
			err = c.send(ctx, "all", "", amqp.Publishing{}, 1)
		}
	})
	return nil
}

func broadcastLarge(ctx context.Context, a *Attacker) error {
	return broadcast(ctx, a, a.scaled(200), 1, a.scaled(16<<20))
}

// broadcastExpires has many queues dead-letter a large message at the same moment.
func broadcastExpires(ctx context.Context, a *Attacker) error {
	queues := a.scaled(100)
	c, err := a.confirming(0)
	if err != nil {
		return err
	}
	_, err = c.QueueDeclare("target", true, false, false, false, nil)
	return errors.Join(err,
		a.fanOut("all", queues, amqp.Table{"x-message-ttl": a.scaled(8000), "x-dead-letter-exchange": "", "x-dead-letter-routing-key": "target"}),
		c.send(ctx, "all", "", amqp.Publishing{Body: make([]byte, a.scaled(16<<20))}, 1),
		await(ctx, "all have expired", func() bool { return c.depth("target") == queues }))
}

// vhostQuota floods a vhost that may store 20 messages in each of its queues.
func vhostQuota(ctx context.Context, a *Attacker) error {
	const queues, bodyBytes, room = 10, 100 << 10, 20
	if err := errors.Join(a.limit(ctx, "max-stored-bytes", queues*bodyBytes*room), a.fanOut("all", queues, nil)); err != nil {
		return err
	}
	c, err1 := a.confirming(0)
	other, err2 := a.connect(1)
	if err := errors.Join(err1, err2); err != nil {
		return err
	}
	blocked, sent := c.conn.NotifyBlocked(make(chan amqp.Blocking, 100)), make(chan error, 1)
	go func() { sent <- c.send(ctx, "all", "", amqp.Publishing{Body: make([]byte, bodyBytes)}, 10*room) }()
	select {
	case <-blocked:
	case err := <-sent:
		return fmt.Errorf("the publisher was never blocked: %v", err)
	}
	if err := a.awaitText(ctx, "/v1/status", `"vhost_full"`); err != nil {
		return err
	}
	if n := other.depth("q0"); n > room+1 {
		return fmt.Errorf("each queue has %d messages, and there is room for %d", n, room)
	}
	if err := a.limit(ctx, "max-stored-bytes", -1); err != nil {
		return err
	}
	return <-sent
}

// unfinishedMessages begins four of the largest messages on each connection, and never ends them.
func unfinishedMessages(ctx context.Context, a *Attacker) error {
	const bodyBytes, frameBytes = 16 << 20, 64 << 10
	a.flood(ctx, a.scaled(100), func(_ context.Context, _ int) {
		c, err := a.connect(0)
		for channel := 2; channel <= 4 && err == nil; channel++ {
			_, err = c.conn.Channel()
		}
		for channel := 1; channel <= 4 && err == nil; channel++ {
			part := frame(3, channel, make([]byte, frameBytes))
			_, err = c.socket.Write(beginPublish(channel, bodyBytes))
			for i := 1; i < bodyBytes/frameBytes && err == nil; i++ {
				_, err = c.socket.Write(part)
			}
		}
	})
	return nil
}

// deafConsumers subscribe to many backlogs, and never read.
func deafConsumers(ctx context.Context, a *Attacker) error {
	queues := a.scaled(600)
	c, err := a.confirming(0)
	if err != nil {
		return err
	}
	if err := errors.Join(a.fanOut("all", queues, nil), c.send(ctx, "all", "", amqp.Publishing{Body: make([]byte, 1<<20)}, 2)); err != nil {
		return err
	}
	a.flood(ctx, 4, func(_ context.Context, first int) {
		c, err := a.connect(0)
		if err == nil {
			c.socket.deaf.Store(true)
		}
		for i := first; i < queues && err == nil; i += 4 {
			_, err = c.Consume(queueName(i), "", false, false, false, true, nil)
		}
	})
	return nil
}

// assignedBacklog has consumers that never read, and whose windows have room for all of a
// backlog of empty messages. Most of it must stay on disk, and be there when they have gone.
func assignedBacklog(ctx context.Context, a *Attacker) error {
	const depth, batch, consumers = 500_000, 10_000, 40
	queues := a.scaled(20)
	c, err := a.confirming(0)
	err = errors.Join(err, a.fanOut("all", queues, nil))
	for sent := 0; sent < depth && err == nil; sent += batch {
		err = c.send(ctx, "all", "", amqp.Publishing{}, batch)
	}
	var deaf []client
	for i := 0; i < queues && err == nil; i++ {
		var d client
		if d, err = a.connect(0); err == nil {
			d.socket.deaf.Store(true)
			deaf = append(deaf, d)
		}
		for n := 0; n < consumers && err == nil; n++ {
			_, err = d.Consume(queueName(i), "", false, false, false, true, nil)
		}
	}
	if err != nil {
		return err
	}
	ready := 0
	for before := -1; ready != before; time.Sleep(time.Second) { // until no more is assigned
		before, ready = ready, 0
		for i := range queues {
			ready += c.depth(queueName(i))
		}
	}
	if ready == 0 {
		return errors.New("the whole backlog was assigned")
	}
	for _, d := range deaf {
		d.socket.Close()
	}
	return await(ctx, "the backlog is ready again", func() bool { return c.depth("q0") == depth })
}

// keepOpen holds a connection on which it has sent something, and opens another if the node closes it.
func (a *Attacker) keepOpen(ctx context.Context, addr string, send []byte) {
	dial := a.dial
	if send == nil {
		dial = a.dialTCP
	}
	for ctx.Err() == nil {
		s, err := dial(addr)
		if err != nil {
			return
		}
		_, _ = s.Write(send)
		_, _ = io.Copy(io.Discard, s)
		s.Close()
	}
}

func httpHeaders(ctx context.Context, a *Attacker) error {
	request := append([]byte("GET /healthz HTTP/1.1\r\nHost: h\r\n"), bytes.Repeat([]byte("a:\r\n"), 250_000)...)
	a.flood(ctx, 480, func(ctx context.Context, i int) {
		a.keepOpen(ctx, a.node(0).HTTPAddress(), request[:[]int{len(request), 20_000}[i%2]])
	})
	return nil
}

func idleSockets(ctx context.Context, a *Attacker) error {
	n := a.node(0)
	ports := []string{n.HTTPAddress(), n.AMQPAddress(), n.PeerAddress()}
	a.flood(ctx, len(ports)*max(1100, a.scaled(2000)), func(ctx context.Context, i int) { a.keepOpen(ctx, ports[i%len(ports)], nil) })
	return nil
}

// peerHandshakes offers the peer port the largest certificate that TLS allows, again and again.
func peerHandshakes(ctx context.Context, a *Attacker) error {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	certificate := tls.Certificate{Certificate: [][]byte{make([]byte, 250<<10)}, PrivateKey: key}
	config := &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{certificate}}
	a.flood(ctx, a.scaled(1000), func(context.Context, int) {
		for s, err := a.dialTCP(a.node(0).PeerAddress()); err == nil; s, err = a.dialTCP(a.node(0).PeerAddress()) {
			_, _ = tls.Client(s, config).Read(make([]byte, 1))
			s.Close()
		}
	})
	return nil
}

func wrongPasswords(ctx context.Context, a *Attacker) error {
	a.flood(ctx, 400, func(ctx context.Context, i int) {
		for n := 0; ctx.Err() == nil; n++ {
			guess := fmt.Sprint("guess ", i, n)
			if i%2 == 0 {
				_, _ = a.logIn(0, guess)
				continue
			}
			login := base64.StdEncoding.EncodeToString([]byte(a.name + ":" + guess))
			a.keepOpen(ctx, a.node(0).HTTPAddress(), []byte("GET /api/whoami HTTP/1.0\r\nAuthorization: Basic "+login+"\r\n\r\n"))
		}
	})
	return a.awaitText(ctx, "/v1/audit", `failed login as user \"`+a.name)
}
