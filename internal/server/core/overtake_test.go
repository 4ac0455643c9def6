package core

import (
	"fmt"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/queue/session"
)

// promptReader gives credit for each delivery at once.
type promptReader struct{ *client }

func (p promptReader) Deliver(d session.Delivery) {
	p.client.Deliver(d)
	p.node.loop.Post(d.Passed)
}

func TestAConsumerIsServedWhilePublishersOnItsNodeHaveABacklog(t *testing.T) {
	t.Parallel()
	const messages = 640 // eight windows
	r := newRig(t, 1, 3)
	r.keepBacklogsInTheLog()
	c := r.client(r.nodes[0], r.declare(r.nodes[0], "q"))
	call(r, c.node, func(done func(bool, error)) {
		c.queue.Consume(session.ConsumeOptions{}, promptReader{c}, func(err error) { done(true, err) })
	})
	padding := strings.Repeat("x", 100<<10)
	for i := range messages {
		c.send(fmt.Sprint(i, " ", padding))
	}
	r.must(c.fate(messages))
	if len(c.got) < messages/8 { // Its first credit is for 21.
		t.Errorf("the consumer had %d of %d messages when the last was confirmed", len(c.got), messages)
	}
	r.await("all arrive", func() bool { return len(c.got) == messages })
	for i, body := range c.bodies {
		if body != fmt.Sprint(i, " ", padding) {
			t.Fatalf("message %d is %.10s", i, body)
		}
	}
}

func TestAConsumerOfLargeMessagesKeepsUpWithTheirPublishers(t *testing.T) {
	raceLargeMessages(t, 0)
}

func TestAConsumerOfLargeMessagesKeepsUpWithPublishersOnAnotherNode(t *testing.T) {
	raceLargeMessages(t, 1)
}

func raceLargeMessages(t *testing.T, publishersNode int) {
	const messages = 640
	r := newRig(t, 1, 3)
	r.keepBacklogsInTheLog()
	q := r.declare(r.nodes[0], "q")
	c, p := r.client(r.nodes[0], q), r.client(r.nodes[publishersNode], q)
	call(r, c.node, func(done func(bool, error)) {
		c.queue.Consume(session.ConsumeOptions{}, promptReader{c}, func(err error) { done(true, err) })
	})
	for range messages {
		p.send(strings.Repeat("x", 100<<10))
	}
	if r.must(p.fate(messages)); len(c.got) < messages*3/4 {
		t.Errorf("the consumer had %d of %d messages when the last was confirmed", len(c.got), messages)
	}
}
