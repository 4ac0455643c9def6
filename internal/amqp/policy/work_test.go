package policy

import (
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/queue"
)

func TestWorkRulesFromArgumentsAndPolicies(t *testing.T) {
	retry := func(kind queue.RetryType, least, most int64, multiplier uint8) queue.WorkRules {
		return queue.WorkRules{Retry: queue.Retry{Type: kind, MinMillis: least, MaxMillis: most, Multiplier: multiplier}}
	}
	declared := amqp.Table{"x-delayed-retry-type": "all", "x-delayed-retry-min": 5}
	for _, c := range []struct {
		args, policy, operators amqp.Table
		want                    queue.WorkRules
	}{
		{args: amqp.Table{"x-delayed-retry-type": "all"}},
		{args: amqp.Table{"x-delayed-retry-min": 5}},
		{args: declared, want: retry(queue.RetryAll, 5, 5, 0)},
		{args: declared, policy: amqp.Table{retryType: "disabled"}},
		{args: declared, policy: amqp.Table{retryMultiplier: 2}, want: retry(queue.RetryAll, 5, defaultBackOffMillis, 2)},
		{declared, amqp.Table{retryType: "failed", retryMin: 6}, amqp.Table{retryMin: 7, retryMax: 9}, retry(queue.RetryFailed, 7, 9, 0)},
		{policy: amqp.Table{groupRoutingKey: true, crashBlames: "oldest"}, want: queue.WorkRules{KeyIsRoutingKey: true, BlamesOldest: true}},
		{args: amqp.Table{"x-group-header": "h"}, policy: amqp.Table{groupRoutingKey: true}, want: queue.WorkRules{KeyHeader: "h"}},
	} {
		var set *Set
		for i, definition := range []amqp.Table{c.policy, c.operators} {
			if compiled, err := (Policy{Name: "p", Definition: definition, Operator: i == 1}).Compile(); err == nil {
				set = set.With(compiled)
			} else if definition != nil {
				t.Fatal(err)
			}
		}
		if got := set.Resolve(Queue{Args: c.args}, Match{Policy: "p", OperatorPolicy: "p"}).Settings.Work.Rules(); got != c.want {
			t.Errorf("%+v gives %+v", c, got)
		}
	}
}

func TestRefusalsOfWorkArgumentsSayWhy(t *testing.T) {
	for _, c := range []struct {
		active version.Number
		args   amqp.Table
		why    string
	}{
		{version.Third, amqp.Table{"x-group-header": "h", "x-max-priority": 5}, "would pass an older one"},
		{version.Third, amqp.Table{"x-group-header": "h", "x-group-routing-key": true}, "a message has one key"},
		{version.Third, amqp.Table{"x-group-header": ""}, "must not be empty"},
		{version.Third, amqp.Table{"x-group-header": []byte("h")}, "must be a string"},
		{version.Third, amqp.Table{"x-delayed-retry-type": "some"}, "must be one of"},
		{version.Third, amqp.Table{"x-delayed-retry-jitter": 1}, "is not supported"},
	} {
		if err := (Queue{Durable: true, Args: c.args}).Check(c.active); err == nil || !strings.Contains(err.Text, c.why) {
			t.Errorf("%+v gives %v", c, err)
		}
	}
}
