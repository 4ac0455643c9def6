package backup

import (
	"fmt"
	"testing"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/test/known"
)

func TestTheMessagesOfAForgottenDelayedExchangeAreRestored(t *testing.T) {
	known.Bug(t, "forgotten-delayed-exchange-is-not-restored", "parted it from its delayed exchange")
	r := newRig(t)
	r.declare(meta.DelayQueuePrefix+"later", queue.Settings{Order: queue.Order{Delays: true}, DeadLetter: true, DeadLetterExchange: "later"}).fill("m", 1)
	s := r.take()
	r.queues = nil
	r.want(fmt.Sprint(r.restore(s, RestoreOptions{}).Gaps), "[]")
}
