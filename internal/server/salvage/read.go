package salvage

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/disk"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/raft/cold"
	"github.com/drover-mq/drover/internal/raft/multiraft"
	"github.com/drover-mq/drover/internal/raft/wal"
)

// Filter chooses queues. An empty field matches any.
type Filter struct{ VHost, Queue string }

func (f Filter) matches(l multiraft.Label) bool {
	return (f.VHost == "" || f.VHost == l.VHost) && (f.Queue == "" || f.Queue == l.Name)
}

// Tally counts what Read found of one copy.
type Tally struct {
	VHost    string `json:"vhost"`
	Queue    string `json:"queue"`
	Group    uint64 `json:"group"`
	Salvaged int    `json:"salvaged"`
	// Unreadable counts the messages that the copy is known to have held, and whose bodies are damaged.
	Unreadable int `json:"unreadable"`
	// LostEntries counts the entries of its log that are damaged. Each may have held many messages.
	LostEntries int `json:"lost_entries"`
	// Uncounted says that the copy's checkpoint cannot be read. Nobody then knows how many messages it held, and those two counts may be too low.
	Uncounted bool `json:"uncounted,omitempty"`
	// Term and LastEntry say where its log ends. Of a queue's copies, only the one that ends latest is sure to have all that was confirmed.
	// Term is zero if that entry is damaged.
	Term      uint64 `json:"term"`
	LastEntry uint64 `json:"last_entry"`
}

// ErrNoColdFiles comes with the tallies of a directory whose log could be read without them.
var ErrNoColdFiles = errors.New("the folder of cold files")

// Read passes emit every message that can be read in a data directory or a set-aside one. It
// changes nothing, and stops if emit fails or the files are of a newer release. fileBlocks is as in cold.Options.
func Read(d disk.FS, fileBlocks int, filter Filter, emit func(*Message) error) (tallies []Tally, err error) {
	archive, unlisted := cold.OpenArchive(d, fileBlocks)
	var copies []wal.Remains
	log, err := wal.OpenReadOnly(d)
	logGone := errors.Is(err, fs.ErrNotExist) || errors.Is(err, wal.ErrCorrupt)
	if err == nil {
		defer log.Close()
		if _, err := version.Supported.ReadPin(log.Get(version.PinKey)); err != nil {
			return nil, err
		}
		copies = remainsOf(log)
	} else if !logGone || len(archive.Names()) == 0 {
		return nil, errors.Join(err, unlisted)
	}
	for _, n := range archive.Names() {
		known := slices.ContainsFunc(copies, func(r wal.Remains) bool { return r.Group == n.Group && r.Replica == n.Replica })
		if erased := log != nil && n.Replica <= log.Erased(n.Group); !known && !erased {
			copies = append(copies, wal.Remains{Group: n.Group, Replica: n.Replica})
		}
	}
	for _, remains := range copies {
		if remains.Group == ident.MetaGroup {
			continue
		}
		r := &reader{remains: remains, archive: archive, emit: emit}
		if err := r.restore(); err != nil {
			return tallies, fmt.Errorf("group %d: %w", remains.Group, err)
		}
		if filter.matches(r.snapshot.Label) {
			r.run()
		} else if r.snapshot.Label.Name != "" { // One without a name may be the queue that is sought.
			continue
		}
		tallies = append(tallies, r.tally)
		if r.err != nil {
			return tallies, r.err
		}
	}
	if unlisted != nil {
		return tallies, fmt.Errorf("%w: %v", ErrNoColdFiles, unlisted)
	}
	return tallies, nil
}

// remainsOf returns what a log has of each copy. A seat that has bodies in the log has a stream too, which does without its shelf.
func remainsOf(log *wal.Log) []wal.Remains {
	copies := log.Remains()
	for _, s := range log.Streams() {
		if !s.Group().IsShelf() {
			continue
		}
		seats, _ := multiraft.StoredSeats(s)
		for _, seat := range seats {
			if c := seat.Checkpoint; !seat.HasStream {
				copies = append(copies, wal.Remains{Group: seat.Group, Replica: seat.Replica, Checkpoint: c, Commit: c.Index, Last: c.Index})
			}
		}
	}
	slices.SortStableFunc(copies, func(a, b wal.Remains) int { return cmp.Compare(a.Group, b.Group) })
	return copies
}

