package interop

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"
)

// The target is as a killed mover leaves it: it has confirmed two messages, which the source still has too.
func TestRepeatsDoNotPushMessagesOutOfAQueueAtItsLimit(t *testing.T) {
	t.Parallel()
	from, to := startLoneDrover(t), startLoneDrover(t)
	old, moved := dial(t, from.urls[0]), dial(t, to.urls[0])
	limits := map[string]table{"length": {"x-max-length": 5}, "bytes": {"x-max-length-bytes": 55_000}}
	large := func(letter string) string { return strings.Repeat(letter, 10_000) }
	for name, limit := range limits {
		old.queue(name, limit)
		moved.queue(name, limit)
		moved.send("", name, large("a"), large("b"), large("c"))
		old.send("", name, large("b"), large("c"), large("d"), large("e"))
	}
	old.queue("exact", table{"x-max-length": 2, "x-max-length-bytes": 2})
	old.send("", "exact", "a", "b")

	a := startMover(t, from, to, "--window", "1").finish(t, 1)
	wantEqual(t, "a queue that just fits", a.of("exact"), queueAccount{Name: "exact", Found: 2, Moved: 2, AtTarget: 2})
	for name := range limits {
		wantEqual(t, "the reason is given", strings.Contains(a.of(name).Error, "would drop its oldest"), true)
		wantEqual(t, "what is left", a.of(name).Left, 2)
	}

	expect := func(name, want string) {
		got := ""
		for range len(want) {
			d := moved.take(name)
			got += string(d.Body[:1])
			must(t, d.Ack(false))
		}
		wantEqual(t, "what "+name+" delivers", got, want)
	}
	m := startMover(t, from, to, "--follow", "--window", "1")
	expect("bytes", "abcbcde")
	expect("length", "abcbcde")
	must(t, m.Process.Signal(os.Interrupt))
	m.finish(t, 0)
}

// limitedBesideAConsumer moves four messages of one byte into a queue that has three ready. Its consumer holds one, and takes no more.
func limitedBesideAConsumer(t *testing.T, from, to side, limit table, wantCode int) (oldest string) {
	old, moved := dial(t, from.urls[0]), dial(t, to.urls[0])
	old.queue("q", limit)
	moved.queue("q", limit)
	moved.send("", "q", "0", "a", "b", "c")
	old.send("", "q", "b", "c", "d", "e")
	must(t, moved.Qos(1, 0, false))
	deliveries, err := moved.Consume("q", "", false, false, false, false, nil)
	must(t, err)
	<-deliveries
	startMover(t, from, to, "--window", "1", fmt.Sprint("--allow-eviction=", !to.drover)).finish(t, wantCode)
	return string(moved.take("q").Body)
}

func TestAQueueWithAConsumerIsNotCalledFullByFiguresThatCountProperties(t *testing.T) {
	t.Parallel()
	wantEqual(t, "the oldest message", limitedBesideAConsumer(t, startLoneDrover(t), startLoneDrover(t), table{"x-max-length-bytes": 7}, 0), "a")
}

func TestRepeatsDoNotPushMessagesOutOfAQueueWhoseConsumerHasStalled(t *testing.T) {
	t.Parallel()
	wantEqual(t, "the oldest message", limitedBesideAConsumer(t, startLoneDrover(t), startLoneDrover(t), table{"x-max-length-bytes": 5}, 1), "a")
}

// The second message does not fit, and the third would.
func TestASmallMessageDoesNotPassALargeOneThatAFullQueueHasRefused(t *testing.T) {
	t.Parallel()
	for _, overflow := range []string{"drop-head", "reject-publish"} {
		from, to := startLoneDrover(t), startLoneDrover(t)
		old, moved := dial(t, from.urls[0]), dial(t, to.urls[0])
		for _, c := range []client{old, moved} {
			c.queue("q", table{"x-max-length-bytes": 10, "x-overflow": overflow})
		}
		moved.send("", "q", "oldest")
		old.send("", "q", "a", "large", "b")
		m := startMover(t, from, to, "--follow")
		eventually(t, "the first has moved", func() bool { state, _ := moved.inspect("q"); return state.Messages > 1 })
		time.Sleep(time.Second)
		moved.expect("q", "oldest", "a", "large", "b")
		must(t, m.Process.Signal(os.Interrupt))
		m.finish(t, 0)
	}
}

// The source allows four attempts, and the target is full for many passes. Then it takes three messages at a time.
func TestAFullTargetDoesNotWearOutTheMessagesThatWaitForIt(t *testing.T) {
	t.Parallel()
	from, to := startCountingDrover(t), startLoneDrover(t)
	from.catchLastAttempts(t)
	old, moved := dial(t, from.urls[0]), dial(t, to.urls[0])
	to.api.do(t, "PUT /api/policies/%2F/small", `{"pattern": "^q$", "definition": {"max-length-bytes": 3}}`, nil)
	for _, c := range []client{old, moved} {
		c.queue("q", table{"x-delivery-limit": 3})
	}
	letters := strings.Split("abcdefghijklmnopqrstuvwxyz", "")
	old.send("", "q", letters...)
	m := startMover(t, from, to, "--follow", riskLast)
	time.Sleep(30 * time.Second)
	moved.expect("q", letters...)
	must(t, m.Process.Signal(os.Interrupt))
	m.finish(t, 0)
}

// Each batch is far over the limit, so most messages are refused many times. None is called a repeat for that.
func TestAConsumerGetsABacklogThroughASmallLimitOnceAndInOrder(t *testing.T) {
	t.Parallel()
	from, to := startLoneDrover(t), startDrover(t)
	s := declareStock(t, from, 1, 100)
	s.fill(t, from, 0, 2000)
	to.api.do(t, "PUT /api/policies/%2F/small", `{"pattern": "^q", "definition": {"max-length-bytes": 1000}}`, nil)
	moved := dial(t, to.urls[0])
	moved.queue(s.queues[0], nil)
	must(t, moved.Qos(5, 0, false))
	deliveries := moved.consume(s.queues[0])
	m := startMover(t, from, to)
	for n := range 2000 {
		d := receive(t, deliveries)
		wantEqual(t, "the mark of a repeat", d.Headers["x-migrate-redelivered"], nil)
		must(t, s.compare(d, s.queues[0], n, true))
		must(t, d.Ack(false))
	}
	m.finish(t, 0)
}
