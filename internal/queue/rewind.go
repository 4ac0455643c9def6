package queue

// flagAll follows a recovery from a minority. The entries that it lost may have
// delivered any message that is here, so none can pass for a first delivery.
func (q *Queue) flagAll() {
	for i := range q.returned {
		q.returned[i].Redelivered = true
	}
	q.fresh.flagAll()
	for _, s := range q.sessions {
		for d := range s.Deliveries(0) {
			d.Redelivered = true
		}
	}
}

// RewoundTerm is the first term after the queue last lost entries in a crash, or zero.
func (q *Queue) RewoundTerm() uint64 { return q.rewoundTerm }
