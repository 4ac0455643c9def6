package broker

import (
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/version"
)

func TestADeliveryLimitDropsNothingBeforeFinalizing(t *testing.T) {
	for _, giveBack := range []func(library){library.nack, library.reject} {
		r := newRig(t)
		r.state.Upgrade.Active = version.Fourth
		r.connect(0).fill("in", amqp.Table{"x-delivery-limit": 0}, "1", "2", "3")
		r.prefetch(false).leave(giveBack, library.pause)
		r.wantKept("1", "2", "3")
	}
}
