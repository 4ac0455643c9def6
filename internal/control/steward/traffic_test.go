package steward

import (
	"testing"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
)

func TestAMeterFollowsTrafficSlowlyButTheEndOfGrowthAtOnce(t *testing.T) {
	var m meter
	applied, stats := uint64(1_000_000), queue.Stats{Bytes: 1 << 30}
	run := func(seconds int, entries uint64, growthBytes int64) demand {
		for range seconds {
			applied, stats.Bytes = applied+entries, stats.Bytes+growthBytes
			m.sample(applied, stats)
		}
		return m.demand(stats.Bytes)
	}
	if d := run(2, 500, 1<<20); d.load != meta.UnknownLoad {
		t.Errorf("a new leader reports %+v", d)
	}
	filling := run(1, 500, 1<<20)
	if filling.load != 500 || filling.growthBytes != 10<<20 {
		t.Errorf("a queue that fills reports %+v", filling)
	}
	if d := run(1, 510, 1<<20); d.differs(filling, false) {
		t.Errorf("noise is reported: %+v after %+v", d, filling)
	}
	if d := run(1, 0, 0); d.load < 300 || d.growthBytes != 0 || !d.differs(filling, false) {
		t.Errorf("a second after it stopped it reports %+v", d)
	}
	if d := run(60, 0, 0); d.load != 0 {
		t.Errorf("an idle queue reports %+v", d)
	}
}
