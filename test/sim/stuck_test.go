package sim

import (
	"math"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/test/known"
)

// Nobody publishes, but the source keeps every letter behind the one that has no route.
func TestARetryLoopBehindALetterThatWaitsLeavesTheDisksRoomToDeleteItsQueue(t *testing.T) {
	stageOnSmallDisks(t, 3, func(s scene) {
		owner := &guest{scene: s, connection: s.connectTo("/", s.nodes[1]), vhost: "/"}
		owner.declare("work", toExchange("amq.direct"), false)
		s.perform(s.nodes[0], "the bind", time.Minute, func(ch *broker.Channel, done func(*amqp.Error)) {
			ch.Bind(broker.Binding{Source: "amq.direct", Destination: "work", Key: "retry"}, done)
		})
		s.publishUnjudged(s.nodes[0], amqp.NewMessage("", "work", nil, nil), 1)
		s.publishUnjudged(s.nodes[0], amqp.NewMessage("amq.direct", "retry", nil, make([]byte, 1000)), 20)
		owner.consume("work", math.MaxInt)
		s.pass(time.Minute)
		s.perform(s.nodes[0], "the delete", 15*time.Second, func(ch *broker.Channel, done func(*amqp.Error)) {
			ch.DeleteQueue("work", false, false, func(_ int, err *amqp.Error) { done(err) })
		})
		s.confirm(s.queue, s.nodes[0], 1, time.Minute)
	})
}

// The letters wait for a route, and are all that the queue has.
func TestADeleteFreesDisksThatLettersWithoutARouteHaveFilled(t *testing.T) {
	stageOnSmallDisks(t, 3, func(s scene) {
		owner := &guest{scene: s, connection: s.connectTo("/", s.nodes[1]), vhost: "/"}
		args := toExchange("amq.direct")
		args["x-message-ttl"] = 1
		owner.declare("pile", args, false)
		owner.publish("pile", smallDisk)
		owner.abandon()
		s.pass(time.Minute)
		s.expectAlarm()
		s.perform(s.nodes[0], "the delete", 15*time.Second, func(ch *broker.Channel, done func(*amqp.Error)) {
			ch.DeleteQueue("pile", false, false, func(_ int, err *amqp.Error) { done(err) })
		})
		s.confirm(s.queue, s.nodes[0], 1, time.Minute)
		s.pass(2 * time.Minute)
		s.expect(len(s.recordsOnceNamed("pile")) == 0, "the queue still has its letters")
	})
}

// lettersKeptByADelete fills the disks with one queue, whose first so many bytes die without a route, and deletes that.
func (s scene) lettersKeptByADelete(letterBytes int) (kept, all int) {
	owner := &guest{scene: s, connection: s.connectTo("/", s.nodes[1]), vhost: "/"}
	owner.declare("pile", toExchange("amq.direct"), false)
	brief := amqp.Properties{Expiration: "1"}.Encode()
	for range letterBytes / heavyBytes {
		owner.connection.send(func(ch *broker.Channel) {
			ch.Publish(amqp.NewMessage("", "pile", brief, make([]byte, heavyBytes)), false, 0)
		})
		s.pass(10 * time.Millisecond)
	}
	owner.publish("pile", smallDisk)
	owner.abandon()
	s.pass(time.Minute)
	s.expectAlarm()
	all = s.stateOf("pile").Stats().Dead
	s.perform(s.nodes[0], "the delete", 15*time.Second, func(ch *broker.Channel, done func(*amqp.Error)) {
		ch.DeleteQueue("pile", false, false, func(_ int, err *amqp.Error) { done(err) })
	})
	s.confirm(s.queue, s.nodes[0], 1, time.Minute)
	s.pass(2 * time.Minute)
	if s.metadata.Queues.Lookup(meta.Name{VHost: "/", Name: meta.QuarantineQueue}) != nil {
		kept = s.stateOf(meta.QuarantineQueue).Stats().Ready
	}
	return kept, all
}

func TestADeleteThatFreesTheDisksOfReadyMessagesKeepsItsLetters(t *testing.T) {
	stageOnSmallDisks(t, 3, func(s scene) {
		kept, all := s.lettersKeptByADelete(2 << 20)
		s.expect(all > 0 && kept == all, "the quarantine has %d of %d letters", kept, all)
	})
}

func TestADeleteKeepsTheLettersThatHaveFilledTheDisks(t *testing.T) {
	known.Bug(t, "delete-on-full-disks-drops-letters", "the quarantine has")
	stageOnSmallDisks(t, 3, func(s scene) {
		kept, all := s.lettersKeptByADelete(smallDisk)
		s.expect(kept == all, "the quarantine has %d of %d letters", kept, all)
	})
}
