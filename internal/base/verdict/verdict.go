// Package verdict judges a machine's health from what it does: its syncs, its reads, its event loop and its links.
//
// A node shows its [Judge] the [Signs] of each tick. The judge counts the time that each part has lost in the last minute.
// A wait is lost time only if the machine's own work does not explain it, and only as far as most peers wait far less.
// So a busy node is not sick, and neither are nodes that are slow together.
//
// A node that has lost a little time is suspect, and others take over its busy queues. One that has lost more is sick:
// it leads nothing, gets no copies, and status names it. Both verdicts outlast their evidence, and each relapse lasts longer.
// Safety never rests on a verdict. journal/one-verdict-on-health.md has the reasons for the figures.
package verdict

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/backoff"
)

// Part is what is wrong with a machine. Nodes report these numbers.
type Part uint8

// The parts. If several are bad, the first is named, since it can make the later ones seem slow.
const (
	None    Part = iota
	Faults       // the disk returns errors, or damaged data
	Process      // it does not get the processor
	Syncs
	Reads
	Links
	parts
)

func (p Part) String() string {
	if p >= parts {
		return "unknown"
	}
	return [...]string{"", "disk", "process", "disk", "reads", "links"}[p]
}

// IsDisk reports whether p is about the disk.
func (p Part) IsDisk() bool { return p == Faults || p == Syncs || p == Reads }

// Verdict is the health of a machine. The zero value says that it is well. With a Part it is at least suspect.
type Verdict struct {
	Part Part
	Sick bool
}

// Worse returns the one of two verdicts that counts.
func Worse(a, b Verdict) Verdict {
	switch {
	case a.Sick && !b.Sick, b.Part == None:
		return a
	case b.Sick && !a.Sick, a.Part == None, b.Part < a.Part:
		return b
	}
	return a
}

const (
	// Period is how often a judge must be shown the signs.
	Period = 50 * time.Millisecond

	// A part is suspect once it has lost suspectAt within memory, and sick at sickAt.
	suspectAt = 250 * time.Millisecond
	sickAt    = 750 * time.Millisecond
	memory    = time.Minute
	// A standstill counts for hiccupMax at most, so that a single one makes no machine sick, unless it lasts for freezeMin.
	hiccupMax = 500 * time.Millisecond
	freezeMin = 2 * time.Second
	// Links are suspect at once, and sick after linksProven. By then the peers have said if the whole network is slow.
	linksProven = 3 * time.Second
	// A verdict is acute for so many ticks after its last evidence. A process that hardly runs has few of them.
	acuteTicks = 50
	// relapseMemory is how long a part must stay well for its earlier spells to be forgotten.
	relapseMemory = 10 * time.Minute
)

// convalescence is how long a verdict outlasts its evidence. A bad part often seems well once its node leads nothing.
var convalescence = backoff.Policy{First: 30 * time.Second, Most: 2 * time.Minute}

// Signs is what a node has seen since it last showed any.
type Signs struct {
	// Sync and Read are the longest waits for the disk, including those that have not ended.
	Sync, Read time.Duration
	// CPU is the processor time that the process has used, and DiskBytes what the machine has read and written. Both only grow.
	CPU       time.Duration
	DiskBytes uint64
	Restraint Restraint
	// Failing says that the disk's faults are too many.
	Failing bool
	// LinksAreWorst says that most links are slow, and NetworkIsSlow that most peers say the same of their other links.
	LinksAreWorst, NetworkIsSlow bool
}

// RestraintPeriod is how often a Restraint must be measured.
const RestraintPeriod = 2 * Period

// Restraint is what the system says of the time in which it has kept the process from running. The zero value says nothing.
type Restraint struct {
	// For so long the process has been stopped altogether, and held back by a quota. Both only grow, and leave out waits for a free core.
	Stopped, Throttled time.Duration
	// Cores is how many it may use.
	Cores float64
}

// Judge holds one node's evidence. The zero value is ready.
type Judge struct {
	work       workload
	comparison comparison
	spells     [parts]spell
	failing    bool
}

