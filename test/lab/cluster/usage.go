package cluster

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"time"
)

// clockTick is the unit of /proc/PID/stat, on every Linux architecture.
const clockTick = 10 * time.Millisecond

// Usage is what processes have cost so far.
type Usage struct {
	CPU      time.Duration
	RSSBytes int64
}

// Usage returns the node's CPU time over all its lives, and its memory now.
func (n *Node) Usage() Usage {
	var u Usage
	if p := n.running(); p != nil {
		u = ProcessUsage(p.cmd.Process.Pid)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	u.CPU += n.usedCPU
	return u
}

// PeakRSSBytes is the most memory that the node's running process has had.
func (n *Node) PeakRSSBytes() (peak int64) {
	if p := n.running(); p != nil {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.cmd.Process.Pid))
		_, line, _ := bytes.Cut(status, []byte("VmHWM:"))
		fmt.Sscan(string(line), &peak)
	}
	return peak << 10
}

// OpenFiles counts the node's file descriptors.
func (n *Node) OpenFiles() int {
	p := n.running()
	if p == nil {
		return 0
	}
	files, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", p.cmd.Process.Pid))
	return len(files)
}

// Usage adds up all nodes. The pages of the binary, which they share, are counted for each.
func (c *Cluster) Usage() Usage {
	var total Usage
	for _, n := range c.Nodes() {
		u := n.Usage()
		total.CPU += u.CPU
		total.RSSBytes += u.RSSBytes
	}
	return total
}

// ProcessUsage reads /proc. A process that is gone has used nothing.
func ProcessUsage(pid int) Usage {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
	// field is numbered as in proc(5), where the first after the name is 3.
	field := func(number int) int64 {
		if number-3 >= len(fields) {
			return 0
		}
		v, _ := strconv.ParseInt(string(fields[number-3]), 10, 64)
		return v
	}
	const userTime, systemTime, residentPages = 14, 15, 24
	return Usage{time.Duration(field(userTime)+field(systemTime)) * clockTick, field(residentPages) * int64(os.Getpagesize())}
}
