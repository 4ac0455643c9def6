package admin

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
)

// slowCopies takes a second for each queue, and is too late for every tenth that it has not been asked about before.
type slowCopies struct {
	Local
	mu             sync.Mutex
	atOnce, most   int
	hasBeenRefused map[ident.Group]bool
}

func (c *slowCopies) Recover(ctx context.Context, q *meta.Queue, _ []ident.Node, _ Consent) (Recovery, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.atOnce++
	c.most = max(c.most, c.atOnce)
	c.mu.Unlock()
	time.Sleep(time.Second)
	c.mu.Lock()
	c.atOnce--
	if q.Group%10 == 0 && !c.hasBeenRefused[q.Group] {
		c.hasBeenRefused[q.Group] = true
		return Recovery{}, errors.New("the order came too late")
	}
	return Recovery{Recovered: ctx.Err() == nil}, ctx.Err()
}

func TestVeryManyQueuesAreRecoveredInOneRunAndAFewAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		copies := &slowCopies{hasBeenRefused: map[ident.Group]bool{}}
		queues, chosen := make([]meta.QueueStatus, 20*recoveriesAtOnce), []int(nil)
		for i := range queues {
			queues[i].Record, chosen = &meta.Queue{Group: ident.Group(i)}, append(chosen, i)
		}
		results := make([]Recovery, len(queues))
		(&server{local: copies}).recoverChosen(t.Context(), queues, results, chosen, Consent{By: "ann"})
		if copies.most > recoveriesAtOnce {
			t.Errorf("%d were under way at once", copies.most)
		}
		for i, r := range results {
			if !r.Recovered {
				t.Fatalf("queue %d was refused: %s", i, r.Refusal)
			}
		}
	})
}
