package node

import "testing"

func TestMovesRaiseTheHeapsGoalWithinBounds(t *testing.T) {
	const live = 100 << 20
	allowance := func(limitBytes int64, moves int) uint64 {
		c := newCollector(limitBytes)
		usual := c.goal(live, 0)
		for range moves {
			c.expectMove() // Nobody takes the news, and it must not block.
		}
		return c.goal(live, 0) - usual
	}
	if got := allowance(64<<30, 1000); got != 1000*bytesPerMove {
		t.Errorf("1,000 moves are allowed %d bytes", got)
	}
	if got := allowance(64<<30, 100_000); got != allowanceLives*live {
		t.Errorf("a small heap is allowed %d bytes", got)
	}
	if got := allowance(512<<20, 100_000); got != 512<<20/allowanceParts {
		t.Errorf("a node with little memory is allowed %d bytes", got)
	}
}
