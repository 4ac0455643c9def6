package controller_test

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/health"
)

func TestANodeThatFlapsIsWarnedOfWhileItIsUp(t *testing.T) {
	r := newRig(t, 1, 7, 3)
	h := r.hosts[6]
	warns := func() bool {
		return slices.ContainsFunc(r.status().Warnings, func(w health.Warning) bool { return w.Code == health.LinksSlow })
	}
	for outage := range 4 {
		h.cut = true
		r.world.RunFor(3 * time.Second)
		h.cut = false
		if r.world.RunFor(3 * time.Second); !nodeIn(r.status(), h.name).Live || warns() != (outage > 0) {
			t.Fatalf("after outage %d the warnings are %v", outage, r.status().Warnings)
		}
	}
	if r.world.RunFor(10 * time.Second); warns() {
		t.Error("the warning stays")
	}
}
