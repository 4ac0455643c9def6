package backup

import (
	"context"
	"encoding/binary"
	"sync"

	"github.com/drover-mq/drover/internal/base/ident"
)

// A cluster whose disks were all put back from copies uses the same indexes and addresses again, and does not know that.
// So the chunks of an earlier backup are compared with the queue's bytes before they are reused. The leader sends only checksums.

// A spell is one term of a queue, in one run of its leader's process. No disk can be put back within it.
type spell struct {
	_         struct{} `cbor:",toarray"`
	Run, Term uint64
}

// heritage goes with chunks of an earlier backup that have yet to be compared.
type heritage struct {
	// state is the snapshot that the earlier backup has.
	state []byte
	// alike has the cold.Piece of each that has been found unchanged, so that another attempt need not read it again.
	alike sync.Map
}

// probes returns the inherited chunks that must be compared. Within the earlier backup's spell that is only the newest of the
// log and of each run of blocks, in case the machines were put back with their memory.
func (a *attempt) probes() (probes []read) {
	q := a.queue
	isSameSpell := a.spell.Run != 0 && a.spell == q.spell
	for i := 0; i < len(q.chunks) && q.heritage != nil; i++ {
		isNewest := i+1 == len(q.chunks) || a.runOf(q.chunks[i]) != a.runOf(q.chunks[i+1])
		if _, isAlike := q.heritage.alike.Load(q.chunks[i].piece()); !isAlike && (isNewest || !isSameSpell) {
			probes = append(probes, read{a, q.chunks[i].piece(), &q.chunks[i].Sum})
		}
	}
	return probes
}

// probe drops a queue's inherited chunks if any differs. An attempt that cannot read them all has missed.
func (t *taking) probe(ctx context.Context, node ident.Node, attempts []*attempt) error {
	var probes []read
	for _, a := range attempts {
		probes = append(probes, a.probes()...)
	}
	err := t.fetch(ctx, node, probes, func(_ context.Context, r read, sum []byte) error {
		if len(sum) == 8 && binary.BigEndian.Uint64(sum) == *r.sum {
			r.queue.heritage.alike.Store(r.piece, true)
		} else {
			r.differs.Store(true)
		}
		return nil
	})
	for _, a := range attempts {
		if a.differs.Load() {
			t.setChunks(a, nil)
		}
		if a.differs.Load() || a.isWhole() && err == nil {
			t.adopt(a)
		}
	}
	return err
}

// adopt takes a queue's chunks to be right in an attempt's spell.
func (t *taking) adopt(a *attempt) {
	t.mu.Lock()
	defer t.mu.Unlock()
	a.queue.heritage, a.queue.spell = nil, a.spell
}
