package meta

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
)

const grantLimit = 1000

func claimOf(keptBytes, neededBytes, wantedBytes int64) RoomClaim {
	return RoomClaim{VHost: "/", KeptBytes: keptBytes, NeededBytes: neededBytes, WantedBytes: wantedBytes, EndBytes: 3 * grantLimit}
}

func TestGrantsOfAVHostsRoom(t *testing.T) {
	var g Grants
	for i, step := range []struct {
		what  string
		node  ident.Node
		claim RoomClaim
		want  int64
	}{
		{"a lone sender gets all that publishers cannot take", 1, claimOf(0, 10, 9000), 2000},
		{"so the next gets nothing", 2, claimOf(0, 10, 300), 0},
		{"another vhost has its own room", 2, RoomClaim{"other", 0, 10, 300, 3 * grantLimit}, 300},
		{"what comes free goes first to the one that waits", 1, claimOf(1500, 10, 9000), 1700},
		{"which gets it at its next claim", 2, claimOf(0, 10, 300), 300},
		{"a letter that fits no other way waits for all others", 3, claimOf(0, 2500, 2500), 0},
		{"and they get no more", 1, claimOf(0, 10, 9000), 0},
		{"once they hold nothing", 2, claimOf(0, 0, 0), 0},
		{"it has its turn", 3, claimOf(0, 2500, 2500), 2500},
		{"a dead node keeps its grant for a while", 1, claimOf(0, 10, 9000), 0},
		{"and for a while longer", 1, claimOf(0, 10, 9000), 0},
		{"until what it has spent is in the figure", 1, claimOf(0, 10, 9000), 0},
		{"and longer", 1, claimOf(0, 10, 9000), 0},
		{"and longer", 1, claimOf(0, 10, 9000), 0},
		{"and then it comes back", 1, claimOf(0, 10, 9000), 2000},
	} {
		now := time.Duration(i) * time.Second
		g.Expire(now - 5*time.Second)
		if got := g.Answer(step.node, step.claim, grantLimit, Stored{Bytes: 100}, now); got.Bytes != step.want {
			t.Fatalf("%s: got %d bytes, and not %d", step.what, got.Bytes, step.want)
		}
	}
}

func TestTheSumOfGrantsNeverPassesTheBound(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var g Grants
	held, stored := [8]int64{}, Stored{Bytes: 300}
	for range 10_000 {
		n, neededBytes := random.IntN(len(held)), random.Int64N(3)*random.Int64N(1500)
		claim := claimOf(random.Int64N(2)*random.Int64N(held[n]+1), neededBytes, neededBytes*(1+random.Int64N(4)))
		held[n] = g.Answer(ident.Node(n+1), claim, grantLimit, stored, 0).Bytes
		total := stored.Bytes
		for _, bytes := range held {
			total += bytes
		}
		if total > 3*grantLimit {
			t.Fatalf("the nodes hold %v, beside %d stored bytes", held, stored.Bytes)
		}
	}
}

func TestAFigureThatFallsCountsOnlyOnceItHasLasted(t *testing.T) {
	var g Grants
	for second, step := range []struct{ storedBytes, want int64 }{{2500, 500}, {1000, 500}, {1000, 500}, {1000, 500}, {1000, 2000}} {
		if got := g.Answer(1, claimOf(0, 10, 9000), grantLimit, Stored{Bytes: step.storedBytes}, time.Duration(10+second)*time.Second); got.Bytes != step.want {
			t.Errorf("after %d s the grant is %d bytes, and not %d", second, got.Bytes, step.want)
		}
	}
}
