package verdict

import (
	"math"
	"slices"
	"time"
)

// A node that has waited long asks a few peers how long they wait. Each syncs its own disk before it answers, so an idle
// peer on the same slow storage says so too. Silence convicts nobody: a wait counts only once most of them have answered.

const (
	// A wait is lost time as far as it exceeds waitMin, or readMin for a read, and peerFactor times that of most peers.
	waitMin    = 50 * time.Millisecond
	readMin    = 200 * time.Millisecond
	peerFactor = 3
	// So is the lateness of a starved loop, as far as it adds up to more than lateMin in a second.
	lateMin = 200 * time.Millisecond
	// Peers that are late by crowdedLate in a second are short of processors too. The busiest node is then far later than most.
	crowdedLate   = 10 * time.Millisecond
	crowdedFactor = 10
	// Sums of lateness differ more widely still.
	sumFactor    = 24
	latenessSpan = 3 * time.Second
	// crowdingMax bounds Reading.Crowding, which says little of a peer that has used next to no processor time.
	crowdingMax = 50
	// A stop that only the peers' lateness has excused counts for stopMax at most. With hiccupMax that is under sickAt.
	stopMax = 200 * time.Millisecond
	// peakMemory is how long a node takes to forget a long wait. It covers peers that stall alike, but not at the same moment.
	peakMemory = 20 * time.Second
	// A question is repeated after askAgain if too few answer it, or if their answers have excused every wait.
	askAgain = 500 * time.Millisecond
	// sampleLife is how long a wait is kept for a comparison.
	sampleLife = 5 * time.Second
)

// Reading is how long a node has lately waited at most, for whatever reason.
type Reading struct {
	Disk, Loop time.Duration
	// LatePerSecond is what its loop's lateness adds up to, on average over latenessSpan.
	LatePerSecond time.Duration
	// These are as in Restraint, but Stopped is for one stop. Cores is zero if the node cannot tell either.
	Stopped time.Duration
	Cores   float64
	// Crowding is how late its loop has been for each second of processor time that it has used, over latenessSpan. It is zero if that is not known.
	Crowding float64
}

// sample is a wait that was seen in a tick of some length.
type sample struct {
	at            time.Duration
	part          Part
	wait, length  time.Duration
	latePerSecond time.Duration // only if the process was starved
	// The process used lateCPU while it was late in this tick, and cpuPerSecond in the last second.
	lateCPU, cpuPerSecond time.Duration
	restraint             Restraint // in this tick; a sample that has any has no wait
}

// lost returns how much of the tick was lost, given the reading of most peers.
func (s sample) lost(peers Reading) time.Duration {
	if s.restraint != (Restraint{}) {
		return s.restraint.lost(peers)
	}
	var excess time.Duration
	switch s.part {
	case Process:
		excess = max(s.wait-peers.standstillMax()-peers.waitFor(s.lateCPU), s.latePerSecond-max(lateMin, sumFactor*peers.LatePerSecond, peers.waitFor(s.cpuPerSecond)))
	case Reads:
		excess = s.wait - max(readMin, peerFactor*peers.Disk)
	default:
		excess = s.wait - max(waitMin, peerFactor*peers.Disk)
	}
	lost := min(max(excess, 0), s.length)
	if lost < freezeMin {
		return min(lost, hiccupMax)
	}
	return lost
}

// waitFor is how long a process may wait to get so much processor time, where most peers are short of that too.
// The one with the most work then waits far longer than the others, on an equal share of the same processors.
func (peers Reading) waitFor(cpu time.Duration) time.Duration {
	if peers.LatePerSecond < crowdedLate {
		return 0
	}
	return time.Duration(peerFactor * peers.Crowding * float64(cpu))
}

// standstillMax is the longest standstill that the reading of most peers excuses.
func (peers Reading) standstillMax() time.Duration {
	if peers.LatePerSecond >= crowdedLate {
		return max(waitMin, crowdedFactor*peers.Loop)
	}
	return max(waitMin, peerFactor*peers.Loop)
}

