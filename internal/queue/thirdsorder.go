package queue

import (
	"cmp"
	"slices"

	"github.com/drover-mq/drover/internal/raft/cold"
)

// BeginsAsInThird reports whether the first n Queued messages that Export yields are those that it yielded first in v0.4.0.
// That release did not sort the messages that are out of line by age. read is as for Export.
func (q *Queue) BeginsAsInThird(n int, read func(cold.Piece) []byte) bool {
	readHead := func(address uint64) []byte { return ReadHead(address, read) }
	w := cmp.Or(q.work, new(work))
	fromRuns, listed := w.keys.table.splitOffRuns()
	then := q.deliveredMessages(fromRuns...)
	for _, l := range w.pauses.lines {
		then = slices.AppendSeq(then, l.stored(readHead))
	}
	then = append(then, listed...)
	wasFirst := map[cold.Piece]bool{}
	for _, m := range then[:min(n, len(then))] {
		wasFirst[m.Piece()] = true
	}
	now := q.messagesOutOfLine(readHead)
	return !slices.ContainsFunc(now[:min(n, len(now))], func(m Message) bool { return !wasFirst[m.Piece()] })
}
