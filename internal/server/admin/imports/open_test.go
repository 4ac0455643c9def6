package imports_test

import (
	"testing"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/server/admin/imports"
	"github.com/drover-mq/drover/test/known"
)

// The queue may be full. Before the import it gets no more messages, and after it there is room for them.
func TestAQueueGetsItsHigherLimitBeforeItsNewBinding(t *testing.T) {
	known.Bug(t, "import-binds-before-it-raises-a-limit", "is bound under its old limit")
	limit := func(length string) string { return policyList(forQueues("dead", "^dead", 0, `'max-length': `+length)) }
	r := newRig(t, appQueues+limit("100"))
	r.look = func() {
		if r.picture().bindings["amq.fanout"] > 0 && r.settings("dead").MaxLength == queue.LimitOf(100) {
			t.Fatal("the queue is bound under its old limit")
		}
	}
	r.mustLoad(`'bindings': [{'source': 'amq.fanout', 'destination': 'dead', 'destination_type': 'queue'}], ` + limit("1000000"))
}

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
