package multiraft

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/raft/wal"
)

func TestALargeOfferIsPutTogetherOffTheLoop(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.commit(1, 10)
	c.RunFor(time.Second)
	g, follower := c.leader().group(), c.nodes[1]
	sending, receiving := holdWork(c.leader()), holdWork(follower)
	f := g.members.remote(follower.group().ID())
	f.offer = &offer{index: g.applied + 1}
	g.out.sendOffer(f, g.stream.Snapshot(wal.Checkpoint{Index: g.applied, Term: g.Term(), State: make([]byte, largeStateBytes)}))
	if !sending.some() || c.leader().Stats().Offers != 0 {
		t.Fatal("the offer was sent from the loop")
	}
	sending.release()
	c.await("the whole offer", time.Second, func() bool { return receiving.some() && follower.decoding[g.id] != nil })
}

func TestOnlyCampaignsThatNobodyAwaitsYieldToALaggingLoop(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.RunFor(2 * busyWindow)
	n := c.nodes[1]
	n.loop.FeignedLag = 20 * campaignPace
	follower, pacer := n.group(), &n.campaigns
	follower.election.queued, pacer.started = true, campaignBurst/2
	if pacer.add(follower); !follower.election.queued {
		t.Error("an unused queue had its turn")
	}
	follower.Hasten(true)
	if pacer.run(); follower.election.queued {
		t.Error("a queue that a client waits for has not had its turn")
	}
}
