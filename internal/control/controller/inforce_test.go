package controller_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/feed"
	"github.com/drover-mq/drover/internal/control/meta"
)

// latest returns the metadata as it is after the last committed entry.
func (r *rig) latest() (last *meta.State) {
	r.replay(func(s *meta.State) { last = s })
	return last
}

func TestAQueueThatIsDeclaredWhileAPolicyIsSetHasItOnceBothAreAnswered(t *testing.T) {
	for step := range 120 {
		r := newRig(t, uint64(step), 5, 3)
		asker, answers := r.bystander(), 0
		if step%2 == 0 { // Without any policy, a declaration passes the matcher by.
			asker.do(meta.PutPolicy{Policy: lengthPolicy("all", "", 1)})
		}
		if step%3 == 0 { // The declaration may then wait for a dead initial member.
			r.hosts[2].kill()
		}
		exempt := lengthPolicy("exempt", "^jobs$", 1000)
		exempt.Priority = 1
		answered := func(_ meta.Result, err error) {
			q := r.latest().Queues.Lookup(meta.Name{VHost: "/", Name: "jobs"})
			if answers++; err != nil || answers == 2 && q.Policy != "exempt" {
				t.Errorf("step %d: answered with %v while the queue has %+v", step, err, q.Match)
			}
		}
		asker.feed.Do(meta.DeclareQueue{VHost: "/", Name: "jobs", Durable: true}, answered)
		r.world.RunFor(time.Duration(step) * 30 * time.Microsecond)
		asker.feed.Do(meta.PutPolicy{Policy: exempt}, answered)
		r.until("the answers", 20*time.Second, func() bool { return answers == 2 })
	}
}

func TestADeletedPolicyHasLeftItsQueuesAlthoughItsSuccessorIsEdited(t *testing.T) {
	for step := range 60 {
		r := newRig(t, uint64(step), 5, 3)
		r.declare(1)
		asker, answers, tight := r.bystander(), 0, lengthPolicy("tight", "^q", 1)
		tight.Priority = 1
		asker.do(meta.PutPolicy{Policy: tight})
		asker.do(meta.PutPolicy{Policy: lengthPolicy("loose", "^q", 1000)})
		asker.feed.Do(meta.DeletePolicy{VHost: "/", Name: "tight"}, func(_ meta.Result, err error) {
			q := r.latest().Queues.Lookup(meta.Name{VHost: "/", Name: "q0"})
			if answers++; err != nil || q.Policy != "loose" {
				t.Errorf("step %d: answered with %v while the queue has %+v", step, err, q.Match)
			}
		})
		r.world.RunFor(time.Duration(step) * 100 * time.Microsecond)
		asker.do(meta.PutPolicy{Policy: lengthPolicy("loose", "^q", 2000)})
		r.until("the answer", 20*time.Second, func() bool { return answers == 1 })
	}
}

// The first command waits for a holder that is cut off. The second finds its work done, and must wait all the same.
func TestNoAnswerPassesAChangeThatAHolderHasMissed(t *testing.T) {
	x := meta.Exchange{VHost: "v", Name: "x", Type: "direct"}
	alternate := meta.Policy{VHost: "v", Name: "p", Pattern: "^x$", Priority: 1, Definition: amqp.Table{"alternate-exchange": "new"}}
	imported := meta.Import{Definitions: meta.Definitions{Policies: []meta.Policy{alternate}}}
	for _, pair := range [][2]meta.Command{
		{meta.PutPolicy{Policy: alternate}, meta.PutPolicy{Policy: alternate}},
		{meta.DeletePolicy{VHost: "v", Name: "old"}, meta.DeletePolicy{VHost: "v", Name: "old"}},
		{imported, imported},
		{meta.DeleteVHost{Name: "v"}, meta.DeleteVHost{Name: "v"}},
		{meta.DeleteVHost{Name: "v"}, meta.PutVHost{Name: "v"}},
		{meta.DeleteExchange{VHost: "v", Name: "x"}, meta.DeclareExchange{Exchange: x}},
	} {
		for handovers := range 3 {
			t.Run(fmt.Sprintf("%T then %T after %d handovers", pair[0], pair[1], handovers), func(t *testing.T) {
				r := newRig(t, 1, 8, 3)
				holder, asker, answers := r.hosts[7], r.hosts[6], 0
				asker.do(meta.PutVHost{Name: "v"})
				asker.do(meta.DeclareExchange{Exchange: x})
				asker.do(meta.PutPolicy{Policy: meta.Policy{VHost: "v", Name: "old", Definition: amqp.Table{"alternate-exchange": "old"}}})
				must(r, func(done func(*feed.Route, error)) { holder.feed.Lease("v", "x", done) })
				holder.cut = true
				for _, cmd := range pair {
					asker.feed.Do(cmd, func(_ meta.Result, err error) {
						answers++
						if _, routes := holder.feed.Leased("v", "x"); routes || err != nil && meta.KindOf(err) != meta.NotFound {
							t.Errorf("%T was answered with %v, and the silent holder routes: %v", cmd, err, routes)
						}
					})
					r.world.RunFor(200 * time.Millisecond)
					for range handovers {
						r.handOver()
					}
				}
				r.until("the answers", 10*time.Second, func() bool { return answers == 2 })
			})
		}
	}
}

