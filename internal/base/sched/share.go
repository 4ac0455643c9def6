package sched

import (
	"cmp"
	"math"
	"time"
)

// A move costs its four nodes about the same, whichever of them leads it, and the clients of any node may feel
// it. So moves are paced for the whole cluster. Each node that has some to start tells a [Pool] its rate, its backlog
// and how much its clients are slowed, and is told the sums. The clients' slowdown says by how much all rates together should
// change, and each node takes its backlog's share of that. So all nodes finish together. See journal/drain-deadline.md.
//
// The bytes that moves fetch are paced in the same way, but at a rate of their own, so that
// one deep queue does not hold back thousands of shallow ones. See journal/one-rate-for-bytes.md.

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
	// Moves add a fixed time to a confirm, and the tolerance is a part of the usual time. So they begin faster where that is long: each
	// node at the first level once more for each slowConfirm beyond quickConfirm, and at startPartMax times that level at most.
	quickConfirm = 3 * time.Millisecond
	slowConfirm  = 12 * time.Millisecond
	startPartMax = 4
	// That most takes about two thirds of a loop. It is halved where a confirm lasts under spareLags of the loop's lags, of which it waits for six.
	spareLags = 24
	// A cluster keeps keptPart of its mean rate over about the last keptPeriods, and probePart of its first rate.
	// Clients have borne that mean, so if much less does not relieve them, the cause is likely to be a stall that passes.
	keptPart    = 0.5
	keptPeriods = 20
	probePart   = 0.5
	// balanceWeight is how much a move that only evens out counts in a node's share, so that a drain need not wait for those.
	balanceWeight = 1.0 / 8
	// priorConfirms is how many confirms of the usual speed are added to those that were timed, so that one slow confirm proves little.
	priorConfirms = 8
)

// The kinds of work that are paced for the whole cluster.
const (
	moves = iota
	fetches
	kinds
)

// Tally is what one node, or several together, say of the last period.
type Tally struct {
	Claims [kinds]Claim `cbor:"1,keyasint"`
	// Members counts the nodes, and Serving those on which clients have lately waited for anything.
	Members int `cbor:"2,keyasint,omitempty"`
	Serving int `cbor:"3,keyasint,omitempty"`
	// Excess is the sum, over so many Confirms, of the part of its usual time by which each was slower.
	Confirms uint64  `cbor:"4,keyasint,omitempty"`
	Excess   float64 `cbor:"5,keyasint,omitempty"`
	// Late counts those that were far slower than the usual tail. Spread is the sum, over
	// the Confirms, of the part by which that tail exceeds the usual time. Both need version.Sixth.
	Late   uint64  `cbor:"6,keyasint,omitempty"`
	Spread float64 `cbor:"7,keyasint,omitempty"`
	// Unanswered marks a node's own tally, which stands in for a sum that has not come.
	Unanswered bool `cbor:"-"`
}

// Claim counts the nodes whose work of one kind waits only for its rate. Rate and Backlog are theirs.
type Claim struct {
	Nodes   int  `cbor:"1,keyasint,omitempty"`
	Rate    Cost `cbor:"2,keyasint,omitempty"`
	Backlog Cost `cbor:"3,keyasint,omitempty"`
	// Floor is the part of Rate that they get whatever clients feel.
	Floor Cost `cbor:"4,keyasint,omitempty"`
}

// Plus returns the sum of two tallies.
func (t Tally) Plus(o Tally) Tally {
	for k, c := range t.Claims {
		t.Claims[k] = Claim{c.Nodes + o.Claims[k].Nodes, c.Rate + o.Claims[k].Rate, c.Backlog + o.Claims[k].Backlog, c.Floor + o.Claims[k].Floor}
	}
	return Tally{t.Claims, t.Members + o.Members, t.Serving + o.Serving, t.Confirms + o.Confirms, t.Excess + o.Excess, t.Late + o.Late, t.Spread + o.Spread, false}
}

// slowdown is the part of its usual time by which a confirm is slower.
func (t Tally) slowdown() float64 { return max(t.Excess, 0) / float64(t.Confirms+priorConfirms) }

