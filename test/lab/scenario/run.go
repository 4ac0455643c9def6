package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/drover-mq/drover/test/lab/cluster"
	"github.com/drover-mq/drover/test/lab/fleet"
	"github.com/drover-mq/drover/test/lab/history"
	"github.com/drover-mq/drover/test/lab/load"
	"github.com/drover-mq/drover/test/lab/observe"
	"github.com/drover-mq/drover/test/lab/report"
	"github.com/drover-mq/drover/test/lab/rig"
	"github.com/drover-mq/drover/test/lab/timeline"
)

const mebibyte = 1 << 20

// Options are the choices that do not belong in a scenario file.
type Options struct {
	Binary, Dir string
	Keep        bool
	Trace       bool          // show where the time of the events goes
	ProfileDir  string        // where to save profiles, if anywhere
	ProfileFor  time.Duration // the length of those of the declares and the move, which nobody knows beforehand
	Log         io.Writer     // the story of the run
	Drain       io.Writer     // what `drover drain` prints, if it is wanted in place of the lab's progress lines and clocks
}

// run is one playing of a scenario.
type run struct {
	*rig.Rig
	scenario   *Scenario
	options    Options
	figures    report.Figures // written only by the goroutine that plays the script
	tasks      sync.WaitGroup // the watcher and drain commands
	profiling  sync.WaitGroup
	browsedAt  history.Time
	stagesLock sync.Mutex
	heaps      []heapPeriod // guarded by stagesLock
	lastScrape func() map[string]map[string]float64
	abort      context.CancelCauseFunc

	harm       timeline.Harm
	healTimed  history.Time   // the last recovery whose end has been timed
	failedAt   history.Time   // of the first node to fail
	before     observe.Status // before the events
	random     *rand.Rand
	drawn      map[string]*cluster.Node // by selector
	partner    string                   // chosen once, so that the script can name it again
	stopDrains []context.CancelFunc
	watcher    *watcher
	trace      *fleet.Trace // if Options.Trace

	moveTook          time.Duration // from the script's start until its work was done
	consumingSince    history.Time
	movedBytes        map[[2]string]int64 // of backlog, from one node to another
	receivedBefore    float64             // bytes, by all nodes for moves, before the events
	stopWatchingDisks func()
}

// Run plays the scenario. The report holds whatever was learnt, even after an error.
func Run(ctx context.Context, s *Scenario, options Options) (*report.Report, error) {
	config := s.Cluster
	config.Binary, config.Parent, config.Proxies = options.Binary, options.Dir, s.does("cut")
	base, err := rig.New(s.Name, config, options.Log)
	if err != nil {
		return nil, err
	}
	base.Untimed = options.Drain != nil
	r := &run{Rig: base, scenario: s, options: options, figures: base.Report.Figures,
		harm: timeline.Harm{Leaving: map[string]bool{}, Failed: map[string]bool{}, Held: map[string][]string{}, Orphaned: map[string]history.Time{}}}
	seed := cmp.Or(s.Draw, rand.Uint64N(1e6)+1)
	r.random, r.drawn = rand.New(rand.NewPCG(seed, 0)), map[string]*cluster.Node{}
	if s.leavesToChance() {
		r.Logf("the events are drawn with --set draw=%d", seed)
	}
	guarded, release := r.Guard(ctx)
	defer release()
	guarded, r.abort = context.WithCancelCause(guarded)
	if err = r.all(guarded); err != nil && guarded.Err() != nil {
		err = context.Cause(guarded)
	}
	failed := ctx.Err() == nil && (err != nil || len(r.Report.Broken) > 0)
	if failed {
		r.SaveState(ctx)
	}
	r.abort(nil)
	if r.stopWatchingDisks != nil {
		r.stopWatchingDisks()
	}
	r.tasks.Wait()
	r.profiling.Wait()
	return r.Report, errors.Join(err, r.Close(options.Keep, failed))
}

