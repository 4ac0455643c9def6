package abuse

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	amqp "github.com/rabbitmq/amqp091-go"
)

// storedBytesMax keeps a generated act from filling the lab's disk.
const storedBytesMax = 1 << 30

var exchanges = []string{"all", "amq.topic", "amq.headers", "amq.direct", ""}

// Generate draws an act from a seed: queues and bindings that are tangled together, and a few
// crowds of clients that each overdo one thing. Any of their requests may be refused.
func Generate(seed uint64) Act {
	return Act{fmt.Sprint("seed-", seed), func(ctx context.Context, a *Attacker) error {
		d := newDice(seed, 0)
		w := &workload{a: a, queues: d.upTo(a.scaled(1500))}
		if err := errors.Join(a.limit(ctx, "max-stored-bytes", a.scaled(storedBytesMax)), w.build(d)); err != nil {
			return err
		}
		var players []func(context.Context, int)
		for crowd := range uint64(2 + d.IntN(4)) {
			vice := vices[d.IntN(len(vices))]
			if crowd == 0 {
				vice = publishWithoutPause // Most vices need messages.
			}
			play := func(ctx context.Context, i int) { w.repeat(ctx, i, vice, newDice(seed, crowd+1)) }
			players = append(players, slices.Repeat([]func(context.Context, int){play}, d.upTo(a.scaled(200)))...)
		}
		a.flood(ctx, len(players), func(ctx context.Context, i int) { players[i](ctx, i) })
		return nil
	}}
}

// dice draw the parameters. All clients of a crowd have equal dice, so that they overdo the same thing.
type dice struct{ *rand.Rand }

func newDice(seed, stream uint64) dice { return dice{rand.New(rand.NewPCG(seed, stream))} }

// upTo draws from 1 to n, every order of magnitude alike, and n itself one time in four.
func (d dice) upTo(n int) int { return min(n, int(math.Pow(float64(n), d.Float64()*4/3))) }

func (d dice) oneIn(n int) bool { return d.IntN(n) == 0 }

func (d dice) exchange() string { return exchanges[d.IntN(len(exchanges))] }

func (d dice) key(words ...string) string {
	parts := make([]string, d.upTo(127))
	for i := range parts {
		parts[i] = words[d.IntN(len(words))]
	}
	return strings.Join(parts, ".")
}

// table is small on the wire for what it takes once decoded.
func (d dice) table(bytesMax int) amqp.Table {
	if d.oneIn(2) {
		return amqp.Table{"a": make([]any, d.upTo(bytesMax))}
	}
	t := amqp.Table{}
	for i := range d.upTo(bytesMax / 12) {
		t[fmt.Sprint(i)] = amqp.Table{}
	}
	return t
}

func (d dice) queueArguments() amqp.Table {
	args := amqp.Table{}
	for _, option := range []struct {
		name  string
		value any
	}{
		{"x-message-ttl", d.upTo(5000) - 1}, {"x-max-length", d.upTo(10_000) - 1}, {"x-delivery-limit", d.upTo(10)},
		{"x-dead-letter-exchange", d.exchange()}, {"x-single-active-consumer", true},
	} {
		if d.oneIn(2) {
			args[option.name] = option.value
		}
	}
	return args
}

// workload is what a generated act's clients share.
type workload struct {
	a      *Attacker
	queues int
}

func (w *workload) build(d dice) error {
	if err := w.a.fanOut("all", w.queues, d.queueArguments()); err != nil {
		return err
	}
	c, err := w.a.connect(0)
	bindings := d.upTo(w.a.scaled(2000))
	for i := 0; i < bindings && err == nil; i++ {
		err = w.bind(c, d, i < bindings-1)
	}
	if err == nil && d.oneIn(2) {
		err = errors.Join(c.ExchangeBind("amq.topic", "", "all", false, nil), c.ExchangeBind("all", "#", "amq.topic", false, nil))
	}
	if errors.Is(err, amqp.ErrClosed) || wantRefusal(err, amqp.PreconditionFailed, "no memory") == nil {
		return nil
	}
	return err
}

func (w *workload) bind(c client, d dice, noWait bool) error {
	queue := queueName(d.IntN(w.queues))
	if d.oneIn(2) {
		return c.QueueBind(queue, d.key("#", "#", "*", "a"), "amq.topic", noWait, nil)
	}
	return c.QueueBind(queue, "", "amq.headers", noWait, d.table(4000))
}