// Pool adds up the tallies of a cluster's nodes.
type Pool interface {
	// Nodes is the size of the cluster.
	Nodes() int
	// Exchange states this node's tally for a period. It calls done once with the sum of all nodes' tallies, perhaps
	// several periods later. If it cannot learn that, it gives back own, and says that it is Unanswered.
	Exchange(own Tally, period time.Duration, done func(sum Tally))
}

// alone is the pool of a scheduler that has joined none.
type alone struct{}

func (alone) Nodes() int                                            { return 1 }
func (alone) Exchange(own Tally, _ time.Duration, done func(Tally)) { done(own) }

// share is this node's dealings with the pool.
type share struct {
	scheduler *Scheduler
	pool      Pool
	confirms  confirms
	flows     [kinds]flow

	reviewing  bool
	reviewedAt time.Duration
	// answeredAt is when the latest question was asked that has had an answer.
	answeredAt time.Duration
}

// flow is this node's rate for one kind of work.
type flow struct {
	bucket
	share *share
	lane  *Lane
	// borne is the mean rate that the pool has lately had, for each of its nodes, and best is the highest that it has been.
	borne, best Cost
	// By the pool's last answer, each of its nodes has meanRate for meanBacklog. Both are zero if this node has no share.
	meanRate, meanBacklog Cost
	// floor is the mean of the floors that the pool has last stated.
	floor Cost
	// In this rest period a run of work has or has not begun, and the pool has stated so many rates, with that sum.
	began   bool
	rates   int
	rateSum Cost
	// Since the last review so much was used, and more was or was not wanted.
	used   Cost
	wanted bool

	hadBacklog bool // at the last review, or since
	activeAt   time.Duration
}

func (sh *share) init(s *Scheduler) {
	sh.scheduler, sh.pool, sh.confirms.tail = s, alone{}, newTail()
	for k := range sh.flows {
		sh.flows[k].share = sh
	}
}

// Join has moves and fetches paced together with those of other nodes.
func (s *Scheduler) Join(pool Pool) { s.share.pool = pool }

// AddMoves is Add for the one source that starts moves.
func (s *Scheduler) AddMoves(source Mover) *Lane {
	s.mover = source
	return s.addFlow(moves, source)
}

// AddFetches is Add for the one source that fetches bytes from other nodes.
func (s *Scheduler) AddFetches(source Source) *Lane { return s.addFlow(fetches, source) }

func (s *Scheduler) addFlow(kind int, source Source) *Lane {
	l := s.Add(source)
	l.flow = &s.share.flows[kind]
	l.flow.lane = l
	return l
}

// Attend has this node tell the pool once how its clients fare, even if it has no work of its own.
func (s *Scheduler) Attend() { s.share.reviewSoon() }

// StepsAtOnce is the most moves that should start as one piece. What a larger piece does
// to clients would not tell whether they can bear the rate.
func (l *Lane) StepsAtOnce() int {
	f := l.flow
	return 1 + int(max(f.rate, f.terms().start)*Cost(2*f.share.period().Seconds())/Steps(1))
}

func (sh *share) period() time.Duration {
	period := max(sharePeriod, periodPerNode*time.Duration(sh.pool.Nodes()))
	if sh.scheduler.isServing() { // The last clients may have been those that filled a backlog, and waited long.
		period = max(period, confirmsPerPeriod*sh.confirms.usual)
	}
	return min(max(period, sh.scheduler.gauge.strain.Lag), sharePeriodMax)
}

// learn ends a rest period. If slowing down has not helped, something else has changed what is usual.
func (sh *share) learn() {
	if sh.mustBeHeard() {
		sh.reviewSoon()
	}
	active, slowed := 0, 0
	for k := range sh.flows {
		if f := &sh.flows[k]; f.began || f.rates > 0 {
			if active++; !f.began && f.rateSum/Cost(f.rates) < max(f.best*keptPart, max(f.terms().start*probePart, f.floor)*riseMax) {
				slowed++
			}
		}
	}
	switch {
	case active == 0:
		sh.confirms.learn()
		// A node without clients, as a leaver may be, goes by its queues' commits. A confirm takes one more round trip.
		sh.confirms.atRest = cmp.Or(sh.confirms.usual, 2*sh.scheduler.level.usual)
	case slowed == active && !sh.scheduler.anyLags():
		sh.confirms.relearn()
	default:
		sh.confirms.skip()
	}
	for k := range sh.flows {
		f := &sh.flows[k]
		if f.began, f.rates, f.rateSum = false, 0, 0; slowed == active {
			f.best = f.borne
		}
	}
}

