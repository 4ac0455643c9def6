package backup

import (
	"bytes"
	"context"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/queuehost"
	"github.com/drover-mq/drover/internal/raft/cold"
	"github.com/drover-mq/drover/internal/raft/member"
)

// savedQueue is a queue at one moment: its snapshot, and the chunks that have all which that refers to, in order.
type savedQueue struct {
	_        struct{} `cbor:",toarray"`
	Name     meta.Name
	Group    ident.Group
	History  history
	State    []byte
	Chunks   []chunk
	Messages int
	Bytes    int64
	// NowMillis and UnixMillis are as in queuehost.BackupSnapshot.
	NowMillis, UnixMillis int64
	// arrivals is its part of index.Arrivals.
	arrivals *arrivals
}

// history changes whenever a queue has lost entries. Until then an entry's index, or a cold address, always means the same bytes.
type history struct {
	_                struct{} `cbor:",toarray"`
	Era, RewoundTerm uint64
}

// tracked is a queue that is being backed up.
type tracked struct {
	*remote
	// saved is its latest capture, or nil if that found it empty.
	saved  *savedQueue
	outlet *outlet
	// chunks are those that are stored, and that its latest snapshot needs.
	chunks  []chunk
	history history
	spell   spell
	// heritage is nil unless they come from an earlier backup, and have yet to be probed.
	heritage *heritage
	// shownBytes is its part of Progress.Bytes.
	shownBytes int64

	// hasLeaked says that it may have passed a message on since its mark, or had one acknowledged, and isBusy that it did so, or took one, in any pass.
	mark              mark
	hasLeaked, isBusy bool
	// state and the next five are from its latest capture.
	state               []byte
	plans               plans
	parcels             []queue.Parcel
	hasLetters          bool
	departed, published uint64
	isCaptured, failed  bool
	// isStill says that a restore held it at its latest capture.
	isStill bool
	// isClosed is from that capture too. So is isUnused, which says that only the definitions had its settings.
	isClosed, isUnused bool
	// hasKeys says that it ordered messages by key then.
	hasKeys bool
}

// attempt is the try to store all that one snapshot refers to.
type attempt struct {
	snapshot
	queue   *tracked
	entries []uint64
	blocks  cold.Set
	// missed says that a read has failed, and differs that a probe has found other bytes.
	missed, differs atomic.Bool
}

// read is a piece that an attempt needs. Only a probe has a sum, which is the earlier backup's.
type read struct {
	*attempt
	piece cold.Piece
	sum   *uint64
}

// capture stores what some snapshots refer to, and marks those as done for which it gets everything.
// The others keep what it did get, so the next attempt is shorter.
func (t *taking) capture(ctx context.Context, node ident.Node, snapshots []snapshot) error {
	var attempts []*attempt
	for _, s := range snapshots {
		attempts = append(attempts, t.newAttempt(s))
	}
	if err := t.probe(ctx, node, attempts); err != nil {
		return err
	}
	var entries, blocks []read
	for _, a := range where(attempts, (*attempt).isWhole) {
		e, b := a.lacking()
		entries, blocks = append(entries, e...), append(blocks, b...)
	}
	// Entries come first, since they are freed within seconds.
	if err := t.fetch(ctx, node, append(entries, blocks...), t.store); err != nil {
		return err
	}
	for _, a := range where(attempts, (*attempt).isWhole) {
		t.finish(a)
	}
	return nil
}

func (a *attempt) isWhole() bool { return !a.missed.Load() }

// newAttempt drops the queue's chunks that are of no use to a snapshot.
func (t *taking) newAttempt(s snapshot) *attempt {
	q := t.byGroup[s.Group]
	a := &attempt{snapshot: s, queue: q}
	_, a.entries, a.blocks = s.state.Freeze().Encode()
	if q.heritage != nil && bytes.Equal(q.heritage.state, s.given.State) && s.spell == q.spell {
		t.adopt(a)
	}
	t.Progress.BytesTotal.Add(s.state.Stats().Bytes - q.Bytes)
	q.Bytes = s.state.Stats().Bytes
	t.setChunks(a, where(q.chunks, func(c chunk) bool { return q.history == a.history() && a.needs(c) }))
	return a
}

func (a *attempt) history() history {
	return history{Era: member.Era(a.given.Term), RewoundTerm: a.state.Store().RewoundTerm()}
}

// needs passes over an inherited chunk of which a part has been freed. That could not be probed, and its messages are consumed.
func (a *attempt) needs(c chunk) bool {
	if c.Entry != 0 {
		_, found := slices.BinarySearch(a.entries, c.Entry)
		return found
	}
	i := a.runOf(c)
	return i < len(a.blocks) && a.blocks[i].From < c.To && (a.queue.heritage == nil || a.blocks[i].Covers(c.piece().Extent))
}

// runOf returns the first run of blocks that ends after the start of a chunk, or -1 for an entry.
func (a *attempt) runOf(c chunk) int {
	if c.Entry != 0 {
		return -1
	}
	return sort.Search(len(a.blocks), func(i int) bool { return a.blocks[i].To > c.From })
}

