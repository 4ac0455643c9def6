package rabbit

import (
	"slices"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
)

const (
	plainOverflow = `'queues': [{'name': 'overflow', 'durable': true}], `
	plainOrders   = `'queues': [{'name': 'orders', 'durable': true}]`
)

func retryPolicy(name, pattern string, priority int, ttl string) string {
	return policyItem(name, pattern, "queues", priority, `'dead-letter-exchange': 'far', 'message-ttl': `+ttl)
}

var feedsOverflow = policyItem("feed", "^work", "queues", 0, `'dead-letter-exchange': 'spill'`)

func lacksTTL(moments []moment, queue string) bool {
	return slices.ContainsFunc(moments, func(m moment) bool { return m.has(queue) && m.ofQueue(queue, ttlKey) == nil })
}

func TestARetryQueueIsNeverWithoutItsTTLDuringAnImport(t *testing.T) {
	old := plainOverflow + policyList(retryPolicy("p", "^overflow", 0, "500"))
	for name, scene := range map[string]struct{ existing, policies string }{
		"a changed TTL":         {old, retryPolicy("p", "^overflow", 0, "600")},
		"a changed priority":    {old, retryPolicy("p", "^overflow", 1, "500")},
		"another policy":        {old, retryPolicy("q", "^overflow", 1, "500")},
		"a new queue":           {"", retryPolicy("p", "^overflow", 0, "500")},
		"one beside an old one": {plainOrders + ", " + policyList(retryPolicy("p", "^orders", 0, "500")), retryPolicy("p", "^o", 0, "600")},
		"a policy in passing": {
			plainOrders + ", " + policyList(retryPolicy("p", "^orders", 0, "500")),
			policyItem("wide", "^orders|^overflow", "queues", 1, `'dead-letter-exchange': 'far'`) + ", " + retryPolicy("q", "^orders", 2, "500"),
		},
	} {
		moments := momentsOf(t, scene.existing, plainOverflow+spillRoute+", "+policyList(scene.policies, feedsOverflow))
		if lacksTTL(moments, "orders") || name != "a policy in passing" && lacksTTL(moments, "overflow") {
			t.Errorf("%s: a queue is without its TTL for a moment", name)
		}
	}
}

func TestAnExistingQueueGetsNoTTLBeforeItsRoute(t *testing.T) {
	moments := momentsOf(t, plainOrders, plainOverflow+spillRoute+", "+policyList(policyItem("p", "^o", "queues", 0, `'dead-letter-exchange': 'spill', 'message-ttl': 0`)))
	for i, m := range moments {
		if m.ofQueue("orders", ttlKey) != nil && !moments[i-1].has("overflow") {
			t.Errorf("batch %d sets a TTL before its route", i)
		}
	}
}

func TestAnEarlyPolicyThatIsLeftOutLosesItsTTL(t *testing.T) {
	var in importer
	early := meta.Policy{Name: "p", Definition: map[string]any{ttlKey: int64(5), "dead-letter-exchange": "x"}}
	if got := in.noteHalfSet([]meta.Policy{early}, nil); len(got) != 1 || drops(got[0]) || !saves(got[0]) {
		t.Errorf("it is set again as %v", got)
	}
}

func TestAnImportIsNotRefusedForAPolicyThatRedirectsNothing(t *testing.T) {
	existing := strings.Replace(plainOrders, "true", "true, 'arguments': {'x-dead-letter-exchange': 'spill'}", 1)
	for _, definition := range []string{
		`'dead-letter-exchange': 'spill'`, `'dead-letter-exchange': 'other'`, `'overflow': 'reject-publish', 'max-length': 100000`,
		`'dead-letter-strategy': 'at-least-once'`, `'alternate-exchange': 'spare'`,
	} {
		file := newLetterQueue + policyList(policyItem("all", ".*", "all", 0, definition))
		if _, err := Rehearse(sectionsOf(t, existing), sectionsOf(t, file), version.Supported.Newest); err != nil {
			t.Errorf("%s: %v", definition, err)
		}
	}
}

func TestANewRetryQueueHasItsTTLThoughItSharesItsPolicyWithAQueueThatHasNone(t *testing.T) {
	if lacksTTL(momentsOf(t, plainOrders, plainOverflow+spillRoute+", "+policyList(retryPolicy("p", "^o", 0, "500"), feedsOverflow)), "overflow") {
		t.Error("the new queue is without its TTL for a moment")
	}
}
