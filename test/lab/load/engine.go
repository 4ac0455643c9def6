package load

import (
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"
	"golang.org/x/sync/errgroup"

	"github.com/drover-mq/drover/test/lab/history"
)

const (
	dialsMax        = 256
	declarersMax    = 256
	connectPatience = 2 * time.Minute
	delayTTL        = 200 * time.Millisecond
)

// Engine is one shard of a workload: its queues, its clients and their record.
type Engine struct {
	spec       Spec
	epoch      time.Time
	endpoints  endpoints
	bodies     *bodies
	targets    []*target
	weights    []float64 // cumulative, by target, as shares of the whole workload's rate
	queues     []*queue
	publishers []*publisher
	consumers  []*consumer

	dialing    chan struct{}
	backlogs   backlogs
	disconnect context.CancelFunc
	clients    sync.WaitGroup

	connected, reconnects, blocked atomic.Int64
	confirmed, nacked, delivered   atomic.Int64
	shifts                         atomic.Int64
	rate                           atomic.Int64 // a change that the open loop has yet to take up, or zero
	lastError                      atomic.Pointer[error]
}

// New lays out a valid spec's queues and clients, without touching the network.
func New(spec Spec, nodes []*Endpoint) *Engine {
	e := &Engine{
		spec: spec, epoch: time.Now(), bodies: newBodies(spec), disconnect: func() {},
		dialing: make(chan struct{}, dialsMax), backlogs: newBacklogs(),
	}
	e.endpoints.list = nodes
	e.planTargets()
	e.planClients()
	return e
}

func (e *Engine) planTargets() {
	s := e.spec
	backlog := s.backlogMessages()
	weights := s.weights(backlog)
	var total, own float64
	for _, w := range weights {
		total += w
	}
	for rank := s.Shard; rank < s.Queues+s.Fanouts+s.Delays; rank += s.Shards {
		name := s.QueueName(rank)
		t := &target{index: rank, key: name, backlog: backlog[rank], queues: []*queue{{name: name}}}
		switch {
		case rank >= s.Queues+s.Fanouts:
			t.key, t.delay = name+"-delay", delayTTL
		case rank >= s.Queues:
			t.exchange, t.queues = name, []*queue{{name: name + "a"}, {name: name + "b"}}
		}
		for _, q := range t.queues {
			q.target, q.competing = t, s.Consumers > 1
			if style := rank % 8; s.Varied {
				q.competing = q.competing || style == 1 || style == 3
				q.requeues = style == 2 || style == 3 || style == 7
				q.polled = style == 7
				q.single = s.Mixed && style == 3
			}
		}
		own += weights[rank] / total
		e.targets, e.weights, e.queues = append(e.targets, t), append(e.weights, own), append(e.queues, t.queues...)
	}
}

func (e *Engine) planClients() {
	s := e.spec
	each := max(s.Connections/s.Shards/2, s.Publishers, s.Consumers)
	addPair := func() int {
		i := len(e.publishers)
		e.publishers = append(e.publishers, &publisher{engine: e, wake: make(chan struct{}, 1), firstTag: 1, speaks10: s.speaks10(i)})
		e.consumers = append(e.consumers, &consumer{engine: e, speaks10: s.speaks10(i)})
		return i
	}
	for range each {
		addPair()
	}
	for i, t := range e.targets {
		if s.isQuiet(t.index) {
			own := addPair()
			e.publishers[own].targets, t.publishers, e.consumers[own].queues = []*target{t}, []*publisher{e.publishers[own]}, t.queues
			continue
		}
		for j := range s.Publishers {
			p := e.publishers[(i*s.Publishers+j)%each]
			p.targets, t.publishers = append(p.targets, t), append(t.publishers, p)
		}
	}
	// Shuffled, so that a queue's consumer is on the publisher's node only by chance.
	order, n := rand.New(rand.NewPCG(s.Seed, uint64(s.Shard))).Perm(each), 0
	for _, q := range e.queues {
		if s.isQuiet(q.target.index) {
			continue
		}
		count := s.Consumers
		if q.competing {
			count = max(count, 2)
		}
		for range count {
			c := e.consumers[order[n%each]]
			c.queues, n = append(c.queues, q), n+1
		}
	}
}

func (e *Engine) isUntimed(t *target) bool {
	return t.backlog > 0 && e.spec.Backlog.Untimed || e.spec.Quiet > 0 && !e.spec.isQuiet(t.index)
}

