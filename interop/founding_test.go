package interop

import (
	"testing"

	"github.com/drover-mq/drover/test/lab/cluster"
)

func TestInitReturnsOnceTheNodesInItsJoinHaveJoined(t *testing.T) {
	t.Parallel()
	c, err := cluster.New(cluster.Config{Nodes: 3, Racks: 3, Procs: 2, Binary: binary})
	must(t, err)
	t.Cleanup(func() {
		c.Stop()
		must(t, c.Close())
	})
	must(t, c.Found(t.Context()))
	status, err := c.Nodes()[0].API().Status(t.Context())
	must(t, err)
	wantEqual(t, "the nodes that the cluster has when init returns", len(status.Nodes), 3)
}
