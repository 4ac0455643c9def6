package letters

import (
	"encoding/binary"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/test/lab/cluster"
)

var (
	broker   = flag.String("binary", "", "the broker to run")
	previous = flag.String("previous", "", "the broker of the previous release")
)

// patience bounds every wait.
const patience = 3 * time.Minute

// office has one source, whose letters go to amq.direct with the keys that they were published with.
type office struct {
	testing.TB
	cluster *cluster.Cluster
	channel *amqp.Channel
	sent    int
}

func newOffice(t testing.TB, path string) *office {
	if path == "" {
		t.Skip("needs -binary and -previous")
	}
	o := &office{TB: t}
	c, err := cluster.New(cluster.Config{Nodes: 3, Racks: 3, Procs: 2, Binary: path, RepairAfter: time.Hour, Args: []string{"--memory-limit", "1GiB"}})
	o.must(err)
	t.Cleanup(func() {
		for _, crash := range c.Crashes() {
			t.Error(crash)
		}
		o.must(c.Close())
	})
	o.cluster = c
	o.must(c.Form(t.Context()))
	o.connect()
	return o
}

func (o *office) must(err error) {
	o.Helper()
	if err != nil {
		o.Fatal(err)
	}
}

func (o *office) await(what string, holds func() bool) {
	o.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			o.Fatal("gave up waiting for ", what)
		}
	}
}

func (o *office) running() []*cluster.Node { return o.cluster.Where((*cluster.Node).Running) }

func (o *office) connect() {
	conn, err := amqp.Dial(o.running()[0].AMQPURL())
	o.must(err)
	o.Cleanup(func() { conn.Close() })
	o.channel, err = conn.Channel()
	o.must(err)
	o.must(o.channel.Confirm(false))
}

func (o *office) operate(args ...string) {
	o.await(fmt.Sprint(args), func() bool { return o.cluster.Command(o.Context(), o.running()[0], args...).Run() == nil })
}

func (o *office) declare(name, exchange string, key int, args amqp.Table) {
	_, err := o.channel.QueueDeclare(name, true, false, false, false, args)
	o.must(err)
	o.must(o.channel.QueueBind(name, fmt.Sprint(key), exchange, false, nil))
}

func (o *office) declareSource() {
	o.declare("source", "amq.fanout", 0, amqp.Table{"x-dead-letter-exchange": "amq.direct"})
}

// letAllDie has the source dead-letter all that it has, and all that it gets.
func (o *office) letAllDie() { o.operate("policy", "set", "die", "^source$", `{"max-length":0}`) }

// publish sends numbered messages of 256 bytes, with so many keys in turn.
func (o *office) publish(count, keys int) {
	var unanswered []*amqp.DeferredConfirmation
	for end := o.sent + count; o.sent < end || len(unanswered) > 0; {
		if o.sent == end || len(unanswered) == 4096 {
			if !unanswered[0].Wait() {
				o.Fatal("a publish was refused")
			}
			unanswered = unanswered[1:]
			continue
		}
		body := binary.BigEndian.AppendUint64(make([]byte, 0, 256), uint64(o.sent))[:256]
		answer, err := o.channel.PublishWithDeferredConfirm("amq.fanout", fmt.Sprint(o.sent%keys), false, false, amqp.Publishing{Body: body})
		o.must(err)
		unanswered, o.sent = append(unanswered, answer), o.sent+1
	}
}

func (o *office) length(name string) int {
	q, err := o.channel.QueueDeclarePassive(name, true, false, false, false, nil)
	o.must(err)
	return q.Messages
}

// expect consumes a queue, which must give every stepth message from first on, unflagged, and no other.
func (o *office) expect(name string, first, step int) {
	deliveries, err := o.channel.Consume(name, name, true, false, false, false, nil)
	o.must(err)
	timeout := time.After(patience)
	for want := first; want < o.sent; want += step {
		select {
		case d := <-deliveries:
			if len(d.Body) != 256 || binary.BigEndian.Uint64(d.Body) != uint64(want) || d.Redelivered {
				o.Fatalf("%s gave %.8x in place of %x, flagged: %v", name, d.Body, want, d.Redelivered)
			}
		case <-timeout:
			o.Fatalf("%s lacks message %d", name, want)
		}
	}
	o.must(o.channel.Cancel(name, false))
	if d, ok := <-deliveries; ok {
		o.Fatalf("%s also gave %.8x", name, d.Body)
	}
}

