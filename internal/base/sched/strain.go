package sched

import "time"

// Only a node itself can tell whether moves make it lag, since only it knows how far it lags without them. So each node that
// serves clients watches that, and tells the nodes that may lead its moves while it has little to spare. They keep a window for it (window.go).

const (
	// addedLagMax is how much moves may add to a node's usual lag.
	addedLagMax = 100 * time.Millisecond
	// A loop that usually lags by crowdedLag is short of CPU before any move has started.
	crowdedLag = addedLagMax / 10
	// The lag is sampled every samplePeriod, and averaged over about lagMemory.
	samplePeriod = 50 * time.Millisecond
	lagMemory    = 250 * time.Millisecond
	// Each word changes the windows. That shows in the lag after holdMin, or after holdLags times the lag, so the next waits as long.
	holdMin  = 150 * time.Millisecond
	holdLags = 2
	// strainMemory is for how long too much lag counts, and a node's last word.
	strainMemory = 5 * time.Second
)

// Strain is what a node with little to spare says of itself. The zero value says that it has enough again.
type Strain struct {
	// Lag is that of its loop or its links. Usual is the same while it takes part in no move, and UsualOfLoop its loop's alone.
	Lag, Usual, UsualOfLoop time.Duration
}

// headroom is the part of addedLagMax that moves have yet to add. It is negative if they have added more.
func (s Strain) headroom() Cost { return min(1-Cost(s.Lag-s.Usual)/Cost(addedLagMax), 1) }

// Lags are how far a node's loop is behind, and its links in general.
type Lags struct {
	Loop, Links time.Duration
	// IsExcused says that moves are not to wait for this node, however far that is.
	IsExcused bool
}

// gauge measures this node's Strain.
type gauge struct {
	scheduler *Scheduler
	sample    func() Lags
	tell      func(Strain)

	strain               Strain
	usual, loopUsual     usualLag
	isRunning, isExcused bool
	sampledAt, toldAt    time.Duration
	// The node takes part in moves until movesUntil, and they have added too much lag until overUntil.
	movesUntil, overUntil time.Duration
	// last is the Strain that this node's own window last had. hasTold says that the other nodes' was not zero.
	last    Strain
	hasTold bool
}

// usualLag is the median of the mean lags of the last rest periods without moves.
type usualLag struct {
	sum, samples time.Duration
	means        []time.Duration
}

func (u *usualLag) add(lag time.Duration) { u.sum, u.samples = u.sum+lag, u.samples+1 }

// learn ends a rest period.
func (u *usualLag) learn(usual *time.Duration) {
	if u.samples > 0 {
		*usual = medianWith(&u.means, u.sum/u.samples)
	}
	u.sum, u.samples = 0, 0
}

// WatchLag names the source of this node's lags, and how to tell its Strain to the nodes that it shares queues with.
func (s *Scheduler) WatchLag(sample func() Lags, tell func(Strain)) {
	s.gauge.sample, s.gauge.tell = sample, tell
}

// NoteMove says that this node takes part in a move just now, whoever leads it.
func (s *Scheduler) NoteMove() {
	s.gauge.movesUntil = s.loop.Now() + 2*s.gauge.strain.flightTime()
	s.gauge.run()
}

func (g *gauge) now() time.Duration { return g.scheduler.loop.Now() }

// isOver reports whether moves have added too much.
func (g *gauge) isOver() bool {
	return g.now() < g.movesUntil && !g.isExcused && g.strain.headroom() <= 0
}

func (g *gauge) wasOver() bool { return g.now() < g.overUntil }

// learn ends a rest period.
func (g *gauge) learn() {
	if !g.isRunning && g.sample != nil {
		g.measure()
	}
	g.usual.learn(&g.strain.Usual)
	g.loopUsual.learn(&g.strain.UsualOfLoop)
	g.run()
}

// run has samples taken for as long as the node has clients or moves. An idle node takes one in each rest period.
func (g *gauge) run() {
	if !g.isRunning && g.sample != nil && (g.now() < g.movesUntil || g.scheduler.isServing() || g.last != Strain{}) {
		g.isRunning = true
		g.scheduler.loop.Within(samplePeriod, g.review)
	}
}

func (g *gauge) measure() {
	now, lags := g.now(), g.sample()
	lag, weight := max(lags.Loop, lags.Links), min((now-g.sampledAt).Seconds()/lagMemory.Seconds(), 0.5)
	g.strain.Lag += time.Duration(weight * float64(lag-g.strain.Lag))
	g.sampledAt, g.isExcused = now, lags.IsExcused
	if now >= g.movesUntil {
		g.usual.add(lag)
		g.loopUsual.add(lags.Loop)
	}
	if g.isOver() {
		g.overUntil = now + strainMemory
	}
}

func (g *gauge) review() {
	g.measure()
	if next := g.current(); g.isDue(next) {
		g.last, g.toldAt = next, g.now()
		g.announce()
	}
	g.isRunning = false
	g.run()
}

// current is zero if the node has enough to spare.
func (g *gauge) current() Strain {
	hasLittle := g.strain.UsualOfLoop >= crowdedLag || g.strain.headroom() <= 0
	isInUse := g.now() < g.movesUntil || g.scheduler.isServing()
	if g.isExcused || !g.wasOver() && !(hasLittle && isInUse) {
		return Strain{}
	}
	return g.strain
}

// isDue reports whether it is time for the next word.
func (g *gauge) isDue(next Strain) bool {
	waited := g.now() - g.toldAt + samplePeriod/2
	switch {
	case next == Strain{} || g.last == Strain{}:
		return next != g.last
	case next.headroom() <= 0 && g.last.headroom() > 0:
		return true
	case g.now() < g.movesUntil:
		return waited >= min(max(holdMin, holdLags*g.last.Lag), strainMemory/2)
	}
	return waited >= restPeriod
}

// announce holds back the moves of others only for the sake of clients.
func (g *gauge) announce() {
	var told Strain
	if g.scheduler.isServing() {
		told = g.last
	}
	g.scheduler.HearStrain(Self, g.last)
	if told != (Strain{}) || g.hasTold {
		g.hasTold = told != Strain{}
		g.tell(told)
	}
}
