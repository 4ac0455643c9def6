package interop

import (
	"os"
	"strings"
	"testing"

	"github.com/drover-mq/drover/test/known"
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
	expect("bytes", "abcbc") // A limit on bytes is not guarded while somebody consumes, as the test of that open bug shows.
	m := startMover(t, from, to, "--follow", "--window", "1")
	expect("bytes", "de")
	expect("length", "abcbcde")
	must(t, m.Process.Signal(os.Interrupt))
	m.finish(t, 0)
}

// limitedBesideAConsumer moves four messages of one byte into a queue that has three ready. Its consumer holds one, and takes no more.
func limitedBesideAConsumer(t *testing.T, limit table, wantCode int) (oldest string) {
	from, to := startLoneDrover(t), startLoneDrover(t)
	old, moved := dial(t, from.urls[0]), dial(t, to.urls[0])
	old.queue("q", limit)
	moved.queue("q", limit)
	moved.send("", "q", "0", "a", "b", "c")
	old.send("", "q", "b", "c", "d", "e")
	must(t, moved.Qos(1, 0, false))
	deliveries, err := moved.Consume("q", "", false, false, false, false, nil)
	must(t, err)
	<-deliveries
	m := startMover(t, from, to, "--window", "1")
	if <-m.exited; wantCode >= 0 {
		m.finish(t, wantCode)
	}
	return string(moved.take("q").Body)
}

func TestAQueueWithAConsumerIsNotCalledFullByFiguresThatCountProperties(t *testing.T) {
	t.Parallel()
	wantEqual(t, "the oldest message", limitedBesideAConsumer(t, table{"x-max-length-bytes": 7}, 0), "a")
}

func TestRepeatsDoNotPushMessagesOutOfAQueueWhoseConsumerHasStalled(t *testing.T) {
	known.Bug(t, "migrate-repeats-evict-beside-a-consumer", "the oldest message is")
	if got := limitedBesideAConsumer(t, table{"x-max-length-bytes": 5}, -1); got != "a" {
		t.Errorf("the oldest message is %s", got)
	}
}
