package core

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
)

// The backlog is in cold files, so a new limit kills it only page by page.
func TestAPurgeOrADeleteWaitsForWhatALimitHasTaken(t *testing.T) {
	always := func() bool { return true }
	for name, remove := range map[string]func(*session.Queue, func(int, error)){
		"purge":  func(q *session.Queue, done func(int, error)) { q.Purge(always, done) },
		"delete": func(q *session.Queue, done func(int, error)) { q.Seal(session.SealOptions{}, always, done) },
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 3, func(r *rig) {
				via, sent := r.nodes[0], padded("message", 4000)
				target := r.client(via, r.declare(via, "target"))
				q := r.backlog(sent)
				c := r.client(via, q)
				limit := policyForQ(amqp.Table{"max-length": 10, "dead-letter-exchange": "", "dead-letter-routing-key": "target"})
				leader := r.leaderOf(q.Group)
				via.loop.Post(func() { via.Feed.Do(limit, func(meta.Result, error) {}) })
				r.RunUntil(time.Minute, func() bool {
					stats, _ := leader.Queues.Stats(q.Group)
					return stats.Dead > 0
				})
				dropped := call(r, via, func(done func(int, error)) { remove(c.queue, done) })
				r.RunFor(5 * time.Second)
				if got := call(r, via, func(done func(queue.Stats, error)) { target.queue.Stats(done) }).Ready; dropped != 10 || got != len(sent)-10 {
					r.Errorf("%d were dropped, and %d dead-lettered", dropped, got)
				}
			})
		})
	}
}

func TestNewSettingsWaitForWhatALimitHasTaken(t *testing.T) {
	for name, next := range map[string]amqp.Table{"no exchange": {"max-length": 10}, "no limit": {"dead-letter-exchange": "", "dead-letter-routing-key": "target"}} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 3, func(r *rig) {
				via, sent := r.nodes[0], padded("message", 8000)
				target := r.client(via, r.declare(via, "target"))
				q := r.backlog(sent)
				leader := r.leaderOf(q.Group)
				limit := policyForQ(amqp.Table{"max-length": 10, "dead-letter-exchange": "", "dead-letter-routing-key": "target"})
				via.loop.Post(func() { via.Feed.Do(limit, func(meta.Result, error) {}) })
				r.RunUntil(time.Minute, func() bool {
					stats, _ := leader.Queues.Stats(q.Group)
					return stats.Dead > 0
				})
				r.do(via, policyForQ(next))
				r.RunFor(10 * time.Second)
				if got := call(r, via, func(done func(queue.Stats, error)) { target.queue.Stats(done) }).Ready; got != len(sent)-10 {
					r.Errorf("%d were dead-lettered", got)
				}
			})
		})
	}
}
