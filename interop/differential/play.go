package differential

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
)

// A Broker is a running cluster. Its addresses include the login of an administrator.
type Broker struct {
	// AMQP has the addresses of one or two nodes.
	AMQP []string
	HTTP string
}

func (b Broker) request(method, path string, body amqp.Table) (status int, err error) {
	text := []byte("{}")
	if body != nil {
		text, _ = json.Marshal(body) // Scripts hold only what JSON can.
	}
	r, err := http.NewRequest(method, b.HTTP+"/api/"+path, bytes.NewReader(text))
	if err != nil {
		return 0, err
	}
	r.Header.Set("Content-Type", "application/json")
	answer, err := http.DefaultClient.Do(r)
	if err != nil {
		return 0, err
	}
	return answer.StatusCode, answer.Body.Close()
}

func (b Broker) must(method, path string, body amqp.Table) error {
	status, err := b.request(method, path, body)
	if err == nil && status >= http.StatusBadRequest {
		return fmt.Errorf("%s %s: status %d", method, path, status)
	}
	return err
}

// A Pair is the two brokers. Several scripts may be played on it at once.
type Pair struct {
	Drover, RabbitMQ Broker
	// Quiet is how long a broker must show nothing new before a step counts as done.
	Quiet time.Duration
	// Strict has the deliberate differences count like any other.
	Strict bool
}

const (
	// shortTTL is the TTL that runs out within a step, in milliseconds. Any other in a script is zero, or outlasts it.
	shortTTL = 77
	// handoverWait outlasts the time for which Drover keeps the successor of a single active consumer waiting.
	handoverWait = 600 * time.Millisecond
	// catchUpWait is how much longer a step waits while the brokers differ. Drover may hold back an ack for half a second.
	catchUpWait = 1500 * time.Millisecond
)

// An Outcome says how a script went.
type Outcome struct {
	// Compared counts the steps after which the brokers agreed, and Messages the deliveries in those.
	Compared, Messages int
	// Excused counts, by name, the uses of each deliberate difference.
	Excused map[string]int
	// Difference is nil if there was none that is not deliberate.
	Difference *Difference
	// Story has each step, and what followed from it.
	Story string
}

// A Difference is what only one of the brokers showed after a step.
type Difference struct {
	Step             int
	Drover, RabbitMQ []string
	// Kind is the same for differences that look alike.
	Kind string

	after        Step
	ours, theirs event // the first of each
}

func (d *Difference) String() string {
	return fmt.Sprintf("%s, after %s\nDrover:   %s\nRabbitMQ: %s", d.Kind, d.after, d.Drover, d.RabbitMQ)
}

var lastVHost atomic.Int64

// A game is one script's two clients.
type game struct {
	drover, rabbit *client
	quiet          time.Duration
	known          []Known
	// played is the text of the steps so far, with the current one.
	played      string
	defaultType any // of the vhost's queues
	// partings has one for each step, as RabbitMQ's client saw it.
	partings []parting
	excused  map[string]int
}

// Play does a script's steps until the brokers differ.
func (p Pair) Play(script Script) (out Outcome, err error) {
	vhost := fmt.Sprint("differential-", lastVHost.Add(1))
	connect := func(b Broker) *client {
		return &client{broker: b, vhost: vhost, channels: map[string]*channel{}, queues: map[string]Step{}, deliveredBy: map[string]string{}, abandoned: map[string]bool{}}
	}
	g := &game{drover: connect(p.Drover), rabbit: connect(p.RabbitMQ), quiet: p.Quiet, known: Deliberate, excused: map[string]int{}}
	if p.Strict {
		g.known = nil
	}
	defer func() { err = errors.Join(err, g.both((*client).leave)) }()
	if err := g.both((*client).enter); err != nil {
		return out, err
	}
	out.Excused = g.excused
	for i, s := range script {
		if !g.admits(s) {
			continue
		}
		if err := g.take(s); err != nil {
			return out, fmt.Errorf("%w, at %q after:\n%s", err, s, out.Story)
		}
		d := g.compare(s)
		if out.Story += g.tell(s, d); d != nil {
			if d.Step = i; !g.excuses(s, d) {
				out.Difference = d
			}
			break
		}
		out.Compared++
		for _, e := range g.rabbit.events {
			if e.isDelivery() {
				g.rabbit.deliveredBy[e.body()] = e.queue
				out.Messages++
			}
		}
	}
	return out, nil
}

func (e event) isDelivery() bool { return e.kind == "delivery" || e.kind == "got" }

