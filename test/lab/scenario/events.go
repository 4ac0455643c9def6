package scenario

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/drover-mq/drover/test/lab/cluster"
	"github.com/drover-mq/drover/test/lab/history"
	"github.com/drover-mq/drover/test/lab/report"
	"github.com/drover-mq/drover/test/lab/rig"
)

const (
	terminateTimeout = time.Minute
	ledByTimeout     = 2 * time.Second
)

// errGaveUp ends the script after a violation has been recorded; the messages are still checked.
var errGaveUp = errors.New("gave up waiting")

// step is an event with its selectors resolved.
type step struct {
	Event
	nodes []*cluster.Node
}

var actions = map[string]struct {
	needsNodes bool
	do         func(*run, context.Context, step) error
}{
	"drain":           {true, (*run).drain},
	"undrain":         {true, (*run).undrain},
	"add":             {false, (*run).add},
	"kill":            {true, (*run).kill},
	"power-cut":       {true, (*run).powerCut},
	"wipe":            {true, (*run).wipe},
	"copy-disk":       {true, (*run).copyDisk},
	"old-disk":        {true, (*run).oldDisk},
	"terminate":       {true, (*run).terminate},
	"pause":           {true, (*run).pause},
	"resume":          {true, (*run).revive},
	"start":           {true, (*run).revive},
	"restart":         {true, (*run).restart},
	"rolling-restart": {true, (*run).rollingRestart},
	"cut":             {true, (*run).cut},
	"heal":            {false, (*run).heal},
	"inject":          {true, (*run).inject},
	"cold-restart":    {true, (*run).coldRestart},
	"consume":         {false, (*run).consume},
	"keep":            {false, (*run).keep},
	"refill":          {false, (*run).refill},
	"cycle":           {false, (*run).cycle},
	"hold":            {false, (*run).hold},
	"burst":           {false, (*run).burst},
	"set-rate":        {false, (*run).setRate},
	"limit-moves":     {false, (*run).limitMoves},
	"occupy":          {true, (*run).occupy},
	"rot":             {true, (*run).rot},
	"await-whole":     {true, (*run).awaitWhole},
	"measure-disk":    {false, (*run).measureDisk},
	"await-consumed":  {false, (*run).awaitConsumed},
	"shift":           {false, (*run).shift},
	"observe":         {false, (*run).observe},
	"browse":          {false, (*run).browse},
	"await-joined":    {false, (*run).awaitJoined},
	"await-done":      {false, (*run).awaitDone},
	"await-majority":  {false, (*run).awaitMajority},
	"await-metadata":  {false, (*run).awaitMetadata},
	"await-repair":    {false, (*run).awaitRepair},
	"await-confirms":  {false, (*run).awaitConfirms},
}

// move plays the script, and waits until its work is done.
func (r *run) move(ctx context.Context) error {
	watching, stop := context.WithCancel(ctx)
	defer stop()
	r.watcher = newWatcher(r)
	r.tasks.Go(func() { r.watcher.watch(watching) })
	if r.options.Trace {
		defer r.startTrace(ctx)()
	}
	r.receivedBefore = r.receivedBytes(ctx)
	if r.scenario.Load.Backlog.Flow > 0 {
		defer r.watchGrowth(ctx)()
	}
	if !r.scenario.does("await-joined") {
		r.profile(ctx, "move", r.options.ProfileFor)
	}
	_, err := r.measure(ctx, "move", func() error {
		defer func(began time.Time) { r.moveTook = time.Since(began) }(time.Now())
		for _, e := range r.scenario.Events {
			if err := r.play(ctx, e); err != nil {
				return fmt.Errorf("%s: %w", e.Do, err)
			}
		}
		if r.browsedAt != 0 {
			return nil
		}
		return r.awaitDone(ctx, step{})
	})
	r.Report.Blocked = r.watcher.goal().blocked
	r.figures["blocked"] = float64(len(r.Report.Blocked))
	if errors.Is(err, errGaveUp) {
		return nil
	}
	return err
}

