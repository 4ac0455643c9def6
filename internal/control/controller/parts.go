package controller

import (
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
)

// Two jobs of the leader visit very many groups: making the tracks when a term begins, and assessing them again when
// nodes change. For a million queues each takes seconds, in which the leader would send no heartbeat and be voted out.
// So each does one part at once, which is all there is in most clusters, and the rest in later turns. See journal/a-million-queues.md.

const (
	// partGroups take a few milliseconds.
	partGroups = 2048
	// partPause is only there to end the turn.
	partPause = 100 * time.Microsecond
)

// loadPart makes the next tracks of a new term, and lets the leader serve once there is one for each record.
// Until then it proposes nothing and takes no message, so the state stays as it is.
func (l *leaderState) loadPart() {
	if !l.loading {
		return
	}
	left := partGroups
	for g, q := range l.state.RecordsFrom(l.nextToLoad) {
		if left--; left < 0 {
			l.nextToLoad = g
			l.after(partPause, l.loadPart)
			return
		}
		l.tracker.addTrack(view{record: q})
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

// reassess brings the views of some groups in line with their nodes.
func (tr *tracker) reassess(groups []ident.Group) {
	if len(groups) == 0 {
		return
	}
	if tr.unassessed = append(tr.unassessed, groups); len(tr.unassessed) == 1 {
		tr.reassessPart()
	}
}

func (tr *tracker) reassessPart() {
	groups := tr.unassessed[0]
	part := groups[:min(len(groups), partGroups)]
	for _, g := range part {
		if t := tr.tracks.Get(g); t != nil { // It may have been deleted meanwhile.
			tr.setView(t, *t.view)
		}
	}
	if tr.unassessed[0] = groups[len(part):]; len(part) == len(groups) {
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
