package broker

import (
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/test/known"
)

func TestALetterGoesBackRoundALoopAsOftenAsItWentRound(t *testing.T) {
	known.Bug(t, "move-back-goes-round-a-loop-once", "the letter stays")
	r := newRig(t)
	a := r.connect(1)
	a.durable("a", deadLetterTo("b", 0))
	a.durable("b", deadLetterTo("a", 0))
	a.send("", "a", "m")
	for i, step := range "abaBAB" { // It is rejected in a small letter's queue, and moved back from a capital's.
		r.settle()
		letter := a.mustGet(strings.ToLower(string(step)), false)
		if step >= 'a' {
			a.Settle(letter.Tag, false, Reject)
		} else if moved, err := call(a, func(done func(bool, *amqp.Error)) { a.MoveBack(letter, done) }); !moved {
			t.Fatalf("at step %d the letter stays: %v", i, err)
		}
	}
}
