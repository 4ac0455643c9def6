package core

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/version"
)

// The slow node's peers have the binary of the previous release.
func TestASlowDiskIsNamedAndLeadsNothingInARoll(t *testing.T) {
	older := func(c *Config) {
		c.Versions = version.Range{Oldest: version.OldestServed, Newest: version.OldestServed}
	}
	for _, isUpgraded := range []bool{false, true} {
		r := newRig(t, 1, 4, older)
		slow := r.nodes[3]
		if isUpgraded {
			slow.flags = func(c *Config) { c.Versions = version.Supported }
			r.stop(slow)
			r.start(slow)
		}
		r.newStopwatch(r.nodes[:3])
		led := slow.Leaders()
		slowDisk(r, slow, rhythm{length: 1400 * ms})
		r.RunFor(30 * time.Second)
		if parts := r.sickParts(r.nodes[0]); len(parts) != 1 || parts[slow.name] != "disk" || led == 0 || slow.Leaders() > 0 {
			t.Errorf("upgraded: %t; status names %v, and it leads %d of its %d groups", isUpgraded, parts, slow.Leaders(), led)
		}
	}
}
