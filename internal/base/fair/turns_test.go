package fair

import "testing"

func TestMembersThatAlwaysWaitAreChargedEquallyAndANewcomerGoesFirst(t *testing.T) {
	const credit = 10
	var line Turns[int]
	costs, shares, had := []int64{1, 7, 100}, make([]Share, 4), make([]int64, 3)
	for i := range costs {
		line.Join(i, &shares[i])
	}
	for range 10_000 {
		i := line.Next()
		line.Charge(&shares[i], costs[i], credit)
		had[i] += costs[i]
		line.Join(i, &shares[i])
	}
	if max(had[0], had[1], had[2])-min(had[0], had[1], had[2]) > 100 {
		t.Errorf("they have had %v", had)
	}

	newcomer, passes := &shares[3], 0
	for ; line.IsOwed(newcomer); passes++ {
		line.Charge(newcomer, 1, credit)
	}
	if passes != credit+1 {
		t.Errorf("a newcomer was owed %d", passes)
	}
}
