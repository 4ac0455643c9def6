package broker

import (
	"fmt"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
)

const allButAudits = `^(?!secret\.)(?!.*\.audit$).*`

func longName(i int) string { return fmt.Sprint(strings.Repeat("x", 245), i) }

func TestCostlyPermissionsAreCheckedOverManyTurns(t *testing.T) {
	const channels, each = 20, 100
	r := newRig(t)
	r.addUser("u", allButAudits)
	first := r.connectAs(1, "u")
	for i := range 2 {
		first.ok(first.exchange(ExchangeDeclare{Name: longName(i), Type: "direct", Durable: true}))
		first.send(longName(i), "", "") // It gets the lease.
	}
	r.settle()
	checked := 0
	var apps []*app
	for range channels {
		apps = append(apps, r.open(first.conn))
	}
	for _, a := range apps {
		for i := range each {
			a.send(longName(i%2), "", "")
		}
		checked += each - len(a.steps.waiting)
	}
	if checked > each {
		t.Errorf("%d messages were checked in one turn", checked)
	}
	r.settle()
	for _, a := range apps {
		if a.failed != nil || len(a.steps.waiting) > 0 || a.publisher.Unanswered() > 0 {
			t.Errorf("%d messages still wait: %v", len(a.steps.waiting), a.failed)
		}
	}
}

func TestTopicPermissionsOfOneMessageAreBounded(t *testing.T) {
	r := newRig(t)
	r.addUser("u", ".*")
	if _, err := r.apply(meta.PutTopicPermission{Permission: meta.TopicPermission{User: "u", VHost: "/", Exchange: "amq.topic", Write: allButAudits + "|y{100}"}}); err != nil {
		t.Fatal(err)
	}
	r.settle()
	var short, long []any
	for i := range 450 {
		short, long = append(short, fmt.Sprint("user.", i)), append(long, longName(i))
	}
	a := r.connectAs(1, "u")
	a.sendWith("amq.topic", "", "", amqp.Properties{Headers: amqp.Table{"CC": short}})
	r.settle()
	a.wantConfirms("+")
	a = r.connectAs(1, "u")
	if err := a.publishing("amq.topic", amqp.Properties{Headers: amqp.Table{"CC": long}}); err == nil || !strings.Contains(err.Text, "routing-steps") {
		t.Error(err)
	}
}

func TestTopicPermissionsHoldOnlyForTopicExchanges(t *testing.T) {
	r := newRig(t)
	r.addUser("u", ".*")
	if _, err := r.apply(meta.PutTopicPermission{Permission: meta.TopicPermission{User: "u", VHost: "/", Exchange: "x", Write: "^mine", Read: "^mine"}}); err != nil {
		t.Fatal(err)
	}
	r.settle()
	a, theirs := r.connectAs(1, "u"), Binding{Source: "x", Destination: "q", Key: "theirs"}
	a.durable("q", nil)
	a.ok(a.exchange(ExchangeDeclare{Name: "x", Type: "direct"}))
	a.ok(a.bind(theirs))
	a.send("x", "theirs", "direct")
	r.settle()
	a.wantConfirms("+")

	// The exchange changes its type under a transaction.
	a.do(a.TxSelect)
	a.send("x", "theirs", "topic")
	admin := r.connect(0)
	admin.ok(admin.deleteExchange("x", false))
	admin.ok(admin.exchange(ExchangeDeclare{Name: "x", Type: "topic"}))
	admin.ok(admin.bind(theirs))
	for _, err := range []*amqp.Error{a.try(a.TxCommit), r.connectAs(1, "u").bind(theirs), r.connectAs(1, "u").unbind(theirs)} {
		if err == nil || err.Code != amqp.AccessRefused {
			t.Errorf("got %v, want a refusal", err)
		}
	}
	r.wantQueue("q", "direct")
}