// mustBeHeard reports whether this node's clients suffer from the lag that moves add, of which it may lead none.
func (sh *share) mustBeHeard() bool { return sh.scheduler.gauge.isOver() && sh.scheduler.isServing() }

func (sh *share) reviewSoon() {
	if !sh.reviewing {
		sh.confirms.tally() // What came before says nothing about this work.
		sh.reviewing, sh.reviewedAt = true, sh.scheduler.loop.Now()
		sh.scheduler.loop.After(sh.period(), sh.review)
	}
}

func (sh *share) review() {
	l, own, period := sh.scheduler.loop, sh.confirms.tally(), sh.period()
	if own.Members = 1; sh.scheduler.isServing() {
		own.Serving = 1
	}
	var backlogs [kinds]Cost
	for k := range sh.flows {
		backlogs[k], _ = sh.flows[k].backlog()
		own.Claims[k] = sh.flows[k].claim(backlogs[k], l.Now()-sh.reviewedAt)
	}
	sh.scheduler.reviewWindows()
	if sh.reviewedAt, sh.reviewing = l.Now(), backlogs != [kinds]Cost{} || sh.mustBeHeard(); sh.reviewing {
		l.After(period, sh.review)
	}
	askedAt := l.Now()
	sh.pool.Exchange(own, period, func(sum Tally) {
		if askedAt < sh.answeredAt {
			return
		}
		if !sum.Unanswered {
			sh.answeredAt = askedAt
		}
		sh.scheduler.idleness.hear(sum, l.Now(), period)
		for k := range sh.flows {
			// A node that only serves others must not learn as usual what their work does to its clients.
			if f := &sh.flows[k]; backlogs[k] > 0 || sum.Claims[k].Nodes > 0 {
				f.activate()
				f.follow(own.Claims[k], sum.Claims[k], sum)
			}
		}
		level := &sh.scheduler.level
		if level.shared, level.isWatched = 0, backlogs[fetches] > 0; level.isWatched {
			level.shared = sum.slowdown()
		} else if sh.scheduler.total[Drain] > 0 { // A leaver frees its files.
			level.isWatched = sum.Confirms > 0 && sum.slowdown() < sh.scheduler.pace.terms().tolerance
		}
	})
}

func (f *flow) backlog() (sum Cost, repairs bool) {
	if f.lane == nil {
		return 0, false
	}
	byClass := f.lane.source.Backlog()
	for c, cost := range byClass {
		if f.startsMoves() && Class(c) == Balance {
			cost *= balanceWeight
		}
		if f.lane.isPooled(Class(c)) {
			sum += cost
		}
	}
	return sum, byClass[Repair] > 0
}

func (f *flow) startsMoves() bool { return f == &f.share.flows[moves] }

// terms do not let a gentle pace slow repairs. Their start is this node's part of the cluster's.
func (f *flow) terms() terms {
	pace := f.share.scheduler.pace
	if _, repairs := f.backlog(); repairs && pace == Gentle {
		pace = Balanced
	}
	t, part := pace.terms(), min(max(startNodes/Cost(f.share.pool.Nodes()), startPartMin), 1)
	t.least = t.start * part * probePart
	if f.startsMoves() && !f.share.scheduler.gauge.wasOver() { // Confirms that are slow for distance or disks leave room for moves, and those that moves slow do not.
		part = max(part, f.share.slowPart())
	}
	t.start = min(t.start*part, t.most)
	return t
}

