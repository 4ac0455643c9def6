package deadletter

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
)

// outbox is a plan, and what a queue would have stored of it.
type outbox struct {
	*plan
	stored []byte
}

func (o *outbox) commit() {
	keptBytes, record := o.amend(len(o.stored))
	o.stored = append(o.stored[:keptBytes], record...)
}

// route has a window of letters wait, each for the target that is chosen.
func (o *outbox) route(choose func() int) {
	for range 1024 {
		o.cursor(Target{Name: "target", Group: ident.Group(choose())}).owed.put(o.next, true)
		o.next++
	}
	o.commit()
}

func TestThePlanOfAMillionLettersIsSmallAndReadsBack(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for targets, bytesMax := range map[int]int{1: 2 << 10, 2: 512 << 10, 100: 5 << 20} {
		t.Run(fmt.Sprint(targets), func(t *testing.T) {
			o := outbox{plan: newPlan()}
			o.next = 1<<32 - 500_000
			for range 1000 {
				o.route(func() int { return random.IntN(targets) })
				owed := &o.cursors[random.IntN(len(o.cursors))].owed
				owed.put(owed.first(), false)
			}
			if o.commit(); len(o.stored) > bytesMax {
				t.Errorf("it takes %d bytes", len(o.stored))
			}
			read := newPlan()
			for r := wire.NewReader(o.stored); r.Len() > 0 && r.Err() == nil; {
				read.readRecord(r)
			}
			for _, c := range o.cursors {
				if read.next != o.next || !read.cursor(c.Target).owed.Equals(&c.owed.Bitmap) {
					t.Fatalf("group %d is owed other letters", c.Group)
				}
			}
		})
	}
}

// The changes alone would not double its size, so it would stay full for ever.
func TestAFullPlanHasRoomAgainOnceSomeLettersHaveLeft(t *testing.T) {
	o := outbox{plan: newPlan()}
	owed := &o.cursor(Target{Group: 1}).owed
	for range planBytesMax / 2 {
		owed.put(o.next, true)
		o.next += 20
	}
	if o.commit(); o.wholeBytes < planBytesMax {
		t.Fatalf("it takes only %d bytes", o.wholeBytes)
	}
	for position := uint64(0); position < o.next/7; position += 20 {
		owed.put(position, false)
	}
	if o.commit(); o.wholeBytes >= planBytesMax {
		t.Errorf("it still takes %d bytes", o.wholeBytes)
	}
}

func TestALetterThatWaitsForOneOfVeryManyTargetsFillsNoPlan(t *testing.T) {
	o := outbox{plan: newPlan()}
	var targets []Target
	for i := range 60_000 {
		targets = append(targets, Target{Name: fmt.Sprintf("%060d", i), Group: ident.Group(1<<40 + i)})
	}
	for ; o.next < 3; o.next++ {
		o.noteRoute(targets)
		o.cursor(targets[0]).owed.put(o.next, true)
		for _, to := range targets[1:] {
			o.hadBy(to.Name).put(o.next, true)
			o.cursor(to).owed.put(o.next+1, true)
		}
		o.commit()
	}
	if o.wholeBytes < planBytesMax || o.isFull() {
		t.Errorf("it takes %d bytes, and is full: %t", o.wholeBytes, o.isFull())
	}
}
