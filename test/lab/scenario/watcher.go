package scenario

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/drover-mq/drover/test/lab/cluster"
	"github.com/drover-mq/drover/test/lab/history"
	"github.com/drover-mq/drover/test/lab/observe"
	"github.com/drover-mq/drover/test/lab/report"
	"github.com/drover-mq/drover/test/lab/rig"
	"github.com/drover-mq/drover/test/lab/timeline"
)

const (
	pollInterval     = 100 * time.Millisecond
	progressInterval = 2 * time.Second
	reportPatience   = 10 * time.Second
	// listRest is how many times as long as a listing took the next must wait.
	// Listing every queue costs the broker too, and must not slow the move that it times.
	listRest = 5
)

// goal is what the script has asked for so far, and how far the cluster has got.
type goal struct {
	version                        int
	drained, replaced, added, down map[string]bool
	isolated                       []*cluster.Node
	intendedAt, recoveredAt        history.Time // of the first intent, and the last recovery

	claimedAt  history.Time // when status first said that all was done
	majorityAt history.Time // when every queue with a majority was seen to be
	doneAt     history.Time
	done       bool
	stuck      []string         // queues that had to move, and had no majority at majorityAt
	blocked    []report.Blocked // the longest list that status gave
	inventory  *history.Inventory
	progress   string
	objections []history.Violation // why the last claim to be done was not believed
}

func (g goal) gone() map[string]bool {
	gone := maps.Clone(g.drained)
	maps.Copy(gone, g.replaced)
	return gone
}

// mayLackMajority is false if the only nodes that are down are leaving, and no queue is blocked.
// The moves of the queues with a majority then end when all moves do, which status shows without a listing.
func (g goal) mayLackMajority(status observe.Status) bool {
	for name := range g.down {
		if !g.drained[name] || len(status.Blocked) > 0 {
			return true
		}
	}
	return false
}

// watcher times the cluster's progress while the script goes on. It polls the
// cheap status, and checks the costly listings only when they may show an end.
type watcher struct {
	*run
	mu      sync.Mutex
	current goal
	giveUp  context.CancelFunc // ends the poll in progress, whose node may just have been paused

	// These belong to the polling goroutine.
	moves            observe.Moves
	restUntil        history.Time
	listedAt, toldAt history.Time
}

func newWatcher(r *run) *watcher {
	return &watcher{run: r, toldAt: r.Engine.Now(), giveUp: func() {}, current: goal{
		drained: map[string]bool{}, replaced: map[string]bool{}, added: map[string]bool{}, down: map[string]bool{},
	}}
}

func (w *watcher) goal() goal {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.current
}

// change alters the goal; whatever was seen of the old one is seen again.
func (w *watcher) change(alter func(*goal)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.giveUp()
	g := &w.current
	// Copied, as the maps of earlier goals are being read.
	g.drained, g.replaced, g.added, g.down = maps.Clone(g.drained), maps.Clone(g.replaced), maps.Clone(g.added), maps.Clone(g.down)
	g.version, g.done, g.claimedAt = g.version+1, false, 0
	alter(g)
}

// intend is change for an event that gives the cluster copies to move.
func (w *watcher) intend(alter func(*goal)) {
	w.change(func(g *goal) {
		if g.majorityAt = 0; g.intendedAt == 0 {
			g.intendedAt = w.Engine.Now()
		}
		alter(g)
	})
}

// saw records an observation, unless the goal has changed since it began.
func (w *watcher) saw(old goal, record func(*goal)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.current.version == old.version {
		record(&w.current)
	}
}

// observer is the node to ask: a healthy, staying one that scripts are unlikely to pick on.
func (w *watcher) observer() *cluster.Node {
	g, nodes := w.goal(), w.Nodes()[:w.Config.Nodes]
	slices.Reverse(nodes)
	for _, avoid := range []string{w.before.MetadataLeader, ""} {
		for _, n := range nodes {
			if !g.down[n.Name] && !g.drained[n.Name] && n.Name != avoid {
				return n
			}
		}
	}
	return nodes[0]
}

func (w *watcher) watch(ctx context.Context) {
	for rig.Sleep(ctx, pollInterval) == nil {
		polling, giveUp := context.WithCancel(ctx)
		w.mu.Lock()
		g := w.current
		w.giveUp = giveUp
		w.mu.Unlock()
		if !g.done {
			w.poll(polling, g)
		}
		giveUp()
	}
}

