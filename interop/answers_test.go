package interop

import (
	"strings"
	"testing"
)

func TestClosingAUsersConnectionsNamesANodeThatIsDown(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 3)
	paused := h.node(2)
	paused.Pause()
	defer paused.Resume()
	eventually(t, "it shows as down", func() bool {
		out, _ := h.Command(t.Context(), h.node(0), "status").Output()
		return strings.Contains(string(out), "node_down")
	})
	out, err := h.Command(t.Context(), h.node(0), "connection", "close", "--user", "anybody").CombinedOutput()
	if err == nil || !strings.Contains(string(out), paused.Name+" did not answer") {
		t.Errorf("it said %q, and ended with %v", out, err)
	}
}

func TestARevocationNamesTheSilentNodeThatMayStillAdmitItsUser(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 3)
	here := h.metadataLeader(t)
	paused := h.node(0)
	if paused == here {
		paused = h.node(1)
	}
	run := func(args ...string) string {
		out, err := h.Command(t.Context(), here, args...).CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return string(out)
	}
	for _, user := range []string{"ann", "bob"} {
		run("user", "add", user, "--no-password")
	}
	if out := run("user", "delete", "ann"); strings.Contains(out, "Warning") {
		t.Errorf("with all nodes in touch it said %q", out)
	}
	paused.Pause()
	defer paused.Resume()
	if out := run("user", "delete", "bob"); !strings.Contains(out, "about 15 s after they lost touch: "+paused.Name) {
		t.Errorf("it said %q", out)
	}
}
