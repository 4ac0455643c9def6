package interop

import (
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	amqp "github.com/rabbitmq/amqp091-go"
)

const hashType = "x-consistent-hash"

// testConsistentHash is a case of TestProtocol. RabbitMQ needs its plugin rabbitmq_consistent_hash_exchange for it.
func testConsistentHash(t *testing.T, a, b client) {
	for name, c := range map[string]struct {
		args table
		make func(id string) amqp.Publishing
	}{
		"key":      {nil, nil},
		"header":   {table{"hash-header": "id"}, func(id string) amqp.Publishing { return amqp.Publishing{Headers: table{"id": id}} }},
		"property": {table{"hash-property": "message_id"}, func(id string) amqp.Publishing { return amqp.Publishing{MessageId: id} }},
	} {
		exchange, light, heavy := "by "+name, "light by "+name, "heavy by "+name
		a.exchange(exchange, hashType, c.args)
		a.bound(light, exchange, "1", nil)
		b.bound(heavy, exchange, "3", nil)
		for i := range 200 {
			id := strconv.Itoa(i / 2)
			key, m := id, amqp.Publishing{}
			if c.make != nil {
				key, m = strconv.Itoa(i), c.make(id)
			}
			m.Body = []byte(id)
			[]client{a, b}[i%2].sendMessage(exchange, key, m)
		}
		queueOf, counts := map[string]string{}, map[string]int{}
		for _, queue := range []string{light, heavy} {
			for id := range a.empty(queue) {
				if other, seen := queueOf[id]; seen && other != queue {
					t.Errorf("%s went to %s and to %s", id, other, queue)
				}
				queueOf[id] = queue
				counts[queue]++
			}
		}
		if counts[light]+counts[heavy] != 200 || counts[light] < 20 || counts[light] > 80 {
			t.Errorf("got %v, want about 50 and 150", counts)
		}
	}
	declaring := func(args table) error {
		return a.another().ExchangeDeclare("bad", hashType, true, false, false, false, args)
	}
	binding := func(key string) error { return a.another().QueueBind("light by key", key, "by key", false, nil) }
	wantRefusal(t, declaring(table{"hash-header": "a", "hash-property": "message_id"}), 406, "hash-header and hash-property are mutually exclusive")
	wantRefusal(t, declaring(table{"hash-property": "colour"}), 406, "Unsupported property: colour")
	wantRefusal(t, binding("heavy"), 406, "The binding key must be an integer")
	wantRefusal(t, binding(""), 406, "The binding key must be an integer")
	wantRefusal(t, binding("0"), 406, "The binding key must be greater than 0")
	wantRefusal(t, a.another().ExchangeDeclare("bad", "x-other", true, false, false, false, nil), 406, "unknown exchange type 'x-other'")
}

// empty yields the bodies that a queue holds, and removes them.
func (c client) empty(queue string) func(yield func(string) bool) {
	return func(yield func(string) bool) {
		info, err := c.inspect(queue)
		must(c.t, err)
		own := c.another()
		defer own.Close()
		deliveries, err := own.Consume(queue, "", true, false, false, false, nil)
		must(c.t, err)
		for range info.Messages {
			if !yield(string(receive(c.t, deliveries).Body)) {
				return
			}
		}
	}
}

// TestAHashExchangeKeepsKeysTogetherThroughFaults has every node publish every key, as fast as it can.
// Some nodes learn the bindings one by one, among others that come and go, and some all at once.
func TestAHashExchangeKeepsKeysTogetherThroughFaults(t *testing.T) {
	t.Parallel()
	const keys, window = 200, 100
	h := startCluster(t, 6)
	nodes, admin := h.Nodes(), dial(t, h.node(5).AMQPURL())
	admin.exchange("shards", hashType, nil)
	var queues []string
	for i, weight := range []string{"1", "2", "1", "3", "1", "1"} {
		queues = append(queues, fmt.Sprint("shard ", i))
		c := dial(t, nodes[i].AMQPURL())
		c.queue(queues[i], table{"x-queue-leader-locator": "client-local"})
		c.bound("passing", "shards", "2", nil)
		must(t, c.QueueBind(queues[i], weight, "shards", false, nil))
		if i < 3 {
			c.send("shards", "", "gets a lease")
		}
		must(t, errorOf(c.QueueDelete("passing", false, false, false)))
	}
	for _, queue := range queues {
		must(t, errorOf(admin.QueuePurge(queue, false)))
	}

	var stop atomic.Bool
	var publishers sync.WaitGroup
	confirmed := make([]atomic.Int64, len(nodes)) // Each publisher stops at its first failure.
	for p, n := range nodes {
		c := dial(t, n.AMQPURL())
		publishers.Go(func() {
			for next := 0; !stop.Load(); {
				var confirms []*amqp.DeferredConfirmation
				for ; len(confirms) < window; next++ {
					confirm, err := c.PublishWithDeferredConfirm("shards", strconv.Itoa(next%keys), false, false, text(fmt.Sprint(p, " ", next)))
					if err != nil {
						return
					}
					confirms = append(confirms, confirm)
				}
				for _, confirm := range confirms {
					if !confirm.Wait() {
						return
					}
					confirmed[p].Add(1)
				}
			}
		})
	}
	defer publishers.Wait()
	defer stop.Store(true)
	awaitTraffic := func() {
		for p, n := range nodes {
			goal := confirmed[p].Load() + 5*keys
			eventually(t, n.Name+" has more confirms", func() bool { return h.gone[n.Name] || confirmed[p].Load() >= goal })
		}
	}
	awaitTraffic()
	h.drain(t, nodes[0])
	awaitTraffic()
	h.kill(nodes[1])
	awaitTraffic()
	stop.Store(true)
	publishers.Wait()

	queueOf, got := map[int]string{}, make([]int64, len(nodes))
	for _, queue := range queues {
		last := map[int]int{}
		for body := range admin.empty(queue) {
			var p, number int
			must(t, errorOf(fmt.Sscan(body, &p, &number)))
			if before, seen := last[p]; seen && number <= before {
				t.Fatalf("%s has message %d of publisher %d after %d", queue, number, p, before)
			}
			if other, seen := queueOf[number%keys]; seen && other != queue {
				t.Fatalf("key %d went to %s and to %s", number%keys, other, queue)
			}
			last[p], queueOf[number%keys] = number, queue
			if int64(number) < confirmed[p].Load() {
				got[p]++
			}
		}
		wantEqual(t, "publishers that reached "+queue, len(last), len(nodes))
	}
	for p := range nodes {
		wantEqual(t, fmt.Sprint("confirmed messages of publisher ", p), got[p], confirmed[p].Load())
	}
	t.Log("confirmed:", got)
}
