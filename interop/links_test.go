package interop

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/drover-mq/drover/test/lab/cluster"
)

// stutter holds up a node's traffic again and again, as lost packets do, and each time too briefly for it to count as down.
func (h *herd) stutter(t *testing.T, n *cluster.Node) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			h.Cut([]*cluster.Node{n}, h.Nodes())
			h.Cut(h.Nodes(), []*cluster.Node{n})
			time.Sleep(400 * time.Millisecond)
			h.Heal(false)
		}
	})
	t.Cleanup(running.Wait)
	return func() { cancel(); running.Wait() }
}

func TestANodeWithABadLinkLeadsNothingAndCanBeDrained(t *testing.T) {
	t.Parallel()
	h := startClusterWith(t, cluster.Config{Nodes: 4, Proxies: true})
	dial(t, h.node(0).AMQPURL()).queue("q", nil)
	sick := h.named(h.placement(t, "q").Leader)
	c := dial(t, h.Where(func(n *cluster.Node) bool { return n != sick })[0].AMQPURL())
	var sent []string
	stop := h.stutter(t, sick)
	eventually(t, "it is reported, and another node leads", func() bool {
		sent = append(sent, fmt.Sprint(len(sent)))
		c.send("", "q", sent[len(sent)-1])
		var status struct {
			Leader   string `json:"metadata_leader"`
			Warnings []struct{ Code, Message string }
		}
		apiOf(h.node(0)).try(t, "GET /v1/status", "", &status)
		return strings.Contains(fmt.Sprint(status.Warnings), "links_slow "+sick.Name) && status.Leader != sick.Name && h.placement(t, "q").Leader != sick.Name
	})
	h.drain(t, sick)
	stop()
	c.expect("q", sent...)
}
