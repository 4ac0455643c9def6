package rows

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func checkEqual(t *testing.T, table Table, want map[string]string) {
	t.Helper()
	var keys []string
	for key, value := range table.Under("") {
		if got, ok := table.Get(key); !ok || got != value || value != want[key] {
			t.Fatalf("%q is listed with %q, and found with %q, %v; want %q", key, value, got, ok, want[key])
		}
		keys = append(keys, key)
	}
	if !slices.Equal(keys, slices.Sorted(maps.Keys(want))) {
		t.Fatalf("it lists %d keys, and not the %d that were put", len(keys), len(want))
	}
	var copied Table
	for from, isFirst := "", true; isFirst || from != ""; isFirst = false {
		var page Batch
		if page, from = table.Page(from, 20<<10); !page.IsValid() {
			t.Fatal("a page is malformed")
		}
		copied = copied.With(page)
	}
	if copied.Sum() != table.Sum() || copied.Bytes() != table.Bytes() {
		t.Fatalf("its pages have %d bytes and the sum %x; want %d and %x", copied.Bytes(), copied.Sum(), table.Bytes(), table.Sum())
	}
}

func TestATableIsAMapWhoseOldVersionsStay(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	table, want := Table{}, map[string]string{}
	for round := range 60 {
		before, wantBefore := table, maps.Clone(want)
		var changes []Row
		for range 1 << random.IntN(14) {
			r := Row{Key: fmt.Sprint(random.IntN(20_000)), Value: strings.Repeat("v", random.IntN(1<<random.IntN(10))), Deleted: random.IntN(60) < round}
			if changes = append(changes, r); r.Deleted {
				delete(want, r.Key)
			} else {
				want[r.Key] = r.Value
			}
		}
		table = table.With(NewBatch(changes...))
		if round%10 == 9 {
			isMeant := func(key string) bool { return strings.HasSuffix(key, "7") }
			table = table.Without("1", isMeant)
			maps.DeleteFunc(want, func(key, _ string) bool { return key[0] == '1' && isMeant(key) })
		}
		checkEqual(t, table, want)
		checkEqual(t, before, wantBefore)
		if (table.Sum() == before.Sum()) != maps.Equal(want, wantBefore) {
			t.Fatalf("round %d: the sum does not tell whether anything has changed", round)
		}
		if _, ok := table.Get("x"); ok {
			t.Fatal("it finds a key that was never put")
		}
	}
	checkEqual(t, table.Without("", func(string) bool { return true }), nil)
}

func FuzzAValidBatchCanBeApplied(f *testing.F) {
	f.Add(string(NewBatch(Row{Key: "a", Value: "b"}, Row{Key: "c", Deleted: true}, Row{})))
	f.Add("\x01b\x01\x01a\x01")
	f.Add("\xff\xff\xff\xff\xff")
	f.Add("\x01a\x09b")
	f.Fuzz(func(t *testing.T, s string) {
		if !Batch(s).IsValid() {
			return
		}
		want := map[string]string{"b": "old"}
		for r := range Batch(s).All() {
			if want[r.Key] = r.Value; r.Deleted {
				delete(want, r.Key)
			}
		}
		checkEqual(t, Table{}.With(NewBatch(Row{Key: "b", Value: "old"})).With(Batch(s)), want)
	})
}
