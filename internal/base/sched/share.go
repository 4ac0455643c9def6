package sched

import (
	"math"
	"time"
)

// A move costs its four nodes about the same, whichever of them leads it, and the clients of any node may feel
// it. So moves are paced for the whole cluster. Each node that has some to start tells a [Pool] its rate, its backlog
// and how much its clients are slowed, and is told the sums. The clients' slowdown says by how much all rates together should
// change, and each node takes its backlog's share of that. So all nodes finish together. See journal/drain-deadline.md.

const (
	// A node reviews its share this often, unless the cluster is so large or its confirms are so slow that it must be less often.
	sharePeriod       = 50 * time.Millisecond
	sharePeriodMax    = time.Second
	periodPerNode     = 500 * time.Microsecond
	confirmsPerPeriod = 4
	// riseMax is the factor by which the rate rises in a period, if clients feel nothing. It falls by fallMax at most.
	// A move's cost shows some periods after it starts, so a steeper rise would overshoot.
	riseMax = 1.3
	fallMax = 0.6
	// A whole cluster begins at the first level of startNodes nodes, but each node at startPartMin of that level at least.
	startNodes   = 4
	startPartMin = 0.2
	// A cluster keeps keptPart of its mean rate over about the last keptPeriods, and probePart of its first rate.
	// Clients have borne that mean, so if much less does not relieve them, the cause is likely to be a stall that passes.
	keptPart    = 0.5
	keptPeriods = 20
	probePart   = 0.5
	// priorConfirms is how many confirms of the usual speed are added to those that were timed, so that one slow confirm proves little.
	priorConfirms = 8
)

// Tally is what one node, or several together, say of the last period.
type Tally struct {
	// Nodes counts those whose moves wait only for their rate. Rate and Backlog are theirs.
	Nodes   int  `cbor:"1,keyasint,omitempty"`
	Rate    Cost `cbor:"2,keyasint,omitempty"`
	Backlog Cost `cbor:"3,keyasint,omitempty"`
	// Excess is the sum, over so many Confirms, of the part of its usual time by which each was slower.
	Confirms uint64  `cbor:"4,keyasint,omitempty"`
	Excess   float64 `cbor:"5,keyasint,omitempty"`
}

// Plus returns the sum of two tallies.
func (t Tally) Plus(o Tally) Tally {
	return Tally{t.Nodes + o.Nodes, t.Rate + o.Rate, t.Backlog + o.Backlog, t.Confirms + o.Confirms, t.Excess + o.Excess}
}

// Pool adds up the tallies of a cluster's nodes.
type Pool interface {
	// Nodes is the size of the cluster.
	Nodes() int
	// Exchange states this node's tally for a period. It calls done once, within that
	// period, with the sum of all nodes' tallies. If it cannot learn that, it gives back own.
	Exchange(own Tally, period time.Duration, done func(sum Tally))
}

// alone is the pool of a scheduler that has joined none.
type alone struct{}

func (alone) Nodes() int                                            { return 1 }
func (alone) Exchange(own Tally, _ time.Duration, done func(Tally)) { done(own) }

// share is the rate of this node's moves.
type share struct {
	bucket
	scheduler *Scheduler
	lane      *Lane
	pool      Pool
	confirms  confirms
	// borne is the mean rate that the pool has lately had, for each of its nodes, and best is the highest that it has been.
	borne, best Cost
	// In this rest period a run of moves has or has not begun, and the pool has stated so many rates, with that sum.
	began   bool
	rates   int
	rateSum Cost
	// Since the last review so much was used, and more was or was not wanted.
	used   Cost
	wanted bool

	reviewing            bool
	reviewedAt, activeAt time.Duration
}

// Join has the moves paced together with those of other nodes.
func (s *Scheduler) Join(pool Pool) { s.share.pool = pool }

// AddMoves is Add for the one source that starts moves.
func (s *Scheduler) AddMoves(source Source) *Lane {
	s.share.lane = s.Add(source)
	return s.share.lane
}

// Attend has this node tell the pool once how its clients fare, even if it has no moves.
func (s *Scheduler) Attend() { s.share.reviewSoon() }

// StepsAtOnce is the most moves that should start as one piece. What a larger piece does
// to clients would not tell whether they can bear the rate.
func (l *Lane) StepsAtOnce() int {
	sh := &l.scheduler.share
	return 1 + int(max(sh.rate, sh.terms().start)*Cost(2*sh.period().Seconds())/Steps(1))
}

