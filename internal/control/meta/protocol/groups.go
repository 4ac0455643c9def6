package protocol

import (
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
)

// GroupChange is the new record of a placement group, with the checksum of the members that it applies to.
type GroupChange struct {
	_ struct{} `cbor:",toarray"`
	// Record is what meta.Queue.MarshalBinary gave, so that all who are told share one encoding.
	Record   []byte
	Checksum uint64
}

// GroupSummary says what a node knows of a placement group. The leader answers a wrong one with GroupMembers.
type GroupSummary struct {
	_                  struct{} `cbor:",toarray"`
	Group              ident.Group
	Revision, Checksum uint64
}

// Summarize returns the summary of one of the metadata's placement groups, which is nil if there is none.
func Summarize(id ident.Group, g *meta.PlacementGroup) GroupSummary {
	if g == nil {
		return GroupSummary{Group: id}
	}
	return GroupSummary{Group: id, Revision: g.Record.Revision, Checksum: g.Checksum()}
}

// GroupMembers is all of a placement group. If that no longer exists, Record is nil and there are no members.
type GroupMembers struct {
	_      struct{} `cbor:",toarray"`
	Group  ident.Group
	Record *meta.Queue
	// Packed is from meta.QueueTable.PackMembers.
	Packed []byte
	// Leads says that the receiver is believed to lead some of the members. It must then report those of which it has no copy.
	Leads bool
}
