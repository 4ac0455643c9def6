package broker

import (
	"math"
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
)

// A worker's ack waits for the result that it has published, and only that ack frees the room of its job. So a
// vhost at its max-stored-bytes lets results in ahead of the room, for as long as that does not make the vhost grow.
// On full disks they use the vhost's floor instead: see queue.FromWorker.

const (
	// resultSlackBytes is how much larger than its job a result may be.
	resultSlackBytes = 4 << 10
	// An advance is this part of the vhost's limit, for each node.
	advanceShare = 4
	// A vhost is steady until it has grown by this part of its limit.
	steadyShare = 8
)

// jobs are what a channel has been given to acknowledge.
type jobs struct {
	isWorker bool
	// earnedBytes is the size of those deliveries, less what it has published since its vhost has had a limit.
	earnedBytes int64
}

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

func (t *tenant) hasAdvance() bool { return t.advance.usedBytes < t.limitBytes/advanceShare }

// isSteady reports whether the vhost has hardly grown, by a figure that includes all that this node has sent. Jobs that are published again leave it so.
func (t *tenant) isSteady() bool {
	grownBytes := t.others.Stored.Bytes - max(t.advance.renewsBelow+t.advance.recordBytes, t.limitBytes)
	return t.published.total() == 0 && grownBytes < t.limitBytes/steadyShare
}

// recordsEndBytes is up to where growth is put down to records. It leaves room for an advance below three times the limit.
func (t *tenant) recordsEndBytes() int64 {
	limit := min(t.limitBytes, math.MaxInt64/4)
	return letterRoomFactor*limit + limit/2
}

// reviewAdvance follows each census.
func (ts *tenants) reviewAdvance(t *tenant) {
	if stored := t.others.Stored.Bytes; !t.hasAdvance() && stored < t.advance.renewsBelow {
		t.advance = advance{renewsBelow: stored, recordBytes: min(t.others.Stored.MortalMessages*meta.MortalBytesMin, max(t.recordsEndBytes()-stored, 0))}
	} else if !t.hasAdvance() && t.isSteady() {
		t.advance.usedBytes = 0
	}
	if slices.ContainsFunc(t.held, func(pb *publisher) bool { return len(pb.line) > 0 && pb.mayAdvance(pb.line[0]) }) {
		ts.announce(t)
	}
}

// mayAdvance reports whether a publish may enter a vhost that is full.
func (pb *publisher) mayAdvance(p *publish) bool {
	bytes, needsNoRoom := int64(len(p.message)), p.isOnlyReply()
	if pb.atomic.vets(p) {
		room := &pb.atomic.room
		bytes, needsNoRoom = min(room.messageBytes, room.stored.bytes), room.isAdmitted || room.stored.bytes == 0 && needsNoRoom
	}
	return !pb.b.tenants.hasRivals && (needsNoRoom || pb.tenant.hasAdvance() && bytes <= pb.jobs.earnedBytes)
}

// storedSize is what some letters add to their vhost, and what they count for beyond that if they may be dead-lettered.
type storedSize struct{ bytes, reservedBytes int64 }

func (s storedSize) plus(o storedSize) storedSize {
	return storedSize{s.bytes + o.bytes, s.reservedBytes + o.reservedBytes}
}

func (l *letter) sizeIn(queues int) storedSize {
	return storedSize{int64(len(l.message) * queues), int64(max(meta.MortalBytesMin-len(l.message), 0) * queues)}
}

// chargeStorage counts letters that are on their way against the vhost's limit, and returns how much that was.
func (pb *publisher) chargeStorage(s storedSize) storedSize {
	t := pb.tenant
	if !t.bounded {
		return storedSize{}
	}
	t.published.sendingBytes += s.bytes
	t.reserved.sendingBytes += s.reservedBytes
	t.advance.usedBytes += s.bytes
	pb.jobs.earnedBytes = max(pb.jobs.earnedBytes-s.bytes, 0)
	pb.b.tenants.reviewStorage(t)
	return s
}

// noteStored follows the answer to letters for which chargeStorage has charged.
func (t *tenant) noteStored(s storedSize) {
	t.published.noteAnswered(s.bytes)
	t.reserved.noteAnswered(s.reservedBytes)
}

// noteJob follows a delivery that needs an ack.
func (ch *Channel) noteJob(bytes int) {
	w := &ch.publisher.jobs
	w.isWorker, w.earnedBytes = true, w.earnedBytes+int64(bytes)+resultSlackBytes
	ch.conn.noteWorker()
	ch.awaitExcuse()
}

// noteRequest follows a delivery that needs no ack. If it asks for a direct reply, a full vhost must not stop that on its way in.
func (c *Conn) noteRequest(m amqp.Message) {
	if c.vhostTenant.bounded && !c.hasWorker && isReplyAddress(view(m.Header().ReplyTo())) {
		c.noteWorker()
	}
}

func (c *Conn) noteWorker() {
	if !c.hasWorker {
		c.hasWorker = true
		c.tellBlocked()
	}
}

// tellBlocked leaves a worker's connection open until one of its own publishes has to wait.
func (c *Conn) tellBlocked() {
	ts := &c.b.tenants
	switch {
	case c.blocked == nil:
	case c.hasWorker && !c.hasHeldPublish && !ts.hasRivals:
		c.blocked("")
	default:
		c.blocked(ts.whyHeld(c.vhostTenant))
	}
}

// awaitsStorage implements client.
func (ch *Channel) awaitsStorage() {
	ch.conn.hasHeldPublish = true
	if ch.conn.hasWorker {
		ch.conn.tellBlocked()
	}
}
