package policy

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"runtime"
	"testing"
)

var anyDefinition = table{"max-length": 1}

func setOf(t testing.TB, policies ...Policy) (s *Set) {
	for _, p := range policies {
		c, err := p.Compile()
		if err != nil {
			t.Fatal(err)
		}
		s = s.With(c)
	}
	return s
}

func TestTheIndexFindsWhatTryingEveryPolicyWould(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	draw := func(parts ...string) (text string) {
		for range 1 + r.IntN(4) {
			text += parts[r.IntN(len(parts))]
		}
		return text
	}
	var s *Set
	for range 3000 {
		p := Policy{Name: fmt.Sprint(r.IntN(12)), Pattern: draw("^", "$", "a", "ab", "b", ".", "(b|ca)", "c*"), Priority: r.IntN(3), Definition: anyDefinition}
		c, _ := p.Compile()
		if s = s.With(c); r.IntN(2) == 0 {
			s = s.Without(fmt.Sprint(r.IntN(12)), false)
		}
		name, want := draw("a", "b", "c"), &Compiled{Policy: Policy{Priority: -1}}
		for c := range s.All {
			if c.Priority > want.Priority && regexp.MustCompile(c.Pattern).MatchString(name) {
				want = c
			}
		}
		if got, _ := s.MatchQueue(Queue{Name: name}); got.Policy != want.Name {
			t.Fatalf("%q matched %q, and not %q (%s)", name, got.Policy, want.Name, want.Pattern)
		}
	}
}

// The number of policies, and the forms of their patterns and of the names that they match.
var ordinarySets = map[string]struct {
	count         int
	pattern, name string
}{
	"teams":           {1000, `^team%03d\..*\.(retry|dlq)$`, "team%03d.orders.retry"},
	"suffixes":        {1000, `.*\.team%03d$`, "orders.team%03d"},
	"lookahead":       {1000, `^team%03d\.(?!tmp)`, "team%03d.orders"},
	"exact":           {250_000, `^app\.orders\.%d$`, "app.orders.%d"},
	"exact-with-dots": {250_000, `^app.orders.%d$`, "app.orders.%d"},
}

func ordinarySet(t testing.TB, pattern string, count int) (s *Set) {
	policies := make([]Policy, count)
	for i := range policies {
		policies[i] = Policy{Name: fmt.Sprint(i), Pattern: fmt.Sprintf(pattern, i), Definition: table{"max-length": i}}
	}
	return setOf(t, policies...)
}

func TestANameIsTriedAgainstFewOrdinaryPolicies(t *testing.T) {
	for kind, c := range ordinarySets {
		m, steps := ordinarySet(t, c.pattern, 1000).MatchQueue(Queue{Name: fmt.Sprintf(c.name, 567)})
		if m.Policy != "567" || steps > 5000 {
			t.Errorf("%s: %+v after %d steps", kind, m, steps)
		}
	}
}

func BenchmarkMatch(b *testing.B) {
	for kind, c := range ordinarySets {
		b.Run(kind, func(b *testing.B) {
			before := liveBytes()
			s := ordinarySet(b, c.pattern, c.count)
			bytes := (liveBytes() - before) / float64(c.count)
			for i := 0; b.Loop(); i++ {
				s.MatchQueue(Queue{Name: fmt.Sprintf(c.name, i*7919%c.count)})
			}
			b.ReportMetric(bytes, "B/policy")
			b.ReportMetric(float64(s.Get("567", false).MemoryBytes()), "estimated-B/policy")
		})
	}
}

func liveBytes() float64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc)
}
