package chunked

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAnArrayBehavesAsASliceAndItsFrozenCopiesStayAsTheyWere(t *testing.T) {
	rnd := rand.New(rand.NewPCG(1, 2))
	var a Array[int]
	var want []int
	for step := range 1000 {
		switch n := len(want); rnd.IntN(4) {
		case 0:
			for range rnd.IntN(3 * chunkItems) {
				a.Push(len(want) + step)
				want = append(want, len(want)+step)
			}
		case 1:
			n = []int{0, n, rnd.IntN(n + 1), n / chunkItems * chunkItems}[rnd.IntN(4)]
			a.Truncate(n)
			a.Shrink()
			want = want[:n]
		case 2:
			for i := rnd.IntN(chunkItems); i < n; i += chunkItems {
				*a.Edit(i), want[i] = -step, -step
			}
		case 3:
			frozen, then := a.Freeze(), slices.Clone(want)
			t.Cleanup(func() {
				if !slices.Equal(slices.Collect(frozen.All), then) {
					t.Errorf("what was frozen in step %d has changed", step)
				}
			})
		}
		if !slices.Equal(slices.Collect(a.All), want) || a.Len() != len(want) || a.Cap() > 8*a.Len()+8 {
			t.Fatalf("after step %d it has %d items, in room for %d, and differs from a slice of %d", step, a.Len(), a.Cap(), len(want))
		}
	}
}