// Observe takes the signs of one tick.
func (j *Judge) Observe(now time.Duration, s Signs) {
	t := j.work.note(now, s)
	j.failing = s.Failing
	for p := range j.spells {
		j.spells[p].calmTicks++
	}
	late, cpu := j.work.perSecond(now, time.Second)
	j.comparison.noteOwn(now, Reading{Disk: max(s.Sync, s.Read), Loop: t.late, Stopped: t.stopped})
	process := sample{at: now, part: Process, wait: t.standstill(), length: t.late, lateCPU: t.lateCPU, cpuPerSecond: cpu}
	if isStarved := starvedFactor*cpu < time.Second; isStarved {
		process.latePerSecond = late
	}
	j.comparison.add(process)
	j.comparison.add(sample{at: now, part: Process, restraint: Restraint{t.stopped, j.work.throttling(now), s.Restraint.Cores}})
	j.comparison.add(sample{at: now, part: Syncs, wait: j.work.unexplained(now, s.Sync), length: t.length})
	j.comparison.add(sample{at: now, part: Reads, wait: j.work.unexplained(now, s.Read), length: t.length})
	j.judgeLinks(now, s)
}

func (j *Judge) judgeLinks(now time.Duration, s Signs) {
	links := &j.spells[Links]
	switch {
	case s.NetworkIsSlow:
		links.withdraw(now)
	case s.LinksAreWorst:
		links.extend(now)
	}
	links.sick = now-links.since >= linksProven
}

// charge counts the part of a sample that a comparison has not excused.
func (j *Judge) charge(now time.Duration, p Part, lost time.Duration) {
	s := &j.spells[p]
	if !s.holds(now) && s.lost.latest < s.until {
		s.lost = tally{} // Its last spell has paid for that.
	}
	if total := s.lost.add(now, lost); total >= suspectAt {
		s.extend(now)
		s.sick = s.sick || total >= sickAt
	}
}

// Verdict is the machine's health, as far as this node can see it.
func (j *Judge) Verdict(now time.Duration) (v Verdict) {
	if j.failing {
		return Verdict{Faults, true}
	}
	for p := range j.spells {
		if s := &j.spells[p]; s.holds(now) {
			v = Worse(v, Verdict{Part(p), s.sick})
		}
	}
	return v
}

// IsAcute reports whether a part that is suspect or sick is still losing time.
func (j *Judge) IsAcute(now time.Duration) bool {
	return slices.ContainsFunc(j.spells[:], func(s spell) bool { return s.holds(now) && s.calmTicks < acuteTicks })
}

// spell is the latest stretch of time in which a part was suspect or sick.
type spell struct {
	since, until time.Duration
	calmTicks    int // since its last evidence
	sick         bool
	relapses     int
	lost         tally
}

func (s *spell) holds(now time.Duration) bool { return now < s.until }

// extend begins a spell, or takes further evidence for it.
func (s *spell) extend(now time.Duration) {
	if !s.holds(now) {
		if s.relapses++; s.until == 0 || now-s.until > relapseMemory {
			s.relapses = 0
		}
		s.since, s.sick = now, false
	}
	s.until, s.calmTicks = now+convalescence.Pause(s.relapses), 0
}

// withdraw ends a spell that was a mistake.
func (s *spell) withdraw(now time.Duration) {
	if s.holds(now) {
		s.until, s.relapses = now, s.relapses-1
	}
}

// tally adds up the time that was lost within memory, by the second.
type tally struct {
	seconds [memory / time.Second]time.Duration
	latest  time.Duration
}

func (t *tally) add(now, lost time.Duration) (total time.Duration) {
	size := time.Duration(len(t.seconds))
	from, to := t.latest/time.Second+1, now/time.Second
	for second := max(from, to-size+1); second <= to; second++ {
		t.seconds[second%size] = 0
	}
	t.seconds[to%size] += lost
	t.latest = now
	for _, d := range t.seconds {
		total += d
	}
	return total
}
