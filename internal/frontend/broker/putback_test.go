package broker

import (
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/queue"
)

func TestNothingIsPutBackThatVersionThreeCouldDrop(t *testing.T) {
	for exchange, headers := range map[string]amqp.Table{
		"amq.direct": {amqp.RestoreField: true, "x-delay": int32(5), queue.DedupHeader: "id"},
		"":           {amqp.RestoreField: true, amqp.MoveField: int32(amqp.OutlivesTTL)},
	} {
		r := newRig(t)
		r.state.Upgrade.Active = version.Third
		wantRefusal(t, r.connect(0).publishing(exchange, amqp.Properties{Headers: headers}), "406 de-duplication or a TTL could drop")
	}
}