func (r *run) all(ctx context.Context) error {
	if err := r.prepare(ctx); err != nil {
		return err
	}
	r.StartLoad(ctx)
	steadyCPU, err := r.steady(ctx)
	if err != nil {
		return err
	}
	from := int((r.scenario.WarmUp + r.scenario.Steady) / time.Second)
	to, end := from, from
	if len(r.scenario.Events) > 0 {
		if err := r.move(ctx); err != nil {
			return err
		}
		to = int(math.Ceil((r.Engine.Now() - r.Start).Seconds()))
		end = to + int(r.scenario.Settle/time.Second)
		if r.browsedAt != 0 {
			to = int(math.Ceil((r.browsedAt - r.Start).Seconds()))
		}
		if err := r.sleepUntil(ctx, time.Duration(end)*time.Second); err != nil {
			return err
		}
	}
	r.StopLoad()
	if status, err := r.Nodes()[0].API().Status(ctx); err == nil {
		r.noteFullness("", status)
	}
	r.profiling.Wait()
	r.Report.Periods = report.Periods(int(r.scenario.WarmUp/time.Second), from, to, end)
	if err := r.finish(ctx, time.Duration(end)*time.Second); err != nil {
		return err
	}
	r.compareTails()
	r.noteReturnToUsual()
	r.reportHeaps()
	if cores := steadyCPU.Seconds() / r.scenario.Steady.Seconds(); cores > 0 {
		// A message has been paid for only when it has been consumed too.
		summary := r.Report.Summary()
		rate := summary["before_rate"]
		if r.scenario.Load.Backlog.Bytes == 0 {
			rate = min(rate, summary["before_delivery_rate"])
		}
		if r.scenario.Load.Quiet > 0 {
			rate = r.figures["goodput"]
		}
		r.figures["msgs_per_cpu_s"] = rate / cores
		if rate > 0 {
			r.figures["cpu_us_per_msg"] = 1e6 * cores / rate
		}
	}
	return r.copyRaw(ctx)
}

func (r *run) sleepUntil(ctx context.Context, sinceStart time.Duration) error {
	return rig.Sleep(ctx, r.Start+sinceStart-r.Engine.Now())
}

func (r *run) prepare(ctx context.Context) error {
	latency, err := r.SyncLatency()
	if err != nil {
		return err
	}
	r.figures["sync_ms"] = latency.Seconds() * 1000
	if err := r.Form(ctx, r.scenario.Load); err != nil {
		return err
	}
	r.Logf("watch it in the console, at %s/", r.Nodes()[0].API().URL)
	r.stopWatchingDisks = r.watchDisks(ctx)
	empty := r.Usage()
	if err := r.declare(ctx); err != nil {
		return err
	}
	if err := r.idle(ctx, empty); err != nil {
		return err
	}
	if err := r.Connect(ctx); err != nil {
		return err
	}
	if err := r.fill(ctx); err != nil {
		return err
	}
	for _, n := range r.Nodes() {
		if err := n.Inject(r.scenario.Faults); err != nil {
			return err
		}
	}
	return r.survey(ctx)
}

// declare declares the queues, and reports the CPU that each has cost all nodes, and the metadata's leader.
func (r *run) declare(ctx context.Context) (err error) {
	if r.before, err = r.Nodes()[0].API().Status(ctx); err != nil {
		return err
	}
	leaderCPU := func() (total time.Duration) {
		for _, n := range r.Where(func(n *cluster.Node) bool { return n.Name == r.before.MetadataLeader }) {
			total += n.Usage().CPU
		}
		return total
	}
	r.profile(ctx, "declare", r.options.ProfileFor)
	all, leader := r.Usage().CPU, leaderCPU()
	if r.scenario.Load.Imported {
		err = r.Import(ctx)
	} else {
		err = r.Declare(ctx)
	}
	queues := float64(len(r.Engine.QueueNames()))
	r.figures["declare_cpu_ms_per_queue"] = (r.Usage().CPU - all).Seconds() * 1000 / queues
	r.figures["declare_meta_cpu_ms_per_queue"] = (leaderCPU() - leader).Seconds() * 1000 / queues
	return err
}

