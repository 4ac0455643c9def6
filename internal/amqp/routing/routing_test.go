package routing

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/ident"
)

type exchanges map[string]Exchange

func (e exchanges) Find(name string) (Exchange, bool) { return e[name], name != "unleased" }

func toQueue(n int) Target { return Target{Name: fmt.Sprint("q", n), Group: ident.Group(n)} }

func table(kind string, all ...Binding) Exchange {
	x := Exchange{Table: NewTable(kind, nil)}
	for _, b := range all {
		x.Table.Add(b)
	}
	return x
}

func groups(r Route) (out []int) {
	for _, t := range r.Queues {
		out = append(out, int(t.Group))
	}
	return out
}

func route(x Exchange, h amqp.Table, keys ...string) []int {
	r, _ := new(Walker).Walk("x", keys, amqp.Properties{Headers: h}.Encode(), exchanges{"x": x})
	return groups(r)
}

func want(t *testing.T, got []int, want ...int) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Errorf("got queues %v, want %v", got, want)
	}
}

func TestDirectAndFanout(t *testing.T) {
	all := []Binding{{Key: "a", To: toQueue(3)}, {Key: "a", To: toQueue(2)}, {Key: "b", To: toQueue(2)}, {Key: "c", To: toQueue(4)}}
	want(t, route(table("direct", all...), nil, "a", "b"), 2, 3)
	want(t, route(table("direct", all...), nil, "z"))
	want(t, route(table("fanout", all...), nil, "z"), 2, 3, 4)
}

func TestBindingsDifferByArguments(t *testing.T) {
	for _, kind := range []string{"direct", "fanout", "topic", "headers"} {
		plain, marked := Binding{Key: "k", To: toQueue(2)}, Binding{Key: "k", Args: amqp.Table{"x-a": 1}, To: toQueue(2)}
		x := table(kind, plain, marked, marked)
		x.Table.Remove(plain)
		x.Table.Remove(plain)
		want(t, route(x, nil, "k"), 2)
		x.Table.Remove(marked)
		want(t, route(x, nil, "k"))
	}
}

// topicMatches is the definition, by backtracking.
func topicMatches(pattern, key []string) bool {
	switch {
	case len(pattern) == 0:
		return len(key) == 0
	case pattern[0] == "#":
		return topicMatches(pattern[1:], key) || len(key) > 0 && topicMatches(pattern, key[1:])
	}
	return len(key) > 0 && (pattern[0] == "*" || pattern[0] == key[0]) && topicMatches(pattern[1:], key[1:])
}

func TestTopicAgreesWithItsDefinition(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	randomKey := func() string {
		parts := make([]string, r.IntN(5))
		for i := range parts {
			parts[i] = []string{"a", "b", "", "*", "#"}[r.IntN(5)]
		}
		return strings.Join(parts, ".")
	}
	x, bound := table("topic"), make([]Binding, 40)
	for range 20000 {
		i := r.IntN(len(bound))
		x.Table.Remove(bound[i])
		bound[i] = Binding{Key: randomKey(), To: toQueue(i + 2)}
		x.Table.Add(bound[i])
		key := randomKey()
		var expected []int
		for _, b := range bound {
			if b.To.Group != 0 && topicMatches(words(b.Key), words(key)) {
				expected = append(expected, int(b.To.Group))
			}
		}
		if got := route(x, nil, key); !slices.Equal(got, expected) {
			t.Fatalf("key %q: got %v, want %v of %v", key, got, expected, bound)
		}
	}
	for _, b := range bound {
		x.Table.Remove(b)
	}
	if left := x.Table.(*topic); !left.root.isUseless() || len(left.edges)+len(left.positions) > 0 {
		t.Errorf("nodes left: %v", left)
	}
}

// Backtracking would not finish this.
func TestTopicWithManyHashes(t *testing.T) {
	x := table("topic", Binding{Key: strings.Repeat("#.a.", 60) + "b", To: toQueue(2)})
	want(t, route(x, nil, strings.Repeat("a.", 127)+"c"))
	want(t, route(x, nil, strings.Repeat("a.", 127)+"b"), 2)
}

func TestWalkStopsAtItsBound(t *testing.T) {
	dots := slices.Repeat([]string{strings.Repeat(".", 254)}, 490)
	hashes, compared := table("topic"), table("headers")
	for i := range 1000 {
		hashes.Table.Add(Binding{Key: strings.Repeat("#.", 120) + fmt.Sprint(i), To: toQueue(2)})
		hashes.Table.Add(Binding{Key: fmt.Sprintf("#.%d.%s#", i, strings.Repeat("#.", 120)), To: toQueue(2)})
	}
	for i := range 2000 {
		compared.Table.Add(Binding{Args: amqp.Table{"a": make([]any, 4000), "b": i}, To: toQueue(2)})
	}
	for name, x := range map[string]Exchange{"topic": hashes, "headers": compared} {
		r, ok := new(Walker).Walk("x", dots, nil, exchanges{"x": x})
		if ok || !r.TooCostly() || r.Steps > 2*StepsMax || len(r.Queues) > 0 {
			t.Errorf("%s: the walk took %d steps, and reached %d queues", name, r.Steps, len(r.Queues))
		}
	}
}

