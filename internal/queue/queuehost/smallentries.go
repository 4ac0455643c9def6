package queuehost

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/queue"
)

// An entry is read from the log, and kept there, only as a whole. In a queue with order by key a few messages of each entry
// wait long after the others have gone, so each would cost a read of a whole entry, and its room on disk.
// Such a queue batches as any other does, and then proposes each batch as a run of small entries. See journal/order-by-key.md.
const keyedEntryBytes = 8 << 10

// proposeInPieces is proposeFirst for a queue with order by key.
func (pr *proposer) proposeInPieces(n int) bool {
	for later := len(pr.ops) - n; len(pr.ops) > later && !pr.leader.deposed(); {
		count, size, digestBytes := 0, 0, 0
		for ; count < len(pr.ops)-later && size+digestBytes < keyedEntryBytes; count++ {
			digestBytes += pr.cutBatch(count, keyedEntryBytes-size-digestBytes)
			size += pr.ops[count].Size()
		}
		if !pr.proposeFirst(count, size) {
			return false
		}
	}
	return true
}

// cutBatch splits an op in two, if it is a Batch that has a Publish after some bytes of commands and digests.
// It returns about what the digests of the first will take.
func (pr *proposer) cutBatch(i, bytes int) (digestBytes int) {
	rest := pr.ops[i]
	if rest.Kind != queue.Batch {
		return 0
	}
	var c queue.Command
	for r := wire.NewReader(rest.Commands); r.Len() > 0 && r.Err() == nil; rest.First++ {
		at := len(rest.Commands) - r.Len()
		c.Read(r)
		if at > 0 && at+digestBytes >= bytes && c.Verb == queue.Publish {
			pr.ops[i].Commands, rest.Commands = rest.Commands[:at], rest.Commands[at:]
			pr.ops = slices.Insert(pr.ops, i+1, rest)
			pr.waitingBytes += rest.Size() - len(rest.Commands)
			break
		}
		if c.Verb.AddsMessage() {
			digestBytes += queue.KeyDigestBytes
		}
	}
	return digestBytes
}
