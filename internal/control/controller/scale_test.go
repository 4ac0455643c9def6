package controller_test

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
)

// BenchmarkLargeCluster forms 1,000 nodes, declares 250,000 queues, retires a
// tenth of the nodes and kills the metadata leader meanwhile. It reports the
// longest that the leader's loop was held by one entry, and by taking over.
func BenchmarkLargeCluster(b *testing.B) {
	for b.Loop() {
		r := newRig(b, 1, 1000, 10)
		r.declare(250_000)
		r.bystander().do(meta.Drain{Selection: meta.Selection{Racks: []string{"r3"}}})
		r.world.RunFor(100 * time.Millisecond)
		r.metaLeader().kill()
		r.until("the drain", time.Minute, func() bool { return r.hosts[3].Vitals().Empty })
		r.world.RunFor(repairAfter)
		r.converge(time.Minute)
		b.ReportMetric(float64(len(r.log)), "entries")
		b.ReportMetric(r.longestApply.Seconds()*1e3, "apply-max-ms")
		b.ReportMetric(r.longestTakeover.Seconds()*1e3, "takeover-ms")
	}
}