// slowPart is the part of the first level at which moves may begin because confirms are slow.
func (sh *share) slowPart() Cost {
	usual, most := sh.confirms.atRest, Cost(startPartMax)
	if usual < spareLags*sh.scheduler.gauge.strain.UsualOfLoop {
		most /= 2
	}
	return min(Cost(usual-quickConfirm)/Cost(slowConfirm), most)
}

// fill gives credit. It also begins a run of work, if one has come.
func (f *flow) fill(elapsed time.Duration) {
	if backlog, _ := f.backlog(); backlog > 0 {
		if f.activate() {
			elapsed = 2 * wave
		} else if !f.hadBacklog {
			f.rate = max(f.rate, f.terms().start)
		} else if f.startsMoves() && f.meanBacklog > 0 { // Moves that have come since need not wait for the next answer.
			f.rate = max(f.rate, min(f.meanRate*min(backlog/f.meanBacklog, 1), f.terms().most))
		}
		f.hadBacklog = true
		f.share.reviewSoon()
	}
	beyondFloors := bucket{max(f.rate-f.floors(), 0), f.credit}
	beyondFloors.fill(elapsed)
	f.credit = beyondFloors.credit
}

// floors is the part of the rate that the classes' floors provide. Those of moves come on top of their rate.
func (f *flow) floors() Cost {
	if floors := &f.share.scheduler.floors; f.lane.isLeveled() {
		return floors[Repair].rate + floors[Drain].rate + floors[Balance].rate
	}
	return 0
}

// activate reports whether a new run of work begins.
func (f *flow) activate() (restarted bool) {
	now := f.share.scheduler.loop.Now()
	if restarted = f.rate == 0 || f.activeAt == 0 || now-f.activeAt >= f.share.period()+calmAfter; restarted {
		f.rate = f.terms().start
		f.borne, f.best, f.began, f.meanRate, f.meanBacklog = f.rate, f.rate, true, 0, 0
	}
	f.activeAt = now
	return restarted
}

// claim ends a period.
func (f *flow) claim(backlog Cost, elapsed time.Duration) (c Claim) {
	if backlog > 0 && f.wanted {
		c = Claim{1, f.rate, backlog - min(f.credit, 0), f.floors()}
		if f.lane.isLeveled() { // It states the rate that it really has. The others then keep in step with a node that its own clients hold back.
			c.Rate = max(min(c.Rate, f.share.scheduler.level.given()), c.Floor)
		}
	} else { // A rate that is not used has not been shown to be harmless.
		f.rate = min(f.rate, max(2*f.used/Cost(elapsed.Seconds()), f.terms().start))
	}
	if f.used, f.wanted, f.hadBacklog = 0, false, backlog > 0; f.hadBacklog {
		f.activeAt = f.share.scheduler.loop.Now()
	}
	return c
}

// follow sets the rate by what the pool has said.
func (f *flow) follow(own, sum Claim, clients Tally) {
	t, slowdown := f.terms(), clients.slowdown()
	if f.startsMoves() {
		slowdown = clients.harm(t.tolerance)
	}
	factor, least := Cost(max(math.Pow(riseMax, 1-slowdown/t.tolerance), fallMax)), max(f.borne*keptPart, t.least)
	if clients.Unanswered { // A node without clients would otherwise take silence for consent.
		factor = fallMax
	}
	all, allLeast := sum.Rate*factor, least*Cost(sum.Nodes)
	if own.Nodes == 0 || sum.Backlog < own.Backlog {
		f.rate, f.meanRate, f.meanBacklog = max(f.rate*min(factor, 1), least), 0, 0
	} else {
		f.rate = min(max(max(all, allLeast)*own.Backlog/sum.Backlog, floorMin), t.most)
		f.meanRate, f.meanBacklog = max(all, allLeast)/Cost(sum.Nodes), sum.Backlog/Cost(sum.Nodes)
	}
	if sum.Nodes > 0 {
		f.floor = sum.Floor / Cost(sum.Nodes)
		f.borne += (sum.Rate/Cost(sum.Nodes) - f.borne) / keptPeriods
		f.best, f.rates, f.rateSum = max(f.best, f.borne), f.rates+1, f.rateSum+sum.Rate/Cost(sum.Nodes)
	}
}
