package abuse

import (
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

// TestFindings plays every finding at a quarter of its size. It requires all that does not
// depend on the machine's speed. `drover-lab abuse` plays them in full, and times the bystander.
func TestFindings(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts a real cluster")
	}
	binary := filepath.Join(t.TempDir(), "drover")
	if out, err := exec.Command("go", "build", "-o", binary, "../../../cmd/drover").CombinedOutput(); err != nil {
		t.Fatalf("building the broker: %v\n%s", err, out)
	}
	stage, err := NewStage(t.Context(), Config{Binary: binary, MemoryBytes: fullSizeBytes / 4, Duration: time.Second, Procs: 2})
	if err != nil {
		t.Fatal(err)
	}
	defer stage.Close()
	for _, act := range Findings {
		t.Run(act.Name, func(t *testing.T) {
			v, err := stage.Play(t.Context(), act)
			if err != nil || len(v.Broken) > 0 {
				t.Errorf("%v\n%v", err, v)
			}
			t.Log(v)
		})
	}
}
