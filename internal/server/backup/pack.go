package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/drover-mq/drover/internal/raft/cold"
)

const (
	// packBytes is when a pack takes no more chunks.
	packBytes = 16 << 20
	// packsMax bounds the packs in memory: one that is being filled, and those that are being stored.
	packsMax = 6
	// chunkBytesMax is far above the largest log entry.
	chunkBytesMax = 512 << 20
)

// A chunk is one of a queue's log entries, or some of its cold blocks, and where a pack has those bytes.
type chunk struct {
	_               struct{} `cbor:",toarray"`
	Entry, From, To uint64
	Pack            string
	Offset          int64
	Sum             uint64
}

func (c chunk) piece() cold.Piece {
	return cold.Piece{Entry: c.Entry, Extent: cold.Extent{From: c.From, To: c.To}}
}

func compareChunks(a, b chunk) int {
	return cmp.Or(cmp.Compare(a.Entry, b.Entry), cmp.Compare(a.From, b.From))
}

func checksum(data []byte) uint64 { return xxhash.Sum64(data) }

func (r *Repository) overhead() int64 {
	if r.cipher == nil {
		return 0
	}
	return int64(r.cipher.Overhead())
}

func (r *Repository) seal(data []byte) []byte {
	if r.cipher == nil {
		return data
	}
	return r.cipher.Seal(nil, nil, data, nil)
}

// readChunk fails with ErrDamaged if the store answers, and has other bytes than were written.
func (r *Repository) readChunk(ctx context.Context, c chunk) ([]byte, error) {
	if !ownName.MatchString(c.Pack) || c.To-c.From > chunkBytesMax && c.Offset > 0 || c.To < c.From || c.Offset < 0 {
		return nil, fmt.Errorf("%w: its index is malformed", ErrDamaged)
	}
	data, err := r.store.Get(ctx, dataName(c.Pack), c.Offset, int64(c.To-c.From)+r.overhead())
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%w: %s is missing", ErrDamaged, dataName(c.Pack))
	case isLost(err):
		return nil, fmt.Errorf("%w: %s cannot be read at byte %d: %v", ErrDamaged, dataName(c.Pack), c.Offset, err)
	case err != nil:
		return nil, err
	case r.cipher != nil:
		data, err = r.cipher.Open(data[:0], nil, data, nil)
	}
	if err != nil || uint64(len(data)) != c.To-c.From || checksum(data) != c.Sum {
		return nil, fmt.Errorf("%w: %s fails its checksum at byte %d", ErrDamaged, dataName(c.Pack), c.Offset)
	}
	return data, nil
}

// packer gathers the chunks of all queues into large objects. Whoever fills a pack stores it.
type packer struct {
	repository *Repository
	id         string
	free       chan []byte

	filling sync.Mutex // guards the next two, and is held while waiting for a free buffer
	open    []byte
	number  int

	mu sync.Mutex
	// stored has the size of each pack that is safe to refer to, those of earlier backups included.
	stored   map[string]int64
	newBytes int64
}

func newPacker(r *Repository, id string) *packer {
	p := &packer{repository: r, id: id, free: make(chan []byte, packsMax), stored: map[string]int64{}}
	for range packsMax - 1 {
		p.free <- nil
	}
	return p
}

func (p *packer) openName() string { return fmt.Sprintf("%s.%06d", p.id, p.number) }

func (p *packer) add(ctx context.Context, piece cold.Piece, data []byte) (chunk, error) {
	c, sealed := chunk{Entry: piece.Entry, From: piece.From, To: piece.From + uint64(len(data)), Sum: checksum(data)}, p.repository.seal(data)
	p.filling.Lock()
	if p.open == nil && p.number > 0 { // A small backup needs no whole pack.
		p.open = make([]byte, 0, packBytes+packBytes/16)
	}
	c.Pack, c.Offset = p.openName(), int64(len(p.open))
	p.open = append(p.open, sealed...)
	return c, p.unlockAndStore(ctx, packBytes)
}

func (p *packer) flush(ctx context.Context) error {
	p.filling.Lock()
	return p.unlockAndStore(ctx, 1)
}

// unlockAndStore stores the open pack if it has at least so many bytes.
func (p *packer) unlockAndStore(ctx context.Context, bytesMin int) error {
	if len(p.open) < bytesMin {
		p.filling.Unlock()
		return nil
	}
	name, full := p.openName(), p.open
	p.open, p.number = <-p.free, p.number+1
	p.filling.Unlock()
	defer func() { p.free <- full[:0] }()
	if err := p.repository.store.Put(ctx, dataName(name), full); err != nil {
		return fmt.Errorf("cannot store the backup: %w", err)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.stored[name], p.newBytes = int64(len(full)), p.newBytes+int64(len(full))
	return nil
}

func (p *packer) soFar() (stored map[string]int64, newBytes int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return maps.Clone(p.stored), p.newBytes
}
