package meta

import (
	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
)

// Preview says what a drain would do.
type Preview struct {
	// Draining names the nodes selected. Begun says that none of them is still active.
	Draining []string `json:"draining"`
	Begun    bool     `json:"begun"`
	// Queues, Copies and Bytes would move, in about so many Seconds.
	Queues  int     `json:"queues"`
	Copies  int     `json:"copies"`
	Bytes   int64   `json:"bytes"`
	Seconds float64 `json:"estimated_seconds"`
	// Fits is false if no node has room for some copies, of MissingBytes in all.
	Fits         bool  `json:"fits"`
	MissingBytes int64 `json:"missing_bytes"`
	// SharedRacks lists at most BlockedMax of the SharedRacksTotal groups, the metadata's first, that
	// would have a majority in one rack or zone, and do not now. SharedZones says that for some it is a zone.
	SharedRacks      []Blocked     `json:"shared_racks"`
	SharedRacksTotal int           `json:"shared_racks_total"`
	SharedZones      bool          `json:"shared_zones,omitempty"`
	Nodes            []NodePreview `json:"nodes"`
	Blocked          []Blocked     `json:"blocked"`
	Causes           Causes        `json:"-" cbor:"Causes,omitempty"`
}

// NodePreview is one node before and after a drain.
type NodePreview struct {
	Name   string `json:"name"`
	Rack   string `json:"rack"`
	Zone   string `json:"zone,omitempty"`
	Before int    `json:"copies_before"`
	After  int    `json:"copies_after"`
	// DiskBytes is zero if the node has not reported it.
	DiskBytes      int64 `json:"disk_bytes"`
	UsedBytesAfter int64 `json:"disk_used_bytes_after"`
}

// Refusal says why the drain must not begin, or is nil. One that has begun is
// never refused, so that the command is safe to repeat.
func (p *Preview) Refusal(allowSharedRacks bool) *Error {
	switch {
	case p.Begun:
		return nil
	case !p.Fits:
		return Errorf(Unsafe, "the drain does not fit: the other nodes lack room for %s of its copies. Add nodes, or consume or purge backlogs, first",
			humanize.IBytes(uint64(p.MissingBytes)))
	case p.SharedRacksTotal > 0 && !allowSharedRacks:
		return Errorf(Unsafe, "the drain would leave %s with a majority of the copies in one %s, whose failure would stop them. "+
			"Add nodes in another %[2]s first, or accept that with --allow-shared-racks", p.Sharers(), p.Shared())
	}
	return nil
}

// Shared is the word for what the queues in SharedRacks would have their majority in.
func (p *Preview) Shared() string {
	if p.SharedZones {
		return "zone"
	}
	return "rack"
}

// Sharers sums up SharedRacks in words.
func (p *Preview) Sharers() string {
	switch hasMetadata := len(p.SharedRacks) > 0 && p.SharedRacks[0].VHost == ""; {
	case !hasMetadata:
		return english.Plural(p.SharedRacksTotal, "queue", "")
	case p.SharedRacksTotal == 1:
		return "the metadata"
	}
	return "the metadata and " + english.Plural(p.SharedRacksTotal-1, "queue", "")
}
