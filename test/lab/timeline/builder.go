package timeline

import (
	"math"
	"slices"
	"time"

	"github.com/drover-mq/drover/test/lab/history"
)

// The classes of traffic, each a part of the one before.
const (
	All = "all"
	// Staying is traffic on connections to nodes that neither left nor failed.
	Staying = "staying"
	// Majority leaves out the queues that lost their majority.
	Majority = "majority"
	// WithLeader leaves out each queue's wait for its first confirm after its leader failed.
	WithLeader = "with_leader"
	// LeaderAlive leaves out the queues whose leader failed.
	LeaderAlive = "leader_alive"
)

// Classes lists the classes from widest to narrowest.
var Classes = []string{All, Staying, Majority, WithLeader, LeaderAlive}

// Harm is what a run did to the cluster.
type Harm struct {
	Leaving map[string]bool // nodes that were drained or failed
	Failed  map[string]bool
	Before  []history.Placement // where the copies were until then
	Held    map[string][]string // by queue, the nodes that had a copy as they were struck
	// Orphaned says when each queue first lost its leader, if it did.
	Orphaned map[string]history.Time
}

// EstimateOrphaned serves a caller that cannot ask the nodes what they lead as they fail.
// It goes by Before, which may be out of date: leaders move by themselves.
func (h Harm) EstimateOrphaned(failedAt history.Time) map[string]history.Time {
	orphaned := map[string]history.Time{}
	for _, q := range h.Before {
		if h.Failed[q.Leader] {
			orphaned[q.Name] = failedAt
		}
	}
	return orphaned
}

// Builder sorts histories into one timeline for each class that the harm calls for.
type Builder struct {
	from, to history.Time
	harm     Harm
	before   map[string]history.Placement
	lines    []Timeline
}

// NewBuilder covers the publishes that were due from one time up to another.
func NewBuilder(from, to history.Time, harm Harm) *Builder {
	b := &Builder{from: from, to: to, harm: harm, before: map[string]history.Placement{}}
	for _, q := range harm.Before {
		b.before[q.Name] = q
	}
	classes := 1
	switch {
	case len(harm.Failed) > 0:
		classes = len(Classes)
	case len(harm.Leaving) > 0:
		classes = 2
	}
	b.lines = make([]Timeline, classes)
	for i := range b.lines {
		for at := from; at < to; at += time.Second {
			b.lines[i] = append(b.lines[i], &Second{})
		}
	}
	return b
}

// Timelines returns the result, by class.
func (b *Builder) Timelines() map[string]Timeline {
	byClass := map[string]Timeline{}
	for i, line := range b.lines {
		byClass[Classes[i]] = line
	}
	return byClass
}

// HasMajority reports whether most of the queue's voters are outside failed.
func HasMajority(q history.Placement, failed map[string]bool) bool {
	dead := 0
	for _, node := range q.Voters {
		if failed[node] {
			dead++
		}
	}
	return dead == 0 || 2*dead < len(q.Voters)
}

const never = history.Time(math.MaxInt64)

func due(p history.Publish) history.Time {
	return p.Sent - time.Duration(p.LateMicros)*time.Microsecond
}

// each visits the second that holds at, in the widest so many classes.
func (b *Builder) each(at history.Time, classes int, visit func(*Second)) {
	if at >= b.from && at < b.to {
		for _, line := range b.lines[:min(classes, len(b.lines))] {
			visit(line[(at-b.from)/time.Second])
		}
	}
}

// stays reports whether a connection was there at the time, and to a staying node.
// What waited for a client to reconnect is charged to the node that it lost.
func (b *Builder) stays(node string, opened, at history.Time) bool {
	return !b.harm.Leaving[node] && opened <= at
}

// keptMajority counts the nodes that a queue has moved to as well, since they may have been voters when they failed.
func (b *Builder) keptMajority(queue string) bool {
	before, failed := b.before[queue].Voters, 0
	for node := range b.harm.Failed {
		if slices.Contains(before, node) || slices.Contains(b.harm.Held[queue], node) {
			failed++
		}
	}
	return failed == 0 || 2*failed < len(before)
}

// classifier returns a function that says how many classes a publish of q is in.
func (b *Builder) classifier(q *history.Queue) func(history.Publish) int {
	majority := b.keptMajority(q.Name)
	failedAt, leaderFailed := b.harm.Orphaned[q.Name]
	ledAgain := never
	for _, p := range q.Publishes {
		if leaderFailed && p.Outcome == history.Confirmed && p.Sent > failedAt {
			ledAgain = min(ledAgain, p.Answered)
		}
	}
	return func(p history.Publish) int {
		via := q.Channels[p.Channel]
		inTime := p.Outcome == history.Confirmed && p.Answered <= failedAt
		switch {
		case !b.stays(via.Node, via.Opened, due(p)):
			return 1
		case !majority:
			return 2
		case !leaderFailed:
			return 5
		case inTime || due(p) >= ledAgain:
			return 4
		}
		return 3
	}
}

// AddPublishes records the queue's confirms.
func (b *Builder) AddPublishes(q *history.Queue) {
	classes, nextConfirm := b.classifier(q), never
	for i := len(q.Publishes) - 1; i >= 0; i-- {
		p := q.Publishes[i]
		if p.Outcome == history.Confirmed {
			nextConfirm = min(nextConfirm, p.Answered)
		}
		at := due(p)
		b.each(at, classes(p), func(s *Second) {
			s.Lateness.Record(p.Sent - at)
			s.Stall = max(s.Stall, min(nextConfirm-at, latencyMax))
			switch p.Outcome {
			case history.Confirmed:
				s.Confirm.Record(p.Answered - at)
			case history.Nacked:
				s.Nacks++
				s.Confirm.infinite++
			default:
				s.Unanswered++
				s.Confirm.infinite++
			}
		})
	}
}

// AddDeliveries records when each of the queue's messages first reached a consumer.
func (b *Builder) AddDeliveries(q *history.Queue) {
	classes, seen := b.classifier(q), make([]bool, len(q.Publishes))
	for _, d := range q.Deliveries {
		if int(d.Message) >= len(seen) {
			continue // the checker reports it
		}
		p, consumer := q.Publishes[d.Message], q.Consumers[d.Consumer]
		at, within := due(p), classes(p)
		if !b.stays(consumer.Node, consumer.Started, at) {
			within = 1
		}
		b.each(d.At, within, func(s *Second) {
			s.Deliveries++
			if d.Redelivered {
				s.Redeliveries++
			}
		})
		if !seen[d.Message] {
			seen[d.Message] = true
			b.each(at, within, func(s *Second) { s.Delivery.Record(d.At - at) })
		}
	}
}
