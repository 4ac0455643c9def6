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

func TestAnImportedQueueHasItsPolicyFromItsFirstRecord(t *testing.T) {
	r := newRig(t, 1, 5, 3)
	r.bystander().do(meta.PutPolicy{Policy: lengthPolicy("p", "^limited", 5)})
	r.bystander().do(meta.Import{Definitions: meta.Definitions{Queues: []*meta.Queue{{VHost: "/", Name: "free", Durable: true}, {VHost: "/", Name: "limited", Durable: true}}}})
	queues := r.queues(meta.QueueQuery{}).Queues
	for _, q := range queues {
		if since := q.Record.SettingsSince.Latest(); since > 1 {
			t.Errorf("%s got its settings in revision %d", q.Record.Name, since)
		}
	}
	if len(queues) != 2 || r.limitedTo(5) != 1 {
		t.Errorf("of %d queues, %d are limited", len(queues), r.limitedTo(5))
	}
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

// Neither form of the policy limits these queues. The edit comes at each stage of the first form's sweep, and of some declarations.
func TestAnEditedPolicyNeverLimitsAQueueThatOnlyItsOldPatternMatched(t *testing.T) {
	for step := range 12 {
		r := newRig(t, uint64(step), 5, 3)
		r.declare(600)
		asker, asked, answers := r.bystander(), 0, 0
		ask := func(cmd meta.Command) {
			asked++
			asker.feed.Do(cmd, func(result meta.Result, err error) {
				if answers++; err != nil || result.Queue != nil && result.Queue.Settings.MaxLength.Set {
					t.Errorf("step %d: %+v gives %+v, %v", step, cmd, result.Queue, err)
				}
			})
		}
		first := meta.PutPolicy{Policy: meta.Policy{VHost: "/", Name: "p", Pattern: "^q", Definition: amqp.Table{"consumer-timeout": 9000}}}
		began := len(r.log)
		ask(first)
		r.world.RunUntil(time.Second, func() bool { return len(r.log) > began+step/2 })
		if step%2 == 1 {
			for i := range 5 {
				ask(meta.DeclareQueue{VHost: "/", Name: fmt.Sprint("q-", i), Durable: true})
			}
		}
		ask(meta.PutPolicy{Policy: lengthPolicy("p", "^other", 1)})
		r.until("the answers", 20*time.Second, func() bool { return answers == asked })
		r.replay(func(s *meta.State) {
			if slices.ContainsFunc(s.Queues.Records(), func(q *meta.Queue) bool { return q.Settings.MaxLength.Set }) {
				t.Fatalf("step %d: a queue was limited", step)
			}
		})
		r.converge(repairAfter)
		if slices.ContainsFunc(r.queues(meta.QueueQuery{}).Queues, func(q meta.QueueStatus) bool { return q.Record.Policy != "" }) {
			t.Errorf("step %d: a queue still has the policy", step)
		}
	}
}

// replay shows the metadata as it was after each entry.
func (r *rig) replay(look func(*meta.State)) {
	state, err := meta.Restore(r.founding)
	for i := 0; err == nil && i < len(r.log); i++ {
		var entry meta.Entry
		if err = meta.Decode(r.log[i], &entry); err == nil {
			_, err = state.Apply(entry)
			look(state)
		}
	}
	if err != nil {
		r.t.Fatal(err)
	}
}
