package cold

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"path"
	"slices"
	"sync/atomic"

	"github.com/drover-mq/drover/internal/base/disk"
	"github.com/drover-mq/drover/internal/base/wire"
)

// Directory is inside the log's, so that the two are set aside together.
const Directory = "wal/cold"

const (
	diskBlockBytes = BlockBytes + crc32.Size
	fileNameFormat = "%d-%d-%d"
	// writeBlocksMax bounds one call that writes.
	writeBlocksMax = disk.SliceBytes / diskBlockBytes
	// A read of bulkReadBytes is efficient without the system's read-ahead, behind which the log's syncs would wait.
	bulkReadBytes = disk.SliceBytes / 2
)

var (
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
	errChecksum = errors.New("wrong checksum")
)

// chunk is whole blocks of data, and their place.
type chunk struct {
	address  uint64
	data     []byte
	isSealed bool
}

func (c chunk) extent() Extent {
	if c.isSealed {
		addresses, _ := SealedAddresses(c.data)
		return Extent{c.address, c.address + addresses}
	}
	return Extent{c.address, c.address + uint64(len(c.data))}
}

// files maps the addresses of spaces to files. Its methods block, and are safe for
// concurrent use, but only one at a time may change a given space.
type files struct {
	fs  *standInFS
	dir string
	// span is how many addresses a file covers.
	span uint64
	// namesDurable says that dir is durable, and so is each name in it, except
	// those that a call in progress has made.
	namesDurable atomic.Bool
}

// file returns the addresses of the file that an address falls in.
func (f *files) file(address uint64) Extent {
	from := address / f.span * f.span
	return Extent{from, from + f.span}
}

func (f *files) path(n Name, address uint64) string {
	return path.Join(f.dir, fmt.Sprintf(fileNameFormat, n.Group, n.Replica, address/f.span))
}

// offset is where in its file the block at an address starts.
func (f *files) offset(address uint64) int64 { return diskBytes(address % f.span) }

func diskBytes(addresses uint64) int64 { return int64(addresses / BlockBytes * diskBlockBytes) }

func checksum(n Name, address uint64, data []byte) uint32 {
	return crc32.Update(checksumSeed(n, address), castagnoli, data)
}

// checksumSeed mixes the place in by multiplication, which costs less than a second call would.
func checksumSeed(n Name, address uint64) uint32 {
	const odd = 0x9e3779b97f4a7c15
	return uint32((uint64(n.Group)*odd + address/BlockBytes) * odd >> 32)
}