// Now reads the clock of the record.
func (e *Engine) Now() history.Time { return time.Since(e.epoch) }

// AddEndpoint offers one more node to clients that reconnect.
func (e *Engine) AddEndpoint(p *Endpoint) {
	e.endpoints.mu.Lock()
	defer e.endpoints.mu.Unlock()
	e.endpoints.list = append(e.endpoints.list, p)
}

// QueueNames lists the queues of this shard.
func (e *Engine) QueueNames() []string {
	names := make([]string, len(e.queues))
	for i, q := range e.queues {
		names[i] = q.name
	}
	for _, t := range e.targets {
		if t.delay > 0 {
			names = append(names, t.key)
		}
	}
	for n := range e.spec.ownUnused() {
		names = append(names, e.unused(n).key)
	}
	return names
}

// unused describes the nth of this shard's unused queues. Nothing is kept for them.
func (e *Engine) unused(n int) *target {
	s := e.spec
	rank := s.Queues + s.Fanouts + s.Delays + s.Shard + n*s.Shards
	name := s.QueueName(rank)
	return &target{index: rank, key: name, queues: []*queue{{name: name}}}
}

// Counts is a running total of what clients have seen.
type Counts struct{ Confirmed, Nacked, Delivered, Reconnects, Blocked int64 }

// Counts may be called at any time.
func (e *Engine) Counts() Counts {
	return Counts{e.confirmed.Load(), e.nacked.Load(), e.delivered.Load(), e.reconnects.Load(), e.blocked.Load()}
}

// Declare creates the queues and exchanges, over many connections at once.
func (e *Engine) Declare(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	var next atomic.Int64
	for i := range min(declarersMax, 2*len(e.publishers), len(e.targets)+e.spec.ownUnused()) {
		group.Go(func() error {
			l, err := e.dial(e.endpoints.nth(e.spec.Shard*declarersMax+i), soleDialTimeout)
			if err != nil {
				return err
			}
			defer l.close()
			defer context.AfterFunc(ctx, l.close)()
			ch, err := l.Channel()
			if err != nil {
				return err
			}
			return e.declareEach(ch, func() int { return int(next.Add(1)) - 1 })
		})
	}
	return group.Wait()
}

// declareEach declares the shared exchanges, and then the targets and unused queues whose numbers next gives.
func (e *Engine) declareEach(ch declarer, next func() int) (err error) {
	for n := 0; n < e.spec.BoundTo && err == nil; n++ {
		err = ch.ExchangeDeclare(e.spec.directExchange(n), "direct", true, false, false, false, nil)
	}
	for err == nil {
		n := next()
		switch {
		case n < len(e.targets):
			err = e.declare(ch, e.targets[n])
		case n < len(e.targets)+e.spec.ownUnused():
			err = e.declare(ch, e.unused(n-len(e.targets)))
		default:
			return nil
		}
	}
	return err
}

// typeArguments returns the arguments that give a target's queues their type.
func (e *Engine) typeArguments(t *target) amqp.Table {
	switch turn := t.index % 3; {
	case !e.spec.Mixed || turn == 0:
		return amqp.Table{"x-queue-type": "quorum"}
	case turn == 1:
		return amqp.Table{}
	}
	return amqp.Table{"x-queue-type": "classic"}
}

func (e *Engine) declare(ch declarer, t *target) error {
	if t.exchange != "" {
		if err := ch.ExchangeDeclare(t.exchange, "fanout", true, false, false, false, nil); err != nil {
			return fmt.Errorf("declaring exchange %s: %w", t.exchange, err)
		}
	}
	if t.delay > 0 {
		args := e.typeArguments(t)
		args["x-message-ttl"], args["x-dead-letter-exchange"], args["x-dead-letter-routing-key"] = t.delay.Milliseconds(), "", t.queues[0].name
		if _, err := ch.QueueDeclare(t.key, true, false, false, false, args); err != nil {
			return fmt.Errorf("declaring %s: %w", t.key, err)
		}
	}
	for _, q := range t.queues {
		args := e.typeArguments(t)
		e.spec.addIDArguments(args)
		e.spec.addWorkArguments(args)
		if q.single {
			args["x-single-active-consumer"] = true
		}
		state, err := ch.QueueDeclare(q.name, true, false, false, false, args)
		switch {
		case err != nil:
			return fmt.Errorf("declaring %s: %w", q.name, err)
		case state.Messages > 0:
			return fmt.Errorf("%s holds %d messages from an earlier run: choose another prefix", q.name, state.Messages)
		case t.exchange != "":
			err = ch.QueueBind(q.name, "", t.exchange, false, nil)
		case e.spec.BoundTo > 0 && len(t.publishers) == 0:
			err = ch.QueueBind(q.name, unusedKey, e.spec.directExchange(t.index), false, nil)
		case e.spec.BoundTo > 0:
			err = ch.QueueBind(q.name, q.name, e.spec.directExchange(t.index), false, nil)
		}
		if err != nil {
			return fmt.Errorf("binding %s: %w", q.name, err)
		}
	}
	return nil
}

