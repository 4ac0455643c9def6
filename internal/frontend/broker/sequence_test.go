package broker

import (
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
)

func TestConfirmsFollowTheOrderOfEachQueue(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	for _, name := range []string{"slow", "shared", "next", "apart"} {
		a.durable(name, nil)
	}
	for _, b := range [][2]string{{"first", "slow"}, {"first", "shared"}, {"one", "shared"}} {
		a.ok(a.bind(Binding{Source: "amq.direct", Key: b[0], Destination: b[1]}))
	}
	slow := r.groups[r.record("slow").Group]
	slow.stalled = true

	a.send("", "shared", "before")
	a.send("amq.direct", "first", "to the slow queue too")
	a.send("", "shared", "by name")
	a.send("amq.direct", "one", "by a binding")
	a.sendWith("", "shared", "copied", amqp.Properties{Headers: amqp.Table{"CC": []any{"next"}}})
	a.send("", "next", "behind one that is held")
	a.send("", "apart", "not concerned")
	r.settle()
	a.wantConfirms("+?????+")

	slow.resume()
	r.settle()
	a.wantConfirms("+++++++")
	if last := peek(&a.publisher, "sequence", "last"); last.Len() > 0 {
		t.Errorf("the channel still remembers %v", last)
	}
}
