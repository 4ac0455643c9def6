package routing

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
)

func weighted(weights ...int) (all []Binding) {
	for i, w := range weights {
		all = append(all, Binding{Key: fmt.Sprint(w), To: toQueue(i + 1)})
	}
	return all
}

// choices returns the queue of each of so many keys.
func choices(x Exchange, keys int) (queues []int) {
	for i := range keys {
		queues = append(queues, route(x, nil, fmt.Sprint("customer-", i))...)
	}
	return queues
}

// If this fails, nodes of two versions would send one key to two queues.
func TestHashIsTheSameEverywhere(t *testing.T) {
	want(t, choices(table(ConsistentHash, weighted(1, 1, 2, 3, 5)...), 24), 4, 4, 3, 5, 2, 5, 1, 5, 5, 2, 4, 5, 5, 4, 5, 1, 5, 4, 5, 2, 5, 5, 5, 1)
}

func TestHashSharesKeysByWeight(t *testing.T) {
	const keys = 100_000
	for _, weights := range [][]int{{1, 1, 1, 1}, {1, 2, 7}, {1, 100}, {1 << 60, 1 << 61}, slices.Repeat([]int{10}, 100)} {
		counts, total := map[int]float64{}, 0.0
		for _, q := range choices(table(ConsistentHash, weighted(weights...)...), keys) {
			counts[q]++
		}
		for _, w := range weights {
			total += float64(w)
		}
		for i, w := range weights {
			if share := keys * float64(w) / total; math.Abs(counts[i+1]-share) > 4*math.Sqrt(share) {
				t.Errorf("of %v, queue %d got %v keys, want about %.0f", weights, i+1, counts[i+1], share)
			}
		}
	}
}

func TestHashDependsOnlyOnTheSetOfBindings(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	kept := append(weighted(1, 1, 2, 2, 3, 10, 1, 1), Binding{Key: "4", To: toQueue(1)})
	passing := []Binding{{Key: "7", To: toQueue(2)}, {Key: "1", To: toQueue(20)}, {Key: "1", To: toQueue(3), Args: amqp.Table{"a": 1}}}
	first := choices(table(ConsistentHash, kept...), 2000)
	for range 50 {
		all := slices.Concat(kept, passing, kept)
		random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		x := table(ConsistentHash, all...)
		for _, b := range slices.Concat(passing, passing) {
			x.Table.Remove(b)
		}
		if !slices.Equal(choices(x, 2000), first) {
			t.Fatalf("keys went elsewhere after %v", all)
		}
	}
	if !slices.Equal(choices(table(ConsistentHash, kept[1:]...), 2000), first) {
		t.Error("the lighter of two bindings to one queue counts")
	}
}

func TestHashMovesOnlyTheKeysOfABindingThatChanges(t *testing.T) {
	all := weighted(1, 3, 2, 1, 1, 2)
	with := choices(table(ConsistentHash, all...), 10_000)
	for i := range all {
		x := table(ConsistentHash, all...)
		x.Table.Remove(all[i])
		for key, q := range choices(x, len(with)) {
			if moved := q != with[key]; moved != (with[key] == i+1) {
				t.Fatalf("without queue %d, key %d goes to %d and not %d", i+1, key, q, with[key])
			}
		}
	}
}

func TestHashOfAHeaderOrAProperty(t *testing.T) {
	byHeader := func(v any) amqp.Properties { return amqp.Properties{Headers: amqp.Table{"other": 1, "id": v}} }
	for _, c := range []struct {
		args  amqp.Table
		alike func(i int) []amqp.Properties
	}{
		{amqp.Table{argHashHeader: "id"}, func(i int) []amqp.Properties {
			return []amqp.Properties{byHeader(int16(i)), byHeader(int64(i)), byHeader(fmt.Sprint(i)), byHeader(fmt.Append(nil, i))}
		}},
		{amqp.Table{argHashHeader: "id"}, func(i int) []amqp.Properties {
			return slices.Repeat([]amqp.Properties{byHeader(amqp.Table{"a": i, "b": 1.5, "c": true})}, 5)
		}},
		{amqp.Table{argHashProperty: "message_id"}, func(i int) []amqp.Properties {
			return []amqp.Properties{{MessageID: fmt.Sprint(i)}, {MessageID: fmt.Sprint(i), CorrelationID: "c"}}
		}},
		{amqp.Table{argHashProperty: "correlation_id"}, func(i int) []amqp.Properties {
			return []amqp.Properties{{CorrelationID: fmt.Sprint(i)}, {CorrelationID: fmt.Sprint(i), MessageID: "m"}}
		}},
		{amqp.Table{argHashProperty: "timestamp"}, func(i int) []amqp.Properties {
			return []amqp.Properties{{Timestamp: uint64(i + 1)}, {Timestamp: uint64(i + 1), MessageID: "m"}}
		}},
	} {
		x := Exchange{Table: NewTable(ConsistentHash, c.args)}
		for _, b := range weighted(1, 1, 1, 1) {
			x.Table.Add(b)
		}
		reached := func(all []amqp.Properties) (queues []int) {
			for i, p := range all {
				r, _ := new(Walker).Walk("x", []string{fmt.Sprint(i)}, p.Encode(), exchanges{"x": x})
				queues = append(queues, groups(r)...)
			}
			slices.Sort(queues)
			return slices.Compact(queues)
		}
		var firsts []amqp.Properties
		for i := range 100 {
			if queues := reached(c.alike(i)); len(queues) != 1 {
				t.Errorf("%v: %v go to %v", c.args, c.alike(i), queues)
			}
			firsts = append(firsts, c.alike(i)[0])
		}
		want(t, reached(firsts), 1, 2, 3, 4)
		if queues := reached(make([]amqp.Properties, 20)); len(queues) != 1 {
			t.Errorf("%v: messages that lack it go to %v", c.args, queues)
		}
	}
}

func TestCostIsTheLogarithmAndNeverRises(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	numbers := []uint64{0, 1, 2, 1<<63 - 1, 1 << 63, math.MaxUint64}
	for range 100_000 {
		n := random.Uint64() >> random.IntN(8)
		numbers = append(numbers, n, n+1<<32)
	}
	slices.Sort(numbers)
	last := uint64(math.MaxUint64)
	for _, n := range numbers {
		cost := (&draw{number: n}).cost()
		if exact := (64 - math.Log2(float64(n|1))) * (1 << 30); cost == 0 || cost > last || math.Abs(float64(cost)-exact) > 8 {
			t.Fatalf("%d costs %d, after %d; want %.0f", n, cost, last, exact)
		}
		last = cost
	}
}

func BenchmarkHash(b *testing.B) {
	for name, weights := range map[string][]int{
		"10 equal": slices.Repeat([]int{1}, 10), "1000 equal": slices.Repeat([]int{1}, 1000), "1000 mixed": slices.Repeat([]int{1, 2, 3, 4}, 250),
	} {
		b.Run(name, func(b *testing.B) {
			var w Walker
			x, keys, steps := exchanges{"x": table(ConsistentHash, weighted(weights...)...)}, make([]string, 1024), 0
			for i := range keys {
				keys[i] = fmt.Sprint("customer-", i)
			}
			for i := 0; b.Loop(); i = (i + 1) % len(keys) {
				r, _ := w.Walk("x", keys[i:i+1], nil, x)
				steps += r.Steps
			}
			b.ReportMetric(float64(steps)/float64(b.N), "steps/op")
		})
	}
}
