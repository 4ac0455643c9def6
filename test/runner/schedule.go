package main

import (
	"context"
	"slices"
)

// A lane is two cores. It holds one job on real time, or a part of a wide one, or two simulated jobs.
type lane struct {
	cores []int
	// used is 0, halfLane or oneLane.
	used int
}

type lanes []*lane

// newLanes gives an odd core to the last lane.
func newLanes(cores []int) (all lanes) {
	for ; len(cores) >= 2*oneLane; cores = cores[oneLane:] {
		all = append(all, &lane{cores: cores[:oneLane]})
	}
	return append(all, &lane{cores: cores})
}

// claim takes lanes for a job of this width, or returns nil if too few are free. A job that is wider than the machine gets all of it.
func (all lanes) claim(width int) lanes {
	withUse := func(used int) lanes {
		return slices.DeleteFunc(slices.Clone(all), func(l *lane) bool { return l.used != used })
	}
	free, wanted := withUse(0), min((width+1)/oneLane, len(all))
	if width == halfLane {
		free = append(withUse(halfLane), free...)
	}
	if len(free) < wanted {
		return nil
	}
	free[:wanted].use(min(width, oneLane))
	return free[:wanted]
}

func (all lanes) release(width int) { all.use(-min(width, oneLane)) }

func (all lanes) use(change int) {
	for _, l := range all {
		l.used += change
	}
}

func (all lanes) cores() (cores []int) {
	for _, l := range all {
		cores = append(cores, l.cores...)
	}
	return cores
}

// schedule calls run for each job, in a goroutine, as soon as there are lanes for it. It returns when all calls have.
// A job may pass others that do not fit yet, but not a wide one, which would then wait until the end.
func schedule(ctx context.Context, waiting []*job, cores []int, run func(*job, []int)) {
	all, ended, running := newLanes(cores), make(chan func()), 0
	for {
		blocked := ctx.Err() != nil
		waiting = slices.DeleteFunc(slices.Clone(waiting), func(j *job) (started bool) {
			if blocked {
				return false
			}
			claimed := all.claim(j.cores)
			if claimed == nil {
				blocked = j.cores > oneLane
				return false
			}
			running++
			go func() {
				run(j, claimed.cores())
				ended <- func() { claimed.release(j.cores) }
			}()
			return true
		})
		if running == 0 {
			return
		}
		(<-ended)()
		running--
	}
}
