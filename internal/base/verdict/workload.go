package verdict

import "time"

const (
	// A loop is only busy while its process gets one part in cpuFactor of a core.
	cpuFactor = 4
	// A quota stops a process for moments that are each too short to count. It is starved if it gets under one part in starvedFactor of a core.
	starvedFactor = 8
	// A disk is only busy while it moves modestBytesPerSecond. What it was given up to bytesLead before a wait may delay that too.
	modestBytesPerSecond = 50 << 20
	bytesLead            = time.Second
	// A wait for the disk includes several wake-ups, so it is excused for lateFactor times the loop's lateness.
	lateFactor = 2
)

// tick is the time between two observations.
type tick struct {
	end, length time.Duration
	late        time.Duration
	// cpu is what the process used in it, and lateCPU the part of that which fell to its lateness.
	cpu, lateCPU       time.Duration
	bytes              uint64
	stopped, throttled time.Duration
}

// standstill is the lateness that the process's own work does not explain.
func (t tick) standstill() time.Duration { return t.late - cpuFactor*t.lateCPU }

// workload remembers the latest ticks, to tell a busy machine from a bad one.
type workload struct {
	ticks  [64]tick
	latest int
	totals Signs
}

func (w *workload) last() tick { return w.ticks[w.latest] }

// lateness is how overdue the next tick is.
func (w *workload) lateness(now time.Duration) time.Duration {
	if w.last().end == 0 {
		return 0
	}
	return max(now-w.last().end-Period, 0)
}

func (w *workload) note(now time.Duration, s Signs) tick {
	t, last := tick{end: now, length: Period}, w.last()
	if last.end != 0 {
		t.length, t.late = max(now-last.end, time.Microsecond), w.lateness(now)
		t.cpu, t.bytes = s.CPU-w.totals.CPU, s.DiskBytes-w.totals.DiskBytes
		t.stopped = s.Restraint.Stopped - w.totals.Restraint.Stopped
		t.throttled = min(s.Restraint.Throttled-w.totals.Restraint.Throttled, max(t.length, RestraintPeriod)) // Each core counts it again.
		usual := time.Duration(float64(last.cpu) * float64(Period) / float64(last.length))
		t.lateCPU = max(t.cpu-usual, 0)
	}
	w.latest, w.totals = (w.latest+1)%len(w.ticks), s
	w.ticks[w.latest] = t
	return t
}

// perSecond returns the loop's lateness and the process's processor time in the ticks of some span, for each second.
func (w *workload) perSecond(now, span time.Duration) (late, cpu time.Duration) {
	var length time.Duration
	for i := range w.ticks {
		if t := &w.ticks[i]; t.end > max(now-span, 0) {
			late, length, cpu = late+t.late, length+t.length, cpu+t.cpu
		}
	}
	return time.Duration(float64(late) / max(length, span).Seconds()), time.Duration(float64(cpu) / max(length, Period).Seconds())
}

// unmeasured is the lateness that has yet to show in a Restraint, if it was a stop.
func (w *workload) unmeasured(now time.Duration) time.Duration {
	if last := w.last(); last.stopped == 0 {
		return max(w.lateness(now), last.late)
	}
	return w.lateness(now)
}

// throttling is how long a quota has held the process back in the latest tick, if it has done so for over lateMin in the last second.
func (w *workload) throttling(now time.Duration) time.Duration {
	if w.last().throttled == 0 {
		return 0
	}
	var sum time.Duration
	for i := range w.ticks {
		if t := &w.ticks[i]; t.end > now-time.Second {
			sum += t.throttled
		}
	}
	if sum <= lateMin {
		return 0
	}
	return w.last().throttled
}

// unexplained returns the part of a wait for the disk that is due neither to its traffic nor to a late loop.
func (w *workload) unexplained(now, wait time.Duration) time.Duration {
	if wait <= waitMin {
		return 0
	}
	began, rest := now-w.last().length-wait, wait
	for _, t := range w.ticks {
		if t.end > began {
			rest -= lateFactor * t.late
		}
		if t.end > began-bytesLead {
			rest -= time.Duration(float64(t.bytes) / modestBytesPerSecond * float64(time.Second))
		}
	}
	return rest
}
