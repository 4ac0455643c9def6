package queue

// flagAll follows a recovery from a minority, or a transient queue's crash. The entries
// that were lost may have delivered or dead-lettered any message that is here, so none
// can pass for a first delivery.
func (q *Queue) flagAll() {
	for i := range q.returned {
		q.returned[i].Redelivered = true
	}
	q.fresh.flagAll()
	q.dead.flagAll()
	for _, s := range q.sessions {
		for d := range s.Deliveries(0) {
			d.Redelivered = true
		}
	}
}

// RewoundTerm is the first term after the queue last lost entries in a crash, or zero.
func (q *Queue) RewoundTerm() uint64 { return q.rewoundTerm }
