package node

import "testing"

func TestTheSizeOfAnAtomicTransactionDoesNotDependOnCells(t *testing.T) {
	for _, cells := range []int64{1, 2, 4} {
		n := new(node)
		n.config.MemoryBytes, n.memoryBytes = 1<<30, 1<<30/cells
		if got := n.memoryPlan().AtomicBytesMax; got != 32<<20 {
			t.Errorf("with %d cells it is %d bytes", cells, got)
		}
	}
}
