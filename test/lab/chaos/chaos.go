// Package chaos attacks a local cluster with faults drawn from a seed, while it
// is under load and moving queues, and then judges every promise.
//
// A run is a series of episodes. Each may start a drain, an undrain or an add,
// strikes with one or two faults, holds them, sometimes past every timeout in the
// product, and heals them. The next begins without waiting for the cluster to
// recover. The exception is a fault that destroys a disk: only one strikes between
// two convergences, because the promises do not survive the loss of most of a
// queue's disks. A node that is killed or stopped may lose its machine's memory too.
//
// The seed fixes the choices, but real processes keep their own time: a seed
// that failed once is likely, not certain, to fail again.
package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/drover-mq/drover/test/lab/cluster"
	"github.com/drover-mq/drover/test/lab/history"
	"github.com/drover-mq/drover/test/lab/load"
	"github.com/drover-mq/drover/test/lab/report"
	"github.com/drover-mq/drover/test/lab/rig"
	"github.com/drover-mq/drover/test/lab/timeline"
)

const (
	repairAfter = 8 * time.Second
	// episodeLength is about the mean; it turns a duration into a number of episodes.
	episodeLength = 6 * time.Second
	activeMin     = 5 // a drain leaves this many nodes, or as many as the run began with
)

// errNotConverged ends the episodes after a violation has been recorded.
var errNotConverged = errors.New("the cluster did not converge")

// Config describes one run.
type Config struct {
	Args                 []string // added to `drover serve`
	Seed                 uint64
	Nodes, Racks, Queues int
	Rate                 float64
	Fanouts, Delays      int
	Protocol             string        // as in load.Spec
	Duration             time.Duration // of faults, not counting outages and waits for convergence
	Outage               time.Duration // the longest that a fault may last
	Soak                 bool          // Duration is by the clock, and memory, disk and open files must stay level
	FixedBacklog         bool          // the queues that have no consumer do not grow
	Faults               []string      // to draw from; all if empty

	Binary, Dir string // the binary must be built with `-tags faults`
	Keep        bool
	Log         io.Writer
}

// DefaultConfig is a run that two cores can carry.
func DefaultConfig() Config {
	return Config{Seed: 1, Nodes: 8, Racks: 4, Queues: 64, Rate: 400, Fanouts: 2, Delays: 6, Duration: time.Minute,
		Outage: 130 * time.Second, Log: io.Discard}
}

func (c Config) workload() load.Spec {
	spec := load.DefaultSpec()
	spec.Queues, spec.Rate, spec.Fanouts, spec.Seed = c.Queues, c.Rate, c.Fanouts, c.Seed
	spec.Delays, spec.Protocol = c.Delays, c.Protocol
	spec.Varied, spec.Publishers, spec.Prefetch = true, 2, 16
	spec.Connections, spec.Heartbeat = 6*c.Nodes, 3*time.Second
	spec.LargeSize, spec.LargeOneIn = 256<<10, 500
	spec.ProbeEvery = max(2*time.Second, time.Duration(c.Queues)*time.Millisecond)
	spec.Backlog = load.Backlog{Bytes: 8 << 20, Queues: min(4, c.Queues), Largest: 4 << 20, Fixed: c.FixedBacklog}
	return spec
}

// Validate says what is wrong with the configuration, if anything.
func (c Config) Validate() error {
	if c.Nodes < 3 || c.Racks < 3 {
		return errors.New("chaos needs at least 3 nodes in 3 racks")
	}
	for _, name := range c.Faults {
		if !slices.Contains(FaultNames(), name) {
			return fmt.Errorf("there is no fault %q", name)
		}
	}
	for _, f := range faults {
		if f.timed && len(c.Faults) > 1 && slices.Contains(c.Faults, f.name) {
			return fmt.Errorf("the fault %q times the clients, so name it alone", f.name)
		}
	}
	return c.workload().Validate()
}

type run struct {
	*rig.Rig
	config Config
	random *rand.Rand // the current episode's
	// harsher draws what makes an episode worse: reboots, outages, and company for a destroyed
	// disk. It is a stream of its own, so that a seed that once failed keeps its faults.
	harsher   *rand.Rand
	corrupted bool // some log was, or a disk was given up, so nodes may have set files aside
	drained   map[string]bool
	outages   map[string][]history.Outage
	served    []period           // in which every publish must be confirmed promptly
	inventory *history.Inventory // at the last convergence
	harmed    *cluster.Node      // while it ran, in this episode
	// In the last episode that could destroy a disk, this node has lost its disk, and these have been rebooted.
	wiped    *cluster.Node
	rebooted []*cluster.Node
	levels   []level
	needs    []<-chan need
	undo     []func() error // what the next heal must do
}

