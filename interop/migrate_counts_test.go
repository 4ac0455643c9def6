//go:build interop

package interop

import "testing"

// RabbitMQ's statistics do not show the message yet.
func TestRabbitMQ4QueueThatIsRefusedIsCountedAllTheSame(t *testing.T) {
	t.Parallel()
	from, to := startRabbitMQ4(t, 1).side, startLoneDrover(t)
	old := dial(t, from.urls[0])
	old.queue("q", table{"x-queue-type": "quorum", "x-delivery-limit": 0})
	old.send("", "q", "a")
	wantEqual(t, "the messages found", startMover(t, from, to, "--dry-run").finish(t, 3).of("q").Found, 1)
}

// The mover believes these figures of a classic queue without waiting.
func TestRabbitMQAsksAClassicQueueItselfForItsTotals(t *testing.T) {
	t.Parallel()
	for _, from := range []side{startRabbitMQ(t), startRabbitMQ4(t, 1).side} {
		old := dial(t, from.urls[0])
		old.queue("q", table{"x-queue-type": "classic"})
		for held := range 3 {
			old.send("", "q", "a")
			old.take("q")
			var totals []struct {
				Type     string
				Messages int
			}
			from.api.do(t, "GET /api/queues?disable_stats=true&enable_queue_totals=true", "", &totals)
			if len(totals) != 1 || totals[0].Type != "classic" || totals[0].Messages != held+1 {
				t.Fatalf("a client holds %d, and the totals are %+v", held+1, totals)
			}
		}
	}
}

// The operator would stop RabbitMQ, and the retry would be lost with it.
func TestTheMoverIsNotDoneWhileASkippedQueueCanDeadLetterIntoAMovedOne(t *testing.T) {
	t.Parallel()
	from, to := startRabbitMQ4(t, 1).withoutDeliveryLimit(t).side, startLoneDrover(t)
	old := dial(t, from.urls[0])
	old.queue("work", nil)
	old.queue("retry", table{"x-message-ttl": 3_600_000, "x-dead-letter-exchange": "", "x-dead-letter-routing-key": "work"})
	old.queue("reports", nil)
	old.send("", "retry", "a")
	old.send("", "reports", "b")
	report := startMover(t, from, to, "--skip", "^/re").finish(t, 3)
	wantEqual(t, "the messages in the retry queue", report.of("retry").Held, 1)

	must(t, old.take("retry").Reject(false))
	wantEqual(t, "the moved messages", startMover(t, from, to, "--skip", "^/re").finish(t, 0).of("work").Moved, 1)
}

// Its consumers keep up, so it has no message now. It will have some once they have moved.
func TestADryRunRefusesAnEmptyQueueThatTheMoveWouldRefuse(t *testing.T) {
	t.Parallel()
	from, to := startRabbitMQ4(t, 1).side, startLoneDrover(t)
	from.catchLastAttempts(t)
	dial(t, from.urls[0]).queue("q", table{"x-queue-type": "quorum", "x-delivery-limit": 5})
	startMover(t, from, to, "--dry-run").finish(t, 3).of("q").wantError(t, "delivery limit of 5")
	startMover(t, from, to, "--dry-run", "--allow-last-attempts").finish(t, 0)
}