// reader salvages one copy. It replays the log onto the checkpoint for as long as the entries
// are committed and sound, and takes what the queue then holds. Whatever lies beyond that, in
// the log or in cold files, cannot be applied, so it takes every message that it finds there.
type reader struct {
	remains wal.Remains
	archive *cold.Archive
	emit    func(*Message) error

	snapshot multiraft.Snapshot
	queue    *queue.Queue // nil if the checkpoint is lost
	applied  uint64
	last     raftpb.Entry // the one last read

	tally Tally
	err   error
}

// restore reads the checkpoint. It fails only if that is of a newer release, and does without one that is damaged.
func (r *reader) restore() (err error) {
	if r.snapshot, err = multiraft.ReadSnapshot(r.remains.Checkpoint); err != nil {
		r.snapshot = multiraft.Snapshot{}
	} else if r.queue, err = queue.Restore(r.snapshot.State); err != nil {
		r.queue = nil
	}
	if errors.Is(err, wal.ErrNewerFormat) || errors.Is(err, version.ErrUnsupported) {
		return err
	}
	r.applied = r.remains.Checkpoint.Index
	r.tally = Tally{VHost: r.snapshot.Label.VHost, Queue: r.snapshot.Label.Name, Group: uint64(r.remains.Group), Uncounted: r.queue == nil}
	r.tally.Term, r.tally.LastEntry = r.remains.Checkpoint.Term, r.applied
	if r.remains.Last > r.applied {
		last, _ := r.remains.Entry(r.remains.Last)
		r.tally.Term, r.tally.LastEntry = last.Term, r.remains.Last
	}
	return nil
}

func (r *reader) run() {
	name, manifest := cold.Name{Group: r.remains.Group, Replica: r.remains.Replica}, &r.snapshot.Manifest
	read := r.archive.Reader(name, func() []*cold.Spill { return manifest.Pending }, r.entryData)
	readHead := func(address uint64) []byte {
		if head := queue.ReadHead(address, read); head != nil {
			return head
		}
		return queue.IntactHead(name.Group, address, func(blocks cold.Extent) []byte { return r.archive.ReadUnchecked(name, blocks) })
	}
	unaccounted := r.archive.Files(name)
	if r.queue != nil {
		r.replay()
		r.takeQueue(read, readHead)
		unaccounted = r.beyondTheQueue(unaccounted)
	}
	for _, blocks := range unaccounted {
		for m := range queue.PagedMessages(blocks, readHead) {
			r.take(Unknown, read(m.Piece()))
		}
	}
	r.takeRestOfLog()
	if manifest.Replaced != nil {
		r.takeReplaced(manifest.Replaced, read, readHead)
	}
}

// takeReplaced passes over what cannot be read, since the queue is not known to need any of it.
func (r *reader) takeReplaced(old *cold.Replaced, read func(cold.Piece) []byte, readHead func(uint64) []byte) {
	taken := map[cold.Piece]bool{}
	takePaged := func(m queue.Message) {
		if p := m.Piece(); p.Entry == 0 && !taken[p] {
			if payload := read(p); payload != nil {
				taken[p] = true
				r.take(Replaced, payload)
			}
		}
	}
	if q, err := queue.Restore(old.State); err == nil {
		for m := range q.Messages(read, readHead) {
			takePaged(m)
		}
	}
	for _, blocks := range old.Blocks {
		for m := range queue.PagedMessages(blocks, readHead) {
			takePaged(m)
		}
	}
	for _, index := range old.Entries {
		for payload := range queue.Published(r.entryData(index)) {
			r.take(Replaced, payload)
		}
	}
}

