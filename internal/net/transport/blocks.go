package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"

	"github.com/drover-mq/drover/internal/base/thread"
	"github.com/drover-mq/drover/internal/base/wire"
)

// The lane Blocks carries the contents of files. Its frames lie in pooled buffers (wire.Borrow) at both ends, so a
// move leaves no garbage, and its connections are read by goroutines of their own, never on the poller's thread.

const (
	// moreBlocks is a second connection for that lane, since one keeps only one core encrypting. It is dialled when the first is behind.
	moreBlocks = Blocks + 1
	// pageBytes is the alignment that a device needs, to be given a buffer directly.
	pageBytes = 4096
	// blocksFrameBytesMax bounds what a frame's header can make the receiver borrow.
	blocksFrameBytesMax = 2 << 20
)

// lessBusy returns the connection that the next frame of blocks should take.
func (t *Transport) lessBusy(addr string) Lane {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if t.outgoing[route{addr, moreBlocks}].unwrittenBatches() < t.outgoing[route{addr, Blocks}].unwrittenBatches() {
		return moreBlocks
	}
	return Blocks
}

// unwrittenBatches is zero for a nil link.
func (l *link) unwrittenBatches() int {
	if l == nil {
		return 0
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.queue) + l.takenBatches
}

// newBlocksBatch owns the data of the frame's one splice, and returns it to the pool once it has been written.
func newBlocksBatch(frame []byte, splices []wire.Splice) *batch {
	b := newBatch(len(frame))
	b.borrow(frame, splices)
	b.borrowed, b.pooled = false, splices[0].Data
	return b
}

func (t *Transport) receiveBlocks(ctx context.Context, c *tls.Conn, in *inbound) {
	limit := int64(t.limits.undoneBytes)
	for {
		frame, buffer, err := readPooled(c)
		if err != nil {
			t.endReceiving(c, err)
			return
		}
		cost := int64(cap(buffer))
		t.receivedBytes.Add(uint64(len(frame)))
		in.undoneBytes.Add(cost)
		t.opts.Handler.ReceivePooled(frame, buffer, func() { in.done(cost, limit) })
		if !in.awaitRoom(ctx, limit) {
			return
		}
	}
}

// readPooled reads a batch of one frame. That ends where the buffer does, so the blocks at its end are aligned to pages.
func readPooled(r io.Reader) (frame, buffer []byte, err error) {
	var header [headerBytes]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return nil, nil, err
	}
	size := int(binary.BigEndian.Uint32(header[:]))
	if size == 0 || size > blocksFrameBytesMax {
		return nil, nil, errMalformed
	}
	buffer = wire.Borrow((size + pageBytes - 1) / pageBytes * pageBytes)
	body := buffer[len(buffer)-size:]
	thread.Yield()
	if _, err := io.ReadFull(r, body); err == io.EOF {
		return nil, nil, io.ErrUnexpectedEOF
	} else if err != nil {
		return nil, nil, err
	}
	frames, err := split(body)
	if err != nil || len(frames) != 1 {
		return nil, nil, errMalformed
	}
	return frames[0], buffer, nil
}
