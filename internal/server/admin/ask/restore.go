package ask

import (
	"context"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/courier"
)

// Restore is broker.Broker.Restore. A queue that does not answer in time has taken nothing that is known.
func (b Broker) Restore(ctx context.Context, r *courier.Restoration) (courier.Restored, error) {
	if b.Broker == nil {
		return courier.Restored{}, meta.Errorf(meta.Refused, "this node cannot restore messages")
	}
	answer, err := await(ctx, b.Loop, func(done func(courier.Restored, error)) {
		if b.CutOff != nil && b.CutOff() {
			done(courier.Restored{}, errCutOff)
			return
		}
		b.Broker.Restore(r, done)
	})
	if err == errSilent {
		return answer, nil
	}
	return answer, err
}
