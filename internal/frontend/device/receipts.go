package device

import (
	"hash/crc32"
	"maps"
	"slices"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/mqtt"
)

// A client that has had no PUBREC sends its publish again on its next connection. So the connections of a persistent session pass on
// the identifiers that are saved and not released. Many clients forget their own state in a restart, and begin with the same
// identifier. So a publish counts as the repeat of another connection's only if it has DUP, and the same topic and payload.

// receipts has the sum of each such message, by its identifier.
type receipts map[uint16]uint32

func sumOf(p *mqtt.Packet) uint32 { return crc32.ChecksumIEEE(p.Message) }

func (rs receipts) covers(p *mqtt.Packet) bool {
	sum, isKnown := rs[p.ID]
	return isKnown && p.IsDup && sum == sumOf(p)
}

func (rs *receipts) add(id uint16, sum uint32) {
	if *rs == nil {
		*rs = receipts{}
	}
	if len(*rs) < meta.ReceiptsMax {
		(*rs)[id] = sum
	}
}

// inherit follows the claim to the client ID.
func (c *Conn) inherit(left []meta.Receipt) {
	for i := 0; i < len(left) && !c.session.isClean; i++ {
		c.publishes.receipts.add(left[i].ID, left[i].Sum)
	}
}

// bequeath is the last that a connection does while it holds its client ID. It reports whether it has begun, and advanceEnd then follows.
func (c *Conn) bequeath() (hasBegun bool) {
	rs := c.publishes.receipts
	if len(rs) == 0 || c.attachedAt == 0 || c.isUnseated {
		return false
	}
	b := meta.Bequest{Owner: c.owner}
	for _, id := range slices.Sorted(maps.Keys(rs)) {
		b.Receipts = append(b.Receipts, meta.Receipt{ID: id, Sum: rs[id]})
	}
	c.publishes.receipts, c.isBequeathing = nil, true
	c.hub.metadata.Bequeath(b, func() {
		c.isBequeathing = false
		c.hub.loop.Defer(c.advanceEnd)
	})
	return true
}
