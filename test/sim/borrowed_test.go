package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

func (s scene) restartAll() {
	for _, n := range s.nodes {
		s.stopInOrder(n)
	}
	for _, n := range s.nodes {
		s.start(n)
	}
	s.pass(15 * time.Second)
}

// hoardTwice has twelve vhosts take all that they may, before and after something else. A further one then publishes.
func hoardTwice(s scene, between func()) {
	var hoarders []*guest
	for i := range 12 {
		hoarders = append(hoarders, s.newGuest(fmt.Sprint("v", i)))
		hoarders[i].declare("pile", nil, false)
	}
	bystander := s.newGuest("bystander")
	bystander.declare("work", nil, false)
	hoarders[0].publish("pile", smallDisk/2)
	for _, then := range []func(){between, func() {}} {
		for _, g := range hoarders {
			g.connection = s.connectTo(g.vhost, s.nodes[1])
			g.publish("pile", 512<<10)
			g.abandon()
		}
		s.pass(20 * time.Second)
		then()
	}
	k, isSaved := s.connectTo("bystander", s.nodes[0]), false
	k.onPublished = func(_ uint64, saved bool) { isSaved = saved }
	k.send(func(ch *broker.Channel) { ch.Publish(amqp.NewMessage("", "work", nil, make([]byte, 32<<10)), false, 1) })
	s.await("the bystander's confirm", time.Minute, func() bool { return isSaved })
	for _, g := range append(hoarders, bystander) {
		g.leave()
	}
}

func TestHoardersBorrowOnlyOnce(t *testing.T) {
	stageOnSmallDisks(t, 3, func(s scene) { hoardTwice(s, func() { s.pass(15 * time.Second) }) })
}

func TestHoardersDoNotBorrowAgainAfterARestart(t *testing.T) {
	stageOnSmallDisks(t, 3, func(s scene) { hoardTwice(s, s.restartAll) })
}

// deleteBesideAFullAndADeadNode first declares so many large exchanges, while only one disk is full.
func deleteBesideAFullAndADeadNode(t *testing.T, declares int) {
	note := strings.Repeat("z", 8<<10)
	stageOnSmallDisks(t, 3, func(s scene) {
		owner := &guest{scene: s, connection: s.connectTo("/", s.nodes[0]), vhost: "/"}
		owner.declare("pile", nil, false)
		owner.publish("pile", 1<<20)
		undo := s.occupy(s.nodes[2], 512<<10)
		s.pass(5 * time.Second)
		for i := range declares {
			_ = s.attempt(meta.DeclareExchange{Exchange: meta.Exchange{VHost: "/", Name: fmt.Sprint(i), Type: "direct", Durable: true, Args: amqp.Table{"note": note}}})
		}
		s.pass(10 * time.Second)
		s.kill(s.nodes[1])
		s.pass(10 * time.Second)
		s.perform(s.nodes[0], "the delete", time.Minute, func(ch *broker.Channel, done func(*amqp.Error)) {
			ch.DeleteQueue("pile", false, false, func(_ int, err *amqp.Error) { done(err) })
		})
		undo()
		s.start(s.nodes[1])
	})
}

func TestAQueueIsDeletedBesideAFullAndADeadNode(t *testing.T) { deleteBesideAFullAndADeadNode(t, 0) }

func TestDeclaresLeaveASingleFullNodeTheRoomToVote(t *testing.T) {
	deleteBesideAFullAndADeadNode(t, 250)
}

// The cluster has one vhost, and nobody consumes the results until all jobs are done.
func TestAWorkerEmptiesTheDisksThatItsJobsHaveFilled(t *testing.T) {
	stageOnSmallDisks(t, 3, func(s scene) {
		p := s.newPipeline(s.queue, s.declareNow("results", nil), "")
		s.flood(s.nodes[0], 11<<20, "", s.queue)
		s.await("the alarm", time.Minute, func() bool { return slices.ContainsFunc(s.nodes, (*node).DiskFull) })
		s.pass(3 * time.Second)
		o := p.newWorker()
		o.workMax, o.gets, o.prefetch = time.Millisecond, false, 20
		o.start()
		s.awaitConsumed(s.queue, len(s.queue.Publishes))
		p.collect()
	})
}
