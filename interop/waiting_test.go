package interop

import (
	"context"
	endian "encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/test/lab/cluster"
)

// `make waiting` sets these for ten million messages.
var (
	waitingMessages = flag.Int("waiting.messages", 40_000, "how many delayed messages wait")
	waitingLeast    = flag.Duration("waiting.least", 8*time.Second, "their shortest delay, which should outlast the publishing and the faults")
	waitingSpread   = flag.Duration("waiting.spread", 4*time.Second, "how much longer their longest delay is")
	waitingLate     = flag.Duration("waiting.late", 0, "the bound on their p99 lateness; without it no time is judged")
)

// A heap of ten million messages would take all of this.
const waitingMemoryMiB = 512

// TestWaitingMessagesSurviveADrainAndAKill takes the leader away twice while all the messages wait.
func TestWaitingMessagesSurviveADrainAndAKill(t *testing.T) {
	t.Parallel()
	h := startClusterWith(t, cluster.Config{Nodes: 5, Args: []string{"--memory-limit", fmt.Sprint(waitingMemoryMiB, "MiB")}})
	tr := newDelayedTraffic(t, h, *waitingMessages, *waitingLeast, *waitingSpread)
	step := func(what string) { t.Logf("%5.1f s: %s", tr.now().Seconds(), what) }
	peaks := map[string]int64{}
	notePeaks := func() {
		for _, n := range h.Where((*cluster.Node).Running) {
			peaks[n.Name] = n.PeakRSSBytes() >> 20
		}
	}

	tr.consume()
	tr.publish()
	tr.publishers.Wait()
	notePeaks()
	step(fmt.Sprint("published; peak MiB ", peaks))
	wantEqual(t, "confirmed", int(tr.confirmed.Load()), *waitingMessages)
	drained := h.named(h.placement(t, delayQueue).Leader)
	h.drain(t, drained)
	step("drained " + drained.Name)
	killed := h.named(h.placement(t, delayQueue).Leader)
	notePeaks()
	h.kill(killed)
	step("killed " + killed.Name + ", and " + h.placement(t, delayQueue).Leader + " leads")
	if n := tr.arrived.Load(); n > 0 && *waitingLate > 0 {
		t.Errorf("%d messages were due before the faults were over: raise -waiting.least", n)
	}

	late := tr.finish(*waitingLeast + *waitingSpread)
	notePeaks()
	step(fmt.Sprint("all have arrived; peak MiB ", peaks))
	if p99 := late[len(late)*99/100]; *waitingLate > 0 && p99 > *waitingLate {
		t.Errorf("p99 lateness is %v", p99)
	}
	for name, peak := range peaks {
		if peak > waitingMemoryMiB {
			t.Errorf("%s took %d MiB", name, peak)
		}
	}
}

// TestDelaysHoldThroughFaults takes the leader away while messages are published and come due.
func TestDelaysHoldThroughFaults(t *testing.T) {
	t.Parallel()
	const spread = 4 * time.Second
	h := startCluster(t, 5)
	tr := newDelayedTraffic(t, h, 1<<21, 100*time.Millisecond, spread)
	tr.pause = 100 * time.Millisecond
	tr.consume()
	tr.publish()
	tr.loseLeaders(h, delayQueue)
	tr.stopPublishing()
	tr.finish(spread)
}

// TestPrioritiesHoldThroughFaults has consumers fall behind, so that each priority has a backlog when the leader goes.
func TestPrioritiesHoldThroughFaults(t *testing.T) {
	t.Parallel()
	for name, args := range map[string]table{"x-max-priority": {"x-max-priority": 9}, "quorum": {"x-queue-type": "quorum"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := startCluster(t, 5)
			tr := newTraffic(t, h, 1<<21, "amq.direct", args)
			tr.pause = 100 * time.Millisecond
			tr.draw = func(r *rand.Rand) int64 { return 1 + r.Int64N(9) } // This client does not send a priority of 0.
			tr.dress = func(m *amqp.Publishing, priority int64) { m.Priority = uint8(priority) }
			tr.wears = func(d *amqp.Delivery, priority int64) bool { return int64(d.Priority) == priority }
			tr.slow.Store(true)
			tr.consume()
			tr.publish()
			tr.loseLeaders(h, tr.streams[0].queue)

			// Once the consumers have left and all is given back, the rest must come strictly by priority.
			// On a busy machine the publishers may not have got ahead of the consumers, so they go on until there is a backlog.
			tr.stopConsuming()
			for _, s := range tr.streams {
				eventually(t, "nothing is held, and there is a backlog", func() bool {
					var q struct {
						Consumers int
						Held      int `json:"messages_unacknowledged"`
						Ready     int `json:"messages_ready"`
					}
					return apiOf(h.node(0)).try(t, "GET /api/queues/%2F/"+s.queue, "", &q) == 200 && q.Held+q.Consumers == 0 && q.Ready >= 1000
				})
				s.sortedFrom = len(s.arrivals)
			}
			tr.stopPublishing()
			tr.slow.Store(false)
			tr.consume()
			tr.finish(0)
			for _, s := range tr.streams {
				rest := s.arrivals[s.sortedFrom:]
				if len(rest) < 1000 {
					t.Errorf("%s had only %d messages left", s.queue, len(rest))
				}
				for i := 1; i < len(rest); i++ {
					if before, now := s.class[rest[i-1].number], s.class[rest[i].number]; now > before {
						t.Fatalf("in %s, arrival %d has priority %d after %d: %+v", s.queue, i, now, before, rest[i-1:i+1])
					}
				}
			}
		})
	}
}

