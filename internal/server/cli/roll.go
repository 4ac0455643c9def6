package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin"
)

// rollLeaderlessPatience is far longer than an election. No step of a roll takes the metadata's majority away.
const rollLeaderlessPatience = 10 * time.Second

// rollVerdictsMax is how often a plan asks whether some nodes can be spared. That takes about 3 s.
const rollVerdictsMax = 30

func roll() *cobra.Command {
	var r roller
	cmd := &cobra.Command{
		Use:   "roll --restart COMMAND [NODE... | --rack RACK | --zone ZONE]",
		Short: "Restart the nodes a rack at a time, and stop at the first sign of trouble",
		Long: `Restart all nodes, or the named ones, a rack at a time. A rack that the cluster cannot spare
whole is restarted a node at a time. No copy moves, and only a restarting node's own clients reconnect.

COMMAND is run here by sh, once for each node, with $NODE, $ZONE, $RACK and $HOST (the host of its peer
address) set. It must stop the node with SIGTERM and start it again, but need not wait for it.

The roll goes on only once the nodes are back, the cluster has converged with no new warning, and every
queue can spare the next nodes. It stops, with exit code 1, if a command fails, if a node returns with
another disk or the wrong version, if any other node goes down or restarts, or if a wait times out.
It is refused, with exit code 3, if the cluster is not fit to begin.

Each step takes a stop lease, as ` + "`drover safe-to-stop --wait`" + ` does, so nothing else that asks is let go beside it.
Nothing more is stored in the cluster, so interrupting the command ends the roll. Run only one at a time.`,
		Example: `  drover roll --restart 'ssh $HOST sudo systemctl restart drover' --to-version v0.4.0
  drover roll --restart 'ssh $HOST sudo systemctl restart drover' --rack r1 --dry-run`,
	}
	f := cmd.Flags()
	f.StringVar(&r.restart, "restart", "", "the shell `COMMAND` that restarts one node")
	f.StringVar(&r.version, "to-version", "", "the `VERSION` that each node must come back with; nodes that have it already are left alone")
	f.DurationVar(&r.pause, "pause", 5*time.Second, "how long to watch the cluster after each step")
	f.DurationVar(&r.timeout, "timeout", 5*time.Minute, "the limit on each command, and on each wait")
	// This shows the order of a roll beforehand. It is off because it restarts nothing. Turn it on before a cluster's first roll. The gain
	// was not measured. See journal/rolling-restarts.md.
	f.BoolVar(&r.dryRun, "dry-run", false, "show the steps; restart nothing")
	onNodes(cmd, func(o *operator, sel admin.Selection) error {
		if r.pause < 0 || r.timeout <= 0 {
			return exitf(exitUsage, "--timeout must be positive, and --pause must not be negative")
		}
		if err := require(cmd, "restart"); err != nil {
			return err
		}
		if r.operator, r.story = o, o.out; o.json {
			r.story = o.err
		}
		err := r.run(sel)
		if o.json && r.status != nil {
			err = errors.Join(err, printJSON(o.out, r.status))
		}
		return err
	})
	cmd.Args = cobra.ArbitraryArgs // No selection means every node.
	return cmd
}

// roller is one run of `drover roll`. It acts, and its watch judges.
type roller struct {
	*operator
	restart, version string
	pause, timeout   time.Duration
	dryRun           bool

	story  io.Writer
	watch  *rollWatch
	status *admin.Status // the latest
	// stragglers are those of the present wait.
	stragglers stragglers
}

func (r *roller) tell(format string, args ...any) { fmt.Fprintf(r.story, format+"\n", args...) }

func (r *roller) run(sel admin.Selection) error {
	began := time.Now()
	steps, err := r.plan(sel)
	if err != nil {
		return err
	}
	for i, step := range steps {
		r.tell("Step %d of %d: %s, in rack %s.", i+1, len(steps), list(namesOf(step)), step[0].Site())
		if r.dryRun {
			continue
		}
		if err := r.take(step); err != nil {
			untouched := "none"
			if later := slices.Concat(steps[i+1:]...); len(later) > 0 {
				untouched = list(namesOf(later))
			}
			return fmt.Errorf("the roll stopped in step %d: %v.\nNodes of later steps, which it has not touched: %s. See `drover status`", i+1, err, untouched)
		}
	}
	if r.dryRun {
		r.tell("This was a dry run: nothing has changed.")
	} else {
		r.tell("Restarted %s in %.1f s.", count(len(slices.Concat(steps...)), "node", "nodes"), time.Since(began).Seconds())
	}
	return nil
}

