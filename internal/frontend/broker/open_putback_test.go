package broker

import (
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/test/known"
)

func TestVersionThreeTakesBackADelayedMessageThatNoQueueWouldDrop(t *testing.T) {
	known.Bug(t, "republish-refuses-plain-delayed-messages", "could drop this message")
	r := newRig(t)
	r.state.Upgrade.Active = version.Third
	header := (&amqp.Properties{MessageID: "id", Headers: amqp.Table{amqp.RestoreField: true, "x-delay": int32(5)}}).Encode()
	if err := r.connect(0).b.checkPutBack(amqp.NewMessage("amq.direct", "", header, nil)); err != nil {
		t.Error(err)
	}
}
