package abuse

import (
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

// TestFindings plays every finding at a quarter of its size. It requires all that does not
// depend on the machine's speed. `drover-lab abuse` plays them in full, and times the bystander.
func TestFindings(t *testing.T) { playAll(t, Config{}, Findings) }

// TestFindingsOverTLSDuringDrains plays those that attack a port, or leave a drain the most to do.
func TestFindingsOverTLSDuringDrains(t *testing.T) {
	chosen := []string{
		"broadcast-many", "broadcast-expires", "unfinished-messages", "deaf-consumers", "http-headers", "idle-sockets", "guessing-crowd", "hasty-guessers",
		"client-handshakes", "clinging-clients", "every-priority", "delays-due-together", "delayed-cycle",
	}
	acts := slices.DeleteFunc(slices.Clone(Findings), func(a Act) bool { return !slices.Contains(chosen, a.Name) })
	if len(acts) != len(chosen) {
		t.Fatalf("not all of %v are acts", chosen)
	}
	playAll(t, Config{TLS: true, Drain: true}, acts)
}

func playAll(t *testing.T, config Config, acts []Act) {
	if testing.Short() {
		t.Skip("it starts a real cluster")
	}
	binary := filepath.Join(t.TempDir(), "drover")
	if out, err := exec.Command("go", "build", "-o", binary, "../../../cmd/drover").CombinedOutput(); err != nil {
		t.Fatalf("building the broker: %v\n%s", err, out)
	}
	config.Binary, config.MemoryBytes, config.Duration, config.Procs = binary, fullSizeBytes/4, time.Second, 2
	stage, err := NewStage(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	defer stage.Close()
	for _, act := range acts {
		t.Run(act.Name, func(t *testing.T) {
			v, err := stage.Play(t.Context(), act)
			if err != nil || len(v.Broken) > 0 {
				t.Errorf("%v\n%v", err, v)
			}
			t.Log(v)
		})
	}
}
