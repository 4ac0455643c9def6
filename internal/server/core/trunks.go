package core

import (
	"cmp"

	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
)

// trunksFrom is the number of machines from which cells share their links. With fewer, a cell's own links are
// busy enough to fill their packets, and save each frame the step from the trunks' thread to its loop.
const trunksFrom = 8

func (c *Core) chooseLinks(cluster *meta.Cluster) { c.Mesh.UseTrunks(c.UsesTrunks(cluster)) }

// UsesTrunks reports whether the further cells of a cluster share their links.
func (c *Core) UsesTrunks(cluster *meta.Cluster) bool {
	machines := 0
	for _, n := range cluster.Nodes {
		if n.IsFirst() {
			machines++
		}
	}
	return cluster.Upgrade.Active >= version.Sixth && machines >= cmp.Or(c.config.TrunksFrom, trunksFrom)
}
