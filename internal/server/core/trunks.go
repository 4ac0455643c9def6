package core

import (
	"cmp"

	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
)

// trunksFrom is the number of machines from which cells share their links. With fewer, a cell's own links are
// busy enough to fill their packets, and save each frame the step from the trunks' thread to its loop.
const trunksFrom = 8

func (c *Core) chooseLinks(cluster *meta.Cluster) {
	machines := 0
	for _, n := range cluster.Nodes {
		if n.IsFirst() {
			machines++
		}
	}
	c.Mesh.UseTrunks(cluster.Upgrade.Active >= version.Sixth && machines >= cmp.Or(c.config.TrunksFrom, trunksFrom))
}
