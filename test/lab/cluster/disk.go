package cluster

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/drover-mq/drover/test/lab/load"
)

// Faults are obeyed by a drover built with `-tags faults`, within 100 ms.
type Faults struct {
	DiskStall bool `json:"disk_stall" yaml:"disk_stall"`
	DiskFull  bool `json:"disk_full" yaml:"disk_full"`
	// ReadStall hangs the reads of the data disk, and SystemDiskStall the writes of the anchor.
	ReadStall       bool `json:"read_stall" yaml:"read_stall"`
	SystemDiskStall bool `json:"system_disk_stall" yaml:"system_disk_stall"`
	// One in so many reads, or writes and syncs, fails with EIO.
	ReadErrorOneIn    int   `json:"read_error_one_in" yaml:"read_error_one_in"`
	WriteErrorOneIn   int   `json:"write_error_one_in" yaml:"write_error_one_in"`
	SyncDelayMillis   int64 `json:"sync_delay_ms" yaml:"sync_delay_ms"`
	ClockOffsetMillis int64 `json:"clock_offset_ms" yaml:"clock_offset_ms"`
	// One in so many cold files can be neither opened nor deleted.
	RottenInodeOneIn int `json:"rotten_inode_one_in" yaml:"rotten_inode_one_in"`
	// FailingFiles is in the name of each file whose writes fail.
	FailingFiles string `json:"failing_files" yaml:"failing_files"`
	NoInodes     bool   `json:"no_inodes" yaml:"no_inodes"`
}

// Inject replaces the node's faults.
func (n *Node) Inject(f Faults) error {
	data, err := json.Marshal(f)
	if err != nil {
		return err
	}
	// Renamed into place, so that the node never reads half of it.
	return errors.Join(os.WriteFile(n.faultPath()+".new", data, 0o644), os.Rename(n.faultPath()+".new", n.faultPath()))
}

// Wipe kills the node and empties its disk.
func (n *Node) Wipe() error {
	n.Kill()
	return os.RemoveAll(n.DataDir())
}

func (n *Node) backupDir() string { return n.DataDir() + ".backup" }

// Backup copies the node's disk file by file, as a careless backup would, even while it runs.
func (n *Node) Backup() error {
	// A node that has only just been added may have no files yet.
	if err := errors.Join(os.RemoveAll(n.backupDir()), os.Mkdir(n.backupDir(), 0o700)); err != nil {
		return err
	}
	return eachFile(n.DataDir(), func(name string, from *os.File) error {
		path := filepath.Join(n.backupDir(), name)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			return err
		}
		to, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY, 0o600)
		if err != nil {
			return err
		}
		_, err = io.Copy(to, from)
		return errors.Join(err, to.Close())
	})
}

// Restore kills the node and puts its last Backup in place of its disk.
func (n *Node) Restore() error {
	if err := n.Wipe(); err != nil {
		return err
	}
	return os.Rename(n.backupDir(), n.DataDir())
}

// Corrupt kills the node and inverts one written byte in each file of its log.
func (n *Node) Corrupt(random *rand.Rand) error {
	n.Kill()
	return n.EachFileIn("wal", func(_ string, f *os.File) error {
		data, err := io.ReadAll(f)
		written := len(bytes.TrimRight(data, "\x00"))
		if err != nil || written == 0 {
			return err
		}
		data[random.IntN(written)] ^= 0xff
		return os.WriteFile(f.Name(), data, 0o600)
	})
}

// EachFileIn visits the files under a directory, such as wal/cold, of each of the node's cells. Their names are from the data directory.
func (n *Node) EachFileIn(dir string, visit func(name string, f *os.File) error) error {
	cells, err := fs.Glob(os.DirFS(n.DataDir()), "cell-*")
	for _, cell := range append(cells, ".") {
		err = errors.Join(err, eachFile(filepath.Join(n.DataDir(), cell, dir), func(name string, f *os.File) error {
			return visit(filepath.Join(cell, dir, name), f)
		}))
	}
	return err
}

// DeleteSetAside deletes the node's set-aside directories by hand.
func (n *Node) DeleteSetAside() error {
	dirs, err := filepath.Glob(filepath.Join(n.DataDir(), "set-aside-*"))
	for _, dir := range dirs {
		err = errors.Join(err, os.RemoveAll(dir))
	}
	return err
}

// Search returns the first file on the node's disk that holds the text, or "".
func (n *Node) Search(text string) (found string, err error) {
	buffer := make([]byte, 1<<20)
	err = eachFile(n.DataDir(), func(name string, f *os.File) error {
		for offset := int64(0); ; offset += int64(len(buffer) - len(text)) {
			read, err := f.ReadAt(buffer, offset)
			if bytes.Contains(buffer[:read], []byte(text)) {
				found = name
				return fs.SkipAll
			}
			if err == io.EOF {
				return nil
			} else if err != nil {
				return err
			}
		}
	})
	return found, err
}

// DiskUsed returns the room that the node's files take, which leaves out holes.
func (n *Node) DiskUsed() (bytes int64, err error) {
	err = eachFile(n.DataDir(), func(_ string, f *os.File) error {
		var stat unix.Stat_t
		err := unix.Fstat(int(f.Fd()), &stat)
		bytes += stat.Blocks * 512
		return err
	})
	return bytes, err
}

// Occupy has another program's file take up the node's disk, until that is a given share full.
func (n *Node) Occupy(share float64) error {
	used, err := n.DiskUsed()
	if err != nil {
		return err
	}
	f, err := os.CreateTemp(n.DataDir(), "other-")
	if err != nil {
		return err
	}
	return errors.Join(unix.Fallocate(int(f.Fd()), 0, 0, int64(share*float64(n.diskBytes()))-used), f.Close())
}

// diskBytes is the size of the node's disk, or zero if it has the machine's.
func (n *Node) diskBytes() load.Bytes {
	disks := n.cluster.Disks
	if len(disks) == 0 {
		return 0
	}
	inRack := n.cluster.Where(func(o *Node) bool { return o.Rack == n.Rack })
	return disks[slices.Index(inRack, n)%len(disks)]
}

// DropCache makes the next reads of a stopped node's files come from the device.
func (n *Node) DropCache() error {
	return eachFile(n.DataDir(), func(_ string, f *os.File) error {
		return errors.Join(f.Sync(), unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED))
	})
}

// eachFile opens every regular file under dir, passing over those that vanish meanwhile.
func eachFile(dir string, visit func(name string, f *os.File) error) error {
	return fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var f *os.File
			if f, err = os.Open(filepath.Join(dir, name)); err == nil {
				defer f.Close()
				return visit(name, f)
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

// SyncLatency returns the median time to append 4 KiB and sync it, on the cluster's disk.
func (c *Cluster) SyncLatency() (time.Duration, error) {
	times, err := c.timeSyncedWrites(50, 4<<10)
	if err != nil {
		return 0, err
	}
	slices.Sort(times)
	return times[len(times)/2], nil
}

func (c *Cluster) timeSyncedWrites(count, size int) ([]time.Duration, error) {
	f, err := os.CreateTemp(c.Dir, "sync-")
	if err != nil {
		return nil, err
	}
	defer os.Remove(f.Name())
	defer f.Close()
	block := make([]byte, size)
	rand.NewChaCha8([32]byte{}).Read(block)
	var times []time.Duration
	for range count {
		began := time.Now()
		_, err := f.Write(block)
		if err := errors.Join(err, syscall.Fdatasync(int(f.Fd()))); err != nil {
			return nil, err
		}
		times = append(times, time.Since(began))
	}
	return times, nil
}
