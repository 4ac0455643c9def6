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

func TestABusyHeapFollowsTheMemoryLimitAndTheCostOfCollecting(t *testing.T) {
	const liveMiB, garbageMiB = 200, 200
	for _, c := range []struct {
		limitMiB, allocatedMiB, wantMiB uint64
		cost                            float64 // as a multiple of collectingPart
	}{
		{1 << 10, 2000, 400, 12}, {8 << 10, 2000, 1 << 10, 12}, {128 << 10, 2000, 2 << 10, 12}, {128 << 10, 75, 800, 12},
		{128 << 10, 0, 280, 12}, {128 << 10, 2000, 400, 0.25}, {128 << 10, 2000, 400, 1}, {128 << 10, 2000, 1000, 4},
	} {
		pacer := newCollector(int64(c.limitMiB << 20))
		for range 2 { // A period without a collection changes nothing.
			pacer.weigh(cpuSeconds{c.cost * collectingPart, 1}, garbageMiB<<20)
		}
		if got := pacer.goal(liveMiB<<20, c.allocatedMiB<<20); got != c.wantMiB<<20 {
			t.Errorf("%+v: got %d MiB", c, got>>20)
		}
	}
}

func TestABusyNodeCollectsLongBeforeGoWouldMakeItsLoopMark(t *testing.T) {
	const liveMiB = 200
	for _, c := range []struct{ limitMiB, allocatedMiB, earlyMiB, goMiB uint64 }{
		{128 << 10, 1, 0, 80},       // An idle node leaves it to Go.
		{128 << 10, 20, 155, 760},   // The slack is three times what is live,
		{1 << 10, 20, 155, 288},     // and at most an eighth of the limit.
		{128 << 10, 2000, 100, 800}, // No rate has it collect more than twice as often.
	} {
		got := newCollector(int64(c.limitMiB<<20)).plan(liveMiB<<20, c.allocatedMiB<<20)
		if got != (plan{c.earlyMiB << 20, c.goMiB << 20}) {
			t.Errorf("%+v: got %d and %d MiB", c, got.earlyBytes>>20, got.goBytes>>20)
		}
	}
}
