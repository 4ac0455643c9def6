package cluster

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// setCoresApart notes the processors that the lab may use, and confines the lab to the first OwnCores of them.
func (c *Cluster) setCoresApart() error {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return err
	}
	for cpu := 0; len(c.cores) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			c.cores = append(c.cores, strconv.Itoa(cpu))
		}
	}
	own, err := c.shareOfCores(0)
	if err != nil {
		return err
	}
	return exec.Command("taskset", "--all-tasks", "--pid", "--cpu-list", own, strconv.Itoa(os.Getpid())).Run()
}

// shareOfCores lists the processors of the lab, which has share 0, or of the nth node.
func (c *Cluster) shareOfCores(n int) (string, error) {
	if (n+1)*c.OwnCores > len(c.cores) {
		return "", fmt.Errorf("%d processors are too few for the lab and %d nodes to have %d each: lower own_cores, or set it to 0", len(c.cores), n, c.OwnCores)
	}
	return strings.Join(c.cores[n*c.OwnCores:][:c.OwnCores], ","), nil
}