func (c *client) enter() error {
	address, err := url.Parse(c.broker.HTTP)
	if err != nil {
		return err
	}
	return cmp.Or(
		c.broker.must(http.MethodPut, "vhosts/"+c.vhost, nil),
		c.broker.must(http.MethodPut, "permissions/"+c.vhost+"/"+address.User.Username(), amqp.Table{"configure": ".*", "write": ".*", "read": ".*"}),
	)
}

func (c *client) leave() error {
	for _, conn := range c.conns {
		if conn != nil {
			c.hangUp(conn)
		}
	}
	_, err := c.broker.request(http.MethodDelete, "vhosts/"+c.vhost, nil)
	return err
}

func (g *game) both(f func(*client) error) error {
	var all sync.WaitGroup
	var errs [2]error
	for i, c := range []*client{g.drover, g.rabbit} {
		all.Go(func() {
			if err := f(c); err != nil {
				errs[i] = fmt.Errorf("%s: %w", [...]string{"Drover", "RabbitMQ"}[i], err)
			}
		})
	}
	all.Wait()
	return errors.Join(errs[:]...)
}

// take does a step on both brokers, and waits until they are quiet. While they differ it waits longer.
func (g *game) take(s Step) error {
	if g.played += s.String() + "\n"; s.Verb == "vhost" {
		g.defaultType = s.Table["default_queue_type"]
	}
	quiet := g.quiet
	if g.mentions(strconv.Itoa(shortTTL)) {
		quiet += 2 * shortTTL * time.Millisecond
	}
	if s.Verb == "cancel" && g.mentions("x-single-active-consumer") {
		quiet += handoverWait
	}
	inDrover, inRabbit := g.pick(s)
	g.drover.events, g.rabbit.events = nil, nil
	before := g.rabbit.unsettled()
	g.rabbit.do(s, inRabbit)
	if refused := g.rabbit.refusal(); g.uses(func(k Known) bool { return k.refusal != nil && k.refusal.MatchString(refused.remark) }) {
		g.drover.imitate(s.Channel, refused)
	} else {
		g.drover.do(s, inDrover)
	}
	err := g.both(func(c *client) error { return c.awaitQuiet(quiet) })
	after := g.rabbit.unsettled()
	g.partings = append(g.partings, parting{s, slices.DeleteFunc(before, func(d delivery) bool { return slices.Contains(after, d) })})
	for deadline := time.Now().Add(catchUpWait); err == nil && g.compare(s) != nil && time.Now().Before(deadline); {
		err = g.both(func(c *client) error { return c.awaitQuiet(max(quiet, catchUpWait/10)) })
	}
	return err
}

// imitate closes what the other broker has closed, and records the same event.
func (c *client) imitate(channel string, refusal event) {
	if refusal.stream == channel {
		ch := c.open(channel)
		c.call(ch, request(Step{Verb: "close"}))
		c.forget(ch)
	} else {
		c.do(Step{Channel: channel, Verb: "disconnect"}, delivery{})
	}
	c.events = append(c.events, refusal)
}

func (c *client) awaitQuiet(quiet time.Duration) error {
	time.Sleep(time.Until(c.idleUntil))
	c.look()
	for deadline := time.Now().Add(answerWait); c.err == nil; {
		if time.Sleep(quiet); !c.look() {
			break
		}
		if time.Now().After(deadline) {
			return errors.New("it never became quiet")
		}
	}
	return c.err
}

// unknownTag is one that no script reaches.
const unknownTag = 1 << 20

// pick finds the delivery that a step settles, on each broker. Their tags differ if deliveries from
// two queues have interleaved differently. A step with the flag multiple then settles all.
func (g *game) pick(s Step) (inDrover, inRabbit delivery) {
	n, err := strconv.Atoi(s.word(0))
	ours, theirs := g.drover.heldOn(s.Channel), g.rabbit.heldOn(s.Channel)
	if err != nil || len(ours) == 0 || len(ours) != len(theirs) {
		return delivery{tag: unknownTag}, delivery{tag: unknownTag}
	}
	alike := func(a, b delivery) bool { return a.consumer == b.consumer && a.body == b.body }
	if n %= len(ours); s.has("multiple") && !slices.EqualFunc(ours, theirs, alike) {
		return ours[len(ours)-1], theirs[len(ours)-1]
	}
	if !s.has("multiple") {
		byConsumer := func(a, b delivery) int { return cmp.Compare(a.consumer, b.consumer) }
		ours, theirs = slices.SortedStableFunc(slices.Values(ours), byConsumer), slices.SortedStableFunc(slices.Values(theirs), byConsumer)
	}
	return ours[n], theirs[n]
}

func (c *client) heldOn(channel string) []delivery {
	if ch := c.channels[channel]; ch != nil {
		return ch.held
	}
	return nil
}

func (s Step) settles() bool { return s.Verb == "ack" || s.Verb == "nack" || s.Verb == "reject" }
