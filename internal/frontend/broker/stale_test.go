package broker

import (
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
)

func TestAnOperatorsDeleteSparesAQueuesSuccessor(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.durable("q", nil)
	old := r.record("q").Group
	for range 2 {
		a.ok(refusal(call(a, func(done func(int, *amqp.Error)) { a.DeleteQueueWithCare("q", old, false, false, done) })))
		a.fill("q", nil, "m")
	}
	r.wantQueue("q", "m", "m")
}
