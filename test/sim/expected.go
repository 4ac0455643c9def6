package sim

import (
	"fmt"
	"io"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// CommitsBesideDeletes is Commits with a further, mandatory result for a short queue, which a janitor fills, purges and deletes if it is empty.
// That queue must keep its limit, and each result that is committed must be stored in it or returned.
func CommitsBesideDeletes(seed uint64, w io.Writer) Result {
	return run(seed, w, func(c *cluster) {
		b := c.transactional("bills")
		b.tray = &tray{c: c, accounted: map[string]bool{}}
		noteBills := c.onEntry
		c.onEntry = func(queue string, entry []byte) {
			if noteBills(queue, entry); queue == trayName {
				b.tray.check(entry)
			}
		}
		c.audits = append(c.audits, func() string { return b.tray.unfinished(b) })
		b.tray.declare()
	})
}

const (
	trayName   = "tray"
	trayLength = 6
)

// A tray is that short queue.
type tray struct {
	c *cluster
	// accounted has the results that it has stored, or that have been returned.
	accounted map[string]bool
}

// check precedes each entry. One that follows the seal stores nothing.
func (t *tray) check(entry []byte) {
	if t.c.metadata.Queues.Lookup(meta.Name{VHost: "/", Name: trayName}) == nil || t.c.stateOf(trayName).Sealed() {
		return
	}
	if ready := t.c.stateOf(trayName).Stats().Ready; ready > trayLength {
		t.c.failf("%s holds %d messages, which is past its limit", trayName, ready)
	}
	for _, result := range resultPattern.FindAll(entry, -1) {
		t.accounted[string(result)] = true
	}
}

func (t *tray) returned(m amqp.Message) {
	t.c.counts["results returned"]++
	t.accounted[string(m.Body())] = true
}

func (t *tray) declare() {
	args := amqp.Table{"x-max-length": trayLength, "x-overflow": "reject-publish"}
	t.c.insistThrough(knowsUpgrade, "declare "+trayName, func(ch *broker.Channel, done func(*amqp.Error)) {
		ch.DeclareQueue(broker.QueueDeclare{Name: trayName, Durable: true, Args: args}, func(_ broker.QueueInfo, err *amqp.Error) { done(err) })
	}, func() {
		t.try("bind", func(ch *broker.Channel, done func(int, *amqp.Error)) {
			ch.Bind(broker.Binding{Source: "amq.direct", Destination: trayName, Key: trayName}, func(err *amqp.Error) { done(0, err) })
		}, func(bool) { t.tend() })
	})
}

// tend goes on until the queue has been deleted after the heal.
func (t *tray) tend() {
	t.try("fill and purge", func(ch *broker.Channel, done func(int, *amqp.Error)) {
		for range pick(t.c, 0, trayLength) {
			ch.Publish(amqp.NewMessage("", trayName, nil, []byte("filler")), false, 0)
		}
		ch.PurgeQueue(trayName, done)
	}, func(bool) {
		t.try("delete the empty", func(ch *broker.Channel, done func(int, *amqp.Error)) { ch.DeleteQueue(trayName, false, true, done) }, func(isDeleted bool) {
			if !isDeleted {
				t.tend()
			} else if t.c.counts["deletes beside commits"]++; !t.c.healed {
				t.declare()
			}
		})
	})
}

// try waits a little, and then tries an operation once.
func (t *tray) try(what string, operation func(*broker.Channel, func(int, *amqp.Error)), then func(succeeded bool)) {
	t.c.After(t.c.between(0, pick(t.c, 10*time.Millisecond, time.Second)), func() {
		t.c.connect(nil, func(k *connection) {
			t.c.tell("a client of %s asks to %s %s", k.node.name, what, trayName)
			succeeded := false
			k.onEnd, k.onPublished, k.toleratesDrops, k.toleratesNotFound = func() { then(succeeded) }, func(uint64, bool) {}, true, true
			k.send(func(ch *broker.Channel) {
				operation(ch, func(_ int, err *amqp.Error) {
					if succeeded = k.ok(err); succeeded {
						k.abandon()
					}
				})
			})
		})
	})
}

func (t *tray) unfinished(b *billing) string {
	for _, a := range b.attempts {
		if b.targets[0].arrived[a.result] && !t.accounted[a.result] {
			return fmt.Sprintf("%s was committed, and neither stored in %s nor returned", a.result, trayName)
		}
	}
	if t.c.metadata.Queues.Lookup(meta.Name{VHost: "/", Name: trayName}) != nil && t.c.stateOf(trayName).Inbox().ExpectsResults() {
		return trayName + " still expects results"
	}
	return ""
}