// list returns, for each space, the addresses that its files cover.
func (f *files) list() (map[Name]Set, error) {
	names, err := f.fs.List(f.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	found := map[Name]Set{}
	for _, name := range names {
		var n Name
		var number uint64
		_, err := fmt.Sscanf(name, fileNameFormat, &n.Group, &n.Replica, &number)
		if err == nil && number < AddressMax/f.span {
			found[n] = append(found[n], f.file(number*f.span))
		}
	}
	for n, extents := range found {
		found[n] = SetOf(extents...)
	}
	return found, nil
}

// manner says how a write shares the machine.
type manner struct {
	// atOnce gives the device all of it together, and not a slice at a time. The log's syncs then wait behind it.
	atOnce bool
	// uncached takes the files out of the kernel's cache afterwards.
	uncached bool
	// mayStandIn gives a file that cannot be opened a stand-in.
	mayStandIn bool
}

// write makes some chunks durable, with one sync for each file.
func (f *files) write(n Name, chunks []chunk, m manner) error {
	w := f.newWriter(n, m)
	err := errors.Join(w.writeAll(chunks, false), w.syncAndClose())
	if w.created {
		err = errors.Join(err, f.fs.syncDirs(f.dir))
	}
	if err != nil {
		f.namesDurable.Store(false)
	}
	return err
}

// sync makes a file and its name durable. A file that cannot be opened is left for a read to report.
func (f *files) sync(n Name, address uint64) (opened bool, err error) {
	file, err := f.fs.OpenRead(f.path(n, address))
	if err != nil {
		return false, nil
	}
	return true, errors.Join(f.prepareDirectory(), file.Sync(), file.Close())
}

func (f *files) prepareDirectory() error {
	if f.namesDurable.Load() {
		return nil
	}
	err := f.fs.Mkdir(f.dir)
	if err == nil || errors.Is(err, fs.ErrExist) {
		err = errors.Join(f.fs.SyncDir(path.Dir(f.dir)), f.fs.syncDirs(f.dir))
	}
	f.namesDurable.Store(err == nil)
	return err
}

// fileWriter writes to the files of one space. If it has created one, its caller syncs the directory.
type fileWriter struct {
	*files
	manner
	name        Name
	open        []openFile
	created     bool
	unsentBytes int // written since the last WriteBack
}

type openFile struct {
	disk.File
	from uint64 // its first address
	path string
}

func (f *files) newWriter(n Name, m manner) *fileWriter {
	return &fileWriter{files: f, manner: m, name: n}
}

// writeAll leaves the files open. If others' writes come before their sync, the device gets all of these meanwhile.
func (w *fileWriter) writeAll(chunks []chunk, othersFollow bool) error {
	if len(chunks) == 0 {
		return nil
	}
	err := w.prepareDirectory()
	for i := 0; i < len(chunks) && err == nil; i++ {
		err = w.write(chunks[i])
	}
	if err == nil && othersFollow && w.unsentBytes > 0 {
		err = w.open[len(w.open)-1].WriteBack(false)
	}
	return err
}

func (w *fileWriter) write(c chunk) (err error) {
	for whole, at := c.extent(), c.address; at < whole.To && err == nil; {
		from := at - c.address
		to := min(whole.To, w.file(at).To, at+writeBlocksMax*BlockBytes) - c.address
		if c.isSealed {
			err = w.writeSealed(at, c.data[diskBytes(from):diskBytes(to)])
		} else {
			sealed := appendSealed(wire.Borrow(int(diskBytes(to - from)))[:0], w.name, at, c.data[from:to])
			err = w.writeSealed(at, sealed)
			wire.Return(sealed)
		}
		at = c.address + to
	}
	return err
}

func (w *fileWriter) writeSealed(address uint64, sealed []byte) error {
	file, err := w.openOrCreate(address)
	if err != nil {
		return err
	}
	disk.Yield(file)
	if _, err := file.WriteAt(sealed, w.offset(address)); err != nil {
		return err
	}
	if w.unsentBytes += len(sealed); w.unsentBytes < disk.SliceBytes {
		return nil
	}
	w.unsentBytes = 0
	return file.WriteBack(!w.atOnce)
}

func (w *fileWriter) openOrCreate(address uint64) (disk.File, error) {
	from := w.file(address).From
	if i := slices.IndexFunc(w.open, func(o openFile) bool { return o.from == from }); i >= 0 {
		return w.open[i].File, nil
	}
	name := w.path(w.name, address)
	file, err := w.fs.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		w.created = true
		file, err = w.fs.Create(name)
	} else if w.mayStandIn && disk.IsFailure(err) {
		w.created = true
		file, err = w.fs.createStandIn(name)
	}
	if err == nil {
		w.open = append(w.open, openFile{file, from, name})
	}
	return file, err
}

func (w *fileWriter) syncAndClose() (err error) {
	for _, file := range w.open {
		if err = errors.Join(err, file.Sync(), file.CheckName(file.path)); w.uncached {
			disk.DropCache(file.File)
		}
		err = errors.Join(err, file.Close())
	}
	return err
}

// reading is the outcome of a read.
type reading struct {
	// data is what was asked for, up to the first damaged block.
	data []byte
	// damaged is exactly the blocks that could not be read, and cause says why not.
	damaged Set
	cause   error
}

// origin says whether a read may be served from the kernel's cache.
type origin bool

const anywhere, device origin = false, true

// read reads and checks the blocks that hold e.
func (f *files) read(n Name, e Extent, o origin) reading {
	blocks := e.Blocks()
	sealed := make([]byte, diskBytes(blocks.Len()))
	r := f.readInto(sealed, n, blocks, o)
	if len(r.damaged) > 0 {
		e.To = max(e.From, r.damaged[0].From)
	}
	r.data = Unseal(sealed)[e.From-blocks.From : e.To-blocks.From]
	return r
}

