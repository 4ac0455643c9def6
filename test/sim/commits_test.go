package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

func TestCommits(t *testing.T) { runFewSeeds(t, Commits, 12) }

func TestWideCommits(t *testing.T) { runFewSeeds(t, WideCommits, 6) }

func TestCommitsAmongLetters(t *testing.T) { runFewSeeds(t, CommitsAmongLetters, 6) }

func TestCommitsBesideDeletes(t *testing.T) { runFewSeeds(t, CommitsBesideDeletes, 6) }

// commitEach runs one worker, which must never be refused. It reports how long each commit took.
func (s scene) commitEach(home *node, results string, took func(time.Duration)) {
	s.connect(func(n *node) bool { return n == home }, func(k *connection) {
		k.onPublished = func(uint64, bool) {}
		k.onDelivery = func(d broker.Delivery) {
			k.send(func(ch *broker.Channel) {
				began := s.Now()
				ch.Passed(d.Tag)
				ch.Barrier(func(*amqp.Error) { // The last commit has been answered.
					ch.Publish(amqp.NewMessage("", results, nil, []byte("a result")), false, 0)
					ch.Settle(d.Tag, false, broker.Ack)
					ch.TxCommit(func(err *amqp.Error) {
						if k.ok(err) {
							took(s.Now() - began)
						}
					})
				})
			})
		}
		k.send(func(ch *broker.Channel) {
			ch.TxSelect(func(*amqp.Error) {})
			ch.Qos(1, 0, false, func(*amqp.Error) {})
			ch.Consume(broker.Consume{Queue: s.queue.Name}, func(_ string, err *amqp.Error) { k.ok(err) })
		})
	})
	s.queue.optional = true // Its history does not see this consumer.
}

// expectResults waits for one result of each job, and then purges them.
func (s scene) expectResults(results string) {
	s.await("every result", 5*time.Minute, func() bool {
		jobs := s.stateOf(s.queue.Name).Stats()
		return jobs.Ready+jobs.Unacked+jobs.Dead == 0 && s.stateOf(results).Stats().Ready == len(s.queue.Publishes)
	})
	s.insist("purge "+results, func(ch *broker.Channel, done func(*amqp.Error)) {
		ch.PurgeQueue(results, func(_ int, err *amqp.Error) { done(err) })
	}, func() {})
}

// The worker shares its node, and so its session, with the publisher that is held.
func TestTransactionsEmptyTheDisksThatTheirJobsHaveFilled(t *testing.T) {
	stageOnSmallDisks(t, 3, func(s scene) {
		s.declareNow("results", nil)
		s.flood(s.nodes[0], 11<<20, "", s.queue)
		s.await("the alarm", time.Minute, func() bool { return slices.ContainsFunc(s.nodes, (*node).DiskFull) })
		s.pass(3 * time.Second)
		s.commitEach(s.nodes[0], "results", func(time.Duration) {})
		s.expectResults("results")
	})
}

func TestADrainOfTheSourcesLeaderIsHardlyFeltByCommits(t *testing.T) {
	stage(t, 3, 5, 5, func(s scene) {
		s.declareNow("results", nil)
		leader, _ := s.copies()
		home := s.bystander()
		s.confirm(s.queue, home, 1000, time.Minute)
		var slowest time.Duration
		s.commitEach(home, "results", func(took time.Duration) { slowest = max(slowest, took) })
		s.drain(leader)
		s.await("the handover", time.Minute, func() bool { return s.leader(s.group) != leader })
		s.expect(s.stateOf(s.queue.Name).Stats().Ready > 0, "the worker has finished too soon")
		s.expectResults("results")
		s.expect(slowest < 500*time.Millisecond, "a commit took %v", slowest)
	})
}

func TestTransactionsEmptyFullDisksThoughDeadLettersWaitInTheirSource(t *testing.T) {
	stageOnSmallDisks(t, 3, func(s scene) {
		const letters = 40
		s.declareNow("results", nil)
		s.insist("declare failed", func(ch *broker.Channel, done func(*amqp.Error)) { // The cluster would not let a queue of its own go.
			full := broker.QueueDeclare{Name: "failed", Durable: true, Args: amqp.Table{"x-max-length": 0, "x-overflow": "reject-publish"}}
			ch.DeclareQueue(full, func(_ broker.QueueInfo, err *amqp.Error) { done(err) })
		}, func() {})
		s.queue = s.declareNow("jobs", amqp.Table{"x-dead-letter-exchange": "", "x-dead-letter-routing-key": "failed"})
		s.connect(nil, func(k *connection) {
			k.onPublished = func(uint64, bool) {}
			k.send(func(ch *broker.Channel) {
				for range letters {
					ch.Publish(amqp.NewMessage("", "jobs", amqp.Properties{Expiration: "0"}.Encode(), make([]byte, 64<<10)), false, 0)
				}
			})
		})
		s.await("the letters", time.Minute, func() bool { return s.stateOf("jobs").Stats().Dead == letters })
		s.flood(s.nodes[0], 11<<20, "", s.queue)
		s.await("the alarm", time.Minute, func() bool { return slices.ContainsFunc(s.nodes, (*node).DiskFull) })
		s.pass(3 * time.Second)
		backlog := s.stateOf("jobs").Stats().Ready
		s.commitEach(s.nodes[0], "results", func(time.Duration) {})
		s.await("the backlog's results", 5*time.Minute, func() bool { return s.stateOf("results").Stats().Ready >= backlog })
		s.insist("delete failed", func(ch *broker.Channel, done func(*amqp.Error)) {
			ch.DeleteQueue("failed", false, false, func(_ int, err *amqp.Error) { done(err) })
		}, func() {})
		s.expectResults("results")
	})
}
