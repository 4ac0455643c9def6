package controller

import (
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
)

// resumeWait outlasts the restart of a process or of a container. Another target would have to fetch everything from the start.
const resumeWait = 15 * time.Second

// mayResume reports whether a node went down while it was fetching, and is still waited for.
func (n *node) mayResume() bool { return n.Down && n.vitals.FetchIsActive && !n.isOverdue }

// noteOutages runs on every voter, so that the time until repair does not start again with each leader.
func (m *Machine) noteOutages(outcomes []meta.Outcome) {
	for i := range outcomes {
		for _, change := range outcomes[i].Changes.Nodes {
			if !change.New.Down {
				delete(m.markedDownAt, change.New.ID)
			} else if !change.Old.Down {
				m.markedDownAt[change.New.ID] = m.c.loop.Now()
			}
		}
	}
}

// isDueForRepair takes a node that is down. It may have returned while there was no leader, so each term gives it some grace.
func (r *roster) isDueForRepair(n *node) bool {
	now, after := r.loop.Now(), r.c.opts.RepairAfter
	markedAt, known := r.markedDownAt[n.ID]
	return now-n.downSince >= after || known && now-markedAt >= after && now-n.downSince >= stragglerWait
}

// secondsUntilRepair forecasts what checkHealth will decide. It is nil unless only time stands between the node and its repair.
func (r *roster) secondsUntilRepair(n *node) *int {
	if !n.Down || n.Unwanted() || n.Maintenance || r.repairHeld() {
		return nil
	}
	due := n.downSince + r.c.opts.RepairAfter
	if markedAt, known := r.markedDownAt[n.ID]; known {
		due = min(due, max(markedAt+r.c.opts.RepairAfter, n.downSince+stragglerWait))
	}
	left := max(due, r.repairResumes, n.disputedUntil) - r.loop.Now()
	return new(int(max(left+time.Second-1, 0) / time.Second))
}

// noteAbsences marks the nodes that lose their seat among the metadata's voters, or the copies that they were fetching, and reports whether that has changed.
// Nothing that holds back the repair of queues keeps a seat: see journal/metadata-seats.md. Only a dispute does,
// since a second history must not make good the voters that it loses.
func (r *roster) noteAbsences() (changed bool) {
	now := r.loop.Now()
	for _, n := range r.nodes {
		if absent := n.Down && now-n.downSince >= r.c.opts.AbsentAfter && now >= n.disputedUntil; absent != n.absent {
			n.absent, changed = absent, changed || !n.Unwanted()
		}
		if isOverdue := n.Down && now-n.downSince >= resumeWait; isOverdue != n.isOverdue {
			n.isOverdue, changed = isOverdue, changed || isOverdue && n.vitals.FetchIsActive
		}
	}
	return changed
}