func (w *workload) message(d dice) amqp.Publishing {
	m := amqp.Publishing{Body: make([]byte, d.upTo(w.a.scaled(16<<20))), Headers: amqp.Table{}}
	switch d.IntN(5) {
	case 0:
		m.Headers = d.table(120_000)
	case 1:
		m.Headers["CC"] = slices.Repeat([]any{d.key("a", "")}, d.upTo(480))
	case 2:
		var names []any
		for i := range d.upTo(1024) {
			names = append(names, queueName(i)) // Some do not exist.
		}
		m.Headers["BCC"] = names
	}
	if d.oneIn(4) {
		m.Expiration = fmt.Sprint(d.upTo(2000) - 1)
	}
	return m
}

// A vice is one client's behaviour. It returns when the client is refused or hung up on.
type vice func(w *workload, c client, d dice, id int) error

// repeat connects again whenever the vice ends.
func (w *workload) repeat(ctx context.Context, id int, v vice, d dice) {
	for node := d.IntN(3) * (id + 1); ctx.Err() == nil; { // One time in three, the crowd uses one node.
		c, err := w.a.connect(node)
		if err == nil {
			_ = v(w, c, d, id)
			c.socket.Close()
		}
	}
}

var vices = []vice{
	publishWithoutPause, publishWithoutPause, neverCommit, neverReadReturns, consumeBadly, consumeBadly, subscribeOften,
	openChannels, declareQueues, addBindings, getAndPurge, askAboutNothing,
}

func publishWithoutPause(w *workload, c client, d dice, id int) error {
	exchange, m, mandatory := d.exchange(), w.message(d), d.oneIn(2)
	key := d.key("a", "")
	if exchange == "" {
		key = queueName(id % w.queues)
	}
	return c.publishForEver(exchange, key, mandatory, m)
}

func neverCommit(w *workload, c client, d dice, id int) error {
	return errors.Join(c.Tx(), publishWithoutPause(w, c, d, id))
}

func neverReadReturns(w *workload, c client, d dice, _ int) error {
	c.socket.deaf.Store(true)
	return c.publishForEver("amq.direct", "nowhere", true, w.message(d))
}

// consumeBadly subscribes to many queues, and then does not read, or does not settle, or gives everything back.
func consumeBadly(w *workload, c client, d dice, id int) error {
	manner, closed := d.IntN(4), c.NotifyClose(make(chan *amqp.Error, 1))
	c.socket.deaf.Store(manner == 0)
	for i := range d.upTo(500) {
		deliveries, err := c.Consume(queueName((id+i)%w.queues), "", false, false, false, true, nil)
		if err != nil {
			return err
		}
		go func() {
			for m := range deliveries {
				if manner >= 2 {
					_ = m.Reject(manner == 2)
				}
			}
		}()
	}
	return <-closed
}

// subscribeOften hangs up as soon as it has many consumers of one queue.
func subscribeOften(_ *workload, c client, d dice, _ int) (err error) {
	for i, n := 0, d.upTo(2000); i < n && err == nil; i++ {
		_, err = c.Consume("q0", "", false, false, false, i < n-1, nil)
	}
	return err
}

func openChannels(_ *workload, c client, _ dice, _ int) (err error) {
	closed := c.conn.NotifyClose(make(chan *amqp.Error, 1))
	for err == nil {
		_, err = c.conn.Channel()
	}
	return <-closed
}

func declareQueues(_ *workload, c client, d dice, id int) (err error) {
	durable, exclusive, args := d.oneIn(2), d.oneIn(2), d.table(4000)
	for i := 0; err == nil; i++ {
		_, err = c.QueueDeclare(fmt.Sprint("more-", id, "-", i), durable, false, exclusive, i%100 != 0, args)
	}
	return err
}

func addBindings(w *workload, c client, _ dice, id int) (err error) {
	for i, d := 0, newDice(uint64(id), 0); err == nil; i++ {
		err = w.bind(c, d, i%100 != 0)
	}
	return err
}

func getAndPurge(w *workload, c client, d dice, id int) (err error) {
	for purges, queue := d.oneIn(2), queueName(id%w.queues); err == nil; {
		_, _, err = c.Get(queue, false)
		if purges && err == nil {
			_, err = c.QueuePurge(queue, false)
		}
	}
	return err
}

func askAboutNothing(_ *workload, c client, _ dice, id int) (err error) {
	for i := 0; err == nil; i++ {
		err = c.Publish("", fmt.Sprint("nothing-", id, "-", i), false, false, amqp.Publishing{})
	}
	return err
}
