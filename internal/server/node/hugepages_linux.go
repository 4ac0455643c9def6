package node

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A message visits some fifty objects that are far apart, and on a virtual machine each miss of the TLB costs several
// of the cache. Most kernels give huge pages only on request, and Go's runtime asks for none. So a busy node has the kernel
// join the parts of its heap that are resident anyway. That takes no memory, and is undone where the runtime gives pages back.
// See journal/cost-of-a-message.md.
const (
	hugePageBytes = 2 << 20
	// hugeHeapBytesMin is the live heap below which the TLB and its caches do well enough.
	hugeHeapBytesMin = 64 << 20
	// A node is busy if it allocates busyBytes in a hugePeriod.
	hugePeriod = 2 * time.Second
	busyBytes  = 4 << 20
	// To join a page stops the threads that use it for over joinTimeMin, so each is followed by a pause. One that takes joinTimeMax
	// is the last of its period. That happens where a virtual machine's host has yet to supply the memory.
	joinTimeMin = 50 * time.Microsecond
	joinTimeMax = 3 * time.Millisecond
	joinPauses  = 8
)

// joinHugePages does nothing unless the kernel leaves huge pages to each process.
func joinHugePages(ctx context.Context) {
	mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	size, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/hpage_pmd_size")
	if !strings.Contains(string(mode), "[madvise]") || strings.TrimSpace(string(size)) != fmt.Sprint(hugePageBytes) {
		return
	}
	for allocated := uint64(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-nextPeriod(hugePeriod):
		}
		before := allocated
		allocated = readMetric("/gc/heap/allocs:bytes")
		if allocated-before >= busyBytes && liveHeapBytes() >= hugeHeapBytesMin {
			joinResidentPages(ctx)
		}
	}
}

// joinResidentPages gives up at the first sign that the kernel has no huge page to spare, or is too old to join any.
func joinResidentPages(ctx context.Context) {
	maps, _ := os.ReadFile("/proc/self/maps") // Without it there is nothing to join.
	residency := make([]byte, hugePageBytes/os.Getpagesize())
	for _, page := range alignedPages(string(maps)) {
		if !isResident(page, residency) {
			continue
		}
		began := time.Now()
		_, _, errno := unix.Syscall(unix.SYS_MADVISE, page, hugePageBytes, unix.MADV_COLLAPSE)
		took := time.Since(began)
		if errno != 0 && errno != unix.EAGAIN || took > joinTimeMax || ctx.Err() != nil {
			return
		}
		if took > joinTimeMin {
			time.Sleep(joinPauses * took)
		}
	}
}

// alignedPages returns where huge pages could begin in the anonymous, writable memory of a list like /proc/self/maps.
func alignedPages(maps string) (pages []uintptr) {
	for line := range strings.Lines(maps) {
		var from, to, offset, inode uintptr
		var mode, device string
		_, err := fmt.Sscanf(line, "%x-%x %s %x %s %d", &from, &to, &mode, &offset, &device, &inode)
		if err != nil || mode != "rw-p" || inode != 0 {
			continue
		}
		for page := (from + hugePageBytes - 1) &^ (hugePageBytes - 1); page+hugePageBytes <= to; page += hugePageBytes {
			pages = append(pages, page)
		}
	}
	return pages
}

// isResident reports whether all of a huge page's range is in memory. It overwrites residency, which has a byte for each small page.
func isResident(page uintptr, residency []byte) bool {
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, page, hugePageBytes, uintptr(unsafe.Pointer(&residency[0])))
	for _, state := range residency {
		if state&1 == 0 {
			return false
		}
	}
	return errno == 0
}
