package reconcile

import "time"

// Rates are in moves started per second, by one node.
const (
	rateMin   = 12
	rateStart = 16
	rateMax   = 2000
	// slack is a rise in mean commit latency that never counts. Without it a very
	// fast disk would make scheduling noise look like overload.
	slack = time.Millisecond
	// restTicks without moves end an episode. Latency is then the node's own again.
	restTicks = 5
)

// Byte rates are what one node receives in a second. They start higher than the rate of
// moves and grow faster, since a deep queue can move in less time than that takes to grow.
const (
	byteRateMin   = 4 << 20
	byteRateStart = 32 << 20
)

// Pace is how fast a node starts moves, and takes in bytes. It grows while commit latency stays near
// what the node achieves without moves, and shrinks when it does not, so the same
// rule suits fast and slow disks. It never falls to nothing.
//
// It is a rate and not a window, because a move of a short queue takes a few
// milliseconds: one at a time on every node is already too many for a busy disk.
type Pace struct {
	rate, byteRate float64
	received       int64 // bytes, in this tick

	baseline time.Duration // mean latency without moves; 0 until known
	sum      time.Duration // of this tick's samples
	samples  int

	idleTicks int
}

// NewPace returns the pace of a node at rest.
func NewPace() *Pace { return &Pace{rate: rateStart, byteRate: byteRateStart, idleTicks: restTicks} }

// Rate is the number of moves to start in a second.
func (p *Pace) Rate() float64 { return p.rate }

// ByteRate is the number of bytes to receive in a second.
func (p *Pace) ByteRate() float64 { return p.byteRate }

// Received records bytes that moves have brought.
func (p *Pace) Received(bytes int64) { p.received += bytes }

// Observe records how long one entry took to commit.
func (p *Pace) Observe(commitLatency time.Duration) {
	p.sum += commitLatency
	p.samples++
}

// Adjust must be called every 100 ms. Busy says whether moves are under way.
func (p *Pace) Adjust(busy bool) {
	var mean time.Duration // stays 0, which is good, if there is no traffic to disturb
	if p.samples > 0 {
		mean = p.sum / time.Duration(p.samples)
	}
	// The byte rate stays near what is used of it, so that a cut takes effect at once.
	used := max(float64(p.received)*10, byteRateStart)
	p.sum, p.samples, p.received = 0, 0, 0
	if !busy {
		p.rest(mean)
		return
	}
	p.idleTicks = 0
	if p.baseline == 0 {
		p.baseline = mean // A node that has just joined has known no quiet time.
	} else if mean > 0 && mean < p.baseline {
		p.baseline += (mean - p.baseline) / 32
	}
	switch {
	case mean > p.tolerated():
		p.rate = max(p.rate*0.6, rateMin)
		p.byteRate = max(min(p.byteRate, used)*0.7, byteRateMin)
	case mean <= p.baseline+p.baseline/5+slack/2:
		p.rate = min(p.rate*1.12, rateMax)
		p.byteRate = max(p.byteRate, min(p.byteRate*1.5, 2*used))
	}
}

func (p *Pace) rest(mean time.Duration) {
	if p.idleTicks < restTicks {
		p.idleTicks++
		return
	}
	p.rate, p.byteRate = rateStart, byteRateStart
	if p.baseline == 0 {
		p.baseline = mean
	} else if mean > 0 {
		// One stall must not teach that stalls are normal.
		p.baseline += (min(mean, p.tolerated()) - p.baseline) / 8
	}
}

func (p *Pace) tolerated() time.Duration { return p.baseline + p.baseline/2 + slack }
