package session

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/loop"
)

const (
	doorPeriod = loop.Grain
	// insideTarget is how long a message should take from the door to its confirm, under overload. The slowest take four times as long.
	insideTarget = 50 * time.Millisecond
	// widthMin is always let in.
	widthMin = 96 * entryCost
	// widthBonus is added to each node's width, so that nodes which compete drift towards equal shares.
	widthBonus = 8 * entryCost
	// busyLag is the lag of the loop or the links below which the door does not narrow, since a long time inside is not due to the load.
	busyLag = 4 * time.Millisecond
	// narrowAfter is how long most messages must have taken twice the target before the door narrows. A collection takes less.
	narrowAfter = 400 * time.Millisecond
	// openAfter is how long the door must have kept up before it opens again.
	openAfter = time.Second
	// averagedOver is about how far back the rate of answers and the time inside are averaged.
	averagedOver = 250 * time.Millisecond
)

// width decides how much the door lets in: what is answered in the target time, by Little's law.
type width struct {
	inside inside
	// limit holds while isNarrow.
	limit    int64
	isNarrow bool
	baseline baseline
	loopLag  time.Duration // averaged
	// steadyAt is the last time at which there was no reason to narrow an open door, or to open a narrow one.
	steadyAt time.Duration
}

// hasRoom reports whether a message that is not express may pass. Those always get as much room as the express
// ones take, which could otherwise keep the door full, and starve a busy sender whose messages cost little.
func (w *width) hasRoom() bool {
	return !w.isNarrow || w.inside.held < max(w.limit, 2*w.inside.express.held)
}

func (w *width) hasExpressRoom() bool { return w.inside.express.held < 2*w.limit }

// resume follows a time in which nothing was inside, and adjust was not called.
func (w *width) resume(now time.Duration) {
	w.inside.endedAt, w.inside.isSlow, w.steadyAt = now, false, now
}

// adjust runs every doorPeriod. isBehind says that messages have waited for all of it.
func (w *width) adjust(now, loopLag, linkLag time.Duration, isBehind bool) {
	in := &w.inside
	in.endPeriod(now)
	w.loopLag += (loopLag - w.loopLag) / 4
	w.baseline.note(in, w.isNarrow, isBehind)
	in.slowAfter = 2 * max(insideTarget, w.baseline.target())

	isOverloaded := max(loopLag, linkLag) >= busyLag && in.isSlow && in.held > widthMin
	switch {
	case !w.isNarrow && !isOverloaded, w.isNarrow && isBehind:
		w.steadyAt = now
	case !w.isNarrow && now-w.steadyAt >= narrowAfter, w.isNarrow && now-w.steadyAt >= openAfter:
		w.isNarrow, w.steadyAt = !w.isNarrow, now
	}
	// A message also waits for this node's loop, before the door and after its confirm. That leaves less for the inside.
	target := max(insideTarget-w.loopLag/2, insideTarget/2, w.baseline.target())
	w.limit = max(int64(in.perSecond*target.Seconds())+widthBonus, w.limit/2, w.baseline.carried, widthMin)
}

// A baseline is the time inside that this node's own messages do not cause: that of slow disks, of distance, or of machines
// that others keep busy. A narrow door cannot shorten that, and would only leave the cluster idle.
type baseline struct {
	// taken is zero while it is not known.
	taken time.Duration
	// isGuess says that it was found behind a narrow door, and so may be other nodes' load. It is then given up
	// before those nodes find a baseline of their own in this one's load, and all outbid each other.
	isGuess bool
	// carried is the width that fitted the traffic when the door was last open. If so little takes longer now, the cause is elsewhere,
	// so the door always lets it in. It wears off behind a narrow door, since the cluster may have lost some of its capacity.
	carried int64
	// These describe the present round of baselinePeriods.
	times                     [baselinePeriods]time.Duration
	periods, unloaded, behind int
}

const baselinePeriods = int(time.Second / doorPeriod)

// target leaves room to grow. A door that aimed at less than the baseline would narrow until it let in next to nothing.
func (b *baseline) target() time.Duration { return b.taken * 3 / 2 }