// lost is for what lateness cannot prove. A quota looks like a busy process, and counts if most peers may use far more cores.
// A stop looks like a crowded machine, and counts as far as the peers' lateness has excused it, unless they were stopped too.
func (r Restraint) lost(peers Reading) (lost time.Duration) {
	if peers.Cores == 0 {
		return 0
	}
	if peerFactor*r.Cores <= peers.Cores {
		lost = min(r.Throttled, hiccupMax)
	}
	stop := min(r.Stopped, peers.standstillMax()) - max(waitMin, peerFactor*peers.Stopped)
	return max(lost, min(stop, stopMax))
}

// peak is a longest wait, which falls to zero in a straight line.
type peak struct{ wait, at time.Duration }

func (p peak) value(now time.Duration) time.Duration {
	return time.Duration(float64(p.wait) * float64(max(peakMemory-(now-p.at), 0)) / float64(peakMemory))
}

func (p *peak) note(now, wait time.Duration) {
	if wait > p.value(now) {
		*p = peak{wait, now}
	}
}

// comparison holds the samples that wait for the peers' readings.
type comparison struct {
	disk, loop, stop peak
	samples          []sample

	question        uint64 // the latest
	askedAt, nextAt time.Duration
	missing         int // how many more answers make a majority
	worst           Reading
}

func (c *comparison) noteOwn(now time.Duration, r Reading) {
	c.disk.note(now, r.Disk)
	c.loop.note(now, r.Loop)
	c.stop.note(now, r.Stopped)
	c.samples = slices.DeleteFunc(c.samples, func(s sample) bool { return now-s.at > sampleLife })
}

func (c *comparison) add(s sample) {
	if s.lost(Reading{}) > 0 || s.restraint.Throttled > 0 || s.restraint.Stopped > waitMin {
		c.samples = append(c.samples, s)
	}
}

// Reading is this node's answer to a peer. The sync that it made for that peer took so long.
func (j *Judge) Reading(now, sync time.Duration) Reading {
	c, late := &j.comparison, j.work.lateness(now)
	usually, cpu := j.work.perSecond(now, latenessSpan)
	var crowding float64
	if cpu > 0 {
		crowding = min(float64(usually)/float64(cpu), crowdingMax)
	}
	return Reading{
		Crowding: crowding,
		Disk:     max(c.disk.value(now), sync), Loop: max(c.loop.value(now), late), LatePerSecond: usually,
		// Nodes that were stopped together ask each other before they have measured that.
		Stopped: max(c.stop.value(now), j.work.unmeasured(now)), Cores: j.work.totals.Restraint.Cores,
	}
}

// HasQuestion reports whether the node should ask its peers for their readings now.
func (j *Judge) HasQuestion(now time.Duration) bool {
	return len(j.comparison.samples) > 0 && now >= j.comparison.nextAt
}

// Ask begins a question to so many peers, and returns its number.
func (j *Judge) Ask(now time.Duration, peers int) uint64 {
	c := &j.comparison
	c.question++
	c.askedAt, c.nextAt, c.missing, c.worst = now, now+askAgain, peers/2+1, Reading{Cores: math.Inf(1)}
	return c.question
}

// Answer takes one peer's reading. The quickest majority decides.
func (j *Judge) Answer(now time.Duration, question uint64, r Reading) {
	c := &j.comparison
	if question != c.question || c.missing == 0 {
		return
	}
	c.worst = Reading{
		max(c.worst.Disk, r.Disk), max(c.worst.Loop, r.Loop), max(c.worst.LatePerSecond, r.LatePerSecond),
		max(c.worst.Stopped, r.Stopped), min(c.worst.Cores, r.Cores), max(c.worst.Crowding, r.Crowding),
	}
	if c.missing--; c.missing > 0 {
		return
	}
	judged := 0
	for ; judged < len(c.samples) && c.samples[judged].at <= c.askedAt; judged++ {
		s := c.samples[judged]
		if lost := s.lost(c.worst); lost > 0 {
			j.charge(now, s.part, lost)
			if !j.spells[s.part].sick || !j.spells[s.part].holds(now) {
				c.nextAt = now // The verdict may be about to change.
			}
		}
	}
	c.samples = slices.Delete(c.samples, 0, judged)
}
