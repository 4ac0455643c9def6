package memdisk

import "github.com/drover-mq/drover/internal/base/disk"

const (
	defaultCapacityBytes = 1 << 40
	// blockBytes is the unit in which files take room.
	blockBytes = 512
)

// SetCapacity sets the size of the disk. Without one it never fills by itself.
func (d *Disk) SetCapacity(bytes int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.capacity = bytes
}

// Share makes d one of several directories on the disk that has the capacity of first. All returns
// them, with d among them. They may then be used by only one goroutine at a time.
func (d *Disk) Share(first *Disk, all func() []*Disk) { d.capacity, d.sharers = first.capacity, all }

// SetFull has another program take all free room, and all that is freed later.
// Every call that needs more fails with disk.ErrFull. Room that a file already has
// can still be written.
func (d *Disk) SetFull(full bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.full = full
}

// Space implements disk.FS.
func (d *Disk) Space() (freeBytes, totalBytes int64, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.capacity == 0 {
		return d.free(), defaultCapacityBytes, nil
	}
	return d.free(), d.capacity, nil
}

func (d *Disk) free() int64 {
	switch {
	case d.full:
		return 0
	case d.capacity == 0:
		return defaultCapacityBytes
	}
	free, disks := d.capacity, []*Disk{d}
	if d.sharers != nil {
		disks = d.sharers()
	}
	for _, o := range disks {
		free -= o.root.ownedBytes(o.root.counted + 1)
	}
	return max(free, 0)
}

// ownedBytes counts a file once, however many names it has.
func (n *node) ownedBytes(count uint64) int64 {
	if n.counted == count {
		return 0
	}
	n.counted = count
	bytes := n.ownedBlocks * blockBytes
	for _, child := range n.names {
		bytes += child.ownedBytes(count)
	}
	return bytes
}

// own gives a file the blocks of a range, all or none.
func (d *Disk) own(n *node, offset, length int64) error {
	first, end := offset/blockBytes, (offset+length+blockBytes-1)/blockBytes
	if short := end - int64(len(n.owned)); short > 0 {
		n.owned = append(n.owned, make([]bool, short)...)
	}
	var needed int64
	for _, owned := range n.owned[first:end] {
		if !owned {
			needed++
		}
	}
	if needed > 0 && needed*blockBytes > d.free() {
		return disk.ErrFull
	}
	for i := first; i < end; i++ {
		n.owned[i] = true
	}
	n.ownedBlocks += needed
	n.size = max(n.size, offset+length)
	return nil
}

// disown frees the blocks that lie wholly within a range.
func (n *node) disown(offset, length int64) {
	for i := (offset + blockBytes - 1) / blockBytes; i < min((offset+length)/blockBytes, int64(len(n.owned))); i++ {
		if n.owned[i] {
			n.owned[i] = false
			n.ownedBlocks--
		}
	}
}
