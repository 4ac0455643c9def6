package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
)

// retryQueue declares a queue whose messages go to the exchange "again" once their TTL ends, and gives it one.
func (r *rig) retryQueue(via *machine) *meta.Queue {
	args := amqp.Table{"x-message-ttl": int32(40_000), "x-dead-letter-exchange": "again"}
	q := r.do(via, meta.DeclareQueue{VHost: "/", Name: "retry", Durable: true, Args: args}).Queue
	c, m := r.client(via, q), amqp.NewMessage("", "retry", nil, []byte("m"))
	via.loop.Post(func() { c.queue.Publish(m, len(m), queue.Terms{}, c, 1) })
	r.must(c.fate(1))
	return q
}

func (r *rig) routeRetries(via *machine) (work *meta.Queue) {
	work = r.declare(via, "work")
	r.do(via, meta.DeclareExchange{Exchange: meta.Exchange{VHost: "/", Name: "again", Type: "fanout", Durable: true}})
	r.do(via, meta.Bind{Binding: meta.Binding{VHost: "/", Source: "again", Destination: "work"}})
	return work
}

func (r *rig) expectRetries(via *machine, want int) {
	r.Helper()
	c := r.client(via, r.routeRetries(via))
	c.consume()
	if r.RunFor(20 * time.Second); len(c.got) != want {
		r.Errorf("%d messages have reached their queue, want %d", len(c.got), want)
	}
}

// The recovery forgets the exchange, and the message's TTL ends before the operator has declared that again.
func TestADeadLetterWaitsForARouteThatARecoveryHasForgotten(t *testing.T) {
	for _, isQueueForgotten := range []bool{false, true} {
		t.Run(fmt.Sprint("the queue is forgotten too: ", isQueueForgotten), func(t *testing.T) {
			eachSeed(t, 9, func(r *rig) {
				voters, others := r.keepQueuesOff()
				survivor, via := except(voters, r.metadataLeader())[0], others[0]
				if !isQueueForgotten {
					r.retryQueue(via)
				}
				r.isolate(survivor)
				if r.routeRetries(via); isQueueForgotten {
					r.retryQueue(via)
				}
				r.crash(except(voters, survivor)...)
				survivor.cut = false
				r.RunFor(8 * time.Second)
				r.recover(survivor, r.assess(survivor, ident.MetaGroup, r.nodes))
				r.RunFor(time.Minute)
				r.expectRetries(via, 1)
			})
		})
	}
}

func TestTheDeadLettersOfAQueueThatIsTakenBackWaitForTheirRoute(t *testing.T) {
	for name, c := range map[string]struct {
		isRenamed bool
		after     time.Duration
		want      int
	}{
		"soon":           {false, time.Minute, 1},
		"too late":       {false, meta.RerouteWait + time.Minute, 0},
		"it was renamed": {true, meta.RerouteWait + time.Minute, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1, 9)
			voters, others := r.keepQueuesOff()
			via, restore := voters[0], backUp(voters...)
			r.routeRetries(via)
			r.retryQueue(via)
			r.restoreMetadata(restore, voters)
			if c.isRenamed {
				r.do(via, meta.SetMaintenance{Selection: meta.Selection{Racks: []string{voters[0].name, voters[1].name, voters[2].name}}})
				r.RunFor(5 * time.Second)
				r.declare(via, "retry")
			}
			r.RunFor(time.Minute)
			r.start(others...)
			r.RunFor(c.after)
			if r.expectRetries(via, c.want); c.want == 0 {
				kept := r.client(via, r.declare(via, meta.QuarantineQueue))
				kept.consume()
				r.await("the letter comes from the quarantine", func() bool { return len(kept.got) == 1 })
			}
		})
	}
}

func TestARestoredQueueKeepsLettersWhoseRouteMayBeForgotten(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 3)
	via := r.nodes[0]
	number := r.do(via, meta.BeginRestore{RestoreScope: meta.RestoreScope{Backup: "b"}}).Ticket
	r.retryQueue(via)
	r.do(via, meta.NoteFills{Number: number, MayLackRoutes: true})
	r.do(via, meta.EndRestore{Number: number})
	r.RunFor(time.Minute)
	kept := r.client(via, r.declare(via, meta.QuarantineQueue))
	kept.consume()
	r.await("the letter comes from the quarantine", func() bool { return len(kept.got) == 1 })
}