const (
	delayedExchange = "later"
	delayQueue      = "amq.delayed." + delayedExchange
	streams         = 4
	// A publisher waits for the confirms of so many messages at a time.
	batch = 500
)

// traffic records what some clients send and get back. They reconnect to the next node whenever they fail.
type traffic struct {
	t        *testing.T
	urls     []string
	exchange string
	began    time.Time
	streams  []*stream

	// A message has a class, which is its priority or its delay. Order holds within a class.
	draw    func(*rand.Rand) (class int64)
	dress   func(m *amqp.Publishing, class int64)
	wears   func(d *amqp.Delivery, class int64) bool
	delayed bool
	pause   time.Duration // after each batch

	slow, stop         atomic.Bool
	confirmed, arrived atomic.Int64
	publishers         sync.WaitGroup
	stopConsuming      func()
}

// A stream has one publisher, one queue and one consumer.
type stream struct {
	queue string
	// These two are the publisher's, by the number of the message.
	class     []int64
	confirmed []bool
	// These are the consumer's.
	arrivals   []arrival
	seen       []atomic.Bool
	sortedFrom int
}

type arrival struct {
	number  uint32
	flagged bool
	age     time.Duration // since just before it was published
}

func newTraffic(t *testing.T, h *herd, messages int, exchange string, args table) *traffic {
	tr := &traffic{t: t, exchange: exchange, began: time.Now()}
	for _, n := range h.Nodes() {
		tr.urls = append(tr.urls, n.AMQPURL())
	}
	c := dial(t, tr.urls[0])
	for i := range streams {
		n := (messages + i) / streams
		s := &stream{queue: fmt.Sprint("stream-", i), class: make([]int64, n), confirmed: make([]bool, n), seen: make([]atomic.Bool, n)}
		must(t, errorOf(c.QueueDeclare(s.queue, true, false, false, false, args)))
		must(t, c.QueueBind(s.queue, s.queue, exchange, false, nil))
		tr.streams = append(tr.streams, s)
	}
	return tr
}

// newDelayedTraffic gives half of the messages one of a few round delays, and the others any number of milliseconds.
func newDelayedTraffic(t *testing.T, h *herd, messages int, least, spread time.Duration) *traffic {
	dial(t, h.node(0).AMQPURL()).exchange(delayedExchange, delayedType, table{"x-delayed-type": "direct"})
	tr := newTraffic(t, h, messages, delayedExchange, nil)
	grain := int64(1000)
	if spread >= time.Minute {
		grain = 10_000
	}
	tr.delayed = true
	tr.draw = func(r *rand.Rand) int64 {
		millis := r.Int64N(spread.Milliseconds())
		if r.IntN(2) == 0 {
			millis -= millis % grain
		}
		return least.Milliseconds() + millis
	}
	tr.dress = func(m *amqp.Publishing, millis int64) { m.Headers = table{"x-delay": millis} }
	tr.wears = func(d *amqp.Delivery, millis int64) bool { return d.Headers["x-delay"] == -millis }
	return tr
}

func (tr *traffic) now() time.Duration { return time.Since(tr.began) }

// reconnecting runs a client on one node after another, until it reports that it is done.
func (tr *traffic) reconnecting(ctx context.Context, first int, work func(*amqp.Channel) (done bool)) {
	for i, done := first, false; !done && ctx.Err() == nil; i++ {
		conn, err := amqp.Dial(tr.urls[i%len(tr.urls)])
		if err != nil {
			time.Sleep(50 * time.Millisecond)
			continue
		}
		stop := context.AfterFunc(ctx, func() { conn.Close() })
		if ch, err := conn.Channel(); err == nil {
			done = work(ch)
		}
		stop()
		conn.Close()
	}
}

// publish sends each message once. One without a confirm may or may not arrive.
func (tr *traffic) publish() {
	for i, s := range tr.streams {
		random, next := rand.New(rand.NewPCG(1, uint64(i))), 0
		work := func(ch *amqp.Channel) bool {
			for err := ch.Confirm(false); next < len(s.class) && !tr.stop.Load(); time.Sleep(tr.pause) {
				if err != nil {
					return false
				}
				confirms := map[int]*amqp.DeferredConfirmation{}
				for ; len(confirms) < batch && next < len(s.class) && err == nil; next++ {
					s.class[next] = tr.draw(random)
					m := amqp.Publishing{Body: make([]byte, 100)}
					for k, field := range []int64{int64(next), s.class[next], int64(tr.now())} {
						endian.BigEndian.PutUint64(m.Body[8*k:], uint64(field))
					}
					tr.dress(&m, s.class[next])
					confirms[next], err = ch.PublishWithDeferredConfirm(tr.exchange, s.queue, false, false, m)
				}
				for number, confirm := range confirms {
					if s.confirmed[number] = confirm != nil && confirm.Wait(); s.confirmed[number] {
						tr.confirmed.Add(1)
					}
				}
			}
			return true
		}
		tr.publishers.Go(func() { tr.reconnecting(tr.t.Context(), i, work) })
	}
	tr.t.Cleanup(tr.publishers.Wait)
}

