package meta

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/mqtt"
)

func retainAll(keys []string) *State {
	s := stateForDevices(version.Seventh)
	for _, key := range keys {
		retain(s, s.VHosts.vhosts["/"], amqp.NewMessage(mqtt.Exchange, key, amqp.Properties{}.Encode(), []byte("x")))
	}
	return s
}

// searchAll goes through all pages.
func searchAll(s *State, filter string, bytesMax int) (keys []string, steps int) {
	for q := (&RetainedQuery{VHost: "/", Filters: []Subscription{{Key: filter}}, BytesMax: bytesMax}); q != nil; {
		page, cost := s.FreezeRetained("/").Search(*q)
		for _, m := range page.Matches {
			keys = append(keys, string(m.Message.RoutingKey()))
		}
		if q, steps = page.Next, steps+cost; q != nil {
			q.BytesMax = max(bytesMax, page.NextBytes)
		}
	}
	return keys, steps
}

// The words sort before and after a dot, and begin with each other.
func TestASearchByLevelsFindsWhatAPassOverAllKeysWould(t *testing.T) {
	r, words := rand.New(rand.NewPCG(1, 2)), []string{"", "a", "a-", "a/", "ab", "b", "$", "-", "/", "\xff"}
	randomKey := func(words []string) string {
		levels := make([]string, 1+r.IntN(4))
		for i := range levels {
			levels[i] = words[r.IntN(len(words))]
		}
		return strings.Join(levels, ".")
	}
	for range 20 {
		present := map[string]bool{}
		for range 1 + r.IntN(1500) {
			present[randomKey(words)] = true
		}
		keys := slices.Sorted(maps.Keys(present))
		s := retainAll(keys)
		for range 200 {
			filter := []string{randomKey(append(words, "*", "*", "*", "*")), randomKey(append(words, "*", "*", "*")) + ".#", "#"}[r.IntN(21)/10]
			want := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return !mqtt.Matches(filter, key) })
			if got, _ := searchAll(s, filter, 10*r.IntN(20)); !slices.Equal(got, want) {
				t.Fatalf("%q finds %q, want %q", filter, got, want)
			}
		}
	}
}

func TestAnEarlyWildcardDoesNotPassOverEveryKey(t *testing.T) {
	var keys []string
	for n := range 20_000 {
		keys = append(keys, fmt.Sprintf("depots.%d.trucks.%d.%d", n/10%50, n/10, n%10))
	}
	if got, steps := searchAll(retainAll(keys), "depots.*.trucks.1234.#", 0); len(got) != 10 || steps > 200 {
		t.Errorf("it found %d messages in %d steps", len(got), steps)
	}
}
