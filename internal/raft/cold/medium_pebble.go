//go:build pebble

package cold

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/drover-mq/drover/internal/base/ident"
)

// pebbleMedium keeps each block under the key group, replica, address. It needs a real disk.
type pebbleMedium struct {
	db      *pebble.DB
	options *pebble.Options
	dir     string
	tables  atomic.Uint64
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func newMedium(f *files) medium {
	o := &pebble.Options{
		FormatMajorVersion:          pebble.FormatNewest,
		Logger:                      quietLogger{pebble.DefaultLogger},
		MemTableSize:                16 << 20,
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       4,
		L0StopWritesThreshold:       1000,
		LBaseMaxBytes:               256 << 20,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 3 },
	}
	o.TargetFileSizes[0] = 16 << 20
	for i := range o.Levels {
		o.Levels[i].BlockSize = 64 << 10
	}
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	o.EnsureDefaults()
	m := &pebbleMedium{options: o, dir: filepath.Join(fmt.Sprint(f.fs), Directory)}
	var err error
	if m.db, err = pebble.Open(m.dir, o); err != nil {
		panic(err)
	}
	return m
}

func key(n Name, address uint64) []byte {
	be := binary.BigEndian
	return be.AppendUint64(be.AppendUint64(be.AppendUint64(make([]byte, 0, 24), uint64(n.Group)), uint64(n.Replica)), address)
}

// list reads the first and the last block of each space.
func (m *pebbleMedium) list() (map[Name]Set, error) {
	it, err := m.db.NewIter(nil)
	if err != nil {
		return nil, err
	}
	found, be := map[Name]Set{}, binary.BigEndian
	for valid := it.First(); valid; valid = it.Next() {
		n := Name{ident.Group(be.Uint64(it.Key())), ident.Replica(be.Uint64(it.Key()[8:]))}
		from := be.Uint64(it.Key()[16:])
		it.SeekLT(key(n, AddressMax))
		found[n] = Set{{from, be.Uint64(it.Key()[16:]) + BlockBytes}}
	}
	return found, it.Close()
}

func eachBlock(n Name, chunks []chunk, set func(key, value []byte) error) (err error) {
	var next uint64
	for _, c := range slices.SortedFunc(slices.Values(chunks), func(a, b chunk) int { return int(int64(a.address - b.address)) }) {
		for data := range slices.Chunk(c.data, BlockBytes) {
			if c.address >= next && err == nil {
				err, next = set(key(n, c.address), data), c.address+BlockBytes
			}
			c.address += BlockBytes
		}
	}
	return err
}

// write ingests a table, however small. A batch would be written twice, and its bodies
// would stay in Pebble's recycled log files after a drain.
func (m *pebbleMedium) write(n Name, chunks []chunk) error {
	name := filepath.Join(m.dir, fmt.Sprint("incoming-", m.tables.Add(1)))
	file, err := vfs.Default.Create(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	w := sstable.NewWriter(objstorageprovider.NewFileWritable(file), m.options.MakeWriterOptions(6, m.db.TableFormat()))
	if err := errors.Join(eachBlock(n, chunks, w.Set), w.Close()); err != nil {
		return err
	}
	return m.db.Ingest(context.Background(), []string{name})
}

func (m *pebbleMedium) read(n Name, e Extent, _ origin) (r reading) {
	blocks := e.Blocks()
	it, err := m.db.NewIter(&pebble.IterOptions{LowerBound: key(n, blocks.From), UpperBound: key(n, blocks.To)})
	if err != nil {
		return reading{damaged: Set{blocks}, cause: err}
	}
	data, at := make([]byte, 0, blocks.Len()), blocks.From
	for valid := it.First(); valid && binary.BigEndian.Uint64(it.Key()[16:]) == at; valid = it.Next() {
		data, at = append(data, it.Value()...), at+BlockBytes
	}
	r.cause = it.Close()
	if at < blocks.To {
		r.damaged, e.To = Set{{at, at + BlockBytes}}, max(e.From, at)
		r.fail(ErrGone)
	}
	r.data = data[e.From-blocks.From : e.To-blocks.From]
	return r
}

// free excises, which drops whole tables at once and leaves no tombstones.
func (m *pebbleMedium) free(n Name, within, keep Set) (err error) {
	for _, e := range within.Minus(keep) {
		err = errors.Join(err, m.db.Excise(context.Background(), pebble.KeyRange{Start: key(n, e.From), End: key(n, e.To)}))
	}
	return err
}
