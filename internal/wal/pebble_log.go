//go:build pebble

// With -tags pebble, the same API is served from a Pebble database. It exists
// to be measured against the shared log (journal/log-or-pebble.md), and runs
// only on a real disk.
//
//	'e' group generation index   term type data
//	'c' group                    replica index term live state
//	's' group                    term vote commit
//	't' group                    replica
//	'v' key                      data
//	'p'                          position
//
// Generation 0 is the Raft log. Each staging gets a generation of its own, so
// that Install need not write a body twice.

package wal

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/drover-mq/drover/internal/disk"
	"github.com/drover-mq/drover/internal/ident"
	"github.com/drover-mq/drover/internal/loop"
)

var (
	// ErrCorrupt reports that something which was once durable is damaged or missing.
	ErrCorrupt = errors.New("the log is corrupt")
	// ErrNewerFormat reports files that this build must leave alone.
	ErrNewerFormat = errors.New("the log was written by a newer version of drover")
	// ErrGone reports a read of something that the stream does not retain.
	ErrGone = errors.New("no longer in the log")

	errClosed = errors.New("the log is closed")
)

const (
	directory   = "pebble"
	asidePrefix = "set-aside-"

	memTableBytes = 64 << 20
	// askAfterBytes is short of a memtable, so that most consumed bodies are
	// deleted before a flush could write them again.
	askAfterBytes = memTableBytes / 4
)

func pebbleOptions() *pebble.Options {
	o := &pebble.Options{
		FormatMajorVersion:          pebble.FormatNewest,
		Logger:                      quietLogger{pebble.DefaultLogger},
		MemTableSize:                memTableBytes,
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       4,
		L0StopWritesThreshold:       1000,
		LBaseMaxBytes:               256 << 20,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 3 },
	}
	o.TargetFileSizes[0] = 16 << 20
	for i := range o.Levels {
		o.Levels[i].BlockSize = 32 << 10
	}
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	o.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled: true, MinimumSize: 512, MaxBlobReferenceDepth: 10,
			RewriteMinimumAge: 5 * time.Minute, TargetGarbageRatio: 0.5,
		}
	}
	return o
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// Options tune a Log. Zero means the default.
type Options struct {
	SegmentBytes int // unused
	CacheBytes   int
	OnFailure    func(error)
}

// Stats describe a Log and its disk.
type Stats struct {
	DiskBytes, LiveBytes, PendingBytes, FreeBytes, TotalBytes int64
	Syncs, WrittenBytes                                       uint64
	LastSync                                                  time.Duration
}

// Log is a node's store.
type Log struct {
	fs      disk.FS
	dir     string
	loop    loop.Loop
	options Options
	stats   Stats
	stopped error
	ticker  *loop.Timer

	swap sync.RWMutex // held by readers of db, against a scrub
	db   *pebble.DB

	streams    map[ident.Group]*Stream
	tombstones map[ident.Group]ident.Replica
	values     map[string][]byte
	generation uint32

	writer
	cache cache

	onReclaim func(*Stream)
	growing   []growth // oldest first
}

// growth says when a stream's Raft log began to grow, as a place in the cache.
type growth struct {
	stream *Stream
	since  uint64
}

func open(fs disk.FS, lp loop.Loop, o Options) (*Log, error) {
	o.CacheBytes = cmp.Or(o.CacheBytes, 32<<20)
	l := &Log{
		fs: fs, dir: filepath.Join(disk.Path(fs), directory), loop: lp, options: o,
		streams: map[ident.Group]*Stream{}, tombstones: map[ident.Group]ident.Replica{}, values: map[string][]byte{},
	}
	l.cache.end = 1 // Place 0 is never cached.
	l.flushFunc, l.notifyFunc, l.writeFunc, l.writtenFunc = l.flush, l.notify, l.write, l.written
	options := pebbleOptions()
	if options.ReadOnly = lp == nil; options.ReadOnly {
		l.stopped = errClosed
	} else if _, err := os.Stat(l.dir); err != nil {
		_ = os.Rename(l.dir+".old", l.dir) // Succeeds only if a scrub was cut short.
	}
	var err error
	if l.db, err = pebble.Open(l.dir, options); err != nil {
		return nil, classify(err)
	}
	if err := l.recover(); err != nil {
		return nil, errors.Join(classify(err), l.db.Close())
	}
	return l, nil
}

