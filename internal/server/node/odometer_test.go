package node

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk"
	"github.com/drover-mq/drover/internal/base/loop/virtual"
	"github.com/drover-mq/drover/internal/queue/queuehost"
)

func TestAnOdometerCountsOnlyTheTimeThatItsMachineSaw(t *testing.T) {
	dir, l := t.TempDir(), virtual.NewWorld(1).NewLoop()
	runForAnHour := func(boot uint64, sinceBoot, want time.Duration) queuehost.Uptime {
		t.Helper()
		o := openOdometer(disk.OS(dir), boot, func() time.Duration { return sinceBoot })
		uptime := o.uptime(l)
		if got := uptime.AtStart + l.Now(); got != want {
			t.Fatalf("it reads %v, want %v", got, want)
		}
		sinceBoot += time.Hour
		if err := o.save(); err != nil {
			t.Fatal(err)
		}
		return uptime
	}
	first := runForAnHour(1, time.Hour, time.Hour)
	rebooted := runForAnHour(2, time.Minute, 2*time.Hour)
	restarted := runForAnHour(2, 5*time.Hour+time.Minute, 7*time.Hour)
	moved := runForAnHour(3, 1000*time.Hour, 8*time.Hour)
	if err := os.WriteFile(filepath.Join(dir, odometerName), make([]byte, odometerBytes), 0o600); err != nil {
		t.Fatal(err)
	}
	damaged := runForAnHour(3, 1002*time.Hour, 1002*time.Hour)
	if first.Boot == rebooted.Boot || rebooted.Boot != restarted.Boot || moved.Boot == damaged.Boot {
		t.Errorf("the clocks are %v", []queuehost.Uptime{first, rebooted, restarted, moved, damaged})
	}
}
