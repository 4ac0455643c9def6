package controller_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/feed"
	"github.com/drover-mq/drover/internal/control/meta"
)

func lengthPolicy(name, pattern string, length int) meta.Policy {
	return meta.Policy{VHost: "/", Name: name, Pattern: pattern, Definition: amqp.Table{"max-length": length}}
}

// limitedTo counts the queues that have a max-length.
func (r *rig) limitedTo(length int64) (count int) {
	for _, q := range r.queues(meta.QueueQuery{}).Queues {
		if limit := q.Record.Settings.MaxLength; limit.Set && limit.N == length {
			count++
		}
	}
	return count
}

func TestAChangeOfPolicyIsAnsweredOnceItHasReachedItsQueues(t *testing.T) {
	r := newRig(t, 1, 5, 3)
	r.declare(1000)
	want := func(cmd meta.Command, length int64, count int) {
		t.Helper()
		if r.bystander().do(cmd); r.limitedTo(length) != count {
			t.Errorf("after %+v, %d queues are limited to %d, and not %d", cmd, r.limitedTo(length), length, count)
		}
	}
	entries := len(r.log)
	want(meta.PutPolicy{Policy: lengthPolicy("p", `^q(?!1)`, 5)}, 5, 889)
	if entries = len(r.log) - entries; entries < 889/150 {
		t.Errorf("the change took only %d entries", entries)
	}
	want(meta.PutPolicy{Policy: lengthPolicy("p", `^q1`, 5)}, 5, 111)
	want(meta.PutPolicy{Policy: lengthPolicy("exact", `^q1$`, 6)}, 6, 1)
	want(meta.DeletePolicy{VHost: "/", Name: "exact"}, 5, 111)
	want(meta.Import{Definitions: meta.Definitions{Queues: []*meta.Queue{{VHost: "/", Name: "q1-imported", Durable: true}}}}, 5, 112)
	if q := r.bystander().do(meta.DeclareQueue{VHost: "/", Name: "q1-new", Durable: true}).Queue; q.Policy != "p" || q.Settings.MaxLength.N != 5 {
		t.Errorf("a new queue starts as %+v", q)
	}
	want(meta.DeletePolicy{VHost: "/", Name: "p"}, 5, 0)
}

func TestAnAlternateExchangeIsAnsweredOnceHoldersKnow(t *testing.T) {
	r := newRig(t, 1, 7, 3)
	holder := r.hosts[5]
	holder.lease()
	holder.cut = true
	r.hosts[6].do(meta.PutPolicy{Policy: meta.Policy{VHost: "/", Name: "p", Definition: amqp.Table{"alternate-exchange": "spare"}}})
	if _, ok := holder.feed.Leased("/", "amq.direct"); ok {
		t.Error("a holder that missed the change still routes")
	}
	r.hosts[6].do(meta.DeclareExchange{Exchange: meta.Exchange{VHost: "/", Name: "new", Type: "direct"}})
	for _, name := range []string{"amq.direct", "new"} {
		if x := must(r, func(done func(*feed.Route, error)) { r.hosts[6].feed.Lease("/", name, done) }).Exchange; x.Alternate != "spare" {
			t.Errorf("%+v", x)
		}
	}
}

// The leader dies at each stage of a change, while more queues are declared.
func TestANewLeaderFinishesAChangeOfPolicy(t *testing.T) {
	for entries := range 8 {
		r := newRig(t, uint64(entries), 7, 3)
		r.declare(600)
		asker, answers := r.bystander(), 0
		asker.do(meta.PutPolicy{Policy: lengthPolicy("old", "", 1)})
		commands := []meta.Command{meta.PutPolicy{Policy: lengthPolicy("p", "^q", 5)}, meta.DeletePolicy{VHost: "/", Name: "old"}}
		for i := range 20 {
			commands = slices.Insert(commands, i%2*len(commands), meta.Command(meta.DeclareQueue{VHost: "/", Name: fmt.Sprint("q-", i), Durable: true}))
		}
		began := len(r.log)
		for _, cmd := range commands {
			asker.feed.Do(cmd, func(_ meta.Result, err error) {
				if answers++; err != nil {
					t.Errorf("%+v: %v", cmd, err)
				}
			})
		}
		r.world.RunUntil(time.Second, func() bool { return len(r.log) >= began+entries })
		r.metaLeader().kill()
		r.until("the answers", 20*time.Second, func() bool { return answers == len(commands) })
		r.converge(2 * repairAfter)
		if got := r.limitedTo(5); got != 620 {
			t.Errorf("killed after %d entries: %d of 620 queues have the policy", entries, got)
		}
	}
}