func (t *taking) setChunks(a *attempt, chunks []chunk) {
	slices.SortFunc(chunks, compareChunks)
	var bytes int64
	for _, c := range chunks {
		bytes += int64(c.To - c.From)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	a.queue.chunks, a.queue.history = chunks, a.history()
	t.show(a.queue, bytes)
}

func (t *taking) show(q *tracked, storedBytes int64) {
	storedBytes = min(storedBytes, q.Bytes)
	t.Progress.Bytes.Add(storedBytes - q.shownBytes)
	q.shownBytes = storedBytes
}

func (a *attempt) lacking() (entries, blocks []read) {
	for _, index := range a.entries {
		if _, found := slices.BinarySearchFunc(a.queue.chunks, chunk{Entry: index}, compareChunks); !found {
			entries = append(entries, read{attempt: a, piece: cold.Piece{Entry: index}})
		}
	}
	var stored []cold.Extent
	for _, c := range where(a.queue.chunks, func(c chunk) bool { return c.Entry == 0 }) {
		stored = append(stored, c.piece().Extent)
	}
	for _, run := range a.blocks.Minus(cold.SetOf(stored...)) {
		for at := run.From; at < run.To; at += queuehost.BackupReadBytes {
			blocks = append(blocks, read{attempt: a, piece: cold.Piece{Extent: cold.Extent{From: at, To: min(at+queuehost.BackupReadBytes, run.To)}}})
		}
	}
	return entries, blocks
}

// fetch passes take the bytes of each read that succeeds, from several goroutines.
func (t *taking) fetch(ctx context.Context, node ident.Node, reads []read, take func(context.Context, read, []byte) error) error {
	var isSilent atomic.Bool
	// Some of the workers are storing packs at any time.
	return each(ctx, 2*t.Parallel-1, inRequests(reads), func(ctx context.Context, reads []read) error {
		// After one miss the snapshot is stale, and the next says better what is left to do.
		for reads = where(reads, read.isWhole); len(reads) > 0; {
			var answers [][]byte
			var err error
			if !isSilent.Load() {
				if answers, err = t.ask(ctx, node, reads); err != nil {
					return err
				}
			}
			if len(answers) == 0 || len(answers) > len(reads) {
				isSilent.Store(true)
				answers = make([][]byte, len(reads))
			}
			for i, data := range answers {
				if r := reads[i]; len(data) == 0 || r.sum == nil && r.piece.Entry == 0 && uint64(len(data)) != r.piece.Len() {
					r.missed.Store(true)
				} else if err := take(ctx, r, data); err != nil {
					return err
				}
			}
			reads = reads[len(answers):]
		}
		return t.checkpointIfDue(ctx)
	})
}

func inRequests(reads []read) (requests [][]read) {
	for len(reads) > 0 {
		n := 0
		for bytes := uint64(0); n < min(len(reads), queuehost.BackupItemsMax) && bytes < queuehost.BackupReadBytes; n++ {
			bytes += reads[n].piece.Len()
		}
		requests, reads = append(requests, reads[:n]), reads[n:]
	}
	return requests
}

func (t *taking) ask(ctx context.Context, node ident.Node, reads []read) ([][]byte, error) {
	q := Question{node, queuehost.BackupQuestion{Sums: reads[0].sum != nil, IsUrgent: reads[0].isUrgent}}
	for _, r := range reads {
		q.Reads = append(q.Reads, queuehost.BackupRead{Group: r.Group, Term: r.given.Term, Piece: r.piece})
	}
	t.reading <- struct{}{}
	defer func() { <-t.reading }()
	answer, err := t.Cluster.Ask(ctx, q)
	return answer.Data, err
}

func (t *taking) store(ctx context.Context, r read, data []byte) error {
	c, err := t.packer.add(ctx, r.piece, data)
	t.mu.Lock()
	defer t.mu.Unlock()
	r.queue.chunks = append(r.queue.chunks, c)
	t.show(r.queue, r.queue.shownBytes+int64(len(data)))
	return err
}

func (t *taking) finish(a *attempt) {
	q := a.queue
	if q.done, q.saved = true, nil; !q.isCaptured {
		t.Progress.Queues.Add(1)
	}
	q.outlet, q.isStill = outletOf(q.Name.VHost, a.state.LetterSettings()), a.state.IsStill()
	settings, _, isConfigured := a.state.Settings()
	q.hasKeys = settings.Work.Rules().OrdersByKey()
	q.isClosed, q.isUnused = a.state.State() == queue.Closed, !isConfigured
	parcels := a.state.Inbox().LatestParcels()
	q.state, q.plans, q.hasLetters = a.given.State, plansOf(a.state), a.state.Stats().Dead > 0
	q.isBusy = q.isBusy || q.isCaptured && (a.state.Departed() != q.departed || a.state.Stats().Published != q.published || !slices.Equal(parcels, q.parcels))
	q.isCaptured, q.departed, q.published, q.parcels = true, a.state.Departed(), a.state.Stats().Published, parcels
	q.hasLeaked = q.differsFrom(q.mark)
	if messages := countOf(a.state); messages > 0 {
		q.saved = &savedQueue{
			Name: q.Name, Group: q.Group, History: q.history, State: a.given.State, Chunks: slices.SortedFunc(slices.Values(q.chunks), compareChunks),
			Messages: messages, Bytes: q.Bytes, NowMillis: max(a.given.NowMillis, a.state.NowMillis()), UnixMillis: a.given.UnixMillis,
		}
	}
}

func countOf(q *queue.Queue) int { return q.Count(queue.Queued) + q.Count(queue.Leaving) }
