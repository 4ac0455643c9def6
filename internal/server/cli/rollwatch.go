package cli

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
	clusterversion "github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin"
)

// downPatience is how long a node must look down to end a roll. A new metadata leader
// may not have heard from it yet. The roll takes no step meanwhile.
const downPatience = 3 * time.Second

// rollWatch judges a roll from one status after another. It has no effects.
type rollWatch struct {
	version string         // that a restarted node must have, if any
	nodes   []*watchedNode // those that were live at the start
	// tolerated are the warnings that were there at the start. A restart may be their remedy.
	tolerated []health.Code
}

type watchedNode struct {
	name, disk string
	run        ident.Boot
	restarting bool      // It was told to restart, and no later run has joined yet.
	starting   bool      // That run has joined, and has yet to be seen live. Its further cells may take much longer than its first.
	downSince  time.Time // zero while it is live, restarting or starting
}

// newRollWatch starts from a status, unless the cluster is not fit for a roll.
func newRollWatch(s *admin.Status, version string) (*rollWatch, error) {
	if s.Version.Active.IsOutdated() {
		return nil, clusterversion.ErrOutdated
	}
	w := &rollWatch{version: version}
	for _, warning := range s.Warnings {
		if warning.Severity == health.Critical {
			return nil, fmt.Errorf("the cluster's health is critical: [%s] %s", warning.Code, warning.Message)
		}
		w.tolerated = append(w.tolerated, warning.Code)
	}
	for _, n := range s.Nodes {
		if n.Live {
			w.nodes = append(w.nodes, &watchedNode{name: n.Name, disk: n.ID, run: n.Run})
		} else if n.Copies > 0 {
			return nil, fmt.Errorf("%s is down. Start it or drain it first", n.Name)
		}
	}
	return w, nil
}

func (w *rollWatch) expectRestart(names []string) {
	for _, n := range w.nodes {
		n.restarting = slices.Contains(names, n.name)
	}
}

// observe notes which nodes are back, and returns any trouble that must end the roll.
// A deposed metadata leader may answer with an earlier run, which is neither news nor trouble.
func (w *rollWatch) observe(s *admin.Status, now time.Time) error {
	for _, n := range w.nodes {
		seen, listed := nodeNamed(s, n.name)
		isNewRun := seen.Run > n.run
		switch {
		case !listed:
			return fmt.Errorf("%s was removed", n.name)
		case seen.ID != n.disk:
			return fmt.Errorf("%s came back with another disk", n.name)
		case isNewRun && !n.restarting:
			return fmt.Errorf("%s restarted unasked", n.name)
		case isNewRun && w.version != "" && seen.Version != w.version:
			return fmt.Errorf("%s came back with version %s, not %s", n.name, seen.Version, w.version)
		case isNewRun:
			n.run, n.restarting, n.starting = seen.Run, false, true
		}
		if seen.Live && seen.Run == n.run {
			n.starting = false
		}
		switch {
		case seen.Live || n.restarting || n.starting:
			n.downSince = time.Time{}
		case n.downSince.IsZero():
			n.downSince = now
		case now.Sub(n.downSince) > downPatience:
			return fmt.Errorf("%s went down", n.name)
		}
	}
	return nil
}

// unsettled says why the roll may not go on after the status that was last observed, or returns "".
// If the cluster has not converged, that still depends on its stragglers.
func (w *rollWatch) unsettled(s *admin.Status) string {
	for _, n := range w.nodes {
		if n.restarting || n.starting {
			return n.name + " has not come back"
		}
		if !n.downSince.IsZero() {
			return n.name + " is down"
		}
	}
	if !s.Converged && !w.mayOnlyChurn(s) {
		return notConverged(s)
	}
	for _, warning := range s.Warnings {
		if warning.Severity != health.OK && !slices.Contains(w.tolerated, warning.Code) {
			return fmt.Sprintf("there is a new warning, [%s] %s", warning.Code, warning.Message)
		}
	}
	return ""
}

func notConverged(s *admin.Status) string {
	return "the cluster has not converged (" + strings.Join(slices.Concat(reworded(s.Waiting), blockerLines(s.Blockers, 1)), "; ") + ")"
}

func waitsFor(s *admin.Status, what string) bool {
	return slices.ContainsFunc(s.Waiting, func(line string) bool { return strings.HasPrefix(line, what) })
}

// mayOnlyChurn reports whether queues that come and go could be all that keeps the cluster from converging, apart from a finalize that the roll helps.
func (w *rollWatch) mayOnlyChurn(s *admin.Status) bool {
	isOther := func(line string) bool {
		if strings.HasPrefix(line, meta.WaitingForUpgrade) {
			return !w.bringsTargetVersion(s)
		}
		return !strings.HasPrefix(line, meta.WaitingForQueues) && !strings.HasPrefix(line, meta.WaitingForSpares)
	}
	return len(s.Waiting) > 0 && len(s.Blockers) == 0 && !slices.ContainsFunc(s.Waiting, isOther)
}

// bringsTargetVersion reports whether some node shows that the roll's release knows the version which is being finalized.
// With any other release, a node that has pinned its disk might not start again.
func (w *rollWatch) bringsTargetVersion(s *admin.Status) bool {
	return w.version != "" && slices.ContainsFunc(s.Nodes, func(n meta.NodeStatus) bool { return n.Version == w.version && n.NewestVersion >= s.Version.Target })
}

// stragglers are the queues that have been in every list of the unsettled ones during a wait. It is nil before the first list.
//
// While clients make and drop queues there is no moment at which all are settled. So a wait needs
// only that each has been, or was gone, at some moment since it began.
type stragglers map[admin.QueueName]bool

// after returns those that remain after another list, and whether the wait is over.
func (old stragglers) after(unsettled admin.Queues) (left stragglers, isOver bool) {
	isMoreThanNew := func(q admin.Queue) bool { return q.State != "pending" }
	if len(unsettled.Queues) < unsettled.Total || slices.ContainsFunc(unsettled.Queues, isMoreThanNew) {
		return nil, false
	}
	left = stragglers{}
	for _, q := range unsettled.Queues {
		if name := (admin.QueueName{VHost: q.VHost, Name: q.Name}); old == nil || old[name] {
			left[name] = true
		}
	}
	if len(left) == 0 {
		return nil, true
	}
	return left, false
}
