package sim

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// A visitor is an administrator's connection that pays for its memory, and publishes one message.
type visitor struct {
	broker.BaseSink
	conn       *broker.Conn
	channel    *broker.Channel
	refusal    *amqp.Error
	isAnswered bool
}

func (v *visitor) Published(uint64, int, bool) { v.isAnswered = true }

// visit opens a connection, and runs an operation on it if that is admitted.
func (s scene) visit(n *node, operation func(ch *broker.Channel, done func(*amqp.Error))) *visitor {
	v, isDone := new(visitor), false
	done := func(err *amqp.Error) { v.refusal, isDone = err, true }
	n.loop.Post(func() {
		v.conn, _ = n.Broker.Connect("admin", "/", nil)
		v.conn.Admit(func(err *amqp.Error) {
			if err != nil {
				done(err)
				return
			}
			v.channel = v.conn.OpenChannel(v)
			v.channel.Admit(func(err *amqp.Error) {
				if err != nil {
					done(err)
					return
				}
				n.loop.Post(func() { operation(v.channel, done) })
			})
		})
	})
	s.await("a visitor's answer", time.Minute, func() bool { return isDone })
	return v
}

func declaringExclusive(name string) func(*broker.Channel, func(*amqp.Error)) {
	return func(ch *broker.Channel, done func(*amqp.Error)) {
		ch.DeclareQueue(broker.QueueDeclare{Name: name, Exclusive: true}, func(_ broker.QueueInfo, err *amqp.Error) { done(err) })
	}
}

// fillDisks leaves no room for the messages of a new queue, which the check of the history ignores.
func (s scene) fillDisks(name string) (message amqp.Message, undo func()) {
	s.declareNow(name, nil).optional = true
	var undos []func()
	for _, n := range s.nodes {
		undos = append(undos, s.occupy(n, n.Log.LowMarkBytes()/2))
	}
	s.pass(5 * time.Second)
	return amqp.NewMessage("", name, amqp.Properties{}.Encode(), make([]byte, heavyBytes)), func() {
		for _, undo := range undos {
			undo()
		}
	}
}

func TestADeadConnectionOwnsNothingWhileTheDisksStayFull(t *testing.T) {
	for name, publish := range map[string]func(*broker.Channel, amqp.Message){
		"with confirms":    func(ch *broker.Channel, m amqp.Message) { ch.Publish(m, false, 1) },
		"without confirms": func(ch *broker.Channel, m amqp.Message) { ch.PublishUnconfirmed(m, false) },
		"in a commit": func(ch *broker.Channel, m amqp.Message) {
			ch.TxSelect(func(*amqp.Error) {})
			ch.Publish(m, false, 0)
			ch.TxCommit(func(*amqp.Error) {})
		},
	} {
		t.Run(name, func(t *testing.T) {
			stageOnSmallDisks(t, 3, func(s scene) {
				n := s.nodes[0]
				dead := s.visit(n, declaringExclusive("mine"))
				message, undo := s.fillDisks("full")
				n.loop.Post(func() { publish(dead.channel, message) })
				s.pass(3 * time.Second)
				blocked, _ := n.Broker.BlockedChannels()
				s.expect(blocked == 1, "%d channels are blocked", blocked)

				n.loop.Post(func() { dead.conn.Close(nil) })
				s.pass(2 * time.Second)
				successor := s.visit(s.nodes[1], declaringExclusive("mine"))
				s.expect(successor.refusal == nil, "its successor is refused: %v", successor.refusal)
				s.pass(time.Minute)
				blocked, _ = n.Broker.BlockedChannels()
				s.expect(blocked == 0 && dead.isAnswered, "a minute later %d channels are blocked", blocked)

				s.nodes[1].loop.Post(func() { successor.conn.Close(nil) })
				undo()
			})
		})
	}
}

func TestDeadPublishersLeaveMemoryForAConsumer(t *testing.T) {
	stageOnSmallDisks(t, 3, func(s scene) {
		n := s.nodes[0]
		n.loop.Post(func() { n.Broker.Resize(64<<20, 8<<20, 64<<20, 64<<20) }) // for about 600 connections
		message, undo := s.fillDisks("full")
		for i := range 1000 {
			v := s.visit(n, func(ch *broker.Channel, done func(*amqp.Error)) {
				ch.PublishUnconfirmed(message, false)
				done(nil)
			})
			s.expect(v.refusal == nil, "visitor %d is refused: %v", i, v.refusal)
			n.loop.Post(func() { v.conn.Close(nil) })
		}
		s.pass(time.Minute)
		undo()
	})
}

func TestAShortWaitForRoomDropsNoPublishOfAClientThatHasExited(t *testing.T) {
	stageOnSmallDisks(t, 3, func(s scene) {
		n := s.nodes[0]
		message, undo := s.fillDisks("full")
		v := s.visit(n, func(ch *broker.Channel, done func(*amqp.Error)) {
			ch.PublishUnconfirmed(message, false)
			done(nil)
		})
		n.loop.Post(func() { v.conn.Close(nil) })
		s.pass(3 * time.Second)
		s.expect(!v.isAnswered, "the publish has not waited")
		undo()
		s.pass(time.Minute)
		stored := 0
		s.insist("purge", func(ch *broker.Channel, done func(*amqp.Error)) {
			ch.PurgeQueue("full", func(n int, err *amqp.Error) { stored += n; done(err) })
		}, nil)
		s.await("the message is found", time.Minute, func() bool { return stored == 1 })
	})
}