// measure reports how long it takes from begin until each target has so many letters.
func (o *office) measure(b *testing.B, targets, each int, begin func()) {
	began, before := time.Now(), o.cluster.Usage()
	begin()
	for i := range targets {
		o.await("the letters", func() bool { return o.length(fmt.Sprint("t", i)) >= each })
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(time.Since(began).Seconds(), "s")
	b.ReportMetric((o.cluster.Usage().CPU - before.CPU).Seconds(), "CPU-s")
	var peak int64
	for _, n := range o.running() {
		peak = max(peak, n.PeakRSSBytes())
	}
	b.ReportMetric(float64(peak>>20), "peak-MiB")
}

// BenchmarkBacklog has a backlog die at once.
func BenchmarkBacklog(b *testing.B) {
	for _, c := range []struct {
		name                   string
		letters, targets, keys int
	}{{"one", 200_000, 1, 1}, {"spread", 50_000, 1000, 1000}, {"fanout", 100, 1000, 1}} {
		b.Run(c.name, func(b *testing.B) {
			o := newOffice(b, *broker)
			o.declareSource()
			for i := range c.targets {
				o.declare(fmt.Sprint("t", i), "amq.direct", i%c.keys, nil)
			}
			o.publish(c.letters, c.keys)
			o.measure(b, c.targets, c.letters/c.keys, o.letAllDie)
			for i := range c.targets {
				o.expect(fmt.Sprint("t", i), i%c.keys, c.keys)
			}
		})
	}
}

// BenchmarkDeadTarget has every other letter wait for a target whose only node is dead, and times its return.
func BenchmarkDeadTarget(b *testing.B) {
	const each = 1_000_000
	o := newOffice(b, *broker)
	o.declareSource()
	o.declare("t0", "amq.direct", 0, nil)
	o.declare("t1", "amq.direct", 1, amqp.Table{"x-quorum-initial-group-size": 1})
	o.letAllDie()
	inventory, err := o.cluster.Inventory(b.Context(), o.running()[0], o.running())
	o.must(err)
	var victim *cluster.Node
	for _, q := range inventory.Queues {
		if q.Name == "t1" {
			victim = o.cluster.Where(func(n *cluster.Node) bool { return slices.Contains(q.Desired, n.Name) })[0]
		}
	}
	victim.Kill()
	o.connect()
	o.publish(2*each, 2)
	b.ReportMetric(float64(o.length("t0")), "passed-meanwhile")
	o.measure(b, 2, each, func() { o.must(victim.Start()) })
	o.expect("t0", 0, 2)
	o.expect("t1", 1, 2)
}

// Nodes are killed and swapped while letters are on their way, so each release carries on from the other's plans.
func TestLettersPassBetweenReleases(t *testing.T) {
	o := newOffice(t, *previous)
	o.declareSource()
	o.declare("sound", "amq.direct", 0, nil)
	o.declare("narrow", "amq.direct", 0, amqp.Table{"x-overflow": "reject-publish"})
	o.letAllDie()
	for _, path := range []string{*broker, *previous, *broker, *previous, *broker} {
		for _, n := range o.cluster.Nodes() {
			o.operate("policy", "set", "narrow", "^narrow$", fmt.Sprintf(`{"max-length":%d}`, o.sent+19_700))
			o.publish(20_000, 1)
			n.Kill()
			o.cluster.Binary = path
			o.must(n.Start())
			o.await(n.Name, func() bool { return n.API().Ready(t.Context()) == nil })
			o.connect()
		}
	}
	o.operate("upgrade", "finalize")
	o.publish(20_000, 1)
	o.expect("sound", 0, 1)
	o.expect("narrow", 0, 1)
}
