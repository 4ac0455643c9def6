package meta

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/queue"
)

// Rank is what queues are ordered by.
type Rank struct {
	VHost, Name              string
	Stats                    queue.Stats
	PublishRate, DeliverRate float64
	Uncounted                bool
}

// measures are the values of QueueQuery.Sort. Each puts the greatest first.
var measures = map[string]func(Rank) float64{
	"messages":     func(r Rank) float64 { return float64(r.Stats.Ready + r.Stats.Unacked) },
	"ready":        func(r Rank) float64 { return float64(r.Stats.Ready) },
	"unacked":      func(r Rank) float64 { return float64(r.Stats.Unacked) },
	"bytes":        func(r Rank) float64 { return float64(r.Stats.Bytes) },
	"consumers":    func(r Rank) float64 { return float64(r.Stats.Consumers) },
	"publish-rate": func(r Rank) float64 { return r.PublishRate },
	"deliver-rate": func(r Rank) float64 { return r.DeliverRate },
	"growth":       func(r Rank) float64 { return r.PublishRate - r.DeliverRate },
	"age": func(r Rank) float64 {
		const never = 1 << 53 // for an empty queue
		return -float64(cmp.Or(r.Stats.OldestUnixMillis, never))
	},
}

// QueueSorts lists the values of QueueQuery.Sort, other than "" for the name.
func QueueSorts() []string { return slices.Sorted(maps.Keys(measures)) }

// FirstQueues returns the first n queues in the order that a query asks for. Ties are in order of
// vhost and name. It never sorts more than 2n at once, since a page is usually far shorter than the list.
func FirstQueues[T any](queues []T, n int, q QueueQuery, rank func(T) Rank) []T {
	type key struct {
		measure     float64
		vhost, name string
		index       int
	}
	measure, measureSign, nameSign := measures[q.Sort], -1.0, 1
	if q.Reverse && measure != nil {
		measureSign = 1
	} else if q.Reverse {
		nameSign = -1
	}
	compare := func(a, b key) int {
		if a.measure != b.measure {
			return cmp.Compare(a.measure, b.measure)
		}
		if a.vhost != b.vhost {
			return nameSign * strings.Compare(a.vhost, b.vhost)
		}
		return nameSign * strings.Compare(a.name, b.name)
	}
	if n = min(n, len(queues)); n <= 0 {
		return []T{}
	}
	keys, trimmed := make([]key, 0, min(2*n, len(queues))), false
	for i, item := range queues {
		r := rank(item)
		k := key{vhost: r.VHost, name: r.Name, index: i}
		if measure != nil {
			k.measure = measureSign * measure(r)
		}
		if len(keys) == 2*n {
			slices.SortFunc(keys, compare)
			keys, trimmed = keys[:n], true
		}
		if !trimmed || compare(k, keys[n-1]) < 0 {
			keys = append(keys, k)
		}
	}
	slices.SortFunc(keys, compare)
	first := make([]T, n)
	for i := range first {
		first[i] = queues[keys[i].index]
	}
	return first
}

// PageOfQueues returns the page that a query asks for, in its order.
func PageOfQueues[T any](queues []T, q QueueQuery, rank func(T) Rank) []T {
	from, to := min(max(q.Offset, 0), len(queues)), len(queues)
	if q.Limit > 0 {
		to = from + min(q.Limit, to-from)
	}
	return FirstQueues(queues, to, q, rank)[from:]
}

// RankOf is for lists of QueueStatus.
func RankOf(q QueueStatus) Rank {
	return Rank{q.VHost, q.Name, q.Stats, q.PublishRate, q.DeliverRate, q.Uncounted}
}

// Sum is that of this queue alone.
func (r Rank) Sum() Sum { return Sum{1, r.Stats, r.PublishRate, r.DeliverRate, r.Uncounted} }

// Sum adds up some queues. Its Stats have no OldestUnixMillis.
type Sum struct {
	Queues                   int
	Stats                    queue.Stats
	PublishRate, DeliverRate float64
	// Partial says that the figures of some of the queues are not known.
	Partial bool
}

// Plus returns the sum of two.
func (s Sum) Plus(o Sum) Sum {
	a, b := s.Stats, o.Stats
	return Sum{s.Queues + o.Queues, queue.Stats{
		Ready: a.Ready + b.Ready, Unacked: a.Unacked + b.Unacked, Consumers: a.Consumers + b.Consumers, Dead: a.Dead + b.Dead,
		Bytes: a.Bytes + b.Bytes, Published: a.Published + b.Published, Delivered: a.Delivered + b.Delivered,
	}, s.PublishRate + o.PublishRate, s.DeliverRate + o.DeliverRate, s.Partial || o.Partial}
}

// SumQueues adds up the queues of each vhost.
func SumQueues[T any](queues []T, rank func(T) Rank) map[string]Sum {
	sums := map[string]Sum{}
	for _, q := range queues {
		r := rank(q)
		sums[r.VHost] = sums[r.VHost].Plus(r.Sum())
	}
	return sums
}
