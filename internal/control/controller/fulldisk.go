package controller

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/raft/member"
)

// noteCatalogSize follows an entry. Only one with requests says whether the catalog was bounded.
// Every voter does this, so a change of leader does not let the catalog grow again.
func (m *Machine) noteCatalogSize(e *meta.Entry) {
	size := m.state.VHosts.CatalogBytes()
	if isUnbounded := len(e.Requests) > 0 && e.FullDisk.Node == 0; isUnbounded || size < m.catalogBytesBefore {
		m.catalogBytesBefore = size
	}
}

// fullDisk keeps the catalog within what full disks can afford. There is no bound while the metadata can do without
// them, so that one full disk in a larger cluster stops no declaration.
func (pr *proposer) fullDisk() (least meta.FullDisk) {
	config, nodes := pr.group.Config(), pr.state.Nodes.All()
	if !slices.ContainsFunc(config.Members, func(m member.Member) bool { return pr.isFull(m.Node) }) {
		return least
	}
	var heldBytes, savedBytes int64
	if config.Majority(func(m member.Member) bool { return pr.hasRoom(m.Node) }) {
		if pr.hasMachinesToSpare(nodes) {
			return least
		}
		heldBytes, savedBytes = pr.c.machine.catalogBytesBefore, pr.state.VHosts.BytesSavedByPacking()
	}
	for _, n := range nodes {
		if !pr.isFull(n.ID) {
			continue
		}
		bytes := pr.mesh.Windows.Room(n.ID).CatalogBytes(pr.c.opts.SegmentBytes, heldBytes, savedBytes)
		if least.Node == 0 || bytes < least.CatalogBytesMax {
			least = meta.FullDisk{Node: n.ID, CatalogBytesMax: bytes}
		}
	}
	return least
}

func (pr *proposer) isFull(n ident.Node) bool  { return pr.mesh.Alive(n) && pr.mesh.Windows.Full(n) }
func (pr *proposer) hasRoom(n ident.Node) bool { return pr.mesh.Alive(n) && !pr.mesh.Windows.Full(n) }

// hasMachinesToSpare reports whether the machines that have room could bear one more failure, if they were the metadata's voters.
func (pr *proposer) hasMachinesToSpare(nodes []meta.Node) bool {
	const smallestSafeGroup = 3
	machines := 0
	for _, n := range nodes {
		if n.IsFirst() && !n.Unwanted() && !n.Down && pr.hasRoom(n.ID) {
			machines++
		}
	}
	return machines >= smallestSafeGroup
}
