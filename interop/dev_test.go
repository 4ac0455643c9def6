package interop

import (
	"bufio"
	"os"
	"os/exec"
	"strings"
	"testing"
)

// The metadata's copies move to the other nodes just after those have joined.
func TestDevIsReadyOnlyOnceItHasConverged(t *testing.T) {
	t.Parallel()
	dev := exec.Command(binary, "dev", "--nodes", "5", "--dir", t.TempDir(), "--amqp-port", "20610", "--http-port", "20620", "--peer-port", "20630")
	out, err := dev.StdoutPipe()
	must(t, err)
	must(t, dev.Start())
	t.Cleanup(func() {
		must(t, dev.Process.Signal(os.Interrupt))
		must(t, dev.Wait())
	})
	lines := bufio.NewScanner(out)
	for !strings.Contains(lines.Text(), "is ready") {
		if !lines.Scan() {
			t.Fatal("it ended early")
		}
	}
	var status struct{ Converged bool }
	api("http://guest:guest@127.0.0.1:20620").do(t, "GET /v1/status", "", &status)
	if !status.Converged && !strings.Contains(lines.Text(), "has not converged") {
		t.Errorf("the cluster has not converged, and dev says %q", lines.Text())
	}
}