func (w *watcher) poll(ctx context.Context, g goal) {
	via := w.observer()
	status, err := via.API().Status(ctx)
	if err != nil {
		w.saw(g, func(g *goal) { g.progress = err.Error() })
		return
	}
	now, claimed := w.Engine.Now(), w.claimsDone(g, status)
	w.saw(g, func(g *goal) {
		if g.progress = status.String(); claimed && g.claimedAt == 0 {
			g.claimedAt = now
		}
		if len(status.Blocked) >= len(g.blocked) {
			g.blocked = nil
			for _, b := range status.Blocked {
				g.blocked = append(g.blocked, report.Blocked(b))
			}
		}
	})
	if w.options.Drain == nil && now-w.toldAt > progressInterval && (!status.Converged || now-w.toldAt > 5*progressInterval) {
		w.toldAt = now
		w.Logf("  %v", status)
	}
	// Once only blocked moves are left, the counts stand still.
	quiet := status.Moves == w.moves && (status.Moves.Running == 0 || now-w.listedAt > progressInterval/2)
	w.moves = status.Moves
	switch {
	case now < w.restUntil && w.listedAt > g.recoveredAt: // A rest from before the end of a fault would count as the cluster's time.
		return
	case claimed:
		w.verify(ctx, g, via, now)
	case quiet && g.majorityAt == 0 && len(g.drained) > 0 && g.mayLackMajority(status):
		w.checkMajority(ctx, g, via)
	default:
		return
	}
	if ctx.Err() != nil {
		return // The goal has changed. To rest now would add seconds to the time of the new one.
	}
	w.listedAt = w.Engine.Now()
	w.restUntil = w.listedAt + min(listRest*(w.listedAt-now), reportPatience)
}

func (w *watcher) claimsDone(g goal, status observe.Status) bool {
	for name := range g.drained {
		if status.Node(name).State != "drained" {
			return false
		}
	}
	for name := range g.added {
		if n := status.Node(name); !g.down[name] && !g.drained[name] && n.Copies == 0 {
			return false
		}
	}
	if len(g.replaced) > 0 && w.Engine.Now() < g.intendedAt+w.grace() {
		return false
	}
	for name := range g.down {
		if status.Node(name).Live && len(g.drained) == 0 {
			return false // Status is from before it noticed, and a listing would load the cluster just as it does.
		}
	}
	// A drain can be done while a staying node is down, and then the cluster may not call itself converged.
	gone := g.gone()
	for name := range g.down {
		if !gone[name] && len(g.drained) > 0 {
			return true
		}
	}
	return status.Converged
}

func (w *watcher) verify(ctx context.Context, g goal, via *cluster.Node, claimedAt history.Time) {
	reachable := w.Where(func(n *cluster.Node) bool { return !g.down[n.Name] })
	if g.recoveredAt > 0 && slices.ContainsFunc(reachable, func(n *cluster.Node) bool { return n.API().Healthy(ctx) != nil }) {
		w.saw(g, func(g *goal) { g.progress = "a node that was started does not answer" })
		return // The listings would be in vain, and the rest after them would count as the cluster's time.
	}
	inv, found := w.Verify(ctx, via, reachable, g.gone())
	if len(found) > 0 && len(g.objections) == 0 && ctx.Err() == nil {
		w.Logf("  status says done, and %d findings do not bear that out, such as: %v", len(found), found[0])
	}
	w.saw(g, func(g *goal) {
		if g.objections = found; len(found) > 0 {
			return
		}
		g.done, g.doneAt, g.inventory = true, claimedAt, inv
		if g.majorityAt == 0 {
			g.majorityAt = claimedAt
		}
	})
}

func (w *watcher) checkMajority(ctx context.Context, g goal, via *cluster.Node) {
	queues, err := via.API().Queues(ctx)
	if err != nil || len(queues) == 0 {
		return
	}
	now, gone := w.Engine.Now(), g.gone()
	departing := func(nodes []string) bool {
		return slices.ContainsFunc(nodes, func(node string) bool { return gone[node] })
	}
	var stuck []string
	for _, q := range queues {
		switch settled := !departing(q.Voters) && q.Settled(w.copies()); {
		case settled:
		case timeline.HasMajority(q, g.down):
			return
		default:
			stuck = append(stuck, q.Name)
		}
	}
	w.saw(g, func(g *goal) { g.majorityAt, g.stuck = now, stuck })
}
