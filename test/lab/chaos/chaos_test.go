package chaos

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

// TestShortSet is the part of `make chaos` that every `make test` runs. Add to it; change nothing in it.
func TestShortSet(t *testing.T) {
	if testing.Short() {
		t.Skip("starts real clusters")
	}
	binary := filepath.Join(t.TempDir(), "drover-faults")
	if out, err := exec.Command("go", "build", "-tags", "faults", "-o", binary, "github.com/drover-mq/drover/cmd/drover").CombinedOutput(); err != nil {
		t.Fatalf("building the broker: %v\n%s", err, out)
	}
	for _, c := range []struct {
		seed     uint64
		episodes int
		faults   []string
	}{
		{1, 3, []string{"kill", "restart", "pause", "metadata-leader", "everything"}},
		{2, 3, []string{"partition", "one-way", "link", "rack"}},
		{3, 2, []string{"empty-disk", "old-disk", "corrupt-log", "amnesia"}},
		{4, 2, []string{"full-disk", "stalled-disk", "clock"}},
		{5, 2, []string{"failing-writes", "failing-reads", "rot-everywhere"}},
		{6, 3, []string{"hung-disk", "dead-disk", "slow-syncs", "hung-reads", "hung-system-disk", "stalls", "stutter"}},
		{7, 3, []string{"starved", "full-link", "rotten-inodes", "failing-files", "no-inodes"}},
	} {
		t.Run(fmt.Sprint("seed", c.seed), func(t *testing.T) {
			t.Parallel()
			config := DefaultConfig()
			config.Seed, config.Faults, config.Duration = c.seed, c.faults, time.Duration(c.episodes)*episodeLength
			config.Nodes, config.Queues, config.Rate = 7, 24, 150
			config.Outage = 0 // `make chaos` has the time for those.
			config.Binary, config.Log = binary, t.Output()
			report, kept, err := Run(t.Context(), config)
			if err != nil {
				t.Errorf("%v; see %s", err, kept)
			}
			if report != nil {
				for _, v := range report.Violations {
					t.Error(v)
				}
			}
		})
	}
}
