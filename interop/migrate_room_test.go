package interop

import (
	"os"
	"strings"
	"testing"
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

	m := startMover(t, from, to, "--follow", "--window", "1")
	for name := range limits {
		got := ""
		for range len("abcbcde") {
			d := moved.take(name)
			got += string(d.Body[:1])
			must(t, d.Ack(false))
		}
		wantEqual(t, "what "+name+" delivers", got, "abcbcde")
	}
	must(t, m.Process.Signal(os.Interrupt))
	m.finish(t, 0)
}
