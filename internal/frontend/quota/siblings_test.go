package quota

import (
	"testing"
)

func TestCellsAddUpWhatTheyHaveSentToAVHost(t *testing.T) {
	var u Unreported
	u.sum("shop", 1, 100)
	u.sum("other", 1, 7)
	if got := u.sum("shop", 2, 20); got != 120 {
		t.Errorf("got %d", got)
	}
	u.sum("shop", 1, 0)
	if got := u.sum("shop", 2, 0); got != 0 || len(u.bytes) != 1 {
		t.Errorf("got %d, and %v is kept", got, u.bytes)
	}
}
