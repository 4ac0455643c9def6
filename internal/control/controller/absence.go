package controller

// noteAbsences marks the nodes that lose their seat among the metadata's voters, and reports whether that has changed.
// Nothing that holds back the repair of queues keeps a seat: see journal/metadata-seats.md. Only a dispute does,
// since a second history must not make good the voters that it loses.
func (r *roster) noteAbsences() (changed bool) {
	now := r.loop.Now()
	for _, n := range r.nodes {
		if absent := n.Down && now-n.downSince >= r.c.opts.AbsentAfter && now >= n.disputedUntil; absent != n.absent {
			n.absent, changed = absent, changed || !n.Unwanted()
		}
	}
	return changed
}
