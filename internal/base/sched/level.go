package sched

import "time"

// Delays are running totals of what clients have waited for on this node.
type Delays struct {
	Sum   time.Duration
	Count uint64
}

// meanSince is zero if nothing has been added.
func (d Delays) meanSince(before Delays) time.Duration {
	return (d.Sum - before.Sum) / time.Duration(max(d.Count-before.Count, 1))
}

const (
	// slack is a rise in delay that never counts. Without it a very fast disk would make
	// scheduling noise look like overload.
	slack = 500 * time.Microsecond
	// A node that works at less than lightRate is taken to disturb nobody.
	lightRate = 0.15
	// memory is about how long the usual delay takes to follow a change in traffic.
	memory = 4 * time.Second
	// calmAfter is how long the work must have been light for the next to begin afresh.
	calmAfter = time.Second
	levelMin  = 0.05
)

// level is the rate of work that clients can spare. It begins high and is cut when their delay
// grows, since most drains would be over before a cautious rate had found its way up. The delay is
// compared with the node's own usual one, so the same rule suits fast and slow machines.
type level struct {
	rate Cost
	// least is what the work that waits is given, however low the rate.
	least Cost
	// Since the last review so much was used, and more was or was not wanted.
	used   Cost
	wanted bool

	// shared is the part by which the whole cluster's clients are slowed, while this node fetches. The pool
	// answers for that, and the level only for what this node's clients meet beyond it.
	shared float64
	// isWatched says that the pool's clients would show what this node's work does to them.
	isWatched bool

	seen     Delays
	usual    time.Duration // zero until known
	lightFor time.Duration
}

func (l *level) reset(t terms) { l.rate = t.start }

// given is the rate that the node really has.
func (l *level) given() Cost { return max(l.rate, l.least) }

func (l *level) review(t terms, total Delays, elapsed time.Duration) {
	mean := total.meanSince(l.seen) // It is zero, which is good, if there is nobody to disturb.
	light, wanted := l.used < lightRate*Cost(elapsed.Seconds()), l.wanted
	l.seen, l.used, l.wanted = total, 0, false
	if l.usual == 0 {
		l.usual = mean // A node that has just joined has known no quiet time.
	}
	margin := time.Duration(t.tolerance*float64(l.usual)) + slack
	expected := l.usual + time.Duration(l.shared*float64(l.usual+2*slack))
	if mean > 0 && (light || mean < l.usual) {
		// One stall must not teach that stalls are normal.
		weight := min(elapsed.Seconds()/memory.Seconds(), 1)
		l.usual += time.Duration(weight * float64(min(mean, 2*l.usual)-l.usual))
	}
	if l.lightFor += elapsed; wanted || !light {
		l.lightFor = 0
	}
	switch {
	case l.lightFor >= calmAfter:
		l.reset(t)
	case mean > expected+margin:
		l.rate = max(l.rate*0.75, levelMin)
	case mean == 0 && wanted && l.isWatched:
		l.rate = t.most // It leads no queue that is in use, so only the pool can tell what clients bear.
	case mean <= expected+margin/2 && wanted:
		l.rate = min(l.given()*1.25, t.most)
	}
}