func (r *run) play(ctx context.Context, e Event) error {
	if err := rig.Sleep(ctx, e.After+time.Duration(r.random.Float64()*float64(e.Jitter))); err != nil {
		return err
	}
	nodes, err := r.selectNodes(ctx, e.Nodes)
	if err != nil {
		return err
	}
	if names := cluster.Names(nodes); len(names) > 10 {
		r.Notef("%s %s (%d nodes)", e.Do, strings.Join(e.Nodes, " "), len(names))
	} else if len(names) > 0 {
		r.Notef("%s %s", e.Do, strings.Join(names, " "))
	}
	return actions[e.Do].do(r, ctx, step{e, nodes})
}

// arguments names a whole rack or zone as an operator would.
func (s step) arguments() []string {
	if zone := s.nodes[0].Zone; len(s.Nodes) == 1 && s.Nodes[0] == zone {
		return []string{s.Do, "--zone", zone}
	}
	if rack := s.nodes[0].Rack; len(s.Nodes) == 1 && (s.Nodes[0] == rack || s.Nodes[0] == backlogRack) {
		return []string{s.Do, "--rack", rack}
	}
	return append([]string{s.Do}, cluster.Names(s.nodes)...)
}

// leftUnerased is in the complaint of a drain that has ended beside a disk which does not work.
// It is excused only where the scenario harms disks, and the last check then looks at what that disk holds.
const leftUnerased = "messages are left on a disk"

func (r *run) drain(ctx context.Context, s step) error {
	r.watcher.intend(func(g *goal) {
		for _, n := range s.nodes {
			g.drained[n.Name], r.harm.Leaving[n.Name] = true, true
			r.Endpoint(n).Avoid(true)
		}
	})
	ctx, stop := context.WithCancel(ctx)
	r.stopDrains = append(r.stopDrains, stop)
	r.tasks.Go(func() {
		for ctx.Err() == nil {
			via := r.watcher.observer()
			cmd := r.Command(ctx, via, s.arguments()...)
			var err error
			if r.options.Drain == nil {
				_, err = cluster.Output(cmd)
			} else {
				cmd.Stdout, cmd.Stderr, cmd.SysProcAttr.Setpgid = r.options.Drain, r.options.Drain, false
				err = cmd.Run()
			}
			// As an operator would, ask again if the node that was asked, or the leader, went away.
			var exit *exec.ExitError
			if err == nil || ctx.Err() != nil || r.scenario.harmsDisks() && strings.Contains(err.Error(), leftUnerased) {
				return
			} else if errors.As(err, &exit) && exit.ExitCode() == 1 && len(r.watcher.goal().down) > 0 {
				r.Logf("asking again after: %v", err)
				rig.Sleep(ctx, time.Second)
			} else {
				r.abort(err)
			}
		}
	})
	return nil
}

func (r *run) undrain(ctx context.Context, s step) error {
	for _, stop := range r.stopDrains {
		stop()
	}
	_, err := cluster.Output(r.Command(ctx, r.watcher.observer(), s.arguments()...))
	r.watcher.intend(func(g *goal) {
		for _, n := range s.nodes {
			delete(g.drained, n.Name)
			r.Endpoint(n).Avoid(g.down[n.Name])
		}
	})
	return err
}

func (r *run) add(_ context.Context, s step) error {
	count, first := max(1, s.Count), len(r.Nodes())
	r.Notef("add %d nodes", count)
	r.watcher.intend(func(g *goal) {
		for i := range count {
			g.added[fmt.Sprint("n", first+i+1)] = true
		}
	})
	for i := range count {
		rack := s.Rack
		if rack == "" {
			rack = fmt.Sprint("r", (first+i)%r.Racks+1)
		}
		n, err := r.Add(rack)
		if err != nil {
			return err
		}
		if r.trace != nil {
			r.trace.Follow(inFleet(n))
		}
	}
	return nil
}

