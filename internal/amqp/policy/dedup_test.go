package policy

import (
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/queue"
)

func TestTheArgumentsOfDeduplicationWinOverAPolicy(t *testing.T) {
	definition := amqp.Table{dedup: true, dedupWindow: 5000}
	for want, args := range map[queue.Dedup]amqp.Table{
		{}: {"x-" + dedup: false},
		{WindowMillis: 5000, IDsMax: defaultDedupSize}:     nil,
		{WindowMillis: 9000, IDsMax: 7, ByMessageID: true}: {"x-" + dedupWindow: 9000, "x-" + dedupSize: 7, "x-" + dedupBy: "message-id"},
	} {
		if got := (sources{args: args, policy: definition}).dedup(); got != want {
			t.Errorf("%v gives %+v", args, got)
		}
	}
}

func TestDeduplicationWaitsForTheThirdVersion(t *testing.T) {
	q := Queue{Name: "q", Durable: true, Args: amqp.Table{"x-" + dedup: true}}
	if err := q.Check(version.Second); err == nil || !strings.Contains(err.Text, "is not supported") {
		t.Errorf("the declare gives %v", err)
	}
	p := Policy{Name: "p", Definition: amqp.Table{dedup: true}}
	if _, err := p.CompileUnder(version.Second); err == nil || err.Error() != `policy key "message-deduplication" is not supported` {
		t.Errorf("the policy gives %v", err)
	}
	for key, bad := range (amqp.Table{dedup: "yes", dedupWindow: 0, dedupSize: queue.DedupIDsMax + 1, dedupBy: "body"}) {
		if q.Args = (amqp.Table{"x-" + key: bad}); q.Check(version.Third) == nil {
			t.Errorf("%s may be %v", key, bad)
		}
	}
}
