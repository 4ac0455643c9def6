package socket

import (
	"encoding/binary"
	"sync"

	"golang.org/x/sys/unix"
)

// bell is an event that another thread gives a Poller.
type bell struct {
	// mu is held during each ring, so that the descriptor is not closed and reused meanwhile.
	mu        sync.Mutex
	fd        int // -1 once closed
	answer    func()
	isCrowded bool
}

var oneRing = binary.NativeEndian.AppendUint64(nil, 1)

// Bell returns a function with which any goroutine has answer called in one of the poller's rounds. What another poller
// has read then reaches the loop as if this one had, and isCrowded says that this one should pause between rounds too.
// A poller has one bell. After Close it is silent.
func (p *Poller) Bell(answer func()) (ring func(isCrowded bool)) {
	b := &p.bell
	b.mu.Lock()
	defer b.mu.Unlock()
	b.answer = answer
	return b.ring
}

func (b *bell) ring(isCrowded bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.isCrowded = isCrowded; b.fd >= 0 {
		_, _ = write(uintptr(b.fd), oneRing) // Each write is an edge, and the counter has room for 2⁶⁴ of them.
	}
}

func (b *bell) hear() (isCrowded bool) {
	b.mu.Lock()
	answer, isCrowded := b.answer, b.isCrowded
	b.mu.Unlock()
	answer()
	return isCrowded
}

func (b *bell) close() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	fd := b.fd
	b.fd = -1
	return unix.Close(fd)
}
