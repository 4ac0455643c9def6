package imports_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
)

const fanoutToDead = `'bindings': [{'source': 'amq.fanout', 'destination': 'dead', 'destination_type': 'queue'}], `

func deadLimit(length string) string {
	return policyList(forQueues("dead", "^dead", 0, `'max-length': `+length))
}

func (r *rig) inForce(exchange string) int {
	return len(r.VHosts.BindingsInForce(meta.Name{VHost: "/", Name: exchange}))
}

// The queue may be full. Before the import it gets no more messages, and after it there is room for them.
func TestAQueueGetsItsHigherLimitBeforeItsNewBinding(t *testing.T) {
	t.Parallel()
	r := newRig(t, appQueues+deadLimit("100"))
	r.look = func() {
		if r.inForce("amq.fanout") > 0 && r.settings("dead").MaxLength == queue.LimitOf(100) {
			t.Fatal("the queue is bound under its old limit")
		}
	}
	r.stopBeforeCommit(fanoutToDead + deadLimit("1000000"))
	r.State, r.queueIsDown = r.fork().State, true
	if r.mustLoad(fanoutToDead + deadLimit("1000000")); r.inForce("amq.fanout") > 0 {
		t.Fatal("the queue is bound before it has confirmed its new limit")
	}
	r.queueIsDown = false
	if r.settle(); r.inForce("amq.fanout") != 1 || r.exchange("amq.fanout").Stage != 0 {
		t.Errorf("the exchange ends as %+v", r.exchange("amq.fanout"))
	}
}

func TestAReleaseKeepsANewBindingOnlyWithItsPoliciesOrForAClient(t *testing.T) {
	t.Parallel()
	file := fanoutToDead + deadLimit("1000000")
	for name, c := range map[string]struct {
		then     func(*rig)
		bindings int
	}{
		"stopped":   {func(*rig) {}, 0},
		"committed": {func(r *rig) { r.queueIsDown = true; r.mustLoad(file) }, 1},
		"asked for": {func(r *rig) { r.mustDo(meta.Bind{Binding: r.read(file).Bindings[0]}) }, 1},
	} {
		r := newRig(t, appQueues+deadLimit("100"))
		r.stopBeforeCommit(file)
		c.then(r)
		r.mustDo(meta.ReleaseHold{VHosts: []string{"/"}})
		if r = r.fork(); r.inForce("amq.fanout") != c.bindings || r.picture().bindings["amq.fanout"] != c.bindings || len(r.PausedVHosts()) > 0 {
			t.Errorf("%s: %d of %d bindings are in force", name, r.inForce("amq.fanout"), r.picture().bindings["amq.fanout"])
		}
	}
}

func TestDeadLettersPauseOnlyWhileAQueueHasYetToEvictLess(t *testing.T) {
	t.Parallel()
	for terms, pauses := range map[string]bool{
		"101": true, "100, 'overflow': 'reject-publish'": true, "100, 'dead-letter-exchange': 'amq.fanout'": true,
		"100": false, "99": false, "100, 'message-ttl': 5": false,
	} {
		r := newRig(t, routeEnds, appQueues+deadLimit("100"))
		r.stopBeforeCommit(deadLimit(terms))
		r.State, r.queueIsDown = r.fork().State, true
		before := r.PausedVHosts()
		if r.mustLoad(deadLimit(terms)); !slices.Equal(before, r.PausedVHosts()) || len(before) > 0 != pauses {
			t.Errorf("max-length %s: %v are paused, and then %v", terms, before, r.PausedVHosts())
		}
		if r.mustDo(meta.AdvanceHold{VHost: "/", Step: r.Hold("/").Step}); len(r.PausedVHosts()) > 0 {
			t.Errorf("max-length %s: the pause outlasts the old limit", terms)
		}
	}
}

// A binding must not lead to an exchange that lacks its alternate, nor a new alternate to one that lacks its bindings.
// Each step needs a phase of its own, since nodes learn of two exchanges in any order.
func TestAlternatesAreGivenBeforeTheBindingsAndSwitchedAfterThem(t *testing.T) {
	t.Parallel()
	alternate := func(of, to string) string {
		return policyItem(of, "^"+of+"$", "exchanges", 0, fmt.Sprintf(`'alternate-exchange': '%s'`, to))
	}
	r := newRig(t, appQueues+`'exchanges': [{'name': 'front', 'type': 'direct'}, {'name': 'inner', 'type': 'direct'}], `+policyList(alternate("front", "amq.topic")))
	var steps []uint64
	r.look = func() {
		for i, isDone := range []bool{r.exchange("inner").HasAlternate, r.inForce("front")+r.inForce("amq.fanout") > 0, r.exchange("front").Alternate == "amq.fanout"} {
			if isDone && len(steps) <= i {
				if len(steps) < i || slices.Contains(steps, r.Hold("/").Step) {
					t.Fatalf("change %d comes too soon", i)
				}
				steps = append(steps, r.Hold("/").Step)
			}
		}
	}
	r.mustLoad(`'bindings': [{'source': 'front', 'destination': 'inner', 'destination_type': 'exchange'}, {'source': 'amq.fanout', 'destination': 'dead', 'destination_type': 'queue'}], ` +
		policyList(alternate("front", "amq.fanout"), alternate("inner", "amq.fanout")))
	if len(steps) != 3 {
		t.Errorf("only %d changes were made", len(steps))
	}
}
