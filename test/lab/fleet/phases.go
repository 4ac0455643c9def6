package fleet

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/drover-mq/drover/test/lab/report"
)

// A kind of work is one that several nodes do side by side in a move.
type kindOfWork struct {
	name string
	// between returns how much of it a node did between two samples.
	between func(a, b sample) float64
}

var kindsOfWork = []kindOfWork{
	{"lead", func(a, b sample) float64 { return b.steps - a.steps }},
	{"receive", func(a, b sample) float64 { return b.copies - a.copies }},
	{"fetch", func(a, b sample) float64 { return b.fetchedBytes - a.fetchedBytes }},
	{"erase", func(a, b sample) float64 { return a.copies - b.copies }},
}

// minorShare leaves out of a phase the nodes that did less than this part of the most that any did.
const minorShare = 0.02

// Phase says when the nodes finished one kind of work.
type Phase struct {
	Name                   string
	Nodes                  int
	Work                   float64
	Begun                  time.Duration // by the median node
	Half, MostNodes, Ended time.Duration // when half had finished, 90%, and all
	// Usual is the mean node's account until it had finished, or until MostNodes. Last is that of the last node.
	Usual, Last Account
	LastNode    string
	// LastWork is the last node's work over the mean.
	LastWork float64
}

// Account is what a node did for some time. Syncs of several cells add up.
type Account struct {
	Cores, DiskShare, SentMBPerSecond float64
	// The shares of the time in which it had moves that waited for its scheduler, had only admitted ones, and had none to lead.
	Paced, Stepping, Idle float64
}

// Phases are those in which any node took part.
type Phases []Phase

// worker is one node's part in a phase.
type worker struct {
	name         string
	samples      []sample
	work         float64
	begun, ended time.Duration
}

func phasesOf(byName map[string][]sample) (phases Phases) {
	for _, kind := range kindsOfWork {
		var workers []worker
		most := 0.0
		for name, samples := range byName {
			if len(samples) > 1 {
				w := kind.worker(name, samples)
				workers, most = append(workers, w), max(most, w.work)
			}
		}
		workers = slices.DeleteFunc(workers, func(w worker) bool { return w.work <= minorShare*most })
		if len(workers) > 0 {
			phases = append(phases, phaseOf(kind.name, workers))
		}
	}
	return phases
}

func (k kindOfWork) worker(name string, samples []sample) worker {
	w := worker{name: name, samples: samples, work: k.between(samples[0], samples[len(samples)-1])}
	if w.work > 0 {
		w.begun = samples[slices.IndexFunc(samples, func(s sample) bool { return k.between(samples[0], s) > 0 })].at
		w.ended = samples[slices.IndexFunc(samples, func(s sample) bool { return k.between(samples[0], s) >= w.work })].at
	}
	return w
}

func phaseOf(name string, workers []worker) Phase {
	n := len(workers)
	slices.SortFunc(workers, func(a, b worker) int { return cmp.Compare(a.begun, b.begun) })
	p := Phase{Name: name, Nodes: n, Begun: workers[(n-1)/2].begun}
	slices.SortFunc(workers, func(a, b worker) int { return cmp.Or(cmp.Compare(a.ended, b.ended), cmp.Compare(a.name, b.name)) })
	last := workers[n-1]
	p.Half, p.MostNodes, p.Ended = workers[(n-1)/2].ended, workers[(9*n+9)/10-1].ended, last.ended
	var usual tally
	for _, w := range workers {
		p.Work += w.work
		usual.add(w.samples, min(w.ended, p.MostNodes))
	}
	var tail tally
	tail.add(last.samples, last.ended)
	p.Usual, p.Last, p.LastNode, p.LastWork = usual.account(), tail.account(), last.name, last.work*float64(n)/p.Work
	return p
}

// tally adds up seconds, and what was done in them.
type tally struct{ seconds, cpu, sync, sentBytes, paced, stepping float64 }

func (t *tally) add(samples []sample, until time.Duration) {
	for i := 1; i < len(samples) && samples[i].at <= until; i++ {
		a, b := samples[i-1], samples[i]
		length := (b.at - a.at).Seconds()
		t.seconds += length
		t.cpu += b.cpuSeconds - a.cpuSeconds
		t.sync += (b.syncs - a.syncs) * b.lastSyncSeconds
		t.sentBytes += b.sentBytes - a.sentBytes
		switch {
		case b.queued > 0:
			t.paced += length
		case b.running > 0:
			t.stepping += length
		}
	}
}

func (t tally) account() Account {
	s := t.seconds
	return Account{t.cpu / s, t.sync / s, t.sentBytes / s / 1e6, t.paced / s, t.stepping / s, (s - t.paced - t.stepping) / s}
}

// AddTo gives each phase's times as figures.
func (phases Phases) AddTo(figures report.Figures) {
	for _, p := range phases {
		figures[p.Name+"_half_s"], figures[p.Name+"_90_s"], figures[p.Name+"_last_s"] = p.Half.Seconds(), p.MostNodes.Seconds(), p.Ended.Seconds()
	}
}

// Print writes a table.
func (phases Phases) Print(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\nphase\tnodes\twork\tbegun\thalf\t90%\tlast\tcores\tdisk\tMB/s\tpaced\tstepping\tno moves\t")
	for _, p := range phases {
		fmt.Fprintf(table, "%s\t%d\t%s\t%.1f\t%.1f\t%.1f\t%.1f\t%v\n", p.Name, p.Nodes, report.Number(p.Work),
			p.Begun.Seconds(), p.Half.Seconds(), p.MostNodes.Seconds(), p.Ended.Seconds(), p.Usual.cells())
		fmt.Fprintf(table, "last: %s\t\t%.1fx\t\t\t\t\t%v\n", p.LastNode, p.LastWork, p.Last.cells())
	}
	table.Flush()
}

func (a Account) cells() string {
	return fmt.Sprintf("%.2f\t%.0f%%\t%.1f\t%.0f%%\t%.0f%%\t%.0f%%\t", a.Cores, 100*a.DiskShare, a.SentMBPerSecond, 100*a.Paced, 100*a.Stepping, 100*a.Idle)
}
