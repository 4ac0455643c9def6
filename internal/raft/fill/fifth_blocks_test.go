package fill

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/net/peer"
)

func TestUnderTheFifthVersionACopyIsFilledWithItsMessagesAlone(t *testing.T) {
	c := newCluster(t, 1)
	c.version = version.Fifth
	for _, n := range c.nodes {
		n.mesh.Handle(peer.Fill, func(from ident.Node, msg []byte) {
			if msg[0] > kindAnswer {
				t.Fatalf("%s got a message of kind %d", n.addr, msg[0])
			}
			n.receive(from, msg)
		})
	}
	c.addCopy()
	c.finish(c.d, time.Second)
}
