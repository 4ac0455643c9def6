package transport

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// A process may have several Transports behind one port, one for each of its event loops. The address
// host:port/N names the one that Share made with that number. Each dials and reads its own links, so frames pass no lock of another's.

// Share starts a Transport that is reached through t's port, with a number from 1 up. It must be closed before t.
// Of its options, Listen, Secrets and Answer are not used: it always has the secrets of t.
func (t *Transport) Share(number uint8, o Options) (*Transport, error) {
	t.inMu.Lock()
	defer t.inMu.Unlock()
	shared, err := newTransport(o, t.keys.Load(), t.limits)
	if err != nil {
		return nil, err
	}
	shared.dialer = t.dialer
	if old := t.sharers[number]; number == 0 || old != nil && old.ctx.Err() == nil {
		return nil, errors.Join(fmt.Errorf("transport: number %d is in use", number), shared.Close())
	}
	t.sharers[number] = shared
	return shared, nil
}

// enter returns the Transport that a link is for, or nil if there is none. It is not closed until leave has been called.
func (t *Transport) enter(number uint8) (to *Transport, leave func()) {
	if to = t; number != 0 {
		t.inMu.Lock()
		to = t.sharers[number]
		t.inMu.Unlock()
	}
	if to == nil {
		return nil, nil
	}
	to.mu.RLock()
	defer to.mu.RUnlock()
	if to.closed {
		return nil, nil
	}
	to.wg.Add(1)
	return to, to.wg.Done
}

// splitAddress returns what to dial, and the number of the Transport that is meant there.
func splitAddress(addr string) (hostPort string, number uint8) {
	hostPort, suffix, _ := strings.Cut(addr, "/")
	n, err := strconv.ParseUint(suffix, 10, 8)
	if err != nil {
		return addr, 0
	}
	return hostPort, uint8(n)
}
