package gateway_test

import (
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/amqp/amqp1"
)

func TestAMessageOverALinksSizeIsTheOnlyOneCharged(t *testing.T) {
	s := startServer(t)
	s.fill(t, `"x-delivery-limit": 0`, "sent", "behind the window", strings.Repeat("large", 1000))
	p := s.dial(t).open(amqp1.Open{MaxFrameSize: 512})
	p.window = 1
	attach := fromSource(receiving, amqp1.Source{Terminus: at(p.queue)})
	attach.MaxMessageSize = 500
	p.begin().send(attach)
	next[*amqp1.Attach](p)
	p.send(p.credit(0, 1, false))
	p.expectMessages("sent")
	p.window = 0
	p.send(p.credit(1, 2, false))
	next[*amqp1.End](p)
	p.send(&amqp1.End{})
	p.window = 100
	p.begin().expectQueue("sent*1", "behind the window*1")
}
