package core

import (
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/test/known"
)

// confirmsAfterARedeclare has a node without a copy publish to a queue that another has just deleted and declared again.
func (r *rig) confirmsAfterARedeclare(isLinkBroken bool) bool {
	durable := broker.QueueDeclare{Name: "q", Durable: true}
	old := r.declarer(r.nodes[0]).create(durable)
	r.converge(r.nodes[0])
	_, without := r.holders(old.Group)
	gateway := without[slices.IndexFunc(without, func(n *machine) bool { return n != r.leaderOfMetadata() })]
	leader := r.leaderOf(old.Group)
	b, other := r.broadcaster(gateway), r.declarer(leader)
	if !b.isConfirmed("", "q") {
		r.Fatal("the first queue refuses a message")
	}

	if isLinkBroken {
		r.net.Lose = func(from, to string) bool { return from == leader.name && to == gateway.name }
	}
	other.must(func(done func(*amqp.Error)) {
		other.channel.DeleteQueue("q", false, false, func(_ int, err *amqp.Error) { done(err) })
	})
	other.create(durable)
	return b.isConfirmed("", "q")
}

func TestAPublishFollowsARedeclaredQueue(t *testing.T) {
	eachSeed(t, 5, func(r *rig) {
		if !r.confirmsAfterARedeclare(false) {
			r.Error("the publish is nacked")
		}
	})
}

func TestAPublishFollowsARedeclaredQueueThoughALinkIsBroken(t *testing.T) {
	known.Bug(t, "broken-link-nacks-after-a-redeclare", "the publish is nacked")
	eachSeed(t, 5, func(r *rig) {
		if !r.confirmsAfterARedeclare(true) {
			r.Error("the publish is nacked")
		}
	})
}
