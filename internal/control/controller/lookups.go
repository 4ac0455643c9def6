package controller

import "github.com/drover-mq/drover/internal/control/meta"

// So many of a kind take a few milliseconds to answer. A large grant and a page have up to a MiB of bindings each.
const (
	lookupsPerTurn     = 256
	largeGrantsPerTurn = 2
	pagesPerTurn       = 6
	// So many names in one request take as long as a request for one.
	namesPerLookup = 4
)

// lookups spreads the answers to a flood of questions about single queues, or for bindings, over many turns. When many clients connect, or a node
// fails, every node asks about a thousand queues at once. Answered in one turn, those of a large cluster would
// keep the leader from its heartbeats until it was voted out, and its successor would be asked the same.
type lookups struct {
	*term
	perTurn  int
	waiting  []func()
	answered int // in this turn
}

// add calls answer in this turn or a later one.
func (l *lookups) add(answer func()) {
	if l.waiting = append(l.waiting, answer); len(l.waiting) == 1 {
		l.answerPart()
	}
}

func (l *lookups) answerPart() {
	if l.answered == 0 {
		l.loop.Finally(func() { l.answered = 0 })
	}
	for ; len(l.waiting) > 0 && l.answered < l.perTurn; l.answered++ {
		l.waiting[0]()
		l.waiting[0], l.waiting = nil, l.waiting[1:]
	}
	if len(l.waiting) > 0 {
		l.after(partPause, l.answerPart)
	}
}

// lookUp returns the queue that a name means to clients, or nil.
func (a *answerer) lookUp(name meta.Name) *meta.Queue {
	if record := a.state.Queues.Lookup(name); record != nil && !record.Delays() {
		return record
	}
	return nil
}

// lookUpMany answers for the first names, until the reply is large. Unless it may deny that a queue exists, it also stops at a name that has none.
func (a *answerer) lookUpMany(q asked, mayDeny bool) {
	var records []*meta.Queue
	var argumentBytes int64
	for _, name := range q.request.Names {
		record := a.lookUp(meta.Name{VHost: q.request.Name.VHost, Name: name})
		if record == nil && !mayDeny || argumentBytes >= bulkBytesMin {
			break
		}
		if records = append(records, record); record != nil {
			argumentBytes += record.Args.MemoryBytes()
		}
	}
	a.lookups.answered += len(records) / namesPerLookup
	a.answer(q, records)
}
