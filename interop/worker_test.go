package interop

import (
	"cmp"
	"flag"
	"fmt"
	"testing"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/test/lab/cluster"
)

// work publishes a result for each job and then acks it, without confirms, until its channel ends or done says to stop.
func work(ch *amqp.Channel, prefetch int, done func() (stop bool)) error {
	if err := ch.Qos(prefetch, 0, false); err != nil {
		return err
	}
	jobs, err := ch.Consume("jobs", "", false, false, false, false, nil)
	if err != nil {
		return err
	}
	for job := range jobs {
		if err := cmp.Or(ch.Publish("", "results", false, false, amqp.Publishing{Body: job.Body}), job.Ack(false)); err != nil || done() {
			return err
		}
	}
	return amqp.ErrClosed
}

func TestAWorkerWithoutConfirmsLosesNoJob(t *testing.T) {
	t.Parallel()
	const jobs = 400
	for name, c := range map[string]struct {
		nodes  int
		strike func(t *testing.T, h *herd, home *cluster.Node, blocked <-chan amqp.Blocking)
	}{
		"a kill":  {3, func(_ *testing.T, h *herd, home *cluster.Node, _ <-chan amqp.Blocking) { h.kill(home) }},
		"a drain": {4, func(t *testing.T, h *herd, home *cluster.Node, _ <-chan amqp.Blocking) { h.drain(t, home) }},
		"a restart beside a full disk": {3, func(t *testing.T, h *herd, home *cluster.Node, blocked <-chan amqp.Blocking) {
			must(t, h.node(2).Inject(cluster.Faults{DiskFull: true}))
			receive(t, blocked)
			home.Terminate(patience)
			must(t, h.node(2).Inject(cluster.Faults{}))
			must(t, home.Start())
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := startCluster(t, c.nodes)
			home, auditor := h.node(0), dial(t, h.node(1).AMQPURL())
			auditor.queue("jobs", nil)
			auditor.queue("results", nil)
			for i := range jobs {
				auditor.send("", "jobs", fmt.Sprint(i))
			}
			worker, ended := dial(t, home.AMQPURL()).another(), make(chan error, 1)
			blocked := worker.conn.NotifyBlocked(make(chan amqp.Blocking, 8))
			go func() {
				ended <- work(worker.Channel, 20, func() bool { time.Sleep(50 * time.Millisecond); return false })
			}()
			results := auditor.consume("results")
			found := map[string]bool{string(receive(t, results).Body): true}
			c.strike(t, h, home, blocked)
			receive(t, ended)

			go work(auditor.another().Channel, 20, func() bool { return false }) //nolint:errcheck // It ends with the test.
			for len(found) < jobs {
				found[string(receive(t, results).Body)] = true
			}
		})
	}
}

var workerBinary = flag.String("worker.binary", "", "the drover that BenchmarkWorker runs, in place of this tree's")

// BenchmarkWorker times a worker without confirms on three nodes, with a backlog of jobs of 100 bytes, until its close is answered.
func BenchmarkWorker(b *testing.B) {
	check := func(err error) {
		if b.Helper(); err != nil {
			b.Fatal(err)
		}
	}
	for _, prefetch := range []int{1, 100} {
		b.Run(fmt.Sprint("prefetch=", prefetch), func(b *testing.B) {
			c, err := cluster.New(cluster.Config{Nodes: 3, Racks: 3, Binary: cmp.Or(*workerBinary, binary)})
			check(err)
			defer c.Close()
			check(c.Form(b.Context()))
			conn, err := amqp.Dial(c.Nodes()[0].AMQPURL())
			check(err)
			ch, err := conn.Channel()
			check(err)
			check(errorOf(ch.QueueDeclare("jobs", true, false, false, false, nil)))
			check(errorOf(ch.QueueDeclare("results", true, false, false, false, nil)))
			for range b.N {
				check(ch.Publish("", "jobs", false, false, amqp.Publishing{Body: make([]byte, 100)}))
			}
			check(errorOf(ch.QueueDeclarePassive("jobs", true, false, false, false, nil)))
			time.Sleep(2 * time.Second) // The backlog goes to its files.
			left := b.N
			b.ResetTimer()
			check(work(ch, prefetch, func() bool { left--; return left == 0 }))
			check(conn.Close())
			b.StopTimer()
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "jobs/s")
		})
	}
}
