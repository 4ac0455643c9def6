package ask

import (
	"testing"
	"testing/synctest"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

type inlineLoop struct{ loop.Loop }

func (inlineLoop) Post(f func()) { f() }

// For the code unavailable, the command line points to `drover recover --metadata`.
func TestASilentQueueIsNotBlamedOnTheMetadata(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Channel{ctx: t.Context(), loop: inlineLoop{}}
		err := c.Do(func(*broker.Channel, func(*amqp.Error)) {})
		if refusal := web.AsError(err); refusal.Code != web.CodeTryAgain {
			t.Errorf("%s: %v", refusal.Code, err)
		}
	})
}
