package routing

import (
	"slices"
	"testing"
)

func TestAnUnattendedQueueMovesTheSameKeysAsItsUnbind(t *testing.T) {
	all := weighted(1, 3, 2, 1)
	for _, kind := range []string{ConsistentHash, ModulusHash, LocalRandom} {
		for set := range 1 << len(all) {
			x := table(kind, all...)
			x.Unattended = Unattended{}
			var left []Binding
			for i, b := range all {
				if set>>i&1 == 0 {
					left = append(left, b)
				} else {
					x.Unattended[b.To.Group] = true
				}
			}
			if left == nil {
				left = all
			}
			if !slices.Equal(choices(x, 500), choices(table(kind, left...), 500)) {
				t.Errorf("%s chooses otherwise if %v are unattended", kind, x.Unattended)
			}
		}
	}
}
