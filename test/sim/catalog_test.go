package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/test/known"
)

func TestOneFullDiskOfThreeRefusesNoQueue(t *testing.T) {
	known.Bug(t, "one-full-disk-refuses-new-queues", "is low on disk")
	stageOnSmallDisks(t, 3, func(s scene) {
		undo := s.occupy(s.nodes[2], 512<<10)
		s.pass(5 * time.Second)
		for i := range 32 {
			q := s.addQueue(fmt.Sprint(i))
			err := s.attempt(meta.DeclareQueue{VHost: "/", Name: q.Name, Durable: true, Args: amqp.Table{"note": strings.Repeat("z", 8<<10)}})
			s.expect(err == nil, "declare %d got: %v", i, err)
		}
		undo()
	})
}

// The catalog is twice what a disk with no free byte may be given, but the disk has it already.
func TestQueuesComeAndGoBesideAFullDiskThatHasTheCatalog(t *testing.T) {
	exchange := func(name string) meta.Command {
		return meta.DeclareExchange{Exchange: meta.Exchange{VHost: "/", Name: name, Type: "direct", Durable: true, Args: amqp.Table{"note": strings.Repeat("z", 1<<10)}}}
	}
	stageOnSmallDisks(t, 3, func(s scene) {
		remove := func(name string) {
			s.perform(s.nodes[0], "the delete", time.Minute, func(ch *broker.Channel, done func(*amqp.Error)) {
				ch.DeleteQueue(name, false, false, func(_ int, err *amqp.Error) { done(err) })
			})
		}
		owner := &guest{scene: s, connection: s.connectTo("/", s.nodes[0]), vhost: "/"}
		owner.declare("pile", nil, false)
		owner.publish("pile", 1<<20)
		for i := range s.shape.config.SegmentBytes / 8 >> 10 {
			s.must(s.attempt(exchange(fmt.Sprint("old", i))))
		}
		undo := s.occupy(s.nodes[2], 0)
		s.pass(5 * time.Second)
		for i := range 300 {
			name := fmt.Sprint("reply", i)
			owner.declare(name, nil, false)
			s.expect(s.metadata.Queues.Lookup(meta.Name{VHost: "/", Name: name}) != nil, "%s is refused", name)
			remove(name)
		}

		var err error
		for i := 0; i < 1000 && err == nil; i++ {
			err = s.attempt(exchange(fmt.Sprint("new", i)))
		}
		s.expect(errors.Is(err, health.CatalogDisk), "the last exchange is answered: %v", err)
		for _, n := range []*node{s.nodes[0], s.nodes[1], s.nodes[0]} {
			s.stopInOrder(n)
			s.pass(5 * time.Second)
			s.start(n)
			s.pass(15 * time.Second)
			err = s.attempt(exchange("more"))
			s.expect(errors.Is(err, health.CatalogDisk), "after a restart, one more exchange is answered: %v", err)
		}
		s.kill(s.nodes[1])
		s.pass(10 * time.Second)
		remove("pile")
		undo()
		s.start(s.nodes[1])
	})
}
