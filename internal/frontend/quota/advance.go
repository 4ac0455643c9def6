package quota

import (
	"math"
	"slices"

	"github.com/drover-mq/drover/internal/control/meta"
)

// A worker's ack waits for the result that it has published, and only that ack frees the room of its job. So a
// vhost at its max-stored-bytes lets results in ahead of the room, for as long as that does not make the vhost grow.
// On full disks they use the vhost's floor instead: see queue.FromWorker.

const (
	// An advance is this part of the vhost's limit, for each node.
	advanceShare = 4
	// A vhost is steady until it has grown by this part of its limit.
	steadyShare = 8
)

// advance is what this node has let results add to a vhost that is full.
type advance struct {
	usedBytes int64
	// renewsBelow is what the vhost stored at the last renewal for which it had shrunk.
	renewsBelow int64
	// recordBytes is what the records of deaths may add to the messages that it had then.
	recordBytes int64
}

// newAdvance may be renewed once in any case, since the figure that made the vhost full may still be rising.
func newAdvance() advance { return advance{renewsBelow: math.MaxInt64} }

// HasAdvance reports whether some of that is left.
func (t *Tenant) HasAdvance() bool { return t.advance.usedBytes < t.limitBytes/advanceShare }

// isSteady reports whether the vhost has hardly grown, by a figure that includes all that this node has sent. Jobs that are published again leave it so.
func (t *Tenant) isSteady() bool {
	grownBytes := t.others.Stored.Bytes - max(t.advance.renewsBelow+t.advance.recordBytes, t.limitBytes)
	return t.published.total() == 0 && grownBytes < t.limitBytes/steadyShare
}

// recordsEndBytes is up to where growth is put down to records. It leaves room for an advance below three times the limit.
func (t *Tenant) recordsEndBytes() int64 {
	limit := min(t.limitBytes, math.MaxInt64/4)
	return LetterRoomFactor*limit + limit/2
}

// reviewAdvance follows each census.
func (ts *Tenants) reviewAdvance(t *Tenant) {
	if stored := t.others.Stored.Bytes; !t.HasAdvance() && stored < t.advance.renewsBelow {
		t.advance = advance{renewsBelow: stored, recordBytes: min(t.others.Stored.MortalMessages*meta.MortalBytesMin, max(t.recordsEndBytes()-stored, 0))}
	} else if !t.HasAdvance() && t.isSteady() {
		t.advance.usedBytes = 0
	}
	if slices.ContainsFunc(t.blocked, Publisher.MayAdvance) {
		ts.announce(t)
	}
}

// BytesMax is the vhost's limit on what it stores, or the greatest number if it has none.
func (t *Tenant) BytesMax() int64 {
	if !t.LimitsBytes() {
		return math.MaxInt64
	}
	return t.limitBytes
}
