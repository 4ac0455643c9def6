package trunk

import (
	"sync"
	"time"

	"github.com/drover-mq/drover/internal/base/wire"
)

const (
	// inboxBytesMax bounds the frames that wait for one cell's loop. To stop reading instead would stall its siblings.
	// So further ones are lost, which both ends learn from the gap in the numbers.
	inboxBytesMax = 256 << 20
	// arrivalBytes is roughly what it costs to hold a frame, however small.
	arrivalBytes = 256
	// keptArrivalsMax is the longest list that is used again.
	keptArrivalsMax = 4096
)

// inbox has the frames that wait for a cell's loop. All that have arrived by its next turn are one event.
type inbox struct {
	receiver Receiver
	ring     func()    // has empty called on the loop
	spare    []arrival // used on the loop

	mu       sync.Mutex
	arrivals []arrival
	bytes    int
}

type arrival struct {
	frame  []byte
	waited time.Duration
}

func (in *inbox) put(frame []byte, waited time.Duration) {
	if len(frame) <= wire.LentBytesMax {
		frame = append(wire.FrameBuffer(len(frame)), frame...)
	}
	in.mu.Lock()
	isFirst := len(in.arrivals) == 0
	if in.bytes < inboxBytesMax {
		in.arrivals, in.bytes = append(in.arrivals, arrival{frame, waited}), in.bytes+len(frame)+arrivalBytes
	}
	in.mu.Unlock()
	if isFirst {
		in.ring()
	}
}

func (in *inbox) empty() {
	in.mu.Lock()
	taken := in.arrivals
	in.arrivals, in.bytes, in.spare = in.spare, 0, nil
	in.mu.Unlock()
	for _, a := range taken {
		in.receiver.ReceiveLate(a.frame, a.waited)
		wire.ReturnFrame(a.frame)
	}
	if clear(taken); cap(taken) <= keptArrivalsMax {
		in.spare = taken[:0]
	}
}
