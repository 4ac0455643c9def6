package memdisk

import (
	"bytes"
	"math/rand/v2"
	"path"
	"slices"
)

// Harm is a way in which a disk damages what it holds.
type Harm string

// The harms. Each hits one file.
const (
	FlippedBit Harm = "a flipped bit"
	// BadSectors fail every read with EIO, until they are written again.
	BadSectors Harm = "bad sectors"
	// LostWrite leaves zeros, as does a short write that was reported as whole.
	LostWrite Harm = "a lost write"
	// MisplacedWrite leaves bytes that belong elsewhere on the disk.
	MisplacedWrite Harm = "a misplaced write"
	Truncation     Harm = "a truncation"
	MissingFile    Harm = "a missing file"
)

// Harms lists them all.
var Harms = []Harm{FlippedBit, BadSectors, LostWrite, MisplacedWrite, Truncation, MissingFile}

// Spot is one byte of a file.
type Spot struct {
	Name   string
	Offset int
}

// AnySpot draws one of all the bytes ever written to the files that exist. It
// returns the zero Spot if there are none.
func (d *Disk) AnySpot(r *rand.Rand) Spot {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.anySpot(r)
}

func (d *Disk) anySpot(r *rand.Rand) (spot Spot) {
	total := 0
	d.root.eachFile(".", func(_ string, f *node) { total += len(f.data) })
	if total == 0 {
		return spot
	}
	at := r.IntN(total)
	d.root.eachFile(".", func(name string, f *node) {
		if 0 <= at && at < len(f.data) {
			spot = Spot{name, at}
		}
		at -= len(f.data)
	})
	return spot
}

// Find returns where each copy of some bytes begins.
func (d *Disk) Find(b []byte) (spots []Spot) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.root.eachFile(".", func(name string, f *node) {
		for from := 0; ; {
			skip := bytes.Index(f.data[from:], b)
			if skip < 0 {
				return
			}
			spots, from = append(spots, Spot{name, from + skip}), from+skip+1
		}
	})
	return spots
}

// Inflict durably damages a file from a spot on. The harms that have a length hit
// up to so many bytes.
func (d *Disk) Inflict(h Harm, at Spot, length int, r *rand.Rand) {
	d.mu.Lock()
	defer d.mu.Unlock()
	f := d.find(at.Name)
	if f == nil || at.Offset >= len(f.data) {
		return
	}
	hit := f.written(int64(at.Offset), int64(length))
	switch h {
	case FlippedBit:
		f.data[at.Offset] ^= 1 << r.IntN(8)
	case BadSectors:
		f.bad = append(f.bad, extent{int64(at.Offset), int64(at.Offset + len(hit))})
	case LostWrite:
		clear(hit)
	case MisplacedWrite:
		from := d.anySpot(r)
		copy(hit, slices.Clone(d.find(from.Name).written(int64(from.Offset), int64(len(hit)))))
	case Truncation:
		f.data, f.size = f.data[:at.Offset], int64(at.Offset)
		f.syncedSize, f.undo = f.size, nil
		f.disown(f.size, 1<<40)
	case MissingFile:
		dir, gone := d.find(path.Dir(at.Name)), change{from: path.Base(at.Name), node: f}
		dir.change(gone)
		gone.applyTo(dir.syncedNames)
	}
}

// ClearBadSectors lets them all be read again, as when a fault of shared storage has passed.
func (d *Disk) ClearBadSectors() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.root.eachFile(".", func(_ string, f *node) { f.bad = nil })
}

// Corrupt flips one bit at AnySpot, and returns that file's name.
func (d *Disk) Corrupt(r *rand.Rand) (name string) {
	spot := d.AnySpot(r)
	d.Inflict(FlippedBit, spot, 1, r)
	return spot.Name
}

// extent is the bytes from from up to, but not including, to.
type extent struct{ from, to int64 }

func (e extent) overlaps(o extent) bool { return e.from < o.to && o.from < e.to }

func (n *node) unreadable(e extent) bool { return slices.ContainsFunc(n.bad, e.overlaps) }

// remap makes the bad sectors that a write reaches good again. A system writes whole pages.
func (n *node) remap(written extent) {
	const pageBytes = 4 << 10
	written = extent{written.from &^ (pageBytes - 1), (written.to + pageBytes - 1) &^ (pageBytes - 1)}
	var still []extent
	for _, b := range n.bad {
		for _, part := range []extent{{b.from, min(b.to, written.from)}, {max(b.from, written.to), b.to}} {
			if part.from < part.to {
				still = append(still, part)
			}
		}
	}
	n.bad = still
}
