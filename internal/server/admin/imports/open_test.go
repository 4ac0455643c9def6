package imports_test

import (
	"testing"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin/imports"
	"github.com/drover-mq/drover/test/known"
)

func TestOnlyItsOwnFileOpensAnExchangeThatTheFirstReleaseLeft(t *testing.T) {
	known.Bug(t, "first-binding-opens-an-old-exchange", "is open with [0-9]+ of 1200 bindings")
	r := newRig(t, appQueues+policyList(generalLimit, wideExemption))
	r.leaveAsFirstRelease()
	r.look = func() {}
	for _, p := range r.Definitions(true).Policies { // Interim policies would keep the other file out.
		if imports.IsInterim(p) {
			r.mustDo(meta.DeletePolicy{VHost: "/", Name: p.Name})
		}
	}
	r.mustLoad(boundExchange(1))
	if x := r.exchange("x"); !x.Closed() {
		t.Fatalf("the exchange is open with %d of 1200 bindings", r.picture().bindings["x"])
	}
}
