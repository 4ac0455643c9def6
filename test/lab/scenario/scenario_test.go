package scenario

import (
	"path/filepath"
	"testing"
	"time"
)

const smoke = "../../../scenarios/smoke.yaml"

func TestEveryScenarioReads(t *testing.T) {
	paths, _ := filepath.Glob(filepath.Join(filepath.Dir(smoke), "*.yaml"))
	for _, path := range append(paths, smoke) {
		if _, err := Read(path, nil); err != nil {
			t.Error(err)
		}
	}
}

func TestSettings(t *testing.T) {
	s, err := Read(smoke, []string{"rate=7", "backlog.bytes=1GiB", "events.1.after=3s", "faults.sync_delay_ms=5", "size=100"})
	if err != nil {
		t.Fatal(err)
	}
	if s.Load.Rate != 7 || s.Load.Backlog.Bytes != 1<<30 || s.Load.Backlog.Queues != 10 || s.Load.Size != 100 ||
		s.Events[1].After != 3*time.Second || !s.NeedsFaultBinary() {
		t.Errorf("%+v", s)
	}
	for _, mistake := range []string{"rat=7", "rate", "events.9.do=kill", "events.0.do=maim", "size=1KiBB", "queues=0"} {
		if _, err := Read(smoke, []string{mistake}); err == nil {
			t.Errorf("%s was accepted", mistake)
		}
	}
}
