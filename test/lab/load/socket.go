package load

import (
	"bufio"
	"encoding/binary"
	"net"
	"sync"
)

// socket sits under amqp091-go and mends two things that would spoil a measurement.
//
// The library makes a system call for every publish and ack; socket gathers
// whatever is written while its last write is in progress. And the library
// reports confirms in publishing order, so one stalled queue would make every
// queue on the channel look stalled; socket reads them off the wire as they come.
type socket struct {
	net.Conn
	reader    *bufio.Reader
	onConfirm func(tag uint64, multiple, ack bool)
	onBlocked func()

	frame     [frameHeaderBytes + confirmBytes]byte // the start of the frame being read
	frameRead int

	mu      sync.Mutex
	changed sync.Cond
	unsent  []byte
	err     error
}

const (
	frameHeaderBytes = 7
	confirmBytes     = 13 // class, method, tag, flags
	unsentBytesMax   = 256 << 10

	frameMethod       = 1
	connectionBlocked = 10<<16 | 60
	basicAck          = 60<<16 | 80
	basicNack         = 60<<16 | 120
)

func newSocket(conn net.Conn, onConfirm func(tag uint64, multiple, ack bool), onBlocked func()) *socket {
	s := &socket{Conn: conn, reader: bufio.NewReaderSize(conn, 32<<10), onConfirm: onConfirm, onBlocked: onBlocked}
	s.changed.L = &s.mu
	go s.flush()
	return s
}

func (s *socket) Read(p []byte) (int, error) {
	n, err := s.reader.Read(p)
	s.scan(p[:n])
	if err != nil {
		// The library cannot shut down while one of its writers waits for a silent peer.
		s.fail(err)
	}
	return n, err
}

// scan follows the frame boundaries in the bytes that the library is about to parse.
func (s *socket) scan(p []byte) {
	for len(p) > 0 {
		length := frameHeaderBytes
		if s.frameRead >= frameHeaderBytes {
			length += int(binary.BigEndian.Uint32(s.frame[3:])) + 1
		}
		n := min(len(p), length-s.frameRead)
		if s.frameRead < len(s.frame) {
			copy(s.frame[s.frameRead:], p[:n])
		}
		s.frameRead, p = s.frameRead+n, p[n:]
		if s.frameRead == length && length > frameHeaderBytes {
			s.frameRead = 0
			if s.frame[0] == frameMethod {
				s.method(s.frame[frameHeaderBytes:])
			}
		}
	}
}

func (s *socket) method(m []byte) {
	switch id := binary.BigEndian.Uint32(m); id {
	case connectionBlocked:
		s.onBlocked()
	case basicAck, basicNack:
		if s.onConfirm != nil {
			s.onConfirm(binary.BigEndian.Uint64(m[4:]), m[12]&1 != 0, id == basicAck)
		}
	}
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.err == nil && len(s.unsent) > unsentBytesMax {
		s.changed.Wait()
	}
	if s.err != nil {
		return 0, s.err
	}
	s.unsent = append(s.unsent, p...)
	s.changed.Broadcast()
	return len(p), nil
}

func (s *socket) flush() {
	var batch []byte
	for {
		s.mu.Lock()
		for s.err == nil && len(s.unsent) == 0 {
			s.changed.Wait()
		}
		batch, s.unsent = s.unsent, batch[:0]
		s.changed.Broadcast()
		closed := s.err != nil
		s.mu.Unlock()
		if closed {
			return
		}
		if _, err := s.Conn.Write(batch); err != nil {
			s.fail(err)
		}
	}
}

func (s *socket) fail(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err == nil {
		s.err = err
	}
	s.changed.Broadcast()
}

func (s *socket) Close() error {
	s.fail(net.ErrClosed)
	return s.Conn.Close()
}