// A table removes only the binding that the metadata names.
func TestBindingsDifferByTheWidthOfANumber(t *testing.T) {
	narrow, wide := Binding{Args: amqp.Table{"n": int8(1)}, To: toQueue(2)}, Binding{Args: amqp.Table{"n": int64(1)}, To: toQueue(2)}
	x := table("headers", narrow, wide)
	x.Table.Remove(narrow)
	want(t, route(x, amqp.Table{"n": 1}), 2)
}

func TestHeaders(t *testing.T) {
	var all []Binding
	for n, args := range map[int]amqp.Table{
		2: {"a": int8(1), "b": "x"},
		3: {"x-match": "any", "a": int64(1), "b": "x"},
		4: {"x-match": "all", "x-c": true},
		5: {"x-match": "all-with-x", "x-c": true},
		6: {"x-match": "any", "x-c": true},
		7: {"x-match": "any-with-x", "x-c": true},
		8: {"b": nil},
	} {
		if err := CheckArgs(args); err != nil {
			t.Error(err)
		}
		all = append(all, Binding{Args: args, To: toQueue(n)})
	}
	x := table("headers", all...)
	want(t, route(x, nil), 4)
	want(t, route(x, amqp.Table{"a": int32(1), "b": "y"}), 3, 4, 8)
	want(t, route(x, amqp.Table{"a": int32(1), "b": "x", "x-c": true}), 2, 3, 4, 5, 7, 8)
	if CheckArgs(amqp.Table{"x-match": "some"}) == nil || CheckArgs(amqp.Table{"x-match": 1}) == nil {
		t.Error("accepted a bad x-match")
	}
}

func TestWalk(t *testing.T) {
	withAlternate := func(x Exchange, name string) Exchange {
		x.Alternate, x.HasAlternate = name, true
		return x
	}
	all := exchanges{
		"a":     table("fanout", Binding{To: Target{Name: "b"}}, Binding{To: toQueue(2)}),
		"b":     table("fanout", Binding{To: Target{Name: "a"}}, Binding{To: Target{Name: "b"}}, Binding{To: toQueue(2)}, Binding{To: toQueue(3)}),
		"picky": withAlternate(table("direct", Binding{Key: "k", To: toQueue(4)}), "a"),
		"loop":  withAlternate(table("direct"), "loop"),
		"plain": withAlternate(table("direct"), ""),
		"lost":  withAlternate(table("direct"), "missing"),
		"waits": withAlternate(table("direct"), "unleased"),
	}
	var w Walker
	for _, c := range []struct {
		from, key      string
		queues         []int
		byName, unused bool
	}{
		{from: "a", queues: []int{2, 3}},
		{from: "picky", key: "k", queues: []int{4}, unused: true},
		{from: "picky", queues: []int{2, 3}},
		{from: "loop"},
		{from: "plain", byName: true},
		{from: "lost"},
	} {
		r, ok := w.Walk(c.from, []string{c.key}, nil, all)
		if !ok || !slices.Equal(groups(r), c.queues) || r.ByName != c.byName || r.HasFallback != c.unused {
			t.Errorf("%+v: got %+v", c, r)
		}
	}
	if _, ok := w.Walk("waits", []string{""}, nil, all); ok {
		t.Error("the walk went on without an exchange")
	}
}

func TestCopies(t *testing.T) {
	h := amqp.Properties{Headers: amqp.Table{CC: []any{"a", 1, "b"}, BCC: "c"}}.Encode()
	if keys, present, err := Copies(h, CC); !slices.Equal(keys, []string{"a", "b"}) || !present || err != nil {
		t.Error(keys, present, err)
	}
	if _, _, err := Copies(h, BCC); err == nil {
		t.Error("accepted a BCC that is not an array")
	}
}

func BenchmarkWalk(b *testing.B) {
	for _, kind := range []string{"direct", "topic"} {
		x := table(kind)
		for i := range 10000 {
			x.Table.Add(Binding{Key: fmt.Sprintf("orders.%d.created", i), To: toQueue(i + 2)})
		}
		x.Table.Add(Binding{Key: "orders.#", To: toQueue(2)})
		b.Run(kind, func(b *testing.B) {
			var w Walker
			all, keys := exchanges{"x": x}, []string{"orders.5000.created"}
			b.ReportAllocs()
			for b.Loop() {
				w.Walk("x", keys, nil, all)
			}
		})
	}
}