// awaitJoined waits until the nodes that were added are ready, or are already being filled, and leaves that time out of done_s.
func (r *run) awaitJoined(ctx context.Context, _ step) error {
	isJoining := func(n *cluster.Node) bool {
		err := n.API().Ready(ctx)
		return err != nil && !strings.Contains(err.Error(), "receiving a backlog")
	}
	err := r.await(ctx, func(goal) bool { return !slices.ContainsFunc(r.Nodes()[r.Config.Nodes:], isJoining) })
	r.watcher.change(func(g *goal) { g.intendedAt = r.Engine.Now() })
	r.profile(ctx, "move", r.options.ProfileFor)
	return err
}

// fail notes that the nodes are about to go down. Call struck right after the blow.
// Any sooner, a confirm from one of them would pass for a new leader's; any later,
// a stall under the new leader could pass for the election.
func (r *run) fail(ctx context.Context, nodes []*cluster.Node) (struck func()) {
	led := r.ledBy(ctx, nodes)
	if len(r.harm.Failed) == 0 {
		r.failedAt = r.Engine.Now()
	}
	r.watcher.change(func(g *goal) {
		for _, n := range nodes {
			g.down[n.Name], r.harm.Failed[n.Name], r.harm.Leaving[n.Name] = true, true, true
			r.Endpoint(n).Avoid(true)
		}
	})
	return func() {
		now := r.Engine.Now()
		for _, queue := range led {
			if _, already := r.harm.Orphaned[queue]; !already {
				r.harm.Orphaned[queue] = now
			}
		}
	}
}

// ledBy asks nodes which queues they lead, and notes which they hold. One that does not say excuses none.
func (r *run) ledBy(ctx context.Context, nodes []*cluster.Node) (queues []string) {
	ctx, cancel := context.WithTimeout(ctx, ledByTimeout)
	defer cancel()
	type answer struct {
		node     string
		replicas []history.Replica
	}
	down, answers := r.watcher.goal().down, make(chan answer)
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(n *cluster.Node) bool { return down[n.Name] })
	for _, n := range nodes {
		go func() {
			replicas, err := n.API().Replicas(ctx)
			if err != nil {
				r.Logf("%s did not say which queues it leads: %v", n.Name, err)
			}
			answers <- answer{n.Name, replicas}
		}()
	}
	for range nodes {
		a := <-answers
		for _, replica := range a.replicas {
			if r.harm.Held[replica.Queue] = append(r.harm.Held[replica.Queue], a.node); replica.Role == "leader" {
				queues = append(queues, replica.Queue)
			}
		}
	}
	return queues
}

func (r *run) recover(nodes []*cluster.Node) {
	r.watcher.change(func(g *goal) {
		for _, n := range nodes {
			delete(g.down, n.Name)
			delete(g.replaced, n.Name)
			r.Endpoint(n).Avoid(g.drained[n.Name])
		}
		g.recoveredAt = r.Engine.Now()
	})
}

// together does something to all nodes at the same moment.
func together(nodes []*cluster.Node, do func(*cluster.Node) error) error {
	results := make(chan error)
	for _, n := range nodes {
		go func() { results <- do(n) }()
	}
	var err error
	for range nodes {
		err = errors.Join(err, <-results)
	}
	return err
}

func (r *run) kill(ctx context.Context, s step) error {
	struck := r.fail(ctx, s.nodes)
	var waits []func()
	for _, n := range s.nodes {
		waits = append(waits, n.StartKill())
	}
	struck()
	for _, wait := range waits {
		wait()
	}
	return nil
}

func (r *run) powerCut(ctx context.Context, s step) error {
	return errors.Join(r.kill(ctx, s), together(s.nodes, (*cluster.Node).Reboot))
}

func (r *run) wipe(ctx context.Context, s step) error {
	return errors.Join(r.kill(ctx, s), together(s.nodes, (*cluster.Node).Wipe))
}