// plan divides the nodes into steps. It asks about all of them first, so that a roll
// which could never finish does not begin.
func (r *roller) plan(sel admin.Selection) (steps [][]meta.NodeStatus, err error) {
	first, err := r.briefStatus(r.ctx)
	for asked := 1; err == nil && first.Health == health.Critical && asked < rollVerdictsMax; asked++ { // A warning outlasts its cause by a report.
		sleep(r.ctx, pollEvery)
		first, err = r.briefStatus(r.ctx)
	}
	if err != nil {
		return nil, err
	}
	if r.watch, err = newRollWatch(first, r.version); err != nil {
		return nil, exitf(exitRefused, "refused: %w. See `drover status`", err)
	}
	if err := r.await(r.unsettled); err != nil {
		return nil, exitf(exitRefused, "nothing was restarted: %v", err)
	}
	racks, err := r.choose(first.Nodes, sel)
	if err != nil {
		return nil, err
	}
	var leaseholders []string
	for _, rack := range racks {
		verdict, err := r.lastingVerdict(rack)
		if err != nil {
			return nil, err
		}
		if verdict.Safe {
			steps = append(steps, rack)
			continue
		}
		for one := range slices.Chunk(rack, 1) {
			if verdict, err = r.lastingVerdict(one); err != nil {
				return nil, err
			}
			if !verdict.Safe && len(verdict.Leaseholders) > 0 { // Its step asks again.
				leaseholders = verdict.Leaseholders
			} else if !verdict.Safe {
				printBlockers(r.story, "These would have no majority:", verdict.Blockers)
				return nil, exitf(exitRefused, "refused: without %s, %s would have no majority. Nothing was restarted", one[0].Name, losers(verdict))
			}
			steps = append(steps, one)
		}
	}
	return r.leaseholdersFirst(steps, leaseholders), nil
}

// leaseholdersFirst puts first the steps whose restart ends a stop lease, such as an interrupted roll leaves.
// That roll could not end its lease, since the restart that it had ordered may yet come.
func (r *roller) leaseholdersFirst(steps [][]meta.NodeStatus, leaseholders []string) [][]meta.NodeStatus {
	if len(leaseholders) > 0 {
		r.tell("These have a stop lease: %s. Other nodes wait until they have restarted, or it has run out.", list(leaseholders))
	}
	var first, rest [][]meta.NodeStatus
	for _, step := range steps {
		if slices.ContainsFunc(step, func(n meta.NodeStatus) bool { return slices.Contains(leaseholders, n.Name) }) {
			first = append(first, step)
		} else {
			rest = append(rest, step)
		}
	}
	return append(first, rest...)
}

// choose returns the nodes to restart, by rack.
func (r *roller) choose(nodes []meta.NodeStatus, sel admin.Selection) (racks [][]meta.NodeStatus, err error) {
	chosen := admin.StopVerdict{StopVerdict: meta.StopVerdict{Nodes: namesOf(nodes)}}
	if len(sel.Nodes)+len(sel.Racks)+len(sel.Zones) > 0 { // The cluster says what that selects, and refuses unknown names.
		if err := r.post(r.ctx, safeToStopPath, sel, &chosen); err != nil {
			return nil, err
		}
	}
	for _, n := range nodes {
		rack := slices.IndexFunc(racks, func(rack []meta.NodeStatus) bool { return rack[0].Site() == n.Site() })
		switch {
		case !slices.Contains(chosen.Nodes, n.Name):
		case !n.Live:
			r.tell("Leaving out %s, which is down and holds no copy.", n.Name)
		case r.version != "" && n.Version == r.version:
			r.tell("Leaving out %s, which has %s already.", n.Name, n.Version)
		case rack < 0:
			racks = append(racks, []meta.NodeStatus{n})
		default:
			racks[rack] = append(racks[rack], n)
		}
	}
	return racks, nil
}

func (r *roller) verdict(path string, nodes []meta.NodeStatus) (verdict admin.StopVerdict, err error) {
	err = r.post(r.ctx, path, admin.Selection{Nodes: namesOf(nodes)}, &verdict)
	return verdict, err
}

// lastingVerdict believes a no only once it has lasted. The cluster also says no while it is in doubt,
// as it is of a copy that has just restarted, and that is no reason to refuse a roll or to split a rack.
func (r *roller) lastingVerdict(nodes []meta.NodeStatus) (admin.StopVerdict, error) {
	for asked := 1; ; asked++ {
		if verdict, err := r.verdict(safeToStopPath, nodes); err != nil || verdict.Safe || len(verdict.Leaseholders) > 0 || asked == rollVerdictsMax {
			return verdict, err
		}
		sleep(r.ctx, pollEvery)
	}
}

