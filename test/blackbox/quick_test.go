package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
)

// TestQuickScenes is the part of `make blackbox` that every `make test` runs. The scenes
// mostly wait, so all run at once however few cores there are.
func TestQuickScenes(t *testing.T) {
	if testing.Short() || runtime.GOOS != "linux" {
		t.Skip("starts real clusters, on Linux")
	}
	drover := filepath.Join(t.TempDir(), "drover")
	if out, err := exec.Command("go", "build", "-o", drover, "../../cmd/drover").CombinedOutput(); err != nil {
		t.Fatalf("building the broker: %v\n%s", err, out)
	}
	three, five := setting{founders: 3, defaults: true, unloaded: true}, setting{founders: 5, defaults: true, unloaded: true}
	var running sync.WaitGroup
	for _, s := range []scene{
		{"awaited", awaited(false), five},
		{"diverged", diverged, five},
		{"fall-back-beside-the-dead", fallBackBesideTheDead, five},
		{"thaw", thaw, thawSetting},
		{"restarts-3", restarts(twoKilled, allKilled), three},
		{"restarts-5", restarts(powerCutBesideTheDead), five},
	} {
		running.Go(func() { t.Run(s.name, func(t *testing.T) { playAndJudge(t, s, drover) }) })
	}
	running.Wait()
}

func playAndJudge(t *testing.T, s scene, drover string) {
	dir, err := os.MkdirTemp("", "drover-blackbox-") // play removes it unless the scene fails.
	if err != nil {
		t.Fatal(err)
	}
	v, err := play(t.Context(), s, 1, drover, dir)
	if err != nil || len(v.Violations) > 0 {
		t.Errorf("cut short by: %v\nviolations: %.2000v\nlogs are in %s", err, v.Violations, dir)
	}
}
