package controller

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/control/meta"
)

func TestALongListOfBlockedQueuesKeepsTheFirstByName(t *testing.T) {
	for _, count := range []int{meta.BlockedMax - 1, meta.BlockedMax, meta.BlockedMax + 1, 5*meta.BlockedMax + 7} {
		var all, kept []meta.Blocked
		for _, i := range rand.New(rand.NewPCG(1, 2)).Perm(count) {
			b := meta.Blocked{VHost: "/", Queue: fmt.Sprint("q", i)}
			if all, kept = append(all, b), addBlocked(kept, b); len(kept) >= 2*meta.BlockedMax {
				t.Fatalf("the list has grown to %d", len(kept))
			}
		}
		if !slices.EqualFunc(firstBlocked(kept), firstBlocked(all), func(a, b meta.Blocked) bool { return a.Queue == b.Queue }) {
			t.Errorf("of %d queues, the list has not kept the first", count)
		}
	}
}
