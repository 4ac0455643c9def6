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

func TestABusyHeapFollowsTheMemoryLimit(t *testing.T) {
	const liveMiB = 200
	for _, c := range []struct{ limitMiB, scannedMiB, allocatedMiB, wantMiB uint64 }{
		{1 << 10, 150, 2000, 400}, {8 << 10, 150, 2000, 1 << 10}, {128 << 10, 150, 2000, 2 << 10},
		{128 << 10, 150, 300, 800}, {128 << 10, 150, 0, 280}, {128 << 10, 5, 2000, 400}, {128 << 10, 50, 2000, 1000},
	} {
		pacer := newCollector(int64(c.limitMiB << 20))
		pacer.scannedBytes = c.scannedMiB << 20
		if got := pacer.goal(liveMiB<<20, c.allocatedMiB<<20); got != c.wantMiB<<20 {
			t.Errorf("%+v: got %d MiB", c, got>>20)
		}
	}
}
