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
