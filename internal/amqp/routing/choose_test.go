package routing

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/ident"
)

var threeQueues = []Binding{{To: toQueue(1)}, {Key: "any", To: toQueue(2)}, {Key: "1000", To: toQueue(3)}}

// wantEvenShares requires that each of some queues, and no other, has its share of the choices.
func wantEvenShares(t *testing.T, chosen []int, queues ...int) {
	t.Helper()
	counts := map[int]int{}
	for _, q := range chosen {
		counts[q]++
	}
	for _, q := range queues {
		if len(counts) != len(queues) || counts[q]*len(queues) < len(chosen)*9/10 {
			t.Fatalf("got the shares %v, want even ones for %v", counts, queues)
		}
	}
}

func TestModulusHashIgnoresTheKeysOfBindings(t *testing.T) {
	chosen := choices(table(ModulusHash, threeQueues...), 3000)
	wantEvenShares(t, chosen, 1, 2, 3)
	want(t, chosen, choices(table(ConsistentHash, weighted(1, 1, 1)...), 3000)...)
}

type locator struct {
	exchanges
	*rand.Rand
	local []ident.Group
}

func (l locator) IsLocal(g ident.Group) bool { return slices.Contains(l.local, g) }

func TestLocalRandomPrefersTheQueuesOfItsNode(t *testing.T) {
	sendAlike := func(local ...ident.Group) (chosen []int) {
		node := locator{exchanges{"x": table(LocalRandom, threeQueues...)}, rand.New(rand.NewPCG(1, 1)), local}
		for range 3000 {
			r, _ := new(Walker).Walk("x", []string{""}, amqp.Properties{}.Encode(), node)
			if len(r.Queues) != 1 || !r.HasFallback {
				t.Fatalf("got the route %+v", r)
			}
			chosen = append(chosen, groups(r)...)
		}
		return chosen
	}
	wantEvenShares(t, sendAlike(1, 3), 1, 3)
	wantEvenShares(t, sendAlike(), 1, 2, 3)
}

func TestLocalRandomGivesADeadLetterTheSameQueueEachTime(t *testing.T) {
	chosen := choices(table(LocalRandom, threeQueues...), 3000)
	wantEvenShares(t, chosen, 1, 2, 3)
	want(t, choices(table(LocalRandom, threeQueues...), 3000), chosen...)
}

func TestFederationUpstreamHoldsBackWhatHasTravelled(t *testing.T) {
	x := Exchange{Table: NewTable(FederationUpstream, amqp.Table{"x-max-hops": 2, "x-downstream-name": "north", "x-downstream-vhost": "/"})}
	for _, b := range threeQueues {
		x.Table.Add(b)
	}
	through := func(clusters ...any) amqp.Table {
		for i, name := range clusters {
			clusters[i] = amqp.Table{"cluster-name": name, "vhost": "/"}
		}
		return amqp.Table{receivedFromHeader: clusters}
	}
	want(t, route(x, nil, "k"), 1, 2, 3)
	want(t, route(x, through("south"), "k"), 1, 2, 3)
	want(t, route(x, through([]any{}), "k"), 1, 2, 3)
	want(t, route(x, through("north"), "k"))
	want(t, route(x, through("south", "east"), "k"))
}
