package node

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/net/transport"
)

const (
	// siblingBytesMax bounds the frames that wait for a cell's loop from one sibling, as a link's send queue does.
	siblingBytesMax = 64 << 20
	// lossNotice is how long after a frame for a sibling was lost that the mesh is told, once for all that were lost meanwhile.
	lossNotice = 50 * time.Millisecond
)

// openTransport gives a first cell the peer port, and any other a share of it.
func (n *node) openTransport() (_ *transport.Transport, err error) {
	options := transport.Options{
		Listen: n.config.Peer, Handler: network{n}, Gather: n.loop.Gather, Answer: n.answer, Versions: n.core.SpeakableVersions, Log: n.config.Log,
		StrangersMax: n.descriptors.peer,
	}
	if n.first != nil {
		return n.first.peers.Share(uint8(n.cell), options)
	}
	if options.Secrets, err = n.readSecrets(); err != nil {
		return nil, err
	}
	t, err := transport.Listen(options)
	if err != nil {
		return nil, fmt.Errorf("--peer: %w", err)
	}
	return t, nil
}

// network joins the mesh, on the loop, to the transport's goroutines and to the loops of its siblings.
// Frames between siblings never touch a socket, so a machine need not be able to reach its own advertised address.
type network struct{ *node }

// siblingLink is one run of a cell's end of its exchange with a sibling.
type siblingLink struct {
	waitingBytes atomic.Int64 // from the sibling
	hasLost      bool         // a frame for the sibling; used on the loop
}

func (n network) Send(addr string, lane transport.Lane, frame []byte, splices []wire.Splice) {
	if machine, cell := ident.SplitAddress(addr); machine == n.config.Advertise && cell != n.cell && cell < CellsMax {
		n.sendToSibling(cell, addr, frame, splices)
	} else {
		n.peers.SendSpliced(addr, lane, frame, splices)
	}
}

func (n network) sendToSibling(cell ident.Cell, addr string, frame []byte, splices []wire.Splice) {
	link, to, size := &n.siblingLinks[cell], n.siblings.serving[cell].Load(), len(frame)+wire.SplicedBytes(splices)
	if to == nil || to.siblingLinks[n.cell].waitingBytes.Load() >= siblingBytesMax {
		if !link.hasLost {
			link.hasLost = true
			n.loop.After(lossNotice, func() {
				link.hasLost = false
				n.core.Mesh.Broken(addr, n.siblings.serving[cell].Load() == nil)
			})
		}
		return
	}
	whole, waiting := wire.AppendSpliced(wire.FrameBuffer(size), frame, splices), &to.siblingLinks[n.cell].waitingBytes
	waiting.Add(int64(size))
	to.loop.Post(func() {
		waiting.Add(-int64(size))
		to.core.Mesh.Receive(whole)
		wire.ReturnFrame(whole)
	})
}

func (n network) Drop(addr string) { n.peers.Drop(addr) }

func (n network) Receive(frames [][]byte, done func()) {
	n.loop.Do(func() {
		defer done()
		if mesh := n.core.Mesh; mesh != nil {
			for _, frame := range frames {
				mesh.Receive(frame)
			}
		}
	})
}

func (n network) ReceivePooled(frame, buffer []byte, done func()) {
	n.loop.Do(func() {
		defer done()
		if mesh := n.core.Mesh; mesh != nil {
			mesh.ReceivePooled(frame, buffer)
		}
	})
}

func (n network) Broken(addr string, refused bool) {
	n.loop.Post(func() { n.core.Mesh.Broken(addr, refused) })
}
