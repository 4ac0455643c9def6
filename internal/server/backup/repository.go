package backup

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
)

// format is that of summaries, indexes and packs. A queue's snapshot and pages have formats of their own.
//
// It must rise with whatever an older command would pass over. Format 1 came to have retained messages, which v0.6.0 does not restore.
const format = 2

// Store is a directory or a bucket. Package store describes the methods.
type Store interface {
	Put(ctx context.Context, name string, data []byte) error
	Get(ctx context.Context, name string, offset, bytes int64) ([]byte, error)
	List(ctx context.Context, folder string) (map[string]int64, error)
	Delete(ctx context.Context, name string) error
}

// Repository is the backups in a store.
type Repository struct {
	store Store
	// cipher is nil, and keyID empty, without a key.
	cipher cipher.AEAD
	keyID  string
}

// Open takes the secret from which the key is derived, or none.
func Open(s Store, secret []byte) (*Repository, error) {
	r := &Repository{store: s}
	if len(secret) == 0 {
		return r, nil
	}
	derived, err := hkdf.Key(sha256.New, secret, nil, "drover backup", 40)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(derived[:32])
	if err != nil {
		return nil, err
	}
	r.keyID = hex.EncodeToString(derived[32:])
	r.cipher, err = cipher.NewGCMWithRandomNonce(block)
	return r, err
}

// State says whether a backup can be relied on.
type State string

// The states.
const (
	Complete   State = "complete"
	Partial    State = "partial"    // it ended, and has Gaps
	Unfinished State = "unfinished" // it is still running, or was interrupted
	Damaged    State = "damaged"    // never stored; Damage says how
)

// Summary describes a backup. It is not encrypted, and so has no name of a queue.
type Summary struct {
	Format  int       `json:"format"`
	ID      string    `json:"id"`
	State   State     `json:"state"`
	Damage  string    `json:"damage,omitempty"`
	Cluster string    `json:"cluster"`
	VHost   string    `json:"vhost,omitempty"` // the only one, if set
	KeyID   string    `json:"key_id,omitempty"`
	Began   time.Time `json:"began"`
	Ended   time.Time `json:"ended,omitzero"`
	// Bytes are those of the messages, and NewBytes what this backup added to the store.
	Queues   int   `json:"queues"`
	Messages int   `json:"messages"`
	Bytes    int64 `json:"bytes"`
	NewBytes int64 `json:"new_bytes"`
	// Objects has the size of each pack that it needs, and of its index.
	Objects  map[string]int64 `json:"objects,omitempty"`
	IndexSum uint64           `json:"index_sum,string,omitempty"`
	// SealedSum is the checksum of the index as it is stored, for a prune that has no key. It came with format 2.
	SealedSum uint64 `json:"sealed_sum,string,omitempty"`
	// Serial is above that of every backup which was in the store when this one began. Follows names the latest of those, and all that had none.
	Serial  uint64   `json:"serial,omitempty"`
	Follows []string `json:"follows,omitempty"`
	// Checkpoint numbers the summaries of a backup that is unfinished, and Saved is when this one was stored.
	Checkpoint int       `json:"checkpoint,omitempty"`
	Saved      time.Time `json:"saved,omitzero"`

	// The rest is not stored in a summary. FailedVerify says that a verification has found damage in it, or in a pack that it needs.
	FailedVerify bool `json:"failed_verify,omitempty"`
	// PassedOver, which Find sets, is a newer backup that is unfinished.
	PassedOver string `json:"-"`
	hasLease   bool
}

// Gap is a queue, or a vhost if it names none, of which some messages are missing.
type Gap struct {
	VHost  string `json:"vhost"`
	Queue  string `json:"queue,omitempty"`
	Reason string `json:"reason"`
}

// summaryFile has a checksum, since a summary decides which packs may be deleted.
type summaryFile struct {
	Backup json.RawMessage `json:"backup"`
	SHA256 string          `json:"sha256"`
}

func digest(data []byte) string { return fmt.Sprintf("%x", sha256.Sum256(data)) }

func (r *Repository) putSummary(ctx context.Context, s *Summary) error {
	text, err := json.Marshal(s)
	if err != nil {
		return err
	}
	if text, err = json.Marshal(summaryFile{text, digest(text)}); err != nil {
		return err
	}
	return r.store.Put(ctx, summaryPath(s.objectName(".json")), append(text, '\n'))
}

// Find returns the backup with an ID or, without one, what choose picks from those that have ended.
func (r *Repository) Find(ctx context.Context, workers int, id string, choose func([]*Summary) (*Summary, error)) (*Summary, error) {
	all, err := r.List(ctx, workers)
	if err != nil {
		return nil, err
	}
	if id != "" {
		return Newest(where(all, func(s *Summary) bool { return s.ID == id }))
	}
	chosen, err := choose(where(all, func(s *Summary) bool { return !s.isRunning() }))
	if err != nil {
		return nil, err
	}
	for _, s := range all[slices.Index(all, chosen):] {
		if s.isRunning() && s.series() == chosen.series() {
			chosen.PassedOver = s.ID
		}
	}
	return chosen, nil
}

