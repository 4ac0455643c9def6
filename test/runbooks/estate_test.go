package runbooks

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"
)

// An estate is a random set of queues and exchanges, with messages in every state. Each message belongs to a stream, which
// leads to one or two sinks by itself. So what the sinks deliver in the end does not depend on when anything happens.
type estate struct {
	*rand.Rand
	s *scene
	// ch holds the unacknowledged messages.
	ch     *amqp.Channel
	queues []string
	// expected counts the messages for each sink. jobs has the exchange to which each queue's worker publishes.
	expected map[string]int
	jobs     map[string]string
}

func newEstate(s *scene, random *rand.Rand) *estate {
	e := &estate{Rand: random, s: s, ch: s.channel(), expected: map[string]int{}, jobs: map[string]string{}}
	must(s.t, e.ch.Confirm(false))
	s.setUp(`echo '{"users":[{"name":"app","password":"a-password-for-the-test","tags":"","limits":{"max-connections":10}}]}' > users.json && drover definitions import users.json`)
	var sinks []string
	for n := range 2 + e.IntN(3) {
		sinks = append(sinks, e.addSink(fmt.Sprint("sink", n)))
	}
	for n := range 3 + e.IntN(5) {
		e.Shuffle(len(sinks), func(i, j int) { sinks[i], sinks[j] = sinks[j], sinks[i] })
		add := [...]func(string, []string){e.addDelayQueue, e.addDelayQueue, e.addDelayedExchange, e.addRejects, e.addJobs}
		add[e.IntN(len(add))](fmt.Sprint("stream", n), sinks[:1+e.IntN(2)])
	}
	return e
}

func (e *estate) declare(name string, args amqp.Table) {
	e.s.t.Log(name, args)
	_, err := e.ch.QueueDeclare(name, true, false, false, false, args)
	must(e.s.t, err)
	e.queues = append(e.queues, name)
}

func (e *estate) policy(name, definition string) {
	e.s.setUp(fmt.Sprintf("drover policy set %s '^%[1]s$' '%s'", name, definition))
}

// fill publishes a stream.
func (e *estate) fill(exchange, stream string, count int, delayMillis int32, sinks []string) {
	bytesMax := [...]int{10, 1000, 20_000}[e.IntN(3)]
	var confirms []*amqp.DeferredConfirmation
	for n := range count {
		m := amqp.Publishing{
			Type: stream, MessageId: fmt.Sprint(n), Priority: uint8(e.IntN(3)), Body: make([]byte, e.IntN(bytesMax)),
			Headers: amqp.Table{"key": stream, "x-deduplication-header": fmt.Sprint(stream, " ", n), "x-delay": delayMillis},
		}
		confirm, err := e.ch.PublishWithDeferredConfirm(exchange, stream, false, false, m)
		must(e.s.t, err)
		confirms = append(confirms, confirm)
		time.Sleep(time.Duration(e.IntN(3)) * time.Millisecond)
	}
	for _, confirm := range confirms {
		if !confirm.Wait() {
			e.s.t.Fatalf("a message of %s was refused", stream)
		}
	}
	for _, sink := range sinks {
		e.expected[sink] += count
	}
}

func (e *estate) get(queue string) (d amqp.Delivery) {
	d, isThere, err := e.ch.Get(queue, false)
	if must(e.s.t, err); !isThere {
		e.s.t.Fatalf("%s is empty", queue)
	}
	return d
}

func (e *estate) addSink(name string) string {
	count := e.IntN(4) * e.IntN(100)
	e.declare(name, [...]amqp.Table{
		nil, {"x-max-priority": 2}, {"x-queue-type": "quorum"}, {"x-group-header": "key"}, {"x-message-deduplication": true},
		{"x-max-length": count + 1, "x-overflow": "reject-publish"}, {"x-dead-letter-exchange": "amq.fanout"},
	}[e.IntN(7)])
	if e.fill("", name, count, 0, []string{name}); count > 0 && e.IntN(2) == 0 {
		e.get(name)
	}
	return name
}

