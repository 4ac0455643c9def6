package core

import (
	"cmp"

	"github.com/drover-mq/drover/internal/queue/session"
)

// MemoryPlan divides a node's memory limit among the things that clients can make it hold.
// Each part is the limit of a fair.Account, which one tenant can take to twice that. No
// workload fills them all, but the rest must be left for the collector, the log's cache,
// and the copies that a message passes through. docs/internals/bounds.md has the whole list.
type MemoryPlan struct {
	// Incoming is what clients have sent, or begun to, and have not had answered.
	Incoming int64
	// Standing is connections, channels and consumers.
	Standing int64
	// FanOut is the records of publishes that go to several queues.
	FanOut int64
	// Sending is what is on its way to queues. Each byte of it is copied about six
	// times, on three nodes, and is ahead of everybody's next confirm.
	Sending int64
	// Logging is what waits for the disk before a follower refuses large appends. It is a
	// last resort: to catch up afterwards costs more than to have taken them.
	Logging int64
	// Reading is bodies that leaders have read from disk, and Receiving is
	// deliveries that wait for a client.
	Reading, Receiving int64
	// Lines is what queues keep in memory of their priorities and delays.
	Lines int64
	// Waiting is what they keep of messages that were given back, or that wait for a retry or a key.
	// Unless there is no bound, it is enough for the 65,536 that one queue may park.
	Waiting int64
	// IDs is what queues remember for de-duplication. It is always enough for one queue of the default size.
	IDs int64
	// Copies is the queues' copies, awake and asleep. The catalog counts each as asleep, and this makes them so.
	Copies int64
	// Catalog is queues, exchanges and bindings.
	Catalog int64
	// AtomicBytesMax is no account, but the size of the largest transaction that is atomic: see AtomicBytesFor.
	AtomicBytesMax int64
}

// PlanMemory divides a limit. The upper bounds are where more would only add latency.
// A limit of zero gives a plan in which each part has its default.
func PlanMemory(limitBytes int64) MemoryPlan {
	return MemoryPlan{
		Incoming:  min(limitBytes/16, 1<<30),
		Standing:  limitBytes / 8,
		FanOut:    min(limitBytes/64, 128<<20),
		Sending:   min(limitBytes/128, 24<<20),
		Logging:   limitBytes / 4,
		Reading:   min(limitBytes/64, 64<<20),
		Receiving: limitBytes / 12,
		Lines:     limitBytes / 16,
		Waiting:   max(limitBytes/16, min(limitBytes, 1)*8<<20),
		IDs:       max(limitBytes/8, 64<<20),
		Copies:    max(limitBytes/4, min(limitBytes, 1)*32<<20),
		Catalog:   limitBytes / 4,
	}
}

// Resize gives the cell's accounts the limits of another plan, in which none is zero. What is held beyond them stays held.
// The catalog and the size of an atomic transaction are left as they are. It must be called on the loop.
func (c *Core) Resize(p MemoryPlan) {
	c.Sessions.Resize(session.Limits{SendingBytes: p.Sending, ReceivingBytes: p.Receiving})
	c.Broker.Resize(p.FanOut, p.Standing, p.replies(), p.Incoming)
	c.Devices.Resize(p.replies())
	c.Queues.Resize(p.Reading, p.Lines, p.IDs, p.Waiting, p.Copies)
	c.Raft.SetPendingBytesMax(p.Logging)
}

func (p MemoryPlan) replies() int64 { return p.Receiving / 2 }

// AtomicBytesFor returns the size of the largest atomic transaction under a node's whole memory limit.
// Clients rely on it, so the number of cells does not change it.
func AtomicBytesFor(limitBytes int64) int64 { return min(max(limitBytes/32, 17<<20), 128<<20) }

// usualMessageBytes is the largest message that every node takes, whatever its memory.
const usualMessageBytes = 16 << 20

// MemoryBytesFor returns the least memory limit under which messages may be so large. An account
// admits a message of any size in its turn, and on a leader each is in about seven buffers at once.
func MemoryBytesFor(messageBytes int64) int64 {
	if messageBytes <= usualMessageBytes {
		return 0
	}
	return 32 * messageBytes
}

// CacheBytesFor sizes the log's cache. An entry that does not fit is read back from disk, and its queue waits for that.
// So it holds the largest messages, and as far as the limit allows, what a busy node writes in half a second.
func CacheBytesFor(messageBytes, limitBytes int64) int {
	if messageBytes <= usualMessageBytes {
		return int(min(max(limitBytes/32, 2*usualMessageBytes), 6*usualMessageBytes))
	}
	return int(6 * messageBytes)
}

// replayBytesFor bounds the entries that a node reads before it starts. The cache is empty then, and no client is connected.
func replayBytesFor(cacheBytes int) int64 { return 2 * cmp.Or(int64(cacheBytes), 2*usualMessageBytes) }
