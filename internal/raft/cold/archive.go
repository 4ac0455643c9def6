package cold

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/disk"
)

// readAheadBytes lets one read serve the many small pieces that may follow.
const readAheadBytes = 64 << 10

// orphansRetryAfter is long, since each try may leave a directory behind.
const orphansRetryAfter = 10 * time.Second

// SetAside gives the space's files a second name, inside a directory that the log has
// set aside. They take no more room, and outlive Erase. The replica must have stopped.
func (s *Space) SetAside(dir string, done func(error)) {
	st, held := s.store, s.stored.Union(s.replaced.blocks())
	var err error
	st.loop.Go(func() { err = st.files.link(s.name, held, dir) }, func() { done(err) })
}

// setUnnamedAside moves files, and copies blocks, into a new set-aside directory. The space counts as busy until
// that is done, so its replica never writes to a file that has been set aside, or over a block that has yet to be.
func (s *Space) setUnnamedAside(u unnamed) {
	s.busy = true
	s.store.settingAside++
	s.trySettingAside(u)
}

func (s *Space) trySettingAside(u unnamed) {
	st := s.store
	finish := func(err error) {
		if err != nil {
			st.writeFailed(err)
			st.loop.After(orphansRetryAfter, func() { s.trySettingAside(u) })
			return
		}
		s.busy = false
		st.settingAside--
		st.acceptLossIfSafe()
		s.work()
	}
	if bytes := diskBytes(u.blocks.Len()); bytes > 0 && st.options.HasRoom != nil && !st.options.HasRoom(bytes) {
		st.loop.After(retryAfter, func() { s.trySettingAside(u) })
		return
	}
	st.log.NewAside(fmt.Sprint("the log has lost its record of these cold files of group ", s.name.Group), func(dir string, err error) {
		if dir == "" {
			st.writeFailed(err) // As on a full disk. Nothing was left behind, so it may try again soon.
			st.loop.After(retryAfter, func() { s.trySettingAside(u) })
			return
		} else if err != nil {
			finish(err)
			return
		}
		st.loop.Go(func() { err = st.files.moveAside(s.name, u, dir) }, func() { finish(err) })
	})
}

func (f *files) moveAside(n Name, u unnamed, dir string) error {
	if err := f.link(n, u.files, dir); err != nil {
		return err
	}
	aside := &files{fs: f.fs, dir: path.Join(dir, path.Base(Directory)), span: f.span}
	for rest := u.blocks; len(rest) > 0; {
		e := Extent{rest[0].From, min(rest[0].To, f.file(rest[0].From).To)}
		r := f.read(n, e, anywhere)
		if err := aside.write(n, []chunk{{address: e.From, data: r.data}}, manner{}); err != nil {
			return err
		}
		copied := Extent{e.From, e.From + uint64(len(r.data))}
		rest = rest.Minus(SetOf(copied)).Minus(r.damaged)
	}
	return f.free(n, u.files, nil)
}

func (f *files) link(n Name, held Set, aside string) error {
	if len(held) == 0 {
		return nil
	}
	dir := path.Join(aside, path.Base(Directory))
	if err := f.fs.Mkdir(dir); err != nil {
		return err
	}
	for len(held) > 0 {
		name := f.path(n, held[0].From)
		if err := unlessAbsent(f.fs.Link(name, path.Join(dir, path.Base(name)))); err != nil {
			return err
		}
		held = held.Minus(Set{f.file(held[0].From)})
	}
	return errors.Join(f.fs.syncDirs(dir), f.fs.SyncDir(aside))
}

// Archive reads the cold files of a stopped node, or of a directory that was set
// aside. It changes nothing, and its methods block.
type Archive struct {
	files *files
	held  map[Name]Set
}

// OpenArchive lists the files. fileBlocks is as in Options.
func OpenArchive(d disk.FS, fileBlocks int) (*Archive, error) {
	f := newFiles(d, fileBlocks)
	if _, err := d.List(f.dir); errors.Is(err, fs.ErrNotExist) {
		f.dir = path.Base(Directory)
	}
	held, err := f.list()
	return &Archive{f, held}, err
}

// Names lists the spaces that have files, in order.
func (a *Archive) Names() []Name { return slices.SortedFunc(maps.Keys(a.held), Name.compare) }

// Files returns the addresses that a space's files cover, holes included.
func (a *Archive) Files(n Name) Set { return a.held[n] }

// ReadUnchecked returns some whole blocks as they are, with zeros for what cannot be read at all.
func (a *Archive) ReadUnchecked(n Name, blocks Extent) (data []byte) {
	for at := blocks.From; at < blocks.To; at += BlockBytes {
		data = append(data, a.files.readRemnant(n, at).Data...)
	}
	return data
}

// Reader returns a function that gives all of a piece of one replica, or nil if any of
// it is lost. pending returns the spills that may not have been written, and entry
// the data of a log entry, or nil.
func (a *Archive) Reader(n Name, pending func() []*Spill, entry func(index uint64) []byte) func(Piece) []byte {
	var ahead chunk // the last that was read from the files
	var read func(Piece) []byte
	read = func(p Piece) []byte {
		if p.Entry != 0 {
			return chunk{data: entry(p.Entry)}.cut(p.Extent)
		}
		if !ahead.extent().Covers(p.Extent) {
			ahead = chunk{address: p.From, data: a.files.read(n, Extent{p.From, max(p.To, p.From+readAheadBytes)}, anywhere).data}
		}
		// The files come last, since they may hold a dead era's bytes at a pending address.
		for _, s := range pending() {
			if s.Blocks().Covers(p.Extent) {
				if data := s.assemble(p.Extent, read); data != nil {
					return data
				}
			}
		}
		return ahead.cut(p.Extent)
	}
	return read
}

// assemble returns the part e of a spill, or nil if a piece of it cannot be read.
func (s *Spill) assemble(e Extent, read func(Piece) []byte) []byte {
	head, pieces := s.slice(e)
	data := append(make([]byte, 0, e.Len()), head...)
	for _, p := range pieces {
		bytes := read(p)
		if bytes == nil {
			return nil
		}
		data = append(data, bytes...)
	}
	return data[:e.Len()]
}