// note follows each period.
func (b *baseline) note(in *inside, isNarrow, isBehind bool) {
	b.times[b.periods] = in.lastTaken
	if b.periods++; isBehind {
		b.behind++
	}
	if held := in.held - in.express.held; held <= 2*widthMin || isNarrow && held <= b.carried*5/4 {
		b.unloaded++
	}
	if b.periods < baselinePeriods {
		return
	}
	slices.Sort(b.times[:])
	median := b.times[baselinePeriods/2]
	b.taken = min(b.taken, median)
	// The cause may be over, which a door that is kept full would never show. One that has kept up is about to open.
	isDoubtful := isNarrow && 2*b.behind >= b.periods && median > b.taken*5/4
	switch {
	case 4*b.unloaded >= 3*b.periods:
		b.taken, b.isGuess = median, isNarrow
	case !isNarrow: // The cluster has kept up. But a load that rises slowly must not take the target with it.
		b.taken, b.isGuess = max(b.taken, min(median, 2*insideTarget)), false
	case isDoubtful && b.isGuess:
		b.taken /= 2
	case isDoubtful:
		b.taken -= b.taken / 10
	}
	if isNarrow {
		b.carried -= b.carried / 10
	} else {
		b.carried = int64(in.perSecond * b.target().Seconds())
	}
	b.periods, b.unloaded, b.behind = 0, 0, 0
}

// A period numbers the doorPeriods, from 1.
type period uint32

// periodsKept bounds how long a message counts as inside.
const periodsKept = 64

// A tally is the cost of some messages that have yet to be answered.
type tally struct {
	held int64
	// byPeriod has held by when it was sent. What takes far longer than the rest stops counting:
	// it waits for an election or a dead node, and is in nobody's way.
	byPeriod [periodsKept]int64
}

func (t *tally) add(cost int64, sentIn period) {
	t.byPeriod[sentIn%periodsKept] += cost
	t.held += cost
}

func (t *tally) drop(cost int64, sentIn period) {
	slot := &t.byPeriod[sentIn%periodsKept]
	cost = min(cost, *slot)
	*slot, t.held = *slot-cost, t.held-cost
}

// inside counts what has passed the door, and has yet to be answered.
type inside struct {
	tally
	// express is the part of it that has passed the line.
	express     tally
	now, oldest period
	endedAt     time.Duration

	// These are sums for the present period: the cost that was answered, the part of it that took over slowAfter, and its cost times its periods.
	answered, slow, waited int64
	slowAfter              time.Duration

	// These describe the recent answers: their cost in a second, their mean time, and whether most were slow.
	perSecond float64
	taken     time.Duration
	isSlow    bool
	// lastTaken is the mean time of the last period alone.
	lastTaken time.Duration
}

func newInside() inside { return inside{now: 1, oldest: 1, slowAfter: 2 * insideTarget} }

// enter returns the period to give to leave.
func (in *inside) enter(cost int64, isExpress bool) period {
	if in.add(cost, in.now); isExpress {
		in.express.add(cost, in.now)
	}
	return in.now
}

// leave follows an answer.
func (in *inside) leave(cost int64, sentIn period, isExpress bool) {
	age := min(in.now-sentIn, periodsKept)
	in.answered, in.waited = in.answered+cost, in.waited+cost*int64(age)
	if time.Duration(age)*doorPeriod > in.slowAfter {
		in.slow += cost
	}
	if in.now-sentIn > in.now-in.oldest {
		return
	}
	if in.drop(cost, sentIn); isExpress {
		in.express.drop(cost, sentIn)
	}
}

// endPeriod takes the averages, and forgets what has been inside for too long.
func (in *inside) endPeriod(now time.Duration) {
	elapsed := max(now-in.endedAt, time.Millisecond)
	weight := min(elapsed.Seconds()/averagedOver.Seconds(), 1)
	in.perSecond += weight * (float64(in.answered)/elapsed.Seconds() - in.perSecond)
	if in.answered > 0 {
		in.lastTaken = time.Duration(float64(doorPeriod) * float64(in.waited) / float64(in.answered))
		in.taken += time.Duration(weight * float64(in.lastTaken-in.taken))
		in.isSlow = 2*in.slow > in.answered
	}
	in.answered, in.slow, in.waited, in.endedAt = 0, 0, 0, now
	in.now += period(min(max((elapsed+doorPeriod/2)/doorPeriod, 1), periodsKept))
	for patience := min(period(2*in.taken/doorPeriod)+4, periodsKept-1); in.now-in.oldest > patience; in.oldest++ {
		in.drop(in.held, in.oldest)
		in.express.drop(in.express.held, in.oldest)
	}
}