// Run plays one seed. If it fails, it keeps the nodes' logs and its own story in the directory that it returns.
func Run(ctx context.Context, config Config) (_ *report.Report, kept string, _ error) {
	var story bytes.Buffer
	base, err := rig.New(fmt.Sprint("seed ", config.Seed), cluster.Config{
		Args:  config.Args,
		Nodes: config.Nodes, Racks: config.Racks, RepairAfter: repairAfter,
		Binary: config.Binary, Parent: config.Dir, Proxies: true, Env: []string{"DROVER_SCRUB_RATE=64MiB/s"},
	}, io.MultiWriter(&story, config.Log))
	if err != nil {
		return nil, "", err
	}
	r := &run{Rig: base, config: config, drained: map[string]bool{}, outages: map[string][]history.Outage{}}
	guarded, release := r.Guard(ctx)
	defer release()
	if err = r.all(guarded); err != nil && guarded.Err() != nil {
		err = context.Cause(guarded)
	}
	failed := ctx.Err() == nil && (err != nil || len(r.Report.Broken) > 0 || len(r.Crashes()) > 0)
	if failed {
		r.SaveState(ctx)
	}
	err = errors.Join(err, r.Close(config.Keep, failed))
	if !failed && !config.Keep {
		return r.Report, "", err
	}
	r.Report.PrintFindings(&story)
	return r.Report, r.Dir, errors.Join(err, os.WriteFile(filepath.Join(r.Dir, "story.txt"), story.Bytes(), 0o644))
}

func (r *run) all(ctx context.Context) error {
	if err := r.Form(ctx, r.config.workload()); err != nil {
		return err
	}
	if err := r.Declare(ctx); err != nil {
		return err
	}
	if err := r.Connect(ctx); err != nil {
		return err
	}
	if _, err := r.Engine.Fill(ctx, rig.Patience); err != nil {
		return err
	}
	r.StartLoad(ctx)
	var err error
	for i, began := 0, time.Now(); err == nil && r.more(ctx, i, began); i++ {
		r.random = rand.New(rand.NewPCG(r.config.Seed, uint64(i)))
		r.harsher = rand.New(rand.NewPCG(^r.config.Seed, uint64(i)))
		err = r.episode(ctx)
	}
	healed := time.Now()
	r.judgeLevels()
	if err == nil {
		err = r.converge(ctx)
	}
	r.showTrends()
	if err != nil && !errors.Is(err, errNotConverged) {
		return err
	}
	return r.judge(ctx, healed, err == nil)
}

func (r *run) judge(ctx context.Context, healed time.Time, converged bool) error {
	r.StopLoad()
	length := (r.Engine.Now() - r.Start).Truncate(time.Second)
	_, silent := r.Engine.Finish(ctx, rig.Patience)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	r.Report.Violate(silent...)
	r.Report.Periods = report.Periods(0, 0, int(length/time.Second), 0)
	r.Report.Judge(r.Engine, timeline.NewBuilder(r.Start, r.Start+length, timeline.Harm{}), r.outages)
	r.judgeService()
	if !converged {
		return nil
	}
	drained := r.Where(func(n *cluster.Node) bool { return r.drained[n.Name] })
	if err := r.deleteSetAside(drained); err != nil {
		return err
	}
	if err := r.AwaitErased(ctx, drained, healed.Add(rig.HealLimit)); err != nil {
		return err
	}
	return r.InspectDrained(ctx, drained)
}

// deleteSetAside does the operator's part after damage. Without damage, any such file counts as a leftover.
func (r *run) deleteSetAside(nodes []*cluster.Node) (err error) {
	if !r.corrupted {
		return nil
	}
	for _, n := range nodes {
		err = errors.Join(err, n.DeleteSetAside())
	}
	return err
}

