package imports_test

import (
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
)

// defaultLimit is a file whose policy keeps what its vhost's default delivery limit sheds.
func defaultLimit(moreTerms string) string {
	return `'vhosts': [{'name': '/', 'default_delivery_limit': 20}], ` +
		policyList(forQueues("keeps", "^app", 0, `'dead-letter-exchange': '', 'dead-letter-routing-key': 'dead'`+moreTerms))
}

func TestADefaultDeliveryLimitComesWithThePoliciesOfItsFile(t *testing.T) {
	t.Parallel()
	if s := judge(t, appQueues+policyList(), defaultLimit("")).settings("app.billing"); s.DeliveryLimit != queue.LimitOf(20) || !s.DeadLetter {
		t.Errorf("the import leaves %+v", s)
	}
	r := newRig(t, appQueues+policyList())
	r.stopBeforeCommit(defaultLimit(""))
	if err := r.declare("app.new"); err != nil || r.settings("app.new").DeliveryLimit.Set {
		t.Errorf("a client's new queue has %+v: %v", r.settings("app.new"), err)
	}
	if r.mustDo(meta.ReleaseHold{VHosts: []string{"/"}}); r.settings("app.billing").DeliveryLimit.Set {
		t.Errorf("a release leaves %+v", r.settings("app.billing"))
	}
}

func TestADefaultDeliveryLimitIsLeftOutWithThePolicyThatKeepsItsMessages(t *testing.T) {
	t.Parallel()
	r := newRig(t, appQueues+policyList())
	skipped, err := r.run(defaultLimit(", '"+refusedKey+"': 'x'"), func() error { return nil })
	if err != nil || r.settings("app.billing").DeliveryLimit.Set || !strings.Contains(strings.Join(skipped, "\n"), "the default delivery limit") {
		t.Errorf("the import skips %q, and leaves %+v: %v", skipped, r.settings("app.billing"), err)
	}
}
