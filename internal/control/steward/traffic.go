package steward

import (
	"math"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/raft/multiraft"
)

const (
	meterPeriod = time.Second
	// smoothing is the weight of the newest sample in a Rate, which so follows a
	// change within some ten seconds.
	smoothing = 1.0 / 6
	// samplesMin is how many a meter needs before it is believed.
	samplesMin = 3
	// stillLoad counts as none. One message decays to it in some ten seconds.
	stillLoad = 0.05
	// growthHorizon is how far ahead a queue's growth is forecast: about as long
	// as it takes to plan a move and carry it out.
	growthHorizon = 10 * time.Second
)

// Load is counted in Raft entries on a queue's leader. These say what else costs
// as much CPU; journal/capacity.md has the measurements.
const (
	// messageLoad is for each message that a queue takes in or hands out.
	messageLoad = 0.05
	// byteLoad is for each byte that it takes in. It is an estimate, and matters only for large messages.
	byteLoad = 1.0 / (64 << 10)
	// ClientMessageLoad is for each message that a node takes from a client or gives to one.
	ClientMessageLoad = 0.15
)

// Rate is the smoothed rate at which a total grows. The zero value is ready for use.
type Rate struct {
	total, latest float64
	samples       int
	PerSecond     float64
}

// Sample takes the total, a period after the last sample. One that has shrunk counts as unchanged.
func (r *Rate) Sample(total float64, period time.Duration) {
	if r.samples > 0 {
		r.latest = max(total-r.total, 0) / period.Seconds()
		r.PerSecond += (r.latest - r.PerSecond) * max(smoothing, 1/float64(r.samples)) // at first, the plain mean
	}
	r.total, r.samples = total, r.samples+1
}

// demand is what a queue asks of the nodes that hold it.
type demand struct{ bytes, growthBytes, load int64 }

// differs reports whether the planner should hear of a change. A size that has come to rest is held to a closer bound, since no further change will correct it.
func (d demand) differs(o demand, isAtRest bool) bool {
	leastBytes := int64(1 << 20)
	if isAtRest {
		leastBytes = 256 << 10
	}
	apart := func(a, b, least int64, part float64) bool {
		return math.Abs(float64(a-b)) > max(float64(least), part*float64(max(a, b)))
	}
	return apart(d.bytes, o.bytes, leastBytes, 1.0/32) || apart(d.growthBytes, o.growthBytes, 1<<20, 1.0/4) || apart(d.load, o.load, 10, 1.0/8)
}

// meter measures the demand of a queue while this node leads it. A follower could
// not tell traffic from catching up.
type meter struct {
	admittedBytes int64
	work, backlog Rate
	reported      demand
}

func (m *meter) sample(applied uint64, stats queue.Stats) {
	m.work.Sample(float64(applied)+messageLoad*float64(stats.Published+stats.Delivered)+byteLoad*float64(m.admittedBytes), meterPeriod)
	m.backlog.Sample(float64(stats.Bytes), meterPeriod)
}

func (m *meter) demand(bytes int64) demand {
	if !m.isKnown() {
		return demand{bytes: bytes, load: meta.UnknownLoad}
	}
	// A queue grows only if it has for a while, and still does.
	growth := min(m.backlog.PerSecond, m.backlog.latest)
	return demand{bytes, int64(growth * growthHorizon.Seconds()), int64(m.work.PerSecond)}
}

func (m *meter) isKnown() bool { return m.work.samples >= samplesMin }
func (m *meter) isBusy() bool  { return m.isKnown() && m.work.PerSecond >= lightLoad }

// isStill reports whether further samples of an idle queue would change nothing.
func (m *meter) isStill() bool {
	return float64(m.work.samples) >= 1/smoothing && m.work.latest == 0 && m.work.PerSecond < stillLoad
}

// measure samples the active queues that this node leads, and reports those whose demand has changed.
func (s *Steward) measure() {
	s.eachActive(func(w *group, g *multiraft.Replica) {
		if w.id == ident.MetaGroup {
			return
		}
		stats, _ := s.queues.Stats(w.id)
		s.reserve(w, g, 0) // Consumers may have made it smaller.
		m := &w.meter
		m.sample(g.Applied(), stats)
		s.shedIfBusy(w)
		if m.demand(g.Bytes()).differs(m.reported, m.work.latest == 0) {
			s.feed.Changed(w.id)
		} else if w.isIdle(g) {
			w.active, w.progress = false, progress{applied: g.Applied()}
			m.work.PerSecond, m.backlog.PerSecond = 0, 0
		}
	}, nil)
}
