package queue

import (
	"slices"
	"testing"
)

// The source was told that the queue is full, and so sends the same letter in each round.
func TestALetterThatWasRefusedAndThenStoredAfterAGapComesAgainFlagged(t *testing.T) {
	q := newPagedQueue(t)
	q.isFourth = true
	forward := func(round uint64) {
		q.command(Command{Verb: Forward, Data: []byte("letter"), Stamp: &Stamp{Source: 9, Round: Round{1, round}, Number: 1}}, 1)
	}
	q.apply(0, Op{Kind: Gap, First: 1})
	forward(1)
	q.apply(0, Op{Kind: Rewind, First: 2})
	forward(2)
	forward(3) // This is the next letter.

	var flags []bool
	for _, m := range q.messages() {
		flags = append(flags, m.Redelivered)
	}
	if !slices.Equal(flags, []bool{true, true, false}) {
		t.Fatalf("the flags are %v", flags)
	}
}
