package interop

import (
	"slices"
	"testing"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/test/lab/cluster"
)

// TestEverydayRequestsWaitForNoDisk makes every sync so slow that a request which waited
// for one would stand out on any machine. It uses queues that have had a first message.
func TestEverydayRequestsWaitForNoDisk(t *testing.T) {
	t.Parallel()
	const syncDelay, replyTo = 400 * time.Millisecond, "amq.rabbitmq.reply-to"
	h := startCluster(t, 5)
	drained, killed := h.node(0), h.node(1)
	a, b := dial(t, h.node(2).AMQPURL()), dial(t, h.node(3).AMQPURL())
	a.queue("replicated", nil)
	must(t, errorOf(b.QueueDeclare("inbox", false, false, true, false, nil)))
	must(t, errorOf(b.QueueDeclare("service", false, false, true, false, nil)))
	requests, err := b.Consume("service", "", true, false, false, false, nil)
	must(t, err)
	replies, err := a.Consume(replyTo, "", true, false, false, false, nil)
	must(t, err)
	everyday := map[string]func(){
		"an RPC": func() {
			a.sendMessage("", "service", amqp.Publishing{ReplyTo: replyTo})
			b.send("", receive(t, requests).ReplyTo, "reply")
			receive(t, replies)
		},
		"a passive declare of a temporary queue":  func() { must(t, errorOf(b.inspect("service"))) },
		"a passive declare of a replicated queue": func() { must(t, errorOf(b.inspect("replicated"))) },
		"a confirm by a temporary queue":          func() { a.send("", "inbox", "m") },
	}
	delaySyncs := func(delay time.Duration) {
		for _, n := range h.Nodes() {
			must(t, n.Inject(cluster.Faults{SyncDelayMillis: delay.Milliseconds()}))
		}
	}
	check := func() {
		for _, request := range everyday {
			request()
		}
		delaySyncs(syncDelay)
		defer delaySyncs(0)
		eventually(t, "a durable confirm waits for the disk", func() bool { return medianOf(1, func() { a.send("", "replicated", "m") }) >= syncDelay })
		for what, request := range everyday {
			if took := medianOf(9, request); took >= syncDelay/2 {
				t.Errorf("%s took %v", what, took)
			}
		}
	}
	h.drain(t, drained)
	check()
	// Until the dead copies are replaced, reads go through the log.
	h.kill(killed)
	h.drain(t, killed)
	check()
}

func medianOf(runs int, request func()) time.Duration {
	var took []time.Duration
	for range runs {
		began := time.Now()
		request()
		took = append(took, time.Since(began))
	}
	slices.Sort(took)
	return took[runs/2]
}

// TestANonDurableQueueOutlastsItsNode is what a Celery worker does when its node dies.
func TestANonDurableQueueOutlastsItsNode(t *testing.T) {
	t.Parallel()
	h := startClusterWith(t, cluster.Config{Nodes: 3, RepairAfter: time.Hour})
	h.command(t, "moves", "pause")
	doomed := h.node(0) // It leads the metadata too.
	there, here := dial(t, doomed.AMQPURL()), dial(t, h.node(1).AMQPURL())
	for name, durable := range map[string]bool{"mailbox": false, "looked for": false, "durable": true} {
		must(t, errorOf(there.QueueDeclare(name, durable, true, false, false, nil)))
		here.send("", name, "old")
	}
	must(t, errorOf(there.QueueDeclare("left alone", false, false, false, false, nil)))
	doomed.Kill()

	must(t, errorOf(here.QueueDeclare("mailbox", false, true, false, false, nil)))
	deliveries := here.consume("mailbox")
	here.send("", "mailbox", "new")
	for _, want := range []string{"old", "new"} {
		wantEqual(t, "the next message", string(receive(t, deliveries).Body), want)
	}
	for _, name := range []string{"looked for", "durable"} {
		must(t, errorOf(here.inspect(name)))
		here.expect(name, "old")
	}

	must(t, doomed.Start())
	must(t, errorOf(here.inspect("left alone")))
	here.send("", "mailbox", "newer")
	wantEqual(t, "the next message", string(receive(t, deliveries).Body), "newer")
}
