package room

// Level says how much of a disk is taken.
type Level uint8

// The levels.
const (
	// Open says that the pool has room.
	Open Level = iota
	// Reserved says that the rest of the pool is kept for a drain.
	Reserved
	// Full says that the disk's alarm is on.
	Full
)

// sharesMax bounds the parts into which a node divides its window. More links than that hardly ever all send at once.
const sharesMax = 32

// Offer is what a node lets one peer send towards its disk.
type Offer struct {
	Level Level
	// WindowBytes of new messages may be on their way. It is zero unless the disk is Open.
	WindowBytes int64
	// LargestBytes is the largest write, which is half of the room at that level. The other half is for other peers.
	LargestBytes int64
}

// Log is what a cell's log knows beyond the Balance, since it has writes pending and spare files.
type Log struct {
	Low bool
	// AboveLowBytes can be written before the alarm, and LargestBytes in one write.
	AboveLowBytes, LargestBytes int64
	// BurstBytes bounds each peer's window.
	BurstBytes int64
	// GrowthBytes is what the log will yet take under traffic, with no more that is live.
	GrowthBytes int64
}

// Offer divides the pool among a cell's senders, of which it is one itself.
func (b *Balance) Offer(log Log, senders int) Offer {
	if log.Low {
		return Offer{Level: Full, LargestBytes: log.LargestBytes / b.Cells}
	}
	poolBytes, largestBytes, overshootBytes := log.AboveLowBytes, log.LargestBytes, b.LowMarkBytes/4
	if b.ReservedBytes > 0 {
		// A new copy fetches its messages only while it fits above the alarm, so nothing may overshoot a reservation.
		poolBytes = max(poolBytes-b.ReservedBytes, 0)
		largestBytes = min(largestBytes, poolBytes/2/b.Cells)
		poolBytes -= b.Cells*log.GrowthBytes + overshootBytes
		overshootBytes /= 4
		if poolBytes <= 0 {
			return Offer{Level: Reserved, LargestBytes: largestBytes}
		}
	}
	// The windows reach a little past the pool, so that the disk gets there at full speed and does not creep towards it.
	share := (poolBytes + overshootBytes) / (b.Cells * int64(min(senders, sharesMax)))
	return Offer{WindowBytes: max(min(share, log.BurstBytes), 1), LargestBytes: largestBytes}
}

// Unrenewed is what is left of the last offer of a node that is down, for one of so many senders that has used some of it since.
func (o Offer) Unrenewed(usedBytes int64, senders int) Offer {
	shareBytes := o.LargestBytes / int64(min(senders, sharesMax))
	if o.Level == Open && usedBytes < shareBytes {
		return Offer{WindowBytes: shareBytes - usedBytes, LargestBytes: o.LargestBytes}
	}
	return Offer{Level: Reserved, LargestBytes: o.LargestBytes / 2}
}

// ArrearsBytes is how far each of so many leaders may leave an open disk behind. Together that is three quarters of its free space.
func (o Offer) ArrearsBytes(leaders int) int64 {
	return o.LargestBytes / int64(2*min(max(leaders, 1), sharesMax)) * 3
}

// Request is a message that a queue's leader would send to a disk.
type Request struct {
	// AheadBytes go before it, and are not charged to the window yet.
	AheadBytes, Bytes int64
	// Through is the last level at which it may use its vhost's floor.
	Through Level
	// CoverBytes is the room that the disk must have for that. See Holding.Cover.
	CoverBytes int64
}

// Admits decides a request. The window ignores the message's own size, so that one larger than the window is not held
// for ever. But it must fit: a majority that could not write it would hold up all that follows it, even the acks that would make room.
func (o Offer) Admits(r Request) bool {
	switch {
	case r.AheadBytes+r.Bytes > o.LargestBytes:
		return false
	case o.Level == Open:
		return r.AheadBytes < o.WindowBytes
	}
	return o.Level <= r.Through && r.CoverBytes/2 <= o.LargestBytes
}

// CatalogBytes is how large a catalog a Full disk can afford, from its free space and its system account. The catalog's
// records stay live, and a disk holds each several times: in entries, in two snapshots, and in the copies of queues.
// The heldBytes that it has already need room only for the next snapshot, which is savedBytes smaller than the catalog.
func (o Offer) CatalogBytes(segmentBytes, heldBytes, savedBytes int64) int64 {
	const timesHeld = 4
	roomBytes := max(o.LargestBytes, segmentBytes/4)
	return min(heldBytes+roomBytes/timesHeld, roomBytes+savedBytes)
}
