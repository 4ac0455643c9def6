package interop

import (
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

// salvaged ends the broker's one node, and returns a file with its messages.
func salvaged(t *testing.T, h *herd) string {
	file := filepath.Join(t.TempDir(), "messages")
	h.node(0).Kill()
	if out, err := exec.CommandContext(t.Context(), binary, "inspect", h.node(0).DataDir(), "--salvage", file).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return file
}

func republish(t *testing.T, file string, to side, args ...string) {
	if out, err := exec.CommandContext(t.Context(), binary, append([]string{"republish", file, "--amqp-url", to.urls[0]}, args...)...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}

func TestRepublishGivesNoTTLThatCameAfterTheCopy(t *testing.T) {
	h, to := startCluster(t, 1), startLoneDrover(t)
	old, c := dial(t, h.node(0).AMQPURL()), dial(t, to.urls[0])
	for name, args := range map[string]table{"none": nil, "longer": {"x-message-ttl": 600_000}} {
		old.queue(name, args)
		old.send("", name, "m")
		c.queue(name, table{"x-message-ttl": 1})
	}
	old.send("", "none", "last") // Its entry says that the others are committed.
	old.send("", "longer", "last")
	file := salvaged(t, h)
	republish(t, file, to)
	time.Sleep(time.Second)
	for _, name := range []string{"none", "longer"} {
		wantEqual(t, "its headers", len(c.take(name).Headers), 0)
	}
	c.queue("work", nil)
	c.queue("retry", table{"x-message-ttl": 1, "x-dead-letter-exchange": "", "x-dead-letter-routing-key": "work"})
	republish(t, file, to, "--queue", "retry")
	c.expect("work", "m", "last", "m", "last")
}
