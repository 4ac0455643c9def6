package broker

import (
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
)

func TestAnUncommittedMessageTakesTheRightToReadAllItsQueues(t *testing.T) {
	long := "b." + strings.Repeat("q", 240)
	for name, c := range map[string]struct {
		queues       []string
		isByName     bool
		refused, who string
	}{
		"a's queue is first": {[]string{"a.tap", "b.results"}, false, "a b", "both"},
		"b's queue is first": {[]string{"b.results", "a.tap"}, false, "a b", "both"},
		"a copy":             {[]string{"a.tap", "b.results"}, true, "a b", "both"},
		"quotes in a name":   {[]string{`a.""\`, "b.\"a.\n"}, false, "a b", "both"},
		"long names":         {[]string{"a.tap", long}, false, "a b both", "all"},
		"one long name":      {[]string{long}, false, "a", "all"},
		"only replies":       {[]string{"amq.gen-1", "amq.gen-2"}, true, "a b both", "all"},
		"a long copy":        {[]string{"a.tap", long}, true, "a b both", "all"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newFourthRig(t)
			for user, read := range map[string]string{"a": `^(amq|a)\.`, "b": `^(amq|b)\.`, "both": `^(amq|a|b)\.`, "all": ".*"} {
				r.apply(meta.PutUser{User: meta.User{Name: user}})
				r.apply(meta.PutPermission{Permission: meta.Permission{User: user, VHost: "/", Read: read}})
			}
			janitor := r.connect(0)
			for _, q := range c.queues {
				if !c.isByName {
					janitor.durable(q, nil)
					janitor.ok(janitor.bind(Binding{Source: "amq.fanout", Destination: q}))
				}
			}
			worker := newOrphanWorker(r, false, 0, "")
			if c.isByName {
				worker.sendWith("", c.queues[0], "payroll", amqp.Properties{Headers: amqp.Table{"CC": []any{c.queues[1]}}})
			} else {
				worker.send("amq.fanout", "", "payroll")
			}
			worker.send("missing", "", "2")
			wantRefusal(t, worker.try(worker.TxCommit), "404 no exchange")
			for user := range strings.FieldsSeq(c.refused) {
				stranger := r.connectAs(1, user)
				wantRefusal(t, refusal(stranger.get(meta.QuarantineQueue, true)), "403 refused for user '"+user+"'")
				stranger.Close(nil)
				r.settle()
			}
			if got := r.connectAs(1, c.who).mustGet(meta.QuarantineQueue, true).Message.Body(); string(got) != "payroll" {
				t.Errorf("%s gets %q", c.who, got)
			}
		})
	}
}