// entryData returns nil if the entry cannot be read, or is a change of members. One of a newer release ends the salvage.
func (r *reader) entryData(index uint64) []byte {
	if r.last.Index != index {
		r.last, _ = r.remains.Entry(index)
	}
	if r.last.Type != raftpb.EntryNormal {
		return nil
	}
	if err := queue.CheckEntry(r.last.Data); errors.Is(err, version.ErrUnsupported) {
		r.err = cmp.Or(r.err, fmt.Errorf("entry %d of group %d: %w", index, r.remains.Group, err))
	}
	return r.last.Data
}

func (r *reader) replay() {
	manifest := &r.snapshot.Manifest
	r.queue.Spilled = func(s *cold.Spill) { manifest.Pending = append(manifest.Pending, s) }
	for r.applied < r.remains.Commit {
		data := r.entryData(r.applied + 1)
		if r.last.Index == 0 {
			return
		}
		r.applied++
		if len(data) == 0 {
			continue
		}
		if err := r.queue.Apply(r.applied, data); err != nil { // Every copy stopped at the same point of a malformed one.
			r.tally.LostEntries++
		}
	}
}

func (r *reader) takeQueue(read func(cold.Piece) []byte, readHead func(uint64) []byte) {
	stats := r.queue.Stats()
	alive, held, seen := int(stats.Ready+stats.Unacked), int(stats.Ready+stats.Unacked+stats.Dead), 0
	for m, payload := range r.queue.Messages(read, readHead) {
		state := Queued
		if seen >= alive {
			state = Dead
		}
		taken := Message{State: state}
		switch left := r.queue.TTLSecondsLeft(&m); {
		case state != Queued:
		case r.queue.Outlives(&m):
			taken.OutlivesTTL, taken.TTLSecondsLeft = true, left
		default:
			taken.HasNoTTL, taken.OwnTTLSeconds = left == 0, max(left, 1)-1
		}
		r.takeAs(taken, payload)
		seen++
	}
	r.tally.Unreadable += max(0, held-seen)
}

// beyondTheQueue returns the blocks that entries after a gap in the log have spilled.
func (r *reader) beyondTheQueue(files cold.Set) cold.Set {
	if r.applied >= r.remains.Commit {
		return nil
	}
	for id := range r.queue.Store().Lines {
		files = files.Minus(cold.SetOf(r.queue.Store().Spent(id)))
	}
	return files
}

func (r *reader) takeRestOfLog() {
	found := 0
	for index := range r.remains.Indexes() {
		if index <= r.applied {
			continue
		}
		for payload := range queue.Published(r.entryData(index)) {
			r.take(Unknown, payload)
		}
		if r.last.Index != 0 && index <= r.remains.Last {
			found++
		}
	}
	if r.queue != nil {
		r.tally.LostEntries += int(max(r.remains.Last, r.applied)-r.applied) - found
	}
}

func (r *reader) take(state State, payload []byte) { r.takeAs(Message{State: state}, payload) }

func (r *reader) takeAs(m Message, payload []byte) {
	m.VHost, m.Queue, m.Group = r.tally.VHost, r.tally.Queue, r.tally.Group
	switch {
	case r.err != nil:
	case !m.fill(payload):
		r.tally.Unreadable++
	default:
		r.tally.Salvaged++
		r.err = r.emitToItsQueues(m, payload)
	}
}

// emitToItsQueues gives a transaction's result to each queue that it was on its way to. It was never meant for this one.
func (r *reader) emitToItsQueues(m Message, payload amqp.Message) error {
	address, _ := payload.CutEnvelope()
	if address == nil {
		return r.emit(&m)
	}
	a := queue.ReadAddress(address)
	if a.IsShort() { // Its address book was lost with the checkpoint, so the operator must name a queue.
		m.Queue = ""
		return r.emit(&m)
	}
	for _, to := range a.To {
		m.Queue = to.Name
		if err := r.emit(new(m)); err != nil {
			return err
		}
	}
	return nil
}
