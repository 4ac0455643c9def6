package queue

// With WorkRules.KeyPrefetch above 1, a consumer that is given a key's message also gets the next few that are parked.
// Together they are a run, and all of them hold the key. The key is passed on once the consumer has settled the whole run.
//
// A message that comes back from a run waits at the front of its lane, sorted by serial. It is then delivered alone.
// If any of them has earned a pause, the first takes the longest of those, and the others wait behind it.

// KeyPrefetchMax bounds a run. To sort all of it back into the lane takes time with the square of its length.
const KeyPrefetchMax = 1000

// extendRun follows the delivery of a key's only holder to a consumer.
func (q *Queue) extendRun(c *consumer, key tag) {
	k, most := &q.work.keys, q.settings.Work.Rules().KeyPrefetch
	if most <= 1 {
		return
	}
	for held := uint16(1); held < most && c.hasCredit(); held++ {
		i, isBusy := k.table.find(key)
		if next := k.first(i); !isBusy || next == nil || next.wasDelivered() || q.hasExpired(next) {
			return
		}
		k.table.lanes.Edit(i).inRun = held + 1
		m := q.unpark(i)
		m.tag |= holdsKey
		q.countReady(&m, -1)
		q.deliverTo(c, m)
	}
}

// ContinuesRun reports whether the session also holds the message before a delivery in its run.
func (s *Session) ContinuesRun(d *Delivery) bool {
	if !d.HasKey() {
		return false
	}
	previous := s.held.find(d.Number - 1)
	return previous != nil && previous.tag.key() == d.tag.key()
}

// returnToLane takes back a message if it is part of a run, and reports whether it was. pauses says that it has earned a pause.
func (q *Queue) returnToLane(m Message, pauses bool) bool {
	if q.work == nil || m.tag&holdsKey == 0 {
		return false
	}
	t := &q.work.keys.table
	i, isBusy := t.find(m.tag.key())
	if !isBusy || t.lanes.At(i).inRun == 0 {
		return false
	}
	if l := t.lanes.Edit(i); pauses {
		l.pausesAfter = max(l.pausesAfter, m.Attempts)
	}
	m.tag &^= holdsKey
	t.insert(t.block(i), m)
	q.work.keys.noteFirst(&m)
	q.watchExpiry(&m)
	q.releaseKey(m.tag.key())
	return true
}

// releaseKey is for a message that holds its key no longer.
func (q *Queue) releaseKey(key tag) {
	t := &q.work.keys.table
	switch i, isBusy := t.find(key); {
	case !isBusy:
	case t.lanes.At(i).inRun > 1:
		t.lanes.Edit(i).inRun--
	default:
		q.passKey(i)
	}
}

// splitOffRuns returns the listed messages in two parts. The first have come back from runs of which later ones may still be held.
func (t *laneTable) splitOffRuns() (fromRuns, others []Message) {
	for i := range t.blocked {
		l := t.lanes.At(i)
		for m := range t.list(l) {
			if l.inRun > 0 && m.wasDelivered() {
				fromRuns = append(fromRuns, m)
			} else {
				others = append(others, m)
			}
		}
	}
	return fromRuns, others
}