// isRunning is also true of one that was interrupted.
func (s *Summary) isRunning() bool { return s.Format != 0 && s.Ended.IsZero() }

// Newest picks the last, even if it is damaged. To fall back to an older one would lose messages without a word.
func Newest(all []*Summary) (*Summary, error) {
	if len(all) == 0 {
		return nil, errors.New("there is no such backup there. See `drover backup list`")
	}
	return all[len(all)-1], nil
}

// NewestOf is Newest among the backups that cover a vhost, if one is given. It refuses to choose between clusters,
// since after a disaster the newest backup may well be of the new, empty one.
func NewestOf(vhost string) func([]*Summary) (*Summary, error) {
	return func(all []*Summary) (*Summary, error) {
		all = where(all, func(s *Summary) bool { return vhost == "" || s.VHost == "" || s.VHost == vhost })
		known := where(all, func(s *Summary) bool { return s.Format != 0 })
		if slices.ContainsFunc(known, func(s *Summary) bool {
			return s.Cluster != known[0].Cluster || vhost == "" && s.VHost != known[0].VHost
		}) {
			return nil, fmt.Errorf("%w: the backups there are of different clusters or vhosts. See `drover backup list`, and choose one with --id", ErrRefused)
		}
		return Newest(all)
	}
}

// index is all that a backup knows, apart from the bytes in its packs.
type index struct {
	Definitions json.RawMessage
	// Queues leaves out the empty ones.
	Queues []*savedQueue
	Gaps   []Gap
	// Spells has, for each queue, the spell under which its chunks were last known to be right.
	Spells map[ident.Group]spell
	// Arrivals has the queues that held messages for others. A partial backup has none, since it may lack those others.
	Arrivals map[ident.Group]*arrivals
	// These are as in Catalog.
	AwaitsRoutes, MayLackRoutes bool
	Retained                    retainedMessages `cbor:",omitempty"`
}

func (r *Repository) readIndex(ctx context.Context, s *Summary) (*index, error) {
	switch {
	case s.Format == 0:
		return nil, fmt.Errorf("backup %s is %w: %s", s.ID, ErrDamaged, s.Damage)
	case s.KeyID == r.keyID:
	case s.KeyID == "": // Anybody who can write to the store could have made it.
		return nil, fmt.Errorf("backup %s is not encrypted. If you trust it, leave out --key-file", s.ID)
	default:
		return nil, fmt.Errorf("backup %s is encrypted. Give the key that it was made with, as --key-file", s.ID)
	}
	whole := chunk{Pack: s.indexName(), To: uint64(max(s.Objects[s.indexName()]-r.overhead(), 0)), Sum: s.IndexSum}
	data, err := r.readChunk(ctx, whole)
	if errors.Is(err, ErrDamaged) {
		err = fmt.Errorf("backup %s is %w", s.ID, err)
	}
	if err != nil {
		return nil, err
	}
	x := new(index)
	if err := Decode(data, x); err != nil {
		return nil, fmt.Errorf("backup %s is %w: its index cannot be decoded: %v", s.ID, ErrDamaged, err)
	}
	for _, q := range x.Queues {
		q.arrivals = x.Arrivals[q.Group]
	}
	return x, nil
}

// isReadable reports whether a backup's index is as it was written. With the backup's key it also decodes it.
func (r *Repository) isReadable(ctx context.Context, s *Summary) (bool, error) {
	if s.KeyID == r.keyID {
		_, err := r.readIndex(ctx, s)
		if errors.Is(err, ErrDamaged) {
			return false, nil
		}
		return err == nil, err
	}
	sealed, err := r.store.Get(ctx, dataName(s.indexName()), 0, s.Objects[s.indexName()])
	if isLost(err) {
		return false, nil
	}
	return err == nil && (s.SealedSum == 0 || s.SealedSum == checksum(sealed)), err
}

// prove reads a stored index back, as a restore would.
func (r *Repository) prove(ctx context.Context, s *Summary) error {
	x, err := r.readIndex(ctx, s)
	if err == nil {
		_, err = readDefinitions(x.Definitions)
	}
	return err
}

// save stores an index, and then the summary that makes it count. packBytes has the packs that are stored.
// A backup that has ended gets no summary unless its index can be read.
func (r *Repository) save(ctx context.Context, s *Summary, x *index, packBytes map[string]int64) error {
	var plain bytes.Buffer
	if err := Encode(&plain, x); err != nil {
		return err
	}
	sealed := r.seal(plain.Bytes())
	s.Objects, s.IndexSum, s.SealedSum = map[string]int64{s.indexName(): int64(len(sealed))}, checksum(plain.Bytes()), checksum(sealed)
	for _, q := range x.Queues {
		for _, c := range q.Chunks {
			if size, stored := packBytes[c.Pack]; stored || s.State != Unfinished {
				s.Objects[c.Pack] = size
			}
		}
	}
	if err := r.store.Put(ctx, dataName(s.indexName()), sealed); err != nil {
		return err
	}
	if s.State != Unfinished {
		if err := r.prove(ctx, s); err != nil {
			return err
		}
	}
	return r.putSummary(ctx, s)
}
