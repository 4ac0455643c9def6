package queue

// With WorkRules.KeyPrefetch above 1, a consumer that is given a key's message also gets the next few that are parked.
// Together they are a run, and all of them own the key. The key is passed on once the consumer has settled the whole run.
//
// A message that comes back from a run waits at the front of its lane, sorted by serial. It is then delivered alone.
// If any of them has earned a pause, the first takes the longest of those, and the others wait behind it.

// KeyPrefetchMax bounds a run. To sort all of it back into the lane takes time with the square of its length.
const KeyPrefetchMax = 1000

// ContinuesRun reports whether the session also holds the message before a delivery in its run.
func (s *Session) ContinuesRun(d *Delivery) bool {
	if !d.HasKey() {
		return false
	}
	previous := s.held.find(d.Number - 1)
	return previous != nil && previous.tag.key() == d.tag.key()
}

// extendRun removes the next message of a key whose consumer holds so many, if that may join them.
func (k *keys) extendRun(t ttlClock, key tag, held uint16) (m Message, ok bool) {
	i, isBusy := k.table.find(key)
	if next := k.first(i); !isBusy || next == nil || next.wasDelivered() || t.hasExpired(next) {
		return m, false
	}
	k.table.lanes.Edit(i).inRun = held + 1
	m = k.unpark(t, i)
	m.tag |= ownsKey
	return m, true
}

func (k *keys) hasRun(key tag) bool {
	i, isBusy := k.table.find(key)
	return isBusy && k.table.lanes.At(i).inRun > 0
}

// takeBack parks a message of a run again. pauses says that it has earned a pause. release must follow.
func (k *keys) takeBack(t ttlClock, m Message, pauses bool) {
	i, _ := k.table.find(m.tag.key())
	if l := k.table.lanes.Edit(i); pauses {
		l.pausesAfter = max(l.pausesAfter, m.Attempts)
	}
	m.tag &^= ownsKey
	k.table.insert(k.table.block(i), m)
	k.noteFirst(&m)
	k.watchExpiry(t, &m)
}

// release is for a message that owns its key no longer. If no other does, the key is free, and must be passed.
func (k *keys) release(key tag) (position int, isFree bool) {
	i, isBusy := k.table.find(key)
	if isBusy && k.table.lanes.At(i).inRun > 1 {
		k.table.lanes.Edit(i).inRun--
		return i, false
	}
	return i, isBusy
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
