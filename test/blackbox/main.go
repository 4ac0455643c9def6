// Blackbox checks Drover's promises from outside. It starts real nodes, breaks them under load,
// records what clients send and get back, and judges the record.
//
// It was written from the documents alone and imports nothing of Drover's, so that it cannot share
// the broker's mistakes. README.md lists each promise and the rule that judges it.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

func main() {
	drover := flag.String("drover", "bin/drover", "the `PATH` of the binary to check; a scene that moves clocks runs PATH-faults, and one that mixes releases PATH-previous")
	first := flag.Uint64("seed", 1, "the first run's seed; each further run adds one")
	runs := flag.Uint64("runs", 0, "how many runs (default one for each scene of the set)")
	parallel := flag.Int("parallel", 2, "how many runs at a time")
	dir := flag.String("dir", filepath.Join(os.TempDir(), "drover-blackbox"), "a `DIR` for data, and for the logs of failed runs")
	only := flag.String("scene", "", "play only the scene with this `NAME`, whatever the seed")
	set := flag.String("set", "common", "the `SET` of scenes: "+strings.Join(slices.Sorted(maps.Keys(sets)), ", "))
	flag.Parse()
	scenes := sets[*set]
	if *only != "" {
		scenes = scenesNamed(*only)
	}
	if len(scenes) == 0 {
		fmt.Fprintln(os.Stderr, "there is no such scene or set")
		os.Exit(2)
	}
	*runs = cmp.Or(*runs, uint64(len(scenes)))
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()

	total := tally{checked: map[string]int{}, violations: map[string]int{}, times: map[string][]time.Duration{}}
	slots := make(chan struct{}, max(*parallel, 1))
	var running sync.WaitGroup
	for seed := *first; seed < *first+*runs; seed++ {
		if slots <- struct{}{}; ctx.Err() != nil {
			break
		}
		running.Go(func() {
			defer func() { <-slots }()
			began, home := time.Now(), filepath.Join(*dir, fmt.Sprint("seed-", seed))
			s := scenes[seed%uint64(len(scenes))]
			v, err := play(ctx, s, seed, *drover, home)
			if ctx.Err() == nil {
				total.add(fmt.Sprintf("seed %d %s, %.0f s", seed, s.name, time.Since(began).Seconds()), home, v, err)
			}
		})
	}
	running.Wait()
	total.print()
	if total.failed > 0 || ctx.Err() != nil {
		os.Exit(1)
	}
}

// play runs one seed. It leaves in dir the logs and the record of a run that failed, and otherwise nothing.
func play(ctx context.Context, s scene, seed uint64, drover, dir string) (Verdict, error) {
	if err := os.RemoveAll(dir); err != nil {
		return Verdict{}, err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return Verdict{}, err
	}
	diary, err := os.Create(filepath.Join(dir, "diary.txt"))
	if err != nil {
		return Verdict{}, err
	}
	defer diary.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &run{ctx: ctx, drover: drover, dir: dir, diary: diary, net: newNetwork(ctx), rng: rand.New(rand.NewPCG(seed, 0))}
	if r.subnet, err = r.net.claimSubnet(); err != nil {
		return Verdict{}, err
	}
	if r.marks, err = os.MkdirTemp("/dev/shm", "drover-blackbox-marks-"); err != nil {
		return Verdict{}, err
	}
	defer os.RemoveAll(r.marks)
	r.start = time.Now()
	r.stage(s.setting)
	err = r.perform(s)
	r.readLogs()

	var v Verdict
	r.with(func(rec *Record) {
		v = judge(rec)
		if err != nil {
			// The queues were not read to their ends, nor the publishes waited for.
			delete(v.Violations, ruleLost)
			delete(v.Checked, ruleLost)
			delete(v.Violations, ruleHang)
		}
		if err != nil || len(v.Violations) > 0 {
			data, _ := json.Marshal(map[string]any{"Record": rec, "Verdict": v}) // Plain data always encodes.
			_ = os.WriteFile(r.path("record.json"), data, 0o600)                 // The verdict is printed regardless.
		}
	})
	r.stopping.Store(true)
	reap(r.nodes...)
	if err == nil && len(v.Violations) == 0 {
		return v, os.RemoveAll(dir)
	}
	_ = os.RemoveAll(r.path("data")) // The run has already failed.
	return v, err
}

func (r *run) perform(s scene) (err error) {
	defer func() {
		if p := recover(); p != nil {
			a, ok := p.(abort)
			if !ok {
				panic(p)
			}
			err = a.error
		}
	}()
	r.say("%s, repair after %s", s.name, r.repairAfter)
	r.found()
	s.play(r)
	r.settle()
	r.finish()
	return nil
}

// A tally adds up the runs.
type tally struct {
	mu                  sync.Mutex
	runs, failed        int
	checked, violations map[string]int
	times               map[string][]time.Duration
}

func (t *tally) add(title, dir string, v Verdict, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.runs++
	if err == nil && len(v.Violations) == 0 {
		fmt.Printf("ok   %s, %d confirmed\n", title, v.Checked[ruleLost])
	} else {
		t.failed++
		fmt.Printf("FAIL %s, logs in %s\n", title, dir)
	}
	if err != nil {
		fmt.Printf("     cut short: %v\n", err)
	}
	for _, timing := range v.Timings {
		t.times[timing.What] = append(t.times[timing.What], timing.Took)
	}
	for _, rule := range rules {
		found := v.Violations[rule]
		t.checked[rule] += v.Checked[rule]
		t.violations[rule] += len(found)
		for _, text := range found[:min(len(found), 3)] {
			fmt.Printf("     [%s, of %d] %.600s\n", rule, len(found), strings.ReplaceAll(text, "\n", " "))
		}
	}
}

func (t *tally) print() {
	if len(t.times) > 0 {
		fmt.Printf("\n%-72s %5s %8s %8s\n", "seconds until every queue confirms", "times", "median", "worst")
	}
	for _, what := range slices.Sorted(maps.Keys(t.times)) {
		times := slices.Sorted(slices.Values(t.times[what]))
		fmt.Printf("%-72s %5d %8.2f %8.2f\n", what, len(times), times[len(times)/2].Seconds(), slices.Max(times).Seconds())
	}
	fmt.Printf("\n%-18s %10s %10s\n", "promise and rule", "checked", "violations")
	for _, rule := range rules {
		fmt.Printf("%-18s %10d %10d\n", rule, t.checked[rule], t.violations[rule])
	}
	fmt.Printf("%d runs, %d failed\n", t.runs, t.failed)
}