func (sh *share) backlog() (sum Cost, repairs bool) {
	if sh.lane == nil {
		return 0, false
	}
	byClass := sh.lane.source.Backlog()
	for _, cost := range byClass {
		sum += cost
	}
	return sum, byClass[Repair] > 0
}

// terms do not let a gentle pace slow repairs. Their start is this node's part of the cluster's.
func (sh *share) terms() terms {
	pace := sh.scheduler.pace
	if _, repairs := sh.backlog(); repairs && pace == Gentle {
		pace = Balanced
	}
	t := pace.terms()
	t.start *= min(max(startNodes/Cost(sh.pool.Nodes()), startPartMin), 1)
	return t
}

func (sh *share) period() time.Duration {
	return min(max(sharePeriod, periodPerNode*time.Duration(sh.pool.Nodes()), confirmsPerPeriod*sh.confirms.usual), sharePeriodMax)
}

// fill gives credit. It also begins a run of moves, if one has come.
func (sh *share) fill(elapsed time.Duration) {
	if backlog, _ := sh.backlog(); backlog > 0 {
		if now := sh.scheduler.loop.Now(); sh.rate == 0 || now-sh.activeAt >= sh.period()+calmAfter {
			sh.restart()
			elapsed = 2 * wave
		} else if !sh.reviewing {
			sh.rate = max(sh.rate, sh.terms().start)
		}
		sh.activeAt = sh.scheduler.loop.Now()
		sh.reviewSoon()
	}
	sh.bucket.fill(elapsed)
}

func (sh *share) restart() {
	sh.rate = sh.terms().start
	sh.borne, sh.best, sh.began = sh.rate, sh.rate, true
}

// learn ends a rest period.
func (sh *share) learn() {
	switch {
	case !sh.began && sh.rates == 0:
		sh.confirms.learn()
	case !sh.began && sh.rateSum/Cost(sh.rates) < max(sh.best*keptPart, sh.terms().start*probePart*riseMax):
		// Slowing down has not helped, so something else has changed what is usual.
		sh.confirms.means, sh.best = nil, sh.borne
		sh.confirms.learn()
	default:
		sh.confirms.skip()
	}
	sh.began, sh.rates, sh.rateSum = false, 0, 0
}

func (sh *share) reviewSoon() {
	if !sh.reviewing {
		sh.confirms.tally() // What came before says nothing about these moves.
		sh.reviewing, sh.reviewedAt = true, sh.scheduler.loop.Now()
		sh.scheduler.loop.After(sh.period(), sh.review)
	}
}

func (sh *share) review() {
	l, own, period := sh.scheduler.loop, sh.confirms.tally(), sh.period()
	backlog, _ := sh.backlog()
	if backlog > 0 && sh.wanted {
		own.Nodes, own.Rate, own.Backlog = 1, sh.rate, backlog-min(sh.credit, 0)
	} else { // A rate that is not used has not been shown to be harmless.
		sh.rate = min(sh.rate, max(2*sh.used/Cost((l.Now()-sh.reviewedAt).Seconds()), sh.terms().start))
	}
	sh.used, sh.wanted, sh.reviewedAt = 0, false, l.Now()
	if sh.reviewing = backlog > 0; sh.reviewing {
		sh.activeAt = l.Now()
		l.After(period, sh.review)
	}
	sh.pool.Exchange(own, period, func(sum Tally) {
		if backlog > 0 {
			sh.follow(own, sum)
		}
	})
}

// follow sets the rate by what the pool has said.
func (sh *share) follow(own, sum Tally) {
	t := sh.terms()
	felt := max(sum.Excess, 0) / float64(sum.Confirms+priorConfirms) / t.tolerance
	factor, least := Cost(max(math.Pow(riseMax, 1-felt), fallMax)), max(sh.borne*keptPart, t.start*probePart)
	all, allLeast := sum.Rate*factor, least*Cost(sum.Nodes)
	if own.Nodes == 0 || sum.Backlog < own.Backlog {
		sh.rate = max(sh.rate*min(factor, 1), least)
	} else {
		sh.rate = min(max(max(all, allLeast)*own.Backlog/sum.Backlog, floorMin), t.most)
	}
	if sum.Nodes > 0 {
		sh.borne += (sum.Rate/Cost(sum.Nodes) - sh.borne) / keptPeriods
		sh.best, sh.rates, sh.rateSum = max(sh.best, sh.borne), sh.rates+1, sh.rateSum+sum.Rate/Cost(sum.Nodes)
	}
}
