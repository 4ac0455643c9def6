package interop

import (
	"flag"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"
)

var (
	orderingRate  = flag.Int("ordering-rate", 3000, "messages a second in TestDelaysAndPrioritiesUnderFaults")
	orderingDelay = flag.Duration("ordering-delay", 12*time.Second, "the longest delay in TestDelaysAndPrioritiesUnderFaults")
)

// A trip is what a client saw of one message.
type trip struct {
	delay      time.Duration
	priority   uint8
	sent       time.Time
	confirm    *amqp.DeferredConfirmation
	deliveries int
}

// Messages with many delays and 255 priorities pass through cold files, while leaders die and a node is drained.
func TestDelaysAndPrioritiesUnderFaults(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 6)
	setup := dial(t, h.node(0).AMQPURL())
	setup.exchange("later", delayedType, table{"x-delayed-type": "fanout"})
	must(t, errorOf(setup.QueueDeclare("ranked", true, false, false, false, table{"x-max-priority": 255})))
	must(t, setup.QueueBind("ranked", "", "later", false, nil))
	queues := []string{"amq.delayed.later", "ranked"}
	// The clients use a node that is spared.
	home := h.node(0)
	for i := 1; home.Name == h.placement(t, queues[0]).Leader || home.Name == h.placement(t, queues[1]).Leader; i++ {
		home = h.node(i)
	}
	publisher, consumer := dial(t, home.AMQPURL()), dial(t, home.AMQPURL())

	var mu sync.Mutex
	var trips []*trip
	var stop atomic.Bool
	var publishing sync.WaitGroup
	publishing.Go(func() {
		random, began, padding := rand.New(rand.NewPCG(1, 2)), time.Now(), strings.Repeat(" ", 200)
		common := []time.Duration{10 * time.Millisecond, 1110 * time.Millisecond, *orderingDelay - 10*time.Millisecond}
		for n := 0; !stop.Load(); n++ {
			time.Sleep(time.Until(began.Add(time.Duration(n) * time.Second / time.Duration(*orderingRate))))
			p := &trip{delay: common[random.IntN(len(common))], priority: uint8(random.IntN(256)), sent: time.Now()}
			if n%2 == 0 {
				p.delay = time.Duration(1+random.Int64N(orderingDelay.Milliseconds())) * time.Millisecond
			}
			mu.Lock()
			trips = append(trips, p)
			mu.Unlock()
			m := delayed(p.delay, strconv.Itoa(n)+padding)
			m.Priority = p.priority
			var err error
			if p.confirm, err = publisher.PublishWithDeferredConfirm("later", "", false, false, m); err != nil {
				t.Error(err)
				return
			}
		}
	})
	defer publishing.Wait()
	defer stop.Store(true)

	type class struct {
		delay    time.Duration
		priority uint8
	}
	latest := map[class]int{}
	consume := func() {
		must(t, consumer.Qos(200, 0, false))
		deliveries := consumer.consume("ranked")
		go func() {
			for d := range deliveries {
				n, _ := strconv.Atoi(strings.TrimSpace(string(d.Body)))
				mu.Lock()
				p := trips[n]
				switch c := (class{p.delay, p.priority}); {
				case time.Since(p.sent) < p.delay:
					t.Errorf("message %d came after %v of %v", n, time.Since(p.sent), p.delay)
				case p.deliveries > 0 && !d.Redelivered:
					t.Errorf("message %d came again without a flag", n)
				case p.deliveries == 0 && n < latest[c]:
					t.Errorf("message %d came after %d, which has the same delay and priority", n, latest[c])
				default:
					latest[c] = max(latest[c], n)
				}
				p.deliveries++
				mu.Unlock()
				_ = d.Ack(false) // It fails once the test has ended.
			}
		}()
	}

	for round := range 4 {
		time.Sleep(*orderingDelay / 3)
		if round == 2 { // The queue has a deep backlog by now.
			consume()
		}
		if leader := h.named(h.placement(t, queues[round%2]).Leader); leader != home {
			leader.Kill()
			time.Sleep(2 * time.Second)
			must(t, leader.Start())
		}
	}
	for _, name := range h.placement(t, queues[0]).Voters {
		if name != home.Name && len(h.gone) < 2 {
			h.drain(t, h.named(name))
		}
	}
	stop.Store(true)
	publishing.Wait()
	stopped, confirmed := time.Now(), 0
	for _, p := range trips {
		if receive(t, p.confirm.Done()); p.confirm.Acked() {
			confirmed++
			eventually(t, "every confirmed message has come", func() bool {
				mu.Lock()
				defer mu.Unlock()
				return p.deliveries > 0
			})
		}
	}
	t.Logf("%d of %d messages were confirmed, and the last came %v after the last was sent", confirmed, len(trips), time.Since(stopped))
	for _, n := range h.Nodes() {
		t.Logf("%s took at most %d MiB", n.Name, n.PeakBytes()>>20)
	}
}
