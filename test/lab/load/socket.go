package load

import (
	"bufio"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// socket sits under amqp091-go, and keeps from it the frames that the lab reads itself (frames.go).
//
// Confirms are among those for a second reason: the library reports them in publishing order, so one stalled
// queue would make every queue on the channel look stalled. What the library still writes
// is gathered while the last write is in progress.
type socket struct {
	net.Conn
	onBlocked func()
	taker     atomic.Pointer[taker]

	// These belong to the goroutine that reads.
	reader   *bufio.Reader
	buffer   []byte
	frame    frame
	unpassed []byte // the rest of a frame for the library
	passedAt time.Time
	// answers are sent before the socket is next read, and before the library is given anything.
	answers []byte

	mu      sync.Mutex
	changed sync.Cond
	unsent  []byte
	err     error
}

// taker is shown every frame, and says whether to keep it from the library.
type taker func(*frame) (taken bool, err error)

const (
	unsentBytesMax = 256 << 10
	// signOfLifePeriod is how often the library is given a heartbeat in place of the frames that it does not see.
	signOfLifePeriod = 250 * time.Millisecond
)

var (
	heartbeat    = []byte{frameHeartbeat, 0, 0, 0, 0, 0, 0, frameEnd}
	errMalformed = errors.New("the broker sent a malformed frame")
)

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

func newSocket(conn net.Conn, onBlocked func()) *socket {
	s := &socket{Conn: conn, onBlocked: onBlocked}
	s.reader = bufio.NewReaderSize(readerFunc(func(p []byte) (int, error) {
		s.answer()
		return conn.Read(p)
	}), 32<<10)
	s.changed.L = &s.mu
	go s.flush()
	return s
}

func (s *socket) setTaker(take taker) { s.taker.Store(&take) }

// send writes whole frames, in the caller's goroutine. They never land inside one of the
// library's, since those are all small enough for it to write at once.
func (s *socket) send(frames []byte) error {
	_, err := s.Conn.Write(frames)
	return err
}

func (s *socket) answer() {
	if len(s.answers) > 0 {
		_ = s.send(s.answers) // What has arrived must still be read, and then a read fails too.
		s.answers = s.answers[:0]
	}
}

func (s *socket) Read(p []byte) (int, error) {
	for len(s.unpassed) == 0 {
		if err := s.readFrame(); err != nil {
			// The library cannot shut down while one of its writers waits for a silent peer.
			s.fail(err)
			return 0, err
		}
	}
	s.answer()
	n := copy(p, s.unpassed)
	s.unpassed, s.passedAt = s.unpassed[n:], time.Now()
	return n, nil
}

func (s *socket) readFrame() error {
	header, err := s.reader.Peek(frameHeaderBytes)
	if err != nil {
		return err
	}
	size := frameHeaderBytes + int(be.Uint32(header[3:])) + 1
	if size > frameBytesMax {
		return errMalformed
	}
	s.buffer = slices.Grow(s.buffer[:0], size)[:size]
	if _, err := io.ReadFull(s.reader, s.buffer); err != nil {
		return err
	}
	if s.frame = parseFrame(s.buffer); s.buffer[size-1] != frameEnd {
		return errMalformed
	}
	var taken bool
	if take := s.taker.Load(); s.frame.method == connectionBlocked {
		s.onBlocked()
	} else if take != nil {
		taken, err = (*take)(&s.frame)
	}
	switch {
	case s.frame.short:
		return errMalformed
	case !taken:
		s.unpassed = s.buffer
	case time.Since(s.passedAt) >= signOfLifePeriod:
		s.unpassed = heartbeat
	}
	return err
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
