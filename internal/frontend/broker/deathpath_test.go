package broker

import (
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
)

func TestALetterGoesBackRoundALoopAsOftenAsItWentRound(t *testing.T) {
	// It is rejected in a small letter's queue, and moved back from a capital's. It ends where it began.
	for _, steps := range []string{"abaBAB", "pababABABA", "oxyzxyZYXzxYXZYX", "abaBAbabABAB"} {
		r := newRig(t)
		a := r.connect(1)
		for _, pair := range []string{"pa", "ab", "ba", "ox", "xy", "yz", "zx"} {
			a.durable(pair[:1], deadLetterTo(pair[1:], 0))
		}
		a.send("", steps[:1], "m")
		for i, step := range steps {
			r.settle()
			letter := a.mustGet(strings.ToLower(string(step)), false)
			if letter.Message.Header().HasField(pathHeader) {
				t.Fatal("a client sees the path")
			}
			if step >= 'a' {
				a.Settle(letter.Tag, false, Reject)
			} else if moved, err := call(a, func(done func(bool, *amqp.Error)) { a.MoveBack(letter, done) }); !moved {
				t.Fatalf("at step %d of %s the letter stays: %v", i, steps, err)
			}
		}
		r.settle()
		if death, _ := a.mustGet(steps[:1], false).lastDeath(); death != nil {
			t.Errorf("after %s it could go back to %v", steps, death["queue"])
		}
	}
}
