// Package logsink writes a node's log, so that a reader which stalls or leaves cannot stop the node.
//
// A line is normally written before its caller goes on, so a crash loses none. If that takes too long, lines wait in memory
// until the reader has caught up. Past a bound they are dropped and counted, and the log says so as soon as it can.
package logsink

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"sync"
	"time"
)

// AuditMessage is the message of the lines that are the audit's lasting record.
const AuditMessage = "audit"

const (
	// writePatience is how long a caller waits for its line, before the reader counts as stalled.
	writePatience = 10 * time.Millisecond
	flushPatience = 2 * time.Second
	// waitingBytesMax bounds each kind of line, so other lines cannot crowd out those of the audit.
	waitingBytesMax = 2 << 20
)

type kind uint8

const (
	ordinary kind = iota
	audit
	kinds
)

// Dropped counts lines that were never written.
type Dropped struct{ Lines, AuditLines int }

type line struct {
	text  []byte
	kind  kind
	ended chan struct{}
}

// Sink is where a log goes. Any goroutine may use it.
type Sink struct {
	out    io.Writer
	format func(io.Writer) slog.Handler

	mu           sync.Mutex
	waiting      []line // the first is being written
	waitingBytes [kinds]int
	isStalled    bool
	dropped      Dropped // since the log last said so
}

// New returns a Sink that writes to out, in some format.
func New(out io.Writer, format func(io.Writer) slog.Handler) *Sink {
	return &Sink{out: out, format: format}
}

// Logger returns one that writes to the Sink.
func (s *Sink) Logger() *slog.Logger {
	return slog.New(sorter{s.format(inlet{s, ordinary}), s.format(inlet{s, audit})})
}

// Dropped returns the count of which the log has yet to tell.
func (s *Sink) Dropped() Dropped {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.dropped
}

// Flush waits a little for the lines in memory, before the process ends.
func (s *Sink) Flush() {
	s.mu.Lock()
	waiting := s.waiting
	s.mu.Unlock()
	if len(waiting) > 0 {
		endsWithin(waiting[len(waiting)-1], flushPatience)
	}
}

// Write adds a process's last words, and flushes them.
func (s *Sink) Write(text []byte) (int, error) {
	defer s.Flush()
	return inlet{s, ordinary}.Write(text)
}

func endsWithin(l line, patience time.Duration) bool {
	select {
	case <-l.ended:
		return true
	case <-time.After(patience):
		return false
	}
}

// add reports whether the caller should wait for its line.
func (s *Sink) add(l line) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waitingBytes[l.kind] >= waitingBytesMax {
		s.drop(l)
		return false
	}
	s.waitingBytes[l.kind] += len(l.text)
	if s.waiting = append(s.waiting, l); len(s.waiting) == 1 {
		s.isStalled = false
		go s.writeFrom(l)
	}
	return !s.isStalled
}

func (s *Sink) drop(l line) {
	if s.dropped.Lines++; l.kind == audit {
		s.dropped.AuditLines++
	}
}

// writeFrom runs for as long as lines wait.
func (s *Sink) writeFrom(l line) {
	for hasMore := true; hasMore; {
		_, err := s.out.Write(l.text)
		if err == nil {
			s.tellDropped()
		}
		l, hasMore = s.endFirst(err == nil)
	}
}

func (s *Sink) endFirst(isWritten bool) (next line, hasMore bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	l := s.waiting[0]
	if !isWritten {
		s.drop(l)
	}
	close(l.ended)
	s.waitingBytes[l.kind] -= len(l.text)
	if s.waiting = s.waiting[1:]; len(s.waiting) == 0 {
		s.waiting = nil
		return line{}, false
	}
	return s.waiting[0], true
}

func (s *Sink) tellDropped() {
	told := s.Dropped()
	if told.Lines == 0 {
		return
	}
	r := slog.NewRecord(time.Now(), slog.LevelError, "lines of this log were dropped, since it could not be written; `drover audit` has the latest entries of the audit", 0)
	r.Add("lines", told.Lines, "audit_lines", told.AuditLines)
	if s.format(s.out).Handle(context.Background(), r) == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.dropped = Dropped{s.dropped.Lines - told.Lines, s.dropped.AuditLines - told.AuditLines}
	}
}

// An inlet takes one kind of line.
type inlet struct {
	sink *Sink
	kind kind
}

func (in inlet) Write(text []byte) (int, error) {
	s, l := in.sink, line{bytes.Clone(text), in.kind, make(chan struct{})}
	if mayWait := s.add(l); mayWait && !endsWithin(l, writePatience) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.isStalled = true
	}
	return len(text), nil
}

// A sorter gives each record to the handler for its kind.
type sorter [kinds]slog.Handler

func (s sorter) Enabled(ctx context.Context, level slog.Level) bool {
	return s[ordinary].Enabled(ctx, level)
}

func (s sorter) Handle(ctx context.Context, r slog.Record) error {
	if r.Message == AuditMessage {
		return s[audit].Handle(ctx, r)
	}
	return s[ordinary].Handle(ctx, r)
}

func (s sorter) WithAttrs(attrs []slog.Attr) slog.Handler {
	return sorter{s[ordinary].WithAttrs(attrs), s[audit].WithAttrs(attrs)}
}

func (s sorter) WithGroup(name string) slog.Handler {
	return sorter{s[ordinary].WithGroup(name), s[audit].WithGroup(name)}
}