// The first command is held up on its way to the leader, and its client gives up. Another client then asks for the opposite.
func TestAnAbandonedCommandUndoesNoLaterOne(t *testing.T) {
	policy, user := lengthPolicy("p", "", 1000), meta.User{Name: "u"}
	permission := meta.PutPermission{Permission: meta.Permission{User: "admin", VHost: "v", Read: ".*"}}
	for _, c := range []struct{ abandoned, later meta.Command }{
		{meta.DeleteVHost{Name: "v"}, meta.PutVHost{Name: "v"}},
		{meta.DeleteVHost{Name: "v"}, meta.Import{Definitions: meta.Definitions{VHosts: []string{"v"}}}},
		{meta.DeletePolicy{VHost: "/", Name: "p"}, meta.PutPolicy{Policy: policy}},
		{meta.PutPolicy{Policy: lengthPolicy("p", "", 1)}, meta.PutPolicy{Policy: policy}},
		{meta.DeleteUser{Name: "u"}, meta.PutUser{User: user}},
		{permission, meta.PutVHost{Name: "v"}},
		{meta.Drain{Selection: named("n4")}, meta.Undrain{Selection: named("n4")}},
	} {
		r := newRig(t, 1, 5, 3)
		slow, gaveUp := r.bystander(), error(nil)
		wanted := func() error { return gaveUp }
		must(r, func(done func(meta.Result, error)) { slow.feed.DoIf(meta.PutVHost{Name: "other"}, wanted, done) })
		r.world.RunFor(time.Second)
		usual := r.net.Delay
		r.net.Delay = func(from, _ string) time.Duration {
			if from == slow.name {
				return 300 * time.Millisecond
			}
			return time.Millisecond
		}
		slow.feed.DoIf(c.abandoned, wanted, func(meta.Result, error) {})
		r.world.RunFor(10 * time.Millisecond)
		gaveUp, r.net.Delay = meta.ErrWithdrawn, usual
		r.metaLeader().feed.Do(c.later, func(meta.Result, error) {})
		r.world.RunFor(100 * time.Millisecond)
		before := r.latest().Audit.All()
		r.world.RunFor(5 * time.Second)
		if after := r.latest().Audit.All(); len(after) != len(before) {
			t.Errorf("%T was applied after %T: %+v", c.abandoned, c.later, after)
		}
	}
}

func TestCommandsForOneSubjectAllPassTheFenceWhileTheirClientsWait(t *testing.T) {
	r := newRig(t, 1, 5, 3)
	answers := 0
	for i := range 100 {
		r.hosts[i%5].feed.DoIf(meta.PutPolicy{Policy: lengthPolicy("p", "", i)}, func() error { return nil }, func(_ meta.Result, err error) {
			if answers++; err != nil {
				t.Error(err)
			}
		})
	}
	r.handOver()
	r.until("the answers", 3*time.Second, func() bool { return answers == 100 })
}
