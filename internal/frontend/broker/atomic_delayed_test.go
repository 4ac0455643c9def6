package broker

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/routing"
)

func TestAJobOrItsDelayedResultOutlastsTheDeleteOfItsExchange(t *testing.T) {
	for scene := range 16 {
		node, isAutoDelete, isRedeclared, goesByUnbind := scene&1, scene&2 != 0, scene&4 != 0, scene&8 != 0
		t.Run(fmt.Sprint(node, isAutoDelete, isRedeclared, goesByUnbind), func(t *testing.T) {
			r := newRig(t)
			a, janitor := newBiller(r, nil, "1"), r.connect(node)
			binding := Binding{Source: "later", Destination: "out"}
			declare := func() {
				janitor.ok(janitor.exchange(ExchangeDeclare{Name: "later", Type: routing.Delayed, AutoDelete: isAutoDelete, Args: amqp.Table{routing.DelayedType: "fanout"}}))
				janitor.ok(janitor.bind(binding))
			}
			declare()
			a.bill()
			a.lastTag++
			a.Publish(amqp.NewMessage("later", "", amqp.Properties{Headers: amqp.Table{routing.DelayHeader: 60_000}}.Encode(), []byte("result")), false, a.lastTag)
			r.settle()
			if goesByUnbind && isAutoDelete {
				janitor.ok(janitor.unbind(binding))
			} else {
				janitor.ok(janitor.deleteExchange("later", false))
			}
			if r.settle(); isRedeclared {
				declare()
			}
			answer := a.beginCommit()()
			a.Close(nil)
			r.world.RunFor(2 * time.Minute)
			if left := len(r.take("in")) + len(r.take("out")) + len(r.takeQuarantined()); left != 1 {
				t.Errorf("the commit says %q, and %d of the job and its result are left", answer, left)
			}
		})
	}
}
