package broker

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/queue"
)

func TestALetterThatIsMovedBackIsNoRepeat(t *testing.T) {
	r := newRig(t)
	a, args := r.connect(1), deadLetterTo("dead", 0)
	args["x-message-deduplication"] = true
	a.durable("dead", nil)
	a.durable("q", args)
	for range 2 {
		a.sendWith("", "q", "m", amqp.Properties{Headers: amqp.Table{queue.DedupHeader: "7"}})
	}
	r.settle()
	a.Settle(a.mustGet("q", false).Tag, false, Reject)
	r.world.RunFor(time.Second)
	letter := a.mustGet("dead", false)
	if moved, err := call(a, func(done func(bool, *amqp.Error)) { a.MoveBack(letter, done) }); !moved || err != nil {
		t.Fatalf("moved is %v: %v", moved, err)
	}
	a.Close(nil)
	r.settle()
	r.wantQueue("q", "m")
	r.wantQueue("dead")
}

func TestTwoMovesBackDoNotTakeTheSameRoom(t *testing.T) {
	for _, limit := range []string{"x-max-length", "x-max-length-bytes"} {
		r := newRig(t)
		a, b, args := r.connect(0), r.connect(1), deadLetterTo("dead", 0)
		args[limit] = 2
		a.durable("dead", nil)
		a.durable("q", args)
		for range 2 {
			a.sendWith("", "q", "d", amqp.Properties{})
			r.settle()
			a.Settle(a.mustGet("q", false).Tag, false, Reject)
		}
		a.sendWith("", "q", "m", amqp.Properties{})
		r.world.RunFor(time.Second)
		first, second := a.mustGet("dead", false), b.mustGet("dead", false)
		answers := map[bool]int{}
		note := func(moved bool, err *amqp.Error) {
			if answers[moved]++; err != nil {
				t.Error(err)
			}
		}
		a.MoveBack(first, note)
		b.MoveBack(second, note)
		r.world.RunFor(time.Second)
		if answers[true] != 1 || answers[false] != 1 {
			t.Fatalf("%s leaves room for one letter, and the moves answered %v", limit, answers)
		}
		a.Close(nil)
		b.Close(nil)
		r.settle()
		r.wantQueue("q", "m", "d")
	}
}

func TestALetterThatIsMovedBackKeepsItsFlag(t *testing.T) {
	for _, isFlagged := range []bool{false, true} {
		r := newRig(t)
		a := r.connect(1)
		a.durable("dead", nil)
		a.durable("q", deadLetterTo("dead", 0))
		a.send("", "q", "m")
		r.settle()
		a.Settle(a.mustGet("q", false).Tag, false, Reject)
		r.world.RunFor(time.Second)
		if isFlagged { // An earlier move is interrupted while it holds the letter.
			a.Settle(a.mustGet("dead", false).Tag, false, Return)
			r.settle()
		}
		letter := a.mustGet("dead", false)
		if moved, err := call(a, func(done func(bool, *amqp.Error)) { a.MoveBack(letter, done) }); !moved || letter.Redelivered != isFlagged {
			t.Fatalf("moved is %v, and its flag %v: %v", moved, letter.Redelivered, err)
		}
		r.world.RunFor(time.Second)
		if got := a.mustGet("q", false).Redelivered; got != isFlagged {
			t.Errorf("its flag was %v, and is %v", isFlagged, got)
		}
	}
}
