package meta

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
)

// BenchmarkLongestTurns reports what the loop does in one piece when a vhost has 250,000 queues,
// an exact policy for each, and as many bindings to one queue as it may have.
func BenchmarkLongestTurns(b *testing.B) {
	const queues = 250_000
	for b.Loop() {
		f := newFixture(b, 3)
		for i := range queues {
			f.declare(fmt.Sprint("q", i), 1, 2, 3)
			f.ok(policyOf(fmt.Sprint("p", i), fmt.Sprintf("^q%d$", i)))
		}
		for i := range bindingsPerDestinationMax {
			f.ok(Bind{Binding: Binding{VHost: "/", Source: "amq.direct", Destination: "q0", Key: fmt.Sprint("device", i)}})
		}
		measure := func(unit string, work func()) {
			began := time.Now()
			work()
			b.ReportMetric(time.Since(began).Seconds()*1e3, unit)
		}
		var w *Sweep
		measure("put-policy-ms", func() { f.ok(policyOf("all", "")) })
		measure("begin-sweep-ms", func() { w = f.SweepVHost("/") })
		found := w.Next(f.VHosts.Policies("/"), 150, queues*1000)
		measure("apply-150-ms", func() { f.ok(ApplyPolicies{"/", found}) })
		measure("freeze-ms", func() { f.Freeze() })
		measure("delete-bound-queue-ms", func() { f.ok(DeleteQueue{Group: ident.MetaGroup + 1}) })
	}
}
