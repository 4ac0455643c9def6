package broker

import (
	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/traffic"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/publisher"
)

// listedBytesMax bounds the memory of the bindings that one call of Bindings gathers.
const listedBytesMax = 4 << 20

// QueueDescription is what AMQP 1.0's management link says about a queue.
type QueueDescription struct {
	policy.Queue
	Messages, Consumers int
	// Leader is the node that last reported as the leader, if the declare was passive and one has. Otherwise it is the preferred leader.
	Leader string
	// Replicas are the nodes on which copies are wanted.
	Replicas []string
}

// DescribeQueue is DeclareQueue with a fuller answer. So even a passive one needs some permission for the queue.
func (ch *Channel) DescribeQueue(d QueueDeclare, done func(_ QueueDescription, created bool, _ *amqp.Error)) {
	ch.counts.Add(traffic.QueueDeclares)
	var created bool
	operate(ch, func(q QueueDescription, err *amqp.Error) { done(q, created, err) }, func(done answer[QueueDescription]) {
		if err := ch.conn.mayDescribe(d.Name); d.Passive && err != nil {
			done.refuse(err)
			return
		}
		ch.topology.declareBy(ch.b.node.Loop.Now()+uncountedWait, d, func(info QueueInfo, err *amqp.Error) {
			created = info.Created
			if err != nil {
				done.refuse(err)
			} else {
				ch.topology.describeDeclared(info, d.Passive, done)
			}
		})
	})
}

// mayInspect leaves a queue's counts to those who may use it. Whoever may write to the default exchange may publish to every queue.
func (c *Conn) mayInspect(queue string) *amqp.Error {
	if c.may(auth.Write, anExchange, "") == nil {
		return nil
	}
	return c.mayUse(aQueue, queue)
}

// mayDescribe is for a queue's definition.
func (c *Conn) mayDescribe(queue string) *amqp.Error {
	if queue == publisher.ReplyTo || publisher.IsReplyAddress(queue) {
		return nil
	}
	return c.mayUse(aQueue, queue)
}

// mayUse refuses a user who has none of the three permissions on a queue or an exchange.
func (c *Conn) mayUse(kind, name string) *amqp.Error {
	if c.may(auth.Configure, kind, name) == nil || c.may(auth.Write, kind, name) == nil {
		return nil
	}
	return c.may(auth.Read, kind, name)
}

func (t *topology) describeDeclared(info QueueInfo, asksForLeader bool, done answer[QueueDescription]) {
	d := QueueDescription{Messages: info.Messages, Consumers: info.Consumers}
	if info.Name == publisher.ReplyTo || publisher.IsReplyAddress(info.Name) {
		d.Queue = policy.Queue{VHost: t.conn.vhost, Name: info.Name, Exclusive: true, AutoDelete: true}
		done(d, nil)
		return
	}
	describe := func(q *meta.Queue) {
		d.Queue = declaredQueue(q)
		for _, node := range q.Desired {
			d.Replicas = append(d.Replicas, t.b.node.Metadata.Cluster().NodeName(node))
		}
		if d.Leader == "" && len(d.Replicas) > 0 {
			d.Leader = d.Replicas[0]
		}
		done(d, nil)
	}
	if q, isCached := t.b.node.Metadata.Cached(t.conn.vhost, info.Name); isCached && !asksForLeader {
		describe(q)
		return
	}
	t.b.node.Metadata.Queue(t.conn.vhost, info.Name, func(status *meta.QueueStatus, err error) {
		if err != nil {
			done.refuse(fromMetadata(err))
			return
		}
		d.Leader = status.Leader
		describe(status.Record)
	})
}

// Bindings lists those that differ from like at most in their arguments. It needs the permissions of an unbind.
func (ch *Channel) Bindings(like Binding, done func([]Binding, *amqp.Error)) {
	operate(ch, done, func(done answer[[]Binding]) {
		if _, err := ch.topology.checkBinding(like); err != nil && err != errDefaultExchange { // That one lists nothing.
			done.refuse(err)
		} else {
			ch.topology.findBindings(like, done)
		}
	})
}

func (t *topology) findBindings(like Binding, done answer[[]Binding]) {
	query := meta.RoutingQuery{VHosts: []string{t.conn.vhost}, Exchange: like.Source, Bindings: true}
	if !like.ToExchange {
		query.Queue = like.Destination
	}
	(&bindingSearch{topology: t, like: like, done: done}).ask(query)
}

type bindingSearch struct {
	topology   *topology
	like       Binding
	found      []Binding
	foundBytes int64
	done       answer[[]Binding]
}

func (s *bindingSearch) ask(query meta.RoutingQuery) {
	s.topology.b.node.Metadata.Routing(query, func(part *meta.RoutingPart, err error) {
		if err != nil {
			s.done.refuse(fromMetadata(err))
			return
		}
		for _, b := range part.Bindings {
			if like := s.like; b.Source == like.Source && b.Destination == like.Destination && b.ToExchange == like.ToExchange && b.Key == like.Key {
				like.Args = b.Args
				s.found, s.foundBytes = append(s.found, like), s.foundBytes+b.Args.MemoryBytes()
			}
		}
		switch {
		case s.topology.status.closed.begun:
			s.done.refuse(errClosed)
		case s.foundBytes > listedBytesMax:
			s.done.refuse(amqp.Errorf(amqp.PreconditionFailed, "the arguments of these bindings take more than %d bytes. Use the HTTP API for them (%w)", listedBytesMax, health.ArgumentBytes))
		case part.Next != nil:
			s.ask(*part.Next)
		default:
			s.done(s.found, nil)
		}
	})
}