// Connect starts the clients, spread evenly over the nodes, and waits until all are in.
func (e *Engine) Connect(ctx context.Context) error {
	life, cancel := context.WithCancel(context.Background())
	e.disconnect = cancel
	offset := e.spec.Shard * len(e.publishers)
	for i, p := range e.publishers {
		c, node := e.consumers[i], e.endpoints.nth(offset+i)
		e.clients.Go(func() { p.run(life, node) })
		e.clients.Go(func() { c.run(life, node) })
	}
	want := int64(2 * len(e.publishers))
	if !e.await(ctx, connectPatience, func() bool { return e.connected.Load() == want }) {
		return e.explain(fmt.Errorf("only %d of %d clients could connect", e.connected.Load(), want))
	}
	return nil
}

// Close disconnects every client. The record is complete when it returns.
func (e *Engine) Close() {
	e.disconnect()
	e.clients.Wait()
}

func (e *Engine) explain(err error) error {
	if last := e.lastError.Load(); last != nil {
		return fmt.Errorf("%w; the last client error was: %v", err, *last)
	}
	return err
}

// await polls done until it holds, or no message has moved for all of patience.
func (e *Engine) await(ctx context.Context, patience time.Duration, done func() bool) bool {
	var moved int64
	for deadline := time.Now().Add(patience); !done(); {
		if now := e.confirmed.Load() + e.delivered.Load(); now != moved {
			moved, deadline = now, time.Now().Add(patience)
		}
		if time.Now().After(deadline) || !sleep(ctx, 20*time.Millisecond) {
			return false
		}
	}
	return true
}

// socketTimeMax is how long a consumer that never pauses is taken to need, at most, to read a delivery.
const socketTimeMax = time.Second

// Record is one queue's history, and what else the lab knows of it.
type Record struct {
	history.Queue
	Backlogged bool // its consumer was held back on purpose
	Untimed    bool // its confirms belong in no timeline
	Mirror     bool // an earlier record has the same publishes, through an exchange
	Garbled    int
	Uncredited int // deliveries over AMQP 1.0 beyond their link's credit
	// Entrance names the queue that confirmed its messages: itself, or a delay queue.
	Entrance string
}

// Check judges the record.
func (r *Record) Check() []history.Violation {
	found := r.Queue.Check()
	if r.Garbled > 0 {
		found = append(found, history.Violationf(history.Phantom, r.Name, "%d bodies were altered or belong elsewhere", r.Garbled))
	}
	if r.Uncredited > 0 {
		found = append(found, history.Violationf(history.Phantom, r.Name, "%d messages were delivered without credit", r.Uncredited))
	}
	return found
}

// Histories yields each queue's record, after Close.
func (e *Engine) Histories() iter.Seq[*Record] {
	return func(yield func(*Record) bool) {
		for _, q := range e.queues {
			t := q.target
			record := &Record{
				Queue: history.Queue{
					Name: q.name, Channels: t.channels, Consumers: q.consumers,
					Publishes: t.publishes.slice(), Deliveries: q.deliveries.slice(), Keys: e.spec.keysOf(t.publishes.len),
				},
				Backlogged: t.backlog > 0, Untimed: e.isUntimed(t), Mirror: q != t.queues[0], Garbled: q.garbled, Uncredited: q.uncredited, Entrance: q.name,
			}
			if !record.Backlogged { // The others' consumers never pause.
				record.SocketTimeMax = socketTimeMax
			}
			if t.delay > 0 {
				record.Entrance = t.key
			}
			if !yield(record) {
				return
			}
		}
	}
}
