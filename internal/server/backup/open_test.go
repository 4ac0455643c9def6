package backup

import (
	"fmt"
	"testing"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/test/known"
)

func TestAMessageThatWaitedForARetryIsRestoredInItsPlace(t *testing.T) {
	known.Bug(t, "restore-reorders-paused-messages", `has \[m1 m0\]`)
	r := newRig(t)
	q := r.declare("q", queue.Settings{Work: queue.WorkOf(queue.WorkRules{Retry: queue.Retry{Type: queue.RetryAll, MinMillis: 1000, MaxMillis: 1000}})})
	want := q.fill("m", 2)
	for range want {
		q.do(queue.Command{Verb: queue.Get, Consumer: 1})
	}
	q.do(queue.Command{Verb: queue.Settle, Outcome: queue.Requeue, Data: queue.AppendDelivery(nil, 0, 1)})
	r.expect(r.take(), want)
}

func TestTheMessagesOfAForgottenDelayedExchangeAreRestored(t *testing.T) {
	known.Bug(t, "forgotten-delayed-exchange-is-not-restored", "parted it from its delayed exchange")
	r := newRig(t)
	r.declare(meta.DelayQueuePrefix+"later", queue.Settings{Order: queue.Order{Delays: true}, DeadLetter: true, DeadLetterExchange: "later"}).fill("m", 1)
	s := r.take()
	r.queues = nil
	r.want(fmt.Sprint(r.restore(s, RestoreOptions{}).Gaps), "[]")
}