func (r *run) episode(ctx context.Context) error {
	faults := r.drawFaults()
	destroys := slices.ContainsFunc(faults, func(f fault) bool { return f.destroys })
	if destroys || faults[0].timed {
		if err := r.converge(ctx); err != nil {
			return err
		}
		r.wiped, r.rebooted = nil, nil
	}
	if !faults[0].atRest {
		if err := r.operate(ctx); err != nil {
			return err
		}
	}
	for _, f := range faults {
		// Small moves are over in moments, so most faults come soon after the command.
		if err := rig.Sleep(ctx, r.between(0, 30*time.Millisecond)<<r.random.IntN(6)); err != nil {
			return err
		}
		if err := f.strike(r, ctx); err != nil {
			return fmt.Errorf("%s: %w", f.name, err)
		}
		r.Report.Figures[StruckFigure(f.name)]++
	}
	var held error
	if len(faults) == 1 && faults[0].halfDead {
		held = r.awaitDrains(ctx)
	}
	if err := errors.Join(held, rig.Sleep(ctx, r.drawHold()), r.heal()); err != nil {
		return err
	}
	if err := rig.Sleep(ctx, r.between(0, 2*time.Second)); err != nil || !destroys {
		return err
	}
	// Twice, in case the first look came before anyone had noticed the damage.
	if err := errors.Join(r.converge(ctx), r.awaitScrub(ctx), rig.Sleep(ctx, 2*time.Second)); err != nil {
		return err
	}
	return r.converge(ctx)
}

// drawHold says how long an episode's faults last: mostly seconds, often until repair starts, and sometimes for an outage.
func (r *run) drawHold() time.Duration {
	hold := r.between(500*time.Millisecond, 6*time.Second)
	if r.random.IntN(4) == 0 {
		hold = repairAfter + r.between(0, 4*time.Second)
	}
	if r.harsher.IntN(6) == 0 {
		hold = max(hold, time.Duration(r.harsher.Float64()*float64(r.config.Outage)))
		r.Notef("hold for %.0f s", hold.Seconds())
	}
	return hold
}

func (r *run) between(least, most time.Duration) time.Duration {
	return least + time.Duration(r.random.Int64N(int64(most-least)))
}

func (r *run) heal() error {
	reset := r.random.IntN(2) == 0
	r.Notef("heal (cut connections are reset: %v)", reset)
	var err error
	for _, undo := range r.undo {
		err = errors.Join(err, undo())
	}
	r.undo = nil
	r.Heal(reset)
	return errors.Join(err, r.reviveAll(r.Nodes()))
}

// converge waits, for as long as promise 5 allows, until every queue is where it should be.
func (r *run) converge(ctx context.Context) error {
	began := time.Now()
	for looked := began; ; {
		if time.Since(looked) > adviceStands {
			r.giveUpWiped(ctx)
			looked = time.Now()
		}
		objections := r.objections(ctx)
		took := time.Since(began)
		if len(objections) == 0 {
			r.Notef("converged in %.1f s", took.Seconds())
			r.Report.Figures["converge_s"] = max(r.Report.Figures["converge_s"], took.Seconds())
			return nil
		}
		if took > rig.HealLimit {
			r.Report.Violate(objections...)
			return errNotConverged
		}
		if err := rig.Sleep(ctx, 250*time.Millisecond); err != nil {
			return err
		}
	}
}

// adviceStands is how long the cluster may fail to converge before the operator looks at its status.
const adviceStands = 10 * time.Second

// giveUpWiped does as status advises, if copies wait for a disk that was wiped, and another machine
// was rebooted in the same episode. Nothing else can end that wait. No loss is excused for it.
func (r *run) giveUpWiped(ctx context.Context) {
	if r.wiped == nil || !slices.ContainsFunc(r.rebooted, func(n *cluster.Node) bool { return n != r.wiped }) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for _, via := range r.active() {
		status, _ := r.Command(ctx, via, "status").CombinedOutput() // It advises even when it fails.
		if strings.Contains(string(status), "`drover proceed-without "+r.wiped.Name+"`") {
			r.corrupted = true
			err := r.Command(ctx, via, "proceed-without", r.wiped.Name, "--accept-risk").Run()
			r.Notef("proceed without the wiped disk of %s (error: %v)", r.wiped.Name, err)
			return
		}
	}
}

func (r *run) objections(ctx context.Context) []history.Violation {
	object := func(subject string, why any) []history.Violation {
		return []history.Violation{history.Violationf(history.NotConverged, subject, "%v", why)}
	}
	active := r.active()
	for _, n := range active {
		if err := n.API().Ready(ctx); err != nil {
			return object(n.Name, err)
		}
	}
	status, err := active[0].API().Status(ctx)
	if err != nil {
		return object(active[0].Name, err)
	}
	if !status.Converged {
		return object("cluster", status)
	}
	for _, n := range r.Nodes() {
		got, want := status.Node(n.Name), "active"
		if r.drained[n.Name] {
			want = "drained"
		}
		if got.State != want || !r.drained[n.Name] && !got.Live || r.drained[n.Name] && got.MetadataVoter {
			return object(n.Name, fmt.Sprintf("should be %s, and is %+v", want, got))
		}
	}
	var found []history.Violation
	r.inventory, found = r.Verify(ctx, active[0], r.Nodes(), r.drained)
	return found
}