// survey waits until metadata knows every queue's members, and notes them.
func (r *run) survey(ctx context.Context) error {
	api := r.Nodes()[0].API()
	for deadline := time.Now().Add(r.scenario.Timeout); ; {
		began := time.Now()
		status, err := api.Status(ctx)
		if err == nil && status.Converged {
			r.figures["status_ms"], r.before = time.Since(began).Seconds()*1000, status
			r.noteFullness("filled_", status)
			r.figures["filled_moved_mb"] = r.receivedBytes(ctx) / 1e6
			r.harm.Before, err = api.Queues(ctx)
			return err
		}
		if time.Now().After(deadline) {
			return errors.Join(fmt.Errorf("the undisturbed cluster does not converge: %v", status), err)
		}
		if err := rig.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}

func (r *run) copies() int { return min(3, r.Config.Nodes) }

func (r *run) idle(ctx context.Context, empty cluster.Usage) error {
	if r.scenario.Idle == 0 {
		return nil
	}
	// As long again first, for the work of declaring to die down.
	if err := errors.Join(r.survey(ctx), rig.Sleep(ctx, r.scenario.Idle)); err != nil {
		return err
	}
	used, err := r.measure(ctx, "idle", func() error { return rig.Sleep(ctx, r.scenario.Idle) })
	r.figures["idle_bytes_per_copy"] = float64(used.RSSBytes-empty.RSSBytes) / float64(r.copies()*(r.scenario.Load.Queues+r.scenario.Load.Unused))
	r.figures["idle_node_cores"] = r.figures["idle_cores"] / float64(r.Config.Nodes)
	r.figures["idle_node_rss_mib"] = r.figures["idle_rss_mib"] / float64(r.Config.Nodes)
	return err
}

// measure reports the brokers' CPU during a step, and their memory at its end.
func (r *run) measure(ctx context.Context, name string, step func() error) (cluster.Usage, error) {
	leader := func() (total cluster.Usage) {
		for _, n := range r.Where(func(n *cluster.Node) bool { return n.Name == r.before.MetadataLeader }) {
			total = n.Usage()
		}
		return total
	}
	first := r.lastScrape // The move follows the steady load at once.
	if name != "move" {
		first = r.scrape(ctx)
	}
	began, before, leaderBefore, labBefore := time.Now(), r.Usage(), leader(), cluster.ProcessUsage(os.Getpid())
	countsBefore := r.Engine.Counts()
	err := step()
	used, seconds, counts := r.Usage(), time.Since(began).Seconds(), r.Engine.Counts()
	if name == "steady" && r.scenario.Load.Quiet > 0 {
		r.figures["goodput"] = float64(min(counts.Confirmed-countsBefore.Confirmed, counts.Delivered-countsBefore.Delivered)) / seconds
	}
	used.CPU -= before.CPU
	r.figures[name+"_cores"] = used.CPU.Seconds() / seconds
	r.figures[name+"_rss_mib"] = float64(used.RSSBytes) / mebibyte
	r.figures[name+"_meta_cores"] = (leader().CPU - leaderBefore.CPU).Seconds() / seconds
	r.figures[name+"_meta_rss_mib"] = float64(leader().RSSBytes) / mebibyte
	if name != "idle" {
		r.figures[name+"_lab_cores"] = (cluster.ProcessUsage(os.Getpid()).CPU - labBefore.CPU).Seconds() / seconds
		last := r.scrape(ctx)
		r.lastScrape = last
		r.profiling.Go(func() {
			r.stagesLock.Lock()
			defer r.stagesLock.Unlock()
			r.Report.AddStages(name, first(), last())
			r.heaps = append(r.heaps, heapPeriod{name, seconds, first(), last()})
		})
	}
	return used, err
}

// scrapeSpread is the time over which the nodes are scraped. On one machine, to scrape all at once stalls their clients.
const scrapeSpread = 200 * time.Millisecond

// scrape starts to read the metrics of the nodes that are awake, so that a slow one delays
// no event. The function that it returns waits for them.
func (r *run) scrape(ctx context.Context) func() map[string]map[string]float64 {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	nodes := r.Where((*cluster.Node).Awake)
	readings := make([]map[string]float64, len(nodes))
	var reading sync.WaitGroup
	for i, n := range nodes {
		reading.Go(func() {
			if rig.Sleep(ctx, scrapeSpread*time.Duration(i)/time.Duration(len(nodes))) == nil {
				readings[i], _ = n.API().Metrics(ctx)
			}
		})
	}
	return func() map[string]map[string]float64 {
		defer cancel()
		reading.Wait()
		byName := map[string]map[string]float64{}
		for i, n := range nodes {
			if len(readings[i]) > 0 {
				byName[n.Name] = readings[i]
			}
		}
		return byName
	}
}

func (r *run) fill(ctx context.Context) error {
	if r.scenario.Load.Backlog.Bytes == 0 {
		return nil
	}
	before, messages := r.Usage(), 0
	err := r.Timed("fill_s", "filled the backlog", func() (err error) {
		messages, err = r.Engine.Fill(ctx, rig.Patience)
		return err
	})
	if err != nil || messages == 0 {
		return err
	}
	r.figures["fill_rate"] = float64(messages) / r.figures["fill_s"]
	r.figures["backlog_bytes_per_copy"] = float64(r.Usage().RSSBytes-before.RSSBytes) / float64(messages*r.copies())
	return nil
}

// steady waits out the undisturbed load, and returns the brokers' CPU time for its measured part.
func (r *run) steady(ctx context.Context) (time.Duration, error) {
	s := r.scenario
	r.Logf("load is running: %s", describe(s.Load))
	if err := r.sleepUntil(ctx, s.WarmUp); err != nil {
		return 0, err
	}
	r.profile(ctx, "steady", s.Steady-time.Second)
	used, err := r.measure(ctx, "steady", func() error { return r.sleepUntil(ctx, s.WarmUp+s.Steady) })
	return used.CPU, err
}

func describe(spec load.Spec) string {
	if spec.Window > 0 {
		return fmt.Sprintf("as fast as it is confirmed, on %d connections", spec.Connections)
	}
	return fmt.Sprintf("%.0f messages a second, on %d connections", spec.Rate, spec.Connections)
}

func (r *run) finish(ctx context.Context, length time.Duration) error {
	before := r.Engine.Counts().Delivered
	emptying, silent := r.Engine.Finish(ctx, rig.Patience)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	r.Report.Violate(silent...)
	if r.scenario.Load.Backlog.Bytes > 0 {
		r.figures["empty_rate"] = float64(r.Engine.Counts().Delivered-before) / emptying.Seconds()
	}
	for _, n := range r.Nodes() {
		r.figures["peak_node_rss_mib"] = max(r.figures["peak_node_rss_mib"], float64(n.PeakRSSBytes())/mebibyte)
	}
	r.Report.Judge(r.Engine, timeline.NewBuilder(r.Start, r.Start+length, r.harm), nil)
	r.Logf("checked every one of %d confirmed messages", r.Report.Totals.Confirmed)
	if r.watcher == nil {
		// Nothing was moved, but the queues must still be where metadata says.
		inv, found := r.Verify(ctx, r.Nodes()[0], r.Nodes(), nil)
		r.Report.Violate(found...)
		r.balance(inv)
		return nil
	}
	goal := r.watcher.goal()
	drained := r.Where(func(n *cluster.Node) bool { return goal.drained[n.Name] && !goal.down[n.Name] })
	if len(drained) == 0 || !goal.done {
		return nil
	}
	if err := r.AwaitErased(ctx, drained, time.Now().Add(rig.HealLimit-(r.Engine.Now()-goal.doneAt))); err != nil {
		return err
	}
	r.Logf("searched the disks of %d drained nodes for copies and message bodies", len(drained))
	return r.InspectDrained(ctx, drained)
}

// balance reports the fullest node's copies as a multiple of the mean.
func (r *run) balance(inv *history.Inventory) {
	if inv == nil {
		return
	}
	copies, total := map[string]int{}, 0
	for _, q := range inv.Queues {
		for _, node := range q.Voters {
			copies[node]++
			total++
		}
	}
	if total > 0 {
		r.figures["balance"] = float64(slices.Max(slices.Collect(maps.Values(copies)))) * float64(len(inv.Racks)-len(inv.Gone)) / float64(total)
	}
}

// PrintTargets says which of the scenario's targets the report meets.
func (s *Scenario) PrintTargets(w io.Writer, r *report.Report) {
	summary := r.Summary()
	judge := func(targets map[string]float64, relation string, meets func(got, want float64) bool) {
		for _, name := range slices.Sorted(maps.Keys(targets)) {
			got, measured := summary[name]
			verdict, value := "MISSED", "not measured"
			if measured {
				value = report.Number(got)
			}
			if measured && meets(got, targets[name]) {
				verdict = "met"
			}
			fmt.Fprintf(w, "target %-6s  %s is %s, %s %s\n", verdict, name, value, relation, report.Number(targets[name]))
		}
	}
	judge(s.AtMost, "at most", func(got, want float64) bool { return got <= want })
	judge(s.AtLeast, "at least", func(got, want float64) bool { return got >= want })
}
