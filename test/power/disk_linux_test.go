package power

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

const (
	imageBytes = 4 << 30 // Only what is written takes memory.
	// The journal commits only when it is asked to, and a rename flushes nothing.
	mountOptions = "commit=600,noauto_da_alloc,noinit_itable,discard,errors=continue"

	ext4Shutdown, withoutFlush = 0x8004587d, 2
	// canary is written just before each cut, and never synced.
	canary = "unsynced"
)

// volume is a file system that can lose power.
type volume struct {
	t     *testing.T
	dir   string
	image *os.File
}

func newVolume(t *testing.T, dir string) *volume {
	v := &volume{t: t, dir: dir, image: newImage(t)}
	must(t, os.MkdirAll(dir, 0o700))
	device := attach(t, v.image)
	defer device.Close()
	mkfs := exec.Command("mkfs.ext4", "-q", "-m0", "-N", "16384", "-J", "size=16", "-E", "lazy_itable_init=1,lazy_journal_init=1", device.Name())
	if out, err := mkfs.CombinedOutput(); errors.Is(err, exec.ErrNotFound) {
		t.Skip(err)
	} else if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	err := unix.Mount(device.Name(), dir, "ext4", 0, mountOptions)
	if errors.Is(err, os.ErrPermission) {
		t.Skip("this root may not mount a loop device: ", err)
	}
	must(t, err)
	return v
}

func newImage(t *testing.T) *os.File {
	fd, err := unix.MemfdCreate("disk", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	must(t, err)
	image := os.NewFile(uintptr(fd), "disk")
	must(t, image.Truncate(imageBytes))
	return image
}

// attach returns an open loop device, which the kernel takes back once it is closed and unmounted.
func attach(t *testing.T, image *os.File) *os.File {
	control, err := os.Open("/dev/loop-control")
	if err != nil {
		t.Skip("there are no loop devices: ", err)
	}
	defer control.Close()
	for {
		number, err := unix.IoctlRetInt(int(control.Fd()), unix.LOOP_CTL_GET_FREE)
		var device *os.File
		if err == nil {
			device, err = os.OpenFile(fmt.Sprint("/dev/loop", number), os.O_RDWR, 0)
		}
		if errors.Is(err, unix.ENXIO) {
			continue // Its last user is still letting go of it.
		} else if err != nil {
			t.Skip("no loop device is free: ", err)
		}
		err = unix.IoctlLoopConfigure(int(device.Fd()), &unix.LoopConfig{Fd: uint32(image.Fd()), Info: unix.LoopInfo64{Flags: unix.LO_FLAGS_AUTOCLEAR}})
		if err == nil {
			return device
		}
		if device.Close(); !errors.Is(err, unix.EBUSY) { // Otherwise another program was quicker.
			t.Skip("a loop device cannot be set up: ", err)
		}
	}
}

// prepareCut returns the two halves of a power cut. After seal nothing reaches the disk. After
// stop the file system no longer tries.
func (v *volume) prepareCut() (seal, stop func()) {
	must(v.t, os.WriteFile(filepath.Join(v.dir, canary), bytes.Repeat([]byte(canary), 512), 0o600))
	root, err := os.Open(v.dir)
	must(v.t, err)
	seal = func() {
		_, err := unix.FcntlInt(v.image.Fd(), unix.F_ADD_SEALS, unix.F_SEAL_WRITE)
		must(v.t, err)
	}
	stop = func() {
		defer root.Close()
		must(v.t, unix.IoctlSetPointerInt(int(root.Fd()), ext4Shutdown, withoutFlush))
	}
	return seal, stop
}

// boot mounts what a cut has left, and reports whether that cut lost the canary. It may not have,
// since the kernel can write any page at any time.
func (v *volume) boot() (lostWrites bool) {
	left := copyImage(v.t, v.image)
	v.close()
	v.image = left
	device := attach(v.t, left)
	defer device.Close()
	must(v.t, unix.Mount(device.Name(), v.dir, "ext4", 0, mountOptions))
	kept, _ := os.ReadFile(filepath.Join(v.dir, canary)) // It is usually gone.
	must(v.t, os.RemoveAll(filepath.Join(v.dir, canary)))
	return !bytes.Contains(kept, []byte(canary))
}

func (v *volume) close() {
	must(v.t, errors.Join(unix.Unmount(v.dir, unix.MNT_DETACH), v.image.Close()))
}

// copyImage leaves out the holes.
func copyImage(t *testing.T, from *os.File) *os.File {
	to := newImage(t)
	for end := int64(0); ; {
		start, err := from.Seek(end, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) {
			return to
		}
		must(t, err)
		end, err = from.Seek(start, unix.SEEK_HOLE)
		must(t, err)
		_, err = io.Copy(io.NewOffsetWriter(to, start), io.NewSectionReader(from, start, end-start))
		must(t, err)
	}
}
