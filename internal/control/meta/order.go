package meta

import (
	"cmp"
	"maps"
	"slices"

	"github.com/drover-mq/drover/internal/queue"
)

// Rank is what queues are ordered by.
type Rank struct {
	VHost, Name              string
	Stats                    queue.Stats
	PublishRate, DeliverRate float64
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

// SortQueues orders queues as a query asks. Ties are in order of vhost and name.
func SortQueues[T any](queues []T, q QueueQuery, rank func(T) Rank) {
	measure, sign := measures[q.Sort], 1
	if q.Reverse {
		sign = -1
	}
	slices.SortFunc(queues, func(x, y T) int {
		a, b := rank(x), rank(y)
		byName := cmp.Or(cmp.Compare(a.VHost, b.VHost), cmp.Compare(a.Name, b.Name))
		if measure == nil {
			return sign * byName
		}
		return cmp.Or(sign*cmp.Compare(measure(b), measure(a)), byName)
	})
}

// RankOf is for SortQueues.
func RankOf(q QueueStatus) Rank { return Rank{q.VHost, q.Name, q.Stats, q.PublishRate, q.DeliverRate} }