// copyDisk takes a snapshot of a disk, for which its node stands still.
func (r *run) copyDisk(_ context.Context, s step) error {
	return together(s.nodes, func(n *cluster.Node) error {
		n.Pause()
		defer n.Resume()
		return n.Backup()
	})
}

func (r *run) oldDisk(ctx context.Context, s step) error {
	return errors.Join(r.powerCut(ctx, s), together(s.nodes, (*cluster.Node).Restore))
}

func (r *run) terminate(ctx context.Context, s step) error {
	// The loss is dated before the signal, so a queue is excused only until its next
	// confirm, which may well be the old leader's, and not for the whole of the stop.
	r.fail(ctx, s.nodes)()
	return together(s.nodes, func(n *cluster.Node) error {
		if !n.Terminate(terminateTimeout) {
			return fmt.Errorf("%s ignored SIGTERM for %v", n.Name, terminateTimeout)
		}
		return nil
	})
}

func (r *run) pause(ctx context.Context, s step) error {
	defer r.fail(ctx, s.nodes)()
	for _, n := range s.nodes {
		r.Pause(n)
	}
	return nil
}

func (r *run) revive(_ context.Context, s step) error {
	defer r.recover(s.nodes)
	return together(s.nodes, r.Revive)
}

func (r *run) restart(ctx context.Context, s step) error {
	return errors.Join(r.kill(ctx, s), r.revive(ctx, s))
}

