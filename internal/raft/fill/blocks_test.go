package fill

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/raft/cold"
)

func TestADepartingMemberThatKeepsUpServesAWholeWindow(t *testing.T) {
	c := newCluster(t, 1)
	c.departing = c.c.id()
	c.addCopy()
	if c.finish(c.d, time.Second); c.c.share() < 4*(c.a.share()+c.b.share()) {
		t.Errorf("it sent %d%%, the leader %d%% and the other member %d%%", c.c.share(), c.a.share(), c.b.share())
	}
}

func TestBlocksAreNotSentIfTheirGrantEndsWhileTheyAreRead(t *testing.T) {
	c := newCluster(t, 1)
	c.addCopy()
	c.finish(c.d, time.Second)
	q := request{header: header{group: group, replica: 4}, blocks: blocks(0, 1), wantsSealed: true}
	q.setSalvages(0)
	c.b.loop.WorkDelay = func() time.Duration { return 50 * time.Millisecond }
	if sent := c.ask(q); sent != cold.BlockBytes {
		t.Fatalf("%d bytes were sent under a grant that lasted", sent)
	}
	c.After(10*time.Millisecond, func() { c.b.queue.salvages = 1 })
	if sent := c.ask(q); sent > 0 {
		t.Errorf("%d bytes were sent", sent)
	}
}

func TestAMemberWhoseReadsHangBeginsOnlySoManyMore(t *testing.T) {
	c := newCluster(t, 1)
	c.addCopy()
	c.finish(c.d, time.Second)
	c.b.loop.WorkDelay = func() time.Duration { return time.Hour }
	for range 4 * windowMax * fullPlaces {
		c.ask(request{header: header{group: group, replica: 4}, blocks: blocks(0, 1), wantsSealed: true})
	}
	if c.b.reads.count != windowMax*fullPlaces {
		t.Errorf("%d reads hang", c.b.reads.count)
	}
}