func (tr *traffic) consume() {
	var consumers sync.WaitGroup
	ctx, cancel := context.WithCancel(tr.t.Context())
	tr.stopConsuming = func() {
		cancel()
		consumers.Wait()
	}
	tr.t.Cleanup(tr.stopConsuming)
	for i, s := range tr.streams {
		work := func(ch *amqp.Channel) bool {
			_ = ch.Qos(4*batch, 0, false) // If this fails, so does the next.
			deliveries, err := ch.Consume(s.queue, "", false, false, false, false, nil)
			if err != nil {
				return false
			}
			for d := range deliveries {
				field := func(k int) int64 { return int64(endian.BigEndian.Uint64(d.Body[8*k:])) }
				s.arrivals = append(s.arrivals, arrival{uint32(field(0)), d.Redelivered, tr.now() - time.Duration(field(2))})
				if !tr.wears(&d, field(1)) {
					tr.t.Errorf("a message of class %d came with priority %d and headers %v", field(1), d.Priority, d.Headers)
					return true
				}
				if !s.seen[field(0)].Swap(true) {
					tr.arrived.Add(1)
				}
				if d.DeliveryTag%100 == 0 {
					_ = d.Ack(true) // If this fails, the deliveries end.
					if tr.slow.Load() {
						time.Sleep(100 * time.Millisecond)
					}
				}
			}
			return false
		}
		consumers.Go(func() { tr.reconnecting(ctx, i+1, work) })
	}
}

// loseLeaders drains a queue's leader and kills the next, with traffic before, between and after.
func (tr *traffic) loseLeaders(h *herd, queue string) {
	awaitTraffic := func() {
		confirmed, arrived := tr.confirmed.Load()+50_000, tr.arrived.Load()+10_000
		eventually(tr.t, "there is traffic", func() bool { return tr.confirmed.Load() > confirmed && tr.arrived.Load() > arrived })
	}
	awaitTraffic()
	h.drain(tr.t, h.named(h.placement(tr.t, queue).Leader))
	awaitTraffic()
	h.kill(h.named(h.placement(tr.t, queue).Leader))
	awaitTraffic()
}

func (tr *traffic) stopPublishing() {
	tr.stop.Store(true)
	tr.publishers.Wait()
}

// finish waits for every confirmed message, and checks the record against the promises. For delayed messages it returns how late each was, sorted.
func (tr *traffic) finish(longestDelay time.Duration) (late []time.Duration) {
	t, allDue := tr.t, tr.now()+longestDelay
	for _, s := range tr.streams {
		for number, confirmed := range s.confirmed {
			for confirmed && !s.seen[number].Load() {
				before := tr.arrived.Load()
				if time.Sleep(100 * time.Millisecond); tr.now() > allDue {
					eventually(t, fmt.Sprint("message ", number, " reaches ", s.queue), func() bool { return s.seen[number].Load() || tr.arrived.Load() > before })
				}
			}
		}
	}
	tr.stopConsuming()
	repeats := 0
	for _, s := range tr.streams {
		came, latest := make([]bool, len(s.class)), map[int64]uint32{}
		for _, a := range s.arrivals {
			class := s.class[a.number]
			if came[a.number] {
				if repeats++; !a.flagged {
					t.Fatalf("message %d came to %s again, and was not flagged", a.number, s.queue)
				}
				continue
			}
			came[a.number] = true
			// A flagged message was first sent to a consumer that failed, and others may have passed it since.
			if s.confirmed[a.number] && !a.flagged {
				if a.number < latest[class] {
					t.Fatalf("message %d came to %s after %d, and both have the class %d", a.number, s.queue, latest[class], class)
				}
				latest[class] = a.number
			}
			if tr.delayed {
				late = append(late, a.age-time.Duration(class)*time.Millisecond)
			}
		}
	}
	t.Logf("%d messages were confirmed and %d arrived, with %d flagged repeats", tr.confirmed.Load(), tr.arrived.Load(), repeats)
	if slices.Sort(late); tr.delayed {
		at := func(permille int) time.Duration {
			return late[(len(late)-1)*permille/1000].Round(100 * time.Microsecond)
		}
		if t.Logf("lateness: least %v, p50 %v, p99 %v, p99.9 %v, most %v", at(0), at(500), at(990), at(999), at(1000)); late[0] < 0 {
			t.Errorf("a message came %v early", -late[0])
		}
	}
	return late
}
