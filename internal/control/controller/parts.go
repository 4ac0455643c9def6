package controller

import (
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
)

// Two jobs of the leader may visit very many tracks: making them when a term begins, and assessing them again when nodes change.
// Placement groups spare most queues a track, but not those that are temporary, or lack their settings. For a million tracks each job
// takes seconds, in which the leader would send no heartbeat and be voted out. So each does one part at once,
// which is all there is in most clusters, and the rest in later turns. See journal/a-million-queues.md.

const (
	// partGroups take about a millisecond.
	partGroups = 512
	// partPause is only there to end the turn.
	partPause = 100 * time.Microsecond
)

// groupsPerPart is larger on a loop without clients. A drain's plan waits for the last part, and on a busy machine the pause after a small one takes longer than it does.
func (t *term) groupsPerPart() int {
	if self, _ := t.state.Nodes.Get(t.mesh.Self()); self.IsBare() {
		return 8 * partGroups
	}
	return partGroups
}

// loadPart makes the next tracks of a new term, and lets the leader serve once there is one for each record.
// Until then it proposes nothing and takes no message, so the state stays as it is.
func (l *leaderState) loadPart() {
	if !l.loading {
		return
	}
	left := l.groupsPerPart()
	for g, q := range l.state.Queues.PlacementsFrom(l.nextToLoad) {
		if left--; left < 0 {
			l.nextToLoad = g
			l.after(partPause, l.loadPart)
			return
		}
		if q.IsPlacementGroup() {
			l.tracker.addGroup(q, l.state.Queues.PlacementGroup(g).Len())
			l.tracker.unheard = append(l.tracker.unheard, g)
		} else {
			l.tracker.addQueue(view{record: q})
		}
	}
	l.loading = false
	l.serve()
}

// finishLoading must precede any change of the state. An operator's recovery proposes entries that do not wait for us.
func (l *leaderState) finishLoading() {
	for l.loading {
		l.loadPart()
	}
}

// trackUnheard takes account of the members of placement groups that no node has reported to a new leader,
// once the nodes have had their say. Those queues may be in trouble.
func (tr *tracker) trackUnheard() {
	if tr.unheardTimer.Pending() {
		return
	}
	for left := tr.groupsPerPart(); left > 0 && len(tr.unheard) > 0; tr.unheard = tr.unheard[1:] {
		if g := tr.groups.Get(tr.unheard[0]); g != nil && g.unheard() > 0 {
			left -= g.size
			tr.noteUnheard(g)
		}
	}
	if !tr.knowsAll() {
		tr.unheardTimer = tr.after(partPause, tr.caughtUp)
	}
}

// knowsAll reports whether every queue has a track or a row. Until then, sums and lists would leave some out.
func (tr *tracker) knowsAll() bool { return len(tr.unheard) == 0 }

// whenAllAreKnown calls next once knowsAll holds.
func (tr *tracker) whenAllAreKnown(next func()) {
	if tr.knowsAll() {
		next()
	} else {
		tr.after(waitPoll, func() { tr.whenAllAreKnown(next) })
	}
}

// reassess brings the views of all that some nodes hold or own in line with those nodes.
func (tr *tracker) reassess(nodes []ident.Node) {
	var groups []ident.Group
	for _, id := range nodes {
		groups = append(append(groups, tr.state.Queues.Held(id)...), tr.state.Queues.Owned(id)...)
	}
	if len(groups) == 0 {
		return
	}
	if tr.unassessed = append(tr.unassessed, groups); len(tr.unassessed) == 1 {
		tr.reassessPart()
	}
}

func (tr *tracker) reassessPart() {
	groups := tr.unassessed[0]
	for left := tr.groupsPerPart(); left > 0 && len(groups) > 0; left, groups = left-1, groups[1:] {
		if t := tr.tracks.Get(groups[0]); t != nil { // It may have been deleted meanwhile.
			tr.setView(t, *t.view)
		} else if g := tr.groups.Get(groups[0]); g != nil {
			left -= tr.reassessGroup(g)
		}
	}
	tr.unassessed[0] = groups
	if len(groups) == 0 {
		tr.unassessed[0], tr.unassessed = nil, tr.unassessed[1:]
	}
	if !tr.assessed() {
		tr.after(partPause, func() {
			if tr.reassessPart(); tr.assessed() {
				tr.caughtUp()
			}
		})
	}
}

// assessed reports whether all views reflect the nodes as they are. A plan waits for that.
func (tr *tracker) assessed() bool { return len(tr.unassessed) == 0 }
