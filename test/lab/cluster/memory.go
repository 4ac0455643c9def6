package cluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// PeakBytes returns the most memory that the node's process has had resident since ResetPeak.
func (n *Node) PeakBytes() (peak int64) {
	if p := n.running(); p != nil {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.cmd.Process.Pid))
		_, line, _ := strings.Cut(string(status), "VmHWM:")
		fmt.Sscan(line, &peak)
	}
	return peak << 10
}

// ResetPeak starts PeakBytes afresh, if the kernel can.
func (n *Node) ResetPeak() {
	if p := n.running(); p != nil {
		os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", p.cmd.Process.Pid), []byte("5"), 0)
	}
}

func (n *Node) cgroup() string {
	return filepath.Join(n.cluster.Cgroup, filepath.Base(n.cluster.Dir)+"-"+n.Name)
}

// confine makes the node's cgroup, and has cmd enter it before the broker starts.
func (n *Node) confine(cmd *exec.Cmd) error {
	if err := os.MkdirAll(n.cgroup(), 0o755); err != nil {
		return err
	}
	limit := []byte(fmt.Sprint(n.cluster.CgroupBytes))
	v2, v1 := os.WriteFile(filepath.Join(n.cgroup(), "memory.max"), limit, 0), os.WriteFile(filepath.Join(n.cgroup(), "memory.limit_in_bytes"), limit, 0)
	if v2 != nil && v1 != nil {
		return errors.Join(v2, v1)
	}
	cmd.Path, cmd.Args = "/bin/sh", append([]string{"sh", "-c", `echo $$ > "$0/cgroup.procs" && exec "$@"`, n.cgroup()}, cmd.Args...)
	return nil
}