func classify(err error) error {
	if pebble.IsCorruptionError(err) || errors.Is(err, pebble.ErrNotFound) {
		return fmt.Errorf("%w: %v", ErrCorrupt, err)
	}
	return err
}

// Open recovers the store in fs, or creates one. It blocks.
func Open(fs disk.FS, lp loop.Loop, o Options) (*Log, error) {
	l, err := open(fs, lp, o)
	if err == nil {
		l.stats.FreeBytes, l.stats.TotalBytes, _ = fs.Space()
		l.ticker = lp.After(time.Second, l.tick)
	}
	return l, err
}

// OpenReadOnly recovers the store in fs without changing it.
func OpenReadOnly(fs disk.FS) (*Log, error) { return open(fs, nil, Options{}) }

// Close writes what is pending. The loop must have stopped.
func (l *Log) Close() error {
	if l.stopped == nil {
		l.stopped = errClosed
		l.ticker.Stop()
		if l.flightErr == nil {
			l.closeBatch()
			l.write()
		}
	}
	return errors.Join(l.flightErr, l.db.Close())
}

func (l *Log) tick() {
	l.cache.age()
	l.cache.trim(l.options.CacheBytes)
	var free, total, used int64
	l.loop.Go(func() {
		l.swap.RLock()
		defer l.swap.RUnlock()
		free, total, _ = l.fs.Space()
		used = int64(l.db.Metrics().DiskSpaceUsage())
	}, func() {
		l.stats.FreeBytes, l.stats.TotalBytes, l.stats.DiskBytes = free, total, used
		l.ticker = l.loop.After(time.Second, l.tick)
	})
}

// Stats returns the current figures.
func (l *Log) Stats() Stats { return l.stats }

// Put sets a small durable value.
func (l *Log) Put(key string, data []byte) {
	l.values[key] = slices.Clone(data)
	l.add(op{kind: opSet, name: "v" + key, value: l.values[key]})
}

// Get returns what Put last set, or nil.
func (l *Log) Get(key string) []byte { return l.values[key] }

// Streams returns the streams that have a checkpoint, in group order.
func (l *Log) Streams() []*Stream {
	var found []*Stream
	for _, s := range l.streams {
		if s.hasCheckpoint() {
			found = append(found, s)
		}
	}
	slices.SortFunc(found, func(a, b *Stream) int { return cmp.Compare(a.group, b.group) })
	return found
}

// Create returns an empty stream.
func (l *Log) Create(g ident.Group, r ident.Replica) *Stream {
	if l.streams[g] != nil || r <= l.Erased(g) {
		panic(fmt.Sprintf("wal: group %d: replica %d cannot be created", g, r))
	}
	s := &Stream{log: l, group: g, replica: r}
	s.restart(0, 0)
	l.streams[g] = s
	return s
}

// Erased returns the highest replica of g ever erased here, or 0.
func (l *Log) Erased(g ident.Group) ident.Replica { return l.tombstones[g] }

// OnReclaim sets what the log calls to ask for a Checkpoint.
func (l *Log) OnReclaim(f func(*Stream)) { l.onReclaim = f }

func (l *Log) askForCheckpoints() {
	for len(l.growing) > 0 && l.cache.end-l.growing[0].since > askAfterBytes {
		s := l.growing[0].stream
		l.growing, s.growing = l.growing[1:], false
		recent := l.cache.end-s.checkpoint.place < askAfterBytes/2
		if !s.gone && !recent && s.logBytes > 4*s.CheckpointBytes() && l.onReclaim != nil {
			l.onReclaim(s)
		}
	}
}

// SetAside moves a store that is not open out of the way.
func SetAside(d disk.FS, name string) error {
	if err := d.Rename(directory, asidePrefix+name); err != nil {
		return err
	}
	return d.SyncDir(".")
}

// ListAside returns the names under which stores are set aside.
func ListAside(d disk.FS) (names []string) {
	all, _ := d.List(".")
	for _, entry := range all {
		if name, ok := strings.CutPrefix(entry, asidePrefix); ok {
			names = append(names, name)
		}
	}
	return names
}

// DropAside deletes a store that was set aside. It blocks.
func DropAside(d disk.FS, name string) error {
	return os.RemoveAll(filepath.Join(disk.Path(d), asidePrefix+name))
}
