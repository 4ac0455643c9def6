package queue

import "testing"

func TestAQueueStaysAbandonedThroughARestartUntilAnOwnerUsesIt(t *testing.T) {
	for _, use := range []Command{{Verb: Inspect, Declares: true}, {Verb: Consume, Consumer: 1}, {Verb: Get, Consumer: 1}} {
		q, index, number := new(Queue), uint64(0), uint64(0)
		apply := func(op Op) {
			index++
			if err := q.Apply(index, EncodeEntry(1, []Op{op})); err != nil {
				t.Fatal(err)
			}
		}
		send := func(c Command) Code {
			number++
			apply(Op{Kind: Batch, Gateway: 1, First: number, Heard: number - 1, Commands: c.Append(nil)})
			if results := q.Session(1).Results; len(results) > 0 {
				return results[0].Code
			}
			return OK
		}
		publish := Command{Verb: Publish, Data: []byte("m"), N: 1}
		apply(Op{Kind: Configure, Revision: 1, Settings: &Settings{DeadLetter: true, MaxLength: LimitOf(0)}})
		send(publish)
		send(Command{Verb: Seal, KeepsLetters: true})

		snapshot, _, _ := q.Freeze().Encode()
		var err error
		if q, err = Restore(snapshot); err != nil {
			t.Fatal(err)
		}
		apply(Op{Kind: Rewind, First: 2})
		if code := send(publish); code != Abandoned {
			t.Errorf("after the restart, a publish had code %d", code)
		}
		send(use)
		if code := send(publish); code != OK {
			t.Errorf("after verb %d, a publish had code %d", use.Verb, code)
		}
	}
}
