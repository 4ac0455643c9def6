package core

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/queue/session"
	"github.com/drover-mq/drover/test/known"
)

func TestAConsumerOfLargeMessagesKeepsUpWithTheirPublishers(t *testing.T) {
	raceLargeMessages(t, 0)
}

func TestAConsumerOfLargeMessagesKeepsUpWithPublishersOnAnotherNode(t *testing.T) {
	known.Bug(t, "large-publishes-outrun-consumers", "the consumer had [0-9]+ of")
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

func TestADrillsNodeBlocksNoPublisherOfTheTrueCluster(t *testing.T) {
	known.Bug(t, "drills-node-blocks-the-true-cluster", `the true cluster blocks its publisher: "\w`)
	r := newRig(t, 1, 3)
	r.declare(r.nodes[0], "q")
	f := &fork{rig: r, restored: slices.Clone(r.nodes)}
	startBackups := backUp(f.restored...)
	f.reboot(3)
	r.crash(r.nodes...)
	putBack := backUp(f.restored...)

	startBackups()
	r.start(f.restored...)
	r.converge(f.restored[0])
	member := r.add(nil)
	r.await("a node joins the drill", member.Joined)
	f.pause()
	r.crash(r.nodes...)

	putBack()
	r.start(f.restored...)
	r.converge(f.restored[0])
	if !r.sendThrough(f.restored[0], "q").confirmed {
		t.Fatal("nothing is confirmed even before the drill's node starts")
	}
	r.start(member)
	r.RunFor(time.Minute)
	if m := r.sendThrough(f.restored[0], "q"); !m.confirmed {
		t.Errorf("the true cluster blocks its publisher: %q", m.blocked)
	}
}