// take restarts some nodes together, and returns once the cluster has been seen to be well with them.
func (r *roller) take(step []meta.NodeStatus) error {
	var verdict admin.StopVerdict
	err := r.await(func(s *admin.Status) string {
		if why := r.unsettled(s); why != "" {
			return why
		}
		var err error
		if verdict, err = r.verdict(stopLeasePath(r.timeout+waitedStopLease), step); err != nil {
			return err.Error()
		}
		if !verdict.Safe && len(verdict.Leaseholders) > 0 {
			return notSafeYet(verdict).Error()
		}
		if !verdict.Safe {
			return losers(verdict) + " would have no majority"
		}
		return ""
	})
	if err != nil {
		return err
	}
	if verdict.Temporary > 0 {
		r.tell("  %s there: not replicated. An orderly stop ends the exclusive ones, and moves the others.", count(verdict.Temporary, "temporary queue", "temporary queues"))
	}
	began := time.Now()
	r.watch.expectRestart(namesOf(step))
	failures := make([]error, len(step))
	var commands sync.WaitGroup
	for i, n := range step {
		commands.Go(func() { failures[i] = r.runCommand(n) })
	}
	commands.Wait()
	if err := errors.Join(failures...); err != nil {
		r.endLease(step)
		return err
	}
	if err := r.await(r.unsettled); err != nil {
		return err
	}
	r.tell("  Back and converged after %.1f s.", time.Since(began).Seconds())
	for until := time.Now().Add(r.pause); err == nil && time.Now().Before(until); {
		sleep(r.ctx, pollEvery)
		err = r.await(r.unsettled)
	}
	return err
}

// endLease lets other nodes stop although the commands of a step have failed. A restart would have ended the lease.
func (r *roller) endLease(step []meta.NodeStatus) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(r.ctx), pollPatience)
	defer cancel()
	_ = r.post(ctx, stopLeasePath(0), admin.Selection{Nodes: namesOf(step)}, new(admin.StopVerdict)) // If this fails, the lease runs out.
}

func (r *roller) runCommand(n meta.NodeStatus) error {
	ctx, cancel := context.WithTimeout(r.ctx, r.timeout)
	defer cancel()
	host, _, _ := net.SplitHostPort(n.Addr)
	cmd := exec.CommandContext(ctx, "sh", "-c", r.restart)
	// These have no prefix, since a drover that the command runs would take DROVER_RACK for a flag.
	cmd.Env = append(os.Environ(), "NODE="+n.Name, "ZONE="+n.Zone, "RACK="+n.Rack, "HOST="+host)
	cmd.Stdout, cmd.Stderr = r.err, r.err
	if err := cmd.Run(); err != nil {
		return fmt.Errorf("the command for %s failed: %w", n.Name, cmp.Or(ctx.Err(), err))
	}
	return nil
}

// unsettled says why the roll may not go on, or returns "".
func (r *roller) unsettled(s *admin.Status) string {
	earlier := r.stragglers
	r.stragglers = nil
	if why := r.watch.unsettled(s); why != "" || s.Converged {
		return why
	}
	ctx, cancel := context.WithTimeout(r.ctx, pollPatience)
	defer cancel()
	var queues admin.Queues
	if err := r.get(ctx, fmt.Sprint("/v1/queues?troubled=true&limit=", meta.PartItems), &queues); err != nil {
		return fmt.Sprintf("%s, and its queues could not be listed: %v", notConverged(s), err)
	}
	if queues.Total == 0 && waitsFor(s, meta.WaitingForQueues) { // That may be the metadata, which is in no list.
		return notConverged(s)
	}
	var isOver bool
	if r.stragglers, isOver = earlier.after(queues); !isOver {
		return notConverged(s)
	}
	return ""
}

// await polls the status until obstacle finds none. It fails at once on trouble. The asked
// node may be away meanwhile, since it has its turn like any other.
func (r *roller) await(obstacle func(*admin.Status) string) error {
	began := time.Now()
	for ledAt, toldAt := began, began; ; sleep(r.ctx, pollEvery) {
		status, err := r.poll(pollPatience)
		t, passing := errors.AsType[*transient](err)
		if isLeaderless := passing && !t.absent; !isLeaderless {
			ledAt = time.Now()
		}
		var why string
		switch {
		case r.ctx.Err() != nil:
			return errors.New("interrupted")
		case time.Since(ledAt) > rollLeaderlessPatience:
			return fmt.Errorf("the metadata has had no leader for %v, as far as %s can tell", rollLeaderlessPatience, r.host)
		case passing:
			why = "no news from " + r.host
		case err != nil:
			return err
		default:
			r.status = status
			if err := r.watch.observe(status, time.Now()); err != nil {
				return err
			}
			why = obstacle(status)
		}
		switch {
		case why == "":
			return nil
		case time.Since(began) > r.timeout:
			return fmt.Errorf("gave up after %v: %s", r.timeout, why)
		case time.Since(toldAt) > pollPatience:
			r.tell("  Waiting: %s.", strings.TrimSuffix(why, "."))
			toldAt = time.Now()
		}
	}
}

func namesOf(nodes []meta.NodeStatus) (names []string) {
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	return names
}
