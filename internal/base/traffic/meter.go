package traffic

import "time"

// A Count is one of the things that a Meter counts. Nodes exchange them by number, so only ever append to the list.
type Count uint8

// The counts. An exchange has only those of publishes. The bytes of messages directly follow their number.
const (
	Publishes Count = iota
	PublishedBytes
	Confirms
	Deliveries
	DeliveredBytes
	Acks
	Redeliveries
	Requeues
	Rejects
	DroppedUnroutable
	ReturnedUnroutable
	Routed
	Gets
	QueueDeclares
	QueueDeletes
	RoutingChanges
	ChannelsOpened
	ConnectionsOpened
	Counts
)

// String returns RabbitMQ's key for the count, where it has one.
func (c Count) String() string {
	return [Counts]string{
		"publish", "publish_bytes", "confirm", "deliver_get", "deliver_bytes", "ack", "redeliver", "requeue", "reject", "drop_unroutable", "return_unroutable",
		"routed", "get_request", "queue_declared", "queue_deleted", "routing_changed", "channel_created", "connection_created",
	}[c]
}

const (
	// windowLength is the least time for which a window is open. A rate is that of the open window and the one before.
	windowLength = 5 * time.Second
	// spanMin keeps the first events of a new meter from reading as a flood.
	spanMin = time.Second
)

// windows divides time for all the meters of a Book, so that to count an event needs no clock.
type windows struct {
	number               uint32
	start, previousStart time.Duration
}

func (w *windows) advance(now time.Duration) {
	if now-w.start >= windowLength {
		w.number, w.previousStart, w.start = w.number+1, w.start, now
	}
}

// A Meter has totals, and what is needed for their rates. It has no timer and no pointer, so an idle one costs only its memory.
type Meter struct {
	window uint32 // in which it last counted
	isGone bool   // from its table
	totals [Counts]uint64
	// atStart are the totals when that window began, and previous is what the window before it counted.
	atStart  [Counts]uint64
	previous [Counts]float32
	bornAt   time.Duration
}

// enter precedes counting in a window.
func (m *Meter) enter(window uint32) {
	if m.window != window {
		m.roll(window)
	}
}

// absorb adds the counts of a younger meter.
func (m *Meter) absorb(w *windows, other Meter) {
	m.enter(w.number)
	other.enter(w.number)
	for c := range Counts {
		m.totals[c] += other.totals[c]
		m.atStart[c] += other.atStart[c]
		m.previous[c] += other.previous[c]
	}
}

func (m *Meter) roll(window uint32) {
	for c := range m.totals {
		m.previous[c] = 0
		if window == m.window+1 {
			m.previous[c] = float32(m.totals[c] - m.atStart[c])
		}
	}
	m.window, m.atStart = window, m.totals
}

func (m *Meter) isIdle(w *windows) bool { return w.number-m.window > 1 }

// Figures are a meter's totals, and its rates a second over the last 5 to 10 s.
type Figures struct {
	Totals [Counts]uint64
	Rates  [Counts]float64
}

// IfUsed returns the figures if they show any message, and otherwise nil.
func (f Figures) IfUsed() *Figures {
	if f.Totals[Publishes]+f.Totals[Deliveries] == 0 {
		return nil
	}
	return new(f)
}

// Add adds the figures of another meter.
func (f *Figures) Add(other *Figures) {
	for c := range Counts {
		f.Totals[c] += other.Totals[c]
		f.Rates[c] += other.Rates[c]
	}
}

func (m *Meter) read(w *windows, now time.Duration) Figures {
	f := Figures{Totals: m.totals}
	if m.isIdle(w) {
		return f
	}
	seconds := max(now-max(w.previousStart, m.bornAt), spanMin).Seconds()
	for c := range Counts {
		recent := float64(m.totals[c] - m.atStart[c])
		if m.window == w.number {
			recent += float64(m.previous[c])
		}
		f.Rates[c] = recent / seconds
	}
	return f
}