// route makes an exchange that leads to some sinks.
func (e *estate) route(name, kind, key string, args amqp.Table, sinks []string) {
	must(e.s.t, e.ch.ExchangeDeclare(name, kind, true, false, false, false, args))
	for _, sink := range sinks {
		must(e.s.t, e.ch.QueueBind(sink, key, name, false, nil))
	}
}

// declareDying makes a queue whose dead letters go to some sinks.
func (e *estate) declareDying(name string, args amqp.Table, sinks []string) {
	switch way := e.IntN(4); {
	case way == 0 && len(sinks) == 1:
		args["x-dead-letter-exchange"], args["x-dead-letter-routing-key"] = "", sinks[0]
	case way == 1:
		args["x-dead-letter-exchange"], args["x-dead-letter-routing-key"] = name, "\xe9chec"
		e.route(name, "direct", "\xe9chec", nil, sinks)
	case way == 2:
		e.route(name, "topic", "#", nil, sinks)
		e.policy(name, fmt.Sprintf(`{"dead-letter-exchange":%q}`, name))
	default:
		args["x-dead-letter-exchange"] = name
		e.route(name, "direct", "", amqp.Table{"alternate-exchange": name + "-rest"}, nil)
		e.route(name+"-rest", "fanout", "", nil, sinks)
	}
	e.declare(name, args)
}

func (e *estate) addDelayQueue(name string, sinks []string) {
	args := amqp.Table{"x-message-ttl": 1 + e.IntN(4000)}
	if e.IntN(2) == 0 { // It outlasts its TTL by far, lest a slow machine make it expire with its messages.
		args["x-expires"] = 60_000
	}
	e.declareDying(name, args, sinks)
	e.fill("", name, 1+e.IntN(300), 0, sinks)
}

func (e *estate) addDelayedExchange(name string, sinks []string) {
	e.route(name, "x-delayed-message", "", amqp.Table{"x-delayed-type": "fanout"}, sinks)
	e.fill(name, name, 1+e.IntN(300), 1+e.Int32N(6000), sinks)
	e.queues = append(e.queues, "amq.delayed."+name)
}

func (e *estate) addRejects(name string, sinks []string) {
	count := 1 + e.IntN(50)
	e.declareDying(name, amqp.Table{}, sinks)
	e.fill("", name, count, 0, sinks)
	for range count {
		must(e.s.t, e.get(name).Reject(false))
	}
}

// addJobs has a sink of its own, since a full one would fail its worker's commits. Its backlog may be older than a TTL.
func (e *estate) addJobs(name string, _ []string) {
	sinks := []string{name + "-results"}
	e.declare(sinks[0], amqp.Table{"x-message-deduplication": e.IntN(2) == 0})
	e.declare(name, nil)
	e.route(name, "x-delayed-message", "", amqp.Table{"x-delayed-type": "fanout"}, sinks)
	if e.fill("", name, 100+e.IntN(200), e.Int32N(2)*e.Int32N(500), sinks); e.IntN(2) == 0 {
		e.policy(name, `{"message-ttl":1}`)
	}
	e.jobs[name] = name
}

func (e *estate) startWorkers() (stop func()) { return e.workOn(e.s, 10*time.Millisecond) }

// workOn has a worker for each queue of jobs pass them on, in transactions.
func (e *estate) workOn(s *scene, pause time.Duration) (stop func()) {
	var workers sync.WaitGroup
	stopped := make(chan struct{})
	for queue, exchange := range e.jobs {
		ch := s.channel()
		must(s.t, ch.Tx())
		must(s.t, ch.Qos(10, 0, false))
		jobs, err := ch.Consume(queue, "", false, false, false, false, nil)
		must(s.t, err)
		workers.Go(func() {
			defer ch.Close()
			for {
				select {
				case <-stopped:
					return
				case d := <-jobs:
					result := amqp.Publishing{Type: d.Type, MessageId: d.MessageId, Priority: d.Priority, Body: d.Body, Headers: d.Headers}
					if err := errors.Join(ch.Publish(exchange, queue, false, false, result), d.Ack(false), ch.TxCommit()); err != nil {
						s.t.Error(err)
						return
					}
					time.Sleep(pause)
				}
			}
		})
	}
	return func() {
		close(stopped)
		workers.Wait()
	}
}
