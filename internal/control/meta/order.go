package meta

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/queue"
)

// Rank is what queues are ordered by.
type Rank struct {
	VHost, Name              string
	Stats                    queue.Stats
	PublishRate, DeliverRate float64
	TallyRates               TallyRates
	Uncounted                bool
}

// measures are the values of QueueQuery.Sort. Each puts the greatest first.
var measures = map[string]func(Rank) float64{
	"messages":     func(r Rank) float64 { return float64(r.Stats.Ready + r.Stats.Unacked) },
	"ready":        func(r Rank) float64 { return float64(r.Stats.Ready) },
	"unacked":      func(r Rank) float64 { return float64(r.Stats.Unacked) },
	"dead-letters": func(r Rank) float64 { return float64(r.Stats.Dead) },
	"bytes":        func(r Rank) float64 { return float64(r.Stats.Bytes) },
	"consumers":    func(r Rank) float64 { return float64(r.Stats.Consumers) },
	"publish-rate": func(r Rank) float64 { return r.PublishRate },
	"deliver-rate": func(r Rank) float64 { return r.DeliverRate },
	"growth":       func(r Rank) float64 { return r.TallyRates.Growth },
	"age": func(r Rank) float64 {
		const never = 1 << 53 // for an empty queue
		return -float64(cmp.Or(r.Stats.OldestUnixMillis, never))
	},
}

// QueueSorts lists the values of QueueQuery.Sort, other than "" for the name.
func QueueSorts() []string { return slices.Sorted(maps.Keys(measures)) }

// PageOfQueues returns the page that a query asks for, in its order, and the number of all queues. Ties are in order of
// vhost and name. It holds at most twice as many queues as there are up to the page's end, and sorts only the page.
func PageOfQueues[T any](queues iter.Seq[T], q QueueQuery, rank func(T) Rank) (page []T, total int) {
	type key struct {
		measure     float64
		vhost, name string
		queue       T
	}
	measure, measureSign, nameSign := measures[q.Sort], -1.0, 1
	if q.Reverse && measure != nil {
		measureSign = 1
	} else if q.Reverse {
		nameSign = -1
	}
	compare := func(a, b *key) int {
		if a.measure != b.measure {
			return cmp.Compare(a.measure, b.measure)
		}
		if a.vhost != b.vhost {
			return nameSign * strings.Compare(a.vhost, b.vhost)
		}
		return nameSign * strings.Compare(a.name, b.name)
	}
	from, to := max(q.Offset, 0), math.MaxInt
	if q.Limit > 0 {
		to = from + min(q.Limit, to-from)
	}
	var keys []key
	var k key // One for all, since it escapes.
	for queue := range queues {
		r := rank(queue)
		k = key{vhost: r.VHost, name: r.Name, queue: queue}
		if measure != nil {
			k.measure = measureSign * measure(r)
		}
		if len(keys)/2 == to {
			selectNth(keys, to-1, compare)
			keys = keys[:to]
		}
		if hasAll := len(keys) == total; hasAll || compare(&k, &keys[to-1]) < 0 {
			keys = append(keys, k)
		}
		total++
	}
	if to = min(to, len(keys)); from >= to {
		return []T{}, total
	}
	selectNth(keys, to-1, compare)
	selectNth(keys[:to], from, compare)
	sorted := make([]*key, to-from)
	for i := range sorted {
		sorted[i] = &keys[from+i]
	}
	slices.SortFunc(sorted, compare)
	page = make([]T, len(sorted))
	for i, k := range sorted {
		page[i] = k.queue
	}
	return page, total
}

// selectNth puts the item that a sort would put at n there, with the lesser ones before it. It is Hoare's quickselect.
func selectNth[T any](items []T, n int, compare func(a, b *T) int) {
	var pivot T
	random := rand.New(rand.NewPCG(uint64(len(items)), uint64(n)))
	for low, high := 0, len(items)-1; low < high; {
		pivot = items[low+random.IntN(high-low+1)]
		i, j := low, high
		for i <= j {
			for compare(&items[i], &pivot) < 0 {
				i++
			}
			for compare(&items[j], &pivot) > 0 {
				j--
			}
			if i <= j {
				items[i], items[j] = items[j], items[i]
				i, j = i+1, j-1
			}
		}
		if j < n {
			low = i
		}
		if n < i {
			high = j
		}
	}
}

// PageOf is PageOfQueues for queues that have been described.
func (q QueueQuery) PageOf(queues []QueueStatus) *QueueList {
	places := func(yield func(int) bool) {
		for i := 0; i < len(queues) && yield(i); i++ {
		}
	}
	page, total := PageOfQueues(places, q, func(i int) Rank { return RankOf(queues[i]) })
	list := &QueueList{Queues: make([]QueueStatus, len(page)), Total: total}
	for i, place := range page {
		list.Queues[i] = queues[place]
	}
	return list
}

// RankOf is for lists of QueueStatus.
func RankOf(q QueueStatus) Rank {
	return Rank{q.VHost, q.Name, q.Stats, q.PublishRate, q.DeliverRate, q.TallyRates, q.Uncounted}
}

// Sum is that of this queue alone.
func (r Rank) Sum() Sum {
	return Sum{1, r.Stats, r.PublishRate, r.DeliverRate, r.TallyRates, r.Uncounted}
}

// Sum adds up some queues. Its Stats have no OldestUnixMillis.
type Sum struct {
	Queues                   int
	Stats                    queue.Stats
	PublishRate, DeliverRate float64
	TallyRates               TallyRates `cbor:",omitzero"`
	// Partial says that the figures of some of the queues are not known.
	Partial bool
}

// TallyRates are acks and redeliveries a second, and the change in the number of messages. The first two are zero before version.Third.
type TallyRates struct {
	Ack, Redeliver float64
	Growth         float64 `cbor:",omitzero"`
}

func (r TallyRates) plus(o TallyRates) TallyRates {
	return TallyRates{r.Ack + o.Ack, r.Redeliver + o.Redeliver, r.Growth + o.Growth}
}

// Plus returns the sum of two.
func (s Sum) Plus(o Sum) Sum {
	a, b := s.Stats, o.Stats
	return Sum{s.Queues + o.Queues, queue.Stats{
		Ready: a.Ready + b.Ready, Unacked: a.Unacked + b.Unacked, Consumers: a.Consumers + b.Consumers, Dead: a.Dead + b.Dead,
		Bytes: a.Bytes + b.Bytes, Published: a.Published + b.Published, Delivered: a.Delivered + b.Delivered,
		Extra: queue.ExtraStats{Acks: a.Extra.Acks + b.Extra.Acks, Redeliveries: a.Extra.Redeliveries + b.Extra.Redeliveries},
	}, s.PublishRate + o.PublishRate, s.DeliverRate + o.DeliverRate, s.TallyRates.plus(o.TallyRates), s.Partial || o.Partial}
}

// SumQueues adds up the queues of each vhost, and counts them all.
func SumQueues[T any](queues iter.Seq[T], rank func(T) Rank) (sums map[string]Sum, total int) {
	sums = map[string]Sum{}
	var vhost string
	var sum Sum // of vhost
	for q := range queues {
		r := rank(q)
		if r.VHost != vhost {
			sums[vhost] = sum
			vhost, sum = r.VHost, sums[r.VHost]
		}
		sum, total = sum.Plus(r.Sum()), total+1
	}
	sums[vhost] = sum
	maps.DeleteFunc(sums, func(_ string, s Sum) bool { return s.Queues == 0 })
	return sums, total
}