// readSealed is read for whole blocks, and leaves them sealed, in a buffer from wire.Borrow.
func (f *files) readSealed(n Name, blocks Extent, o origin) reading {
	sealed := wire.Borrow(int(diskBytes(blocks.Len())))
	r := f.readInto(sealed, n, blocks, o)
	if len(r.damaged) > 0 {
		blocks.To = r.damaged[0].From
	}
	r.data = sealed[:diskBytes(blocks.Len())]
	return r
}

// readInto fills a buffer with sealed blocks, and returns all of a reading but its data.
func (f *files) readInto(sealed []byte, n Name, blocks Extent, o origin) (r reading) {
	for at := blocks.From; at < blocks.To; at = f.file(at).To {
		end := min(f.file(at).To, blocks.To)
		f.readFile(n, at, sealed[diskBytes(at-blocks.From):diskBytes(end-blocks.From)], o, &r)
	}
	if r.damaged = unsound(n, blocks.From, sealed); len(r.damaged) > 0 {
		r.fail(fmt.Errorf("%s: %w", f.path(n, r.damaged[0].From), errChecksum))
	}
	return r
}

// readRemnant reads one block without checking it.
func (f *files) readRemnant(n Name, address uint64) disk.Remnant {
	block := make([]byte, diskBlockBytes)
	f.readFile(n, address, block, anywhere, new(reading))
	return disk.Remnant{Data: block[:BlockBytes], Seed: checksumSeed(n, address), Checksum: binary.LittleEndian.Uint32(block[BlockBytes:])}
}

func (r *reading) fail(err error) {
	if r.cause == nil {
		r.cause = err
	}
}

// readFile fills buffer with blocks of one file. It leaves zeros, which fail their
// checksum, in place of those that it cannot read.
func (f *files) readFile(n Name, address uint64, buffer []byte, o origin, r *reading) {
	file, err := f.fs.OpenRead(f.path(n, address))
	if err != nil {
		r.fail(err)
		clear(buffer)
		return
	}
	defer file.Close()
	if o == device {
		disk.DropCache(file)
	}
	if len(buffer) >= bulkReadBytes {
		disk.SkipReadAhead(file)
		disk.Yield(file)
	}
	offset := f.offset(address)
	read, err := file.ReadAt(buffer, offset)
	if err == nil || errors.Is(err, io.EOF) {
		clear(buffer[read:])
		return
	}
	// One bad sector fails the whole call. Its neighbours may be the only sound copies.
	r.fail(err)
	for block := range slices.Chunk(buffer, diskBlockBytes) {
		if _, err := file.ReadAt(block, offset); err != nil {
			clear(block)
		}
		offset += diskBlockBytes
	}
}

// free gives back the room of all in some whole files that is not to be kept.
// A drained node promises that no power cut brings its data back, so it syncs the directory.
func (f *files) free(n Name, within, keep Set) error {
	unlinked, err := f.freeUnsynced(n, within, keep)
	if unlinked {
		err = errors.Join(err, unlessAbsent(f.fs.syncDirs(f.dir)))
	}
	return err
}

// freeUnsynced leaves that sync to its caller.
func (f *files) freeUnsynced(n Name, within, keep Set) (unlinked bool, err error) {
	for _, e := range within {
		for at := e.From; at < e.To; at += f.span {
			if keep.overlaps(f.file(at)) {
				err = errors.Join(err, unlessAbsent(f.punch(n, Set{f.file(at)}.Minus(keep))))
				continue
			}
			unlinked = true
			err = errors.Join(err, unlessAbsent(f.fs.Remove(f.path(n, at))))
		}
	}
	return unlinked, err
}

func (f *files) punch(n Name, holes Set) error {
	if len(holes) == 0 {
		return nil
	}
	file, err := f.fs.Open(f.path(n, holes[0].From))
	if err != nil {
		return err
	}
	for _, hole := range holes {
		err = errors.Join(err, file.Punch(f.offset(hole.From), diskBytes(hole.Len())))
	}
	return errors.Join(err, file.Close())
}

func unlessAbsent(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