func (r *run) rollingRestart(ctx context.Context, s step) error {
	for _, n := range s.nodes {
		one := step{nodes: []*cluster.Node{n}}
		if err := errors.Join(r.terminate(ctx, one), r.revive(ctx, one)); err != nil {
			return err
		}
		if err := r.await(ctx, func(g goal) bool { return g.done && n.API().Ready(ctx) == nil }); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) cut(ctx context.Context, s step) error {
	if len(s.To) == 0 {
		defer r.fail(ctx, s.nodes)()
		r.watcher.change(func(g *goal) { g.isolated = append(g.isolated, s.nodes...) })
		r.Isolate(s.nodes)
		return nil
	}
	to, err := r.selectNodes(ctx, s.To)
	r.Cut(s.nodes, to)
	return err
}

func (r *run) heal(context.Context, step) error {
	r.Notef("heal the network")
	r.Heal(false)
	r.recover(r.watcher.goal().isolated)
	r.watcher.change(func(g *goal) { g.isolated = nil })
	return nil
}

func (r *run) inject(_ context.Context, s step) error {
	return together(s.nodes, func(n *cluster.Node) error { return n.Inject(s.Faults) })
}

// await waits for the watcher to see something. Running out of time breaks promise 5.
func (r *run) await(ctx context.Context, reached func(goal) bool) error {
	for deadline := time.Now().Add(r.scenario.Timeout); !reached(r.watcher.goal()); {
		if time.Now().After(deadline) {
			g := r.watcher.goal()
			r.Report.Violate(history.Violationf(history.NotConverged, "cluster", "not done after %v: %s", r.scenario.Timeout, g.progress))
			r.Report.Violate(g.objections...)
			r.SaveState(ctx)
			return errGaveUp
		}
		if err := rig.Sleep(ctx, 10*time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) awaitDone(ctx context.Context, _ step) error {
	if err := r.await(ctx, func(g goal) bool { return g.done }); err != nil {
		return err
	}
	g := r.watcher.goal()
	r.balance(g.inventory)
	r.figures["moved_copies"] = float64(movedCopies(r.harm.Before, g.inventory.Queues))
	if g.recoveredAt > r.healTimed {
		took := max(0, g.doneAt-g.recoveredAt).Seconds()
		r.figures["done_after_heal_s"], r.healTimed = max(r.figures["done_after_heal_s"], took), g.recoveredAt
		claimed := max(0, g.claimedAt-g.recoveredAt).Seconds()
		r.figures["claimed_after_heal_s"] = max(r.figures["claimed_after_heal_s"], claimed)
		r.Logf("done %s s after the last fault had ended; status first said so after %s s", report.Number(took), report.Number(claimed))
	}
	if g.intendedAt == 0 {
		return nil
	}
	r.figures["done_s"] = (g.doneAt - g.intendedAt).Seconds()
	r.figures["claimed_done_s"] = (g.claimedAt - g.intendedAt).Seconds()
	r.figures["majority_done_s"] = (g.majorityAt - g.intendedAt).Seconds()
	r.noteMoved(g.inventory.Queues)
	r.noteExcessMoved(ctx, g.drained)
	moved := fmt.Sprintf("%.0f copies moved, as verified on every reachable node", r.figures["moved_copies"])
	if r.Untimed { // `drover drain` has just given its own time.
		r.Notef("%s", moved)
	} else {
		r.Notef("done in %s s: %s", report.Number(r.figures["done_s"]), moved)
	}
	return nil
}

func votersByName(queues []history.Placement) map[string][]string {
	voters := make(map[string][]string, len(queues))
	for _, q := range queues {
		voters[q.Name] = q.Voters
	}
	return voters
}

func movedCopies(before, after []history.Placement) int {
	voters, moved := votersByName(before), 0
	for _, q := range after {
		for _, node := range q.Voters {
			if !slices.Contains(voters[q.Name], node) {
				moved++
			}
		}
	}
	return moved
}

func (r *run) awaitMajority(ctx context.Context, _ step) error {
	if err := r.await(ctx, func(g goal) bool { return g.majorityAt > 0 }); err != nil {
		return err
	}
	g := r.watcher.goal()
	r.figures["majority_done_s"], r.figures["no_majority"] = (g.majorityAt - g.intendedAt).Seconds(), float64(len(g.stuck))
	r.Notef("every queue with a majority was done in %s s; %d have none", report.Number(r.figures["majority_done_s"]), len(g.stuck))
	// The rest must be reported by name, which may take the cluster a moment.
	unreported := g.stuck
	for deadline := time.Now().Add(reportPatience); len(unreported) > 0 && time.Now().Before(deadline); {
		if err := rig.Sleep(ctx, pollInterval); err != nil {
			return err
		}
		named := map[string]bool{}
		status, _ := r.watcher.observer().API().Status(ctx) // An error names no queue.
		for _, b := range status.Blocked {
			named[b.Queue] = true
		}
		unreported = slices.DeleteFunc(slices.Clone(g.stuck), func(name string) bool { return named[name] })
	}
	for _, name := range unreported {
		r.Report.Violate(history.Violationf(history.Unreported, name, "it cannot move, and status did not say so within %v", reportPatience))
	}
	return nil
}

// awaitRepair expects the nodes that are down to be replaced without anyone asking.
func (r *run) awaitRepair(ctx context.Context, _ step) error {
	r.watcher.intend(func(g *goal) {
		g.intendedAt = r.failedAt
		for name := range g.down {
			g.replaced[name] = true
		}
	})
	if err := r.await(ctx, func(g goal) bool { return g.done }); err != nil {
		return err
	}
	r.figures["repair_after_grace_s"] = (r.watcher.goal().doneAt - r.failedAt - r.grace()).Seconds()
	return nil
}

func (r *run) grace() time.Duration {
	if r.RepairAfter == 0 {
		return time.Minute
	}
	return r.RepairAfter
}

func (r *run) awaitConfirms(ctx context.Context, _ step) error {
	return r.Timed("all_confirm_s", "every queue confirmed a message", func() error {
		if silent := r.Engine.Probe(ctx, r.scenario.Timeout); ctx.Err() == nil && len(silent) > 0 {
			r.Report.Violate(silent...)
			return errGaveUp
		}
		return ctx.Err()
	})
}
