package queuehost

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/loop/virtual"
)

func TestAMarkVouchesOnlyForTimeThatHasCertainlyPassed(t *testing.T) {
	const reached, passed = time.Hour, time.Minute
	for name, c := range map[string]struct {
		then, now Uptime
		wallSet   time.Duration
		want      time.Duration
	}{
		"a restart":                           {Uptime{Boot: 1}, Uptime{Boot: 1}, 0, passed},
		"a restart, with the wall clock set":  {Uptime{Boot: 1}, Uptime{Boot: 1}, -passed / 2, passed},
		"a reboot, and a wall clock ahead":    {Uptime{Boot: 1}, Uptime{2, -passed / 2}, time.Hour, passed / 2},
		"a reboot, and a wall clock set back": {Uptime{Boot: 1}, Uptime{Boot: 2}, -time.Hour, passed},
		"an uptime that started again, low":   {Uptime{1, time.Hour}, Uptime{Boot: 2}, 0, 0},
		"an uptime that started again, high":  {Uptime{Boot: 1}, Uptime{2, time.Hour}, 0, passed},
		"no uptime":                           {Uptime{}, Uptime{}, 0, 0},
	} {
		world := virtual.NewWorld(1)
		l := world.NewLoop()
		sender := &Host{loop: l, options: Options{Uptime: Uptime{7, 24 * time.Hour}}}
		h := &Host{loop: l, options: Options{Uptime: c.then}}
		stored := h.AdoptMark(sender.markAt(reached.Milliseconds()))
		world.RunFor(passed)
		h.options.Uptime, l.WallOffset = c.now, c.wallSet

		restarted := clock{site: &site{host: h}, offset: -l.Now()}
		restarted.resume(stored)
		if behind := (reached + c.want).Milliseconds() - restarted.nowMillis(); behind < 0 || behind > 1 {
			t.Errorf("%s: the clock is %d ms behind", name, behind)
		}
	}
}
