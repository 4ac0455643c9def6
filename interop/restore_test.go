package interop

import (
	"os/exec"
	"testing"
)

// exits runs a command against the broker, and requires its exit code.
func (s side) exits(t *testing.T, want int, args ...string) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), binary, append(args, "--url", string(s.api))...)
	if out, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != want {
		t.Fatalf("drover %v exited with %d, and not %d:\n%s", args, cmd.ProcessState.ExitCode(), want, out)
	}
}

func TestARestoreFailsUntilAPolicyThatAClientsQueueKeptOutIsBack(t *testing.T) {
	for path, body := range map[string]string{
		"PUT /api/policies/%2F/cap": `{"pattern": "", "definition": {"max-length": 1000}}`,
		"PUT /api/vhosts/%2F":       `{"default_delivery_limit": 7}`,
	} {
		from, to, place := startLoneDrover(t), startLoneDrover(t), t.TempDir()
		from.api.do(t, path, body, nil)
		old, live := dial(t, from.urls[0]), dial(t, to.urls[0])
		old.queue("q", nil)
		old.send("", "q", "m")
		from.exits(t, 0, "backup", place)
		must(t, errorOf(live.QueueDeclare("", false, false, true, false, nil)))
		if path == "PUT /api/vhosts/%2F" { // An exclusive queue alone does not keep a vhost's settings out.
			live.queue("early", nil)
		}
		to.exits(t, 3, "restore", place, "--dry-run")
		to.exits(t, 3, "restore", place)
		to.exits(t, 3, "restore", place)
		to.exits(t, 0, "restore", place, "--vhost", "/", "--overwrite-definitions")
		to.exits(t, 0, "restore", place)
		live.expect("q", "m")
	}
}
