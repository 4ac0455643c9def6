package interop

import (
	"fmt"
	"maps"
	"testing"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/test/known"
)

const alarmBacklog = 20

var kindsOfQueue = map[string]table{"plain": nil, "with priorities": {"x-queue-type": "classic", "x-max-priority": 5}, "with keys": {"x-group-header": "key"}}

// backlogUnderTheAlarm gives each kind of queue a retry loop and a backlog, and restarts their node with too little memory.
func backlogUnderTheAlarm(t *testing.T) client {
	h := startCluster(t, 1)
	n := h.node(0)
	c := dial(t, n.AMQPURL())
	for name, args := range kindsOfQueue {
		forth := table{"x-dead-letter-exchange": "", "x-dead-letter-routing-key": name + " retry"}
		maps.Copy(forth, args)
		c.queue(name, forth)
		c.queue(name+" retry", table{"x-dead-letter-exchange": "", "x-dead-letter-routing-key": name, "x-message-ttl": 10})
		for i := range alarmBacklog {
			c.sendMessage("", name, amqp.Publishing{Headers: table{"key": fmt.Sprint(i % 5)}})
		}
	}
	n.Terminate(patience)
	h.Env = []string{"GOMEMLIMIT=1MiB"}
	must(t, n.Start())
	var probe *amqp.Connection
	eventually(t, "the node takes clients", func() bool {
		var err error
		probe, err = amqp.Dial(n.AMQPURL())
		return err == nil
	})
	notices, publisher := probe.NotifyBlocked(make(chan amqp.Blocking, 1)), client{t: t, conn: probe}.another()
	eventually(t, "publishers are blocked", func() bool {
		must(t, publisher.Publish("amq.fanout", "", false, false, text("m")))
		return len(notices) > 0
	})
	worker := dial(t, n.AMQPURL())
	t.Cleanup(n.Kill) // or a client's close would wait behind its publish
	return worker
}

func TestABacklogIsWorkedOffThroughRejectionsUnderTheMemoryAlarm(t *testing.T) {
	t.Parallel()
	c := backlogUnderTheAlarm(t)
	for name := range kindsOfQueue {
		worker := c.another()
		must(t, worker.Qos(2, 0, false))
		deliveries := worker.consume(name)
		for range alarmBacklog {
			must(t, receive(t, deliveries).Reject(false))
		}
		for range alarmBacklog {
			must(t, receive(t, deliveries).Ack(false))
		}
	}
}

func TestGetsPurgesAndDeletesGoOnUnderTheMemoryAlarm(t *testing.T) {
	t.Parallel()
	c := backlogUnderTheAlarm(t)
	for name := range kindsOfQueue {
		must(t, c.take(name).Ack(false))
		purged, err := c.QueuePurge(name, false)
		must(t, err)
		wantEqual(t, "the messages purged from "+name, purged, alarmBacklog-1)
		must(t, errorOf(c.QueueDelete(name, false, false, false)))
		c.awaitGone(name)
	}
}

func TestAWorkerPublishesItsJobsAgainUnderTheMemoryAlarm(t *testing.T) {
	known.Bug(t, "memory-alarm-stops-workers-that-publish", "the worker has stopped")
	worker := backlogUnderTheAlarm(t).another()
	must(t, worker.Qos(2, 0, false))
	deliveries := worker.consume("plain")
	for done := range alarmBacklog {
		select {
		case d := <-deliveries:
			must(t, worker.Publish("", "plain", false, false, text("again")))
			must(t, d.Ack(false))
		case <-time.After(15 * time.Second):
			t.Fatalf("the worker has stopped after %d jobs", done)
		}
	}
}
