package node

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// countSharers counts the `drover serve` processes that may run on this one's cores, itself included.
// Each of them sees all those cores in its GOMAXPROCS.
func countSharers() int {
	var own unix.CPUSet
	if unix.SchedGetaffinity(0, &own) != nil {
		return 1
	}
	sharers := 1
	processes, _ := os.ReadDir("/proc") // What cannot be seen is not counted.
	for _, p := range processes {
		pid, err := strconv.Atoi(p.Name())
		if err == nil && pid != os.Getpid() && isNode(p.Name()) && sharesCores(pid, &own) {
			sharers++
		}
	}
	return sharers
}

func isNode(pid string) bool {
	read := func(pid, file string) string {
		text, _ := os.ReadFile(filepath.Join("/proc", pid, file)) // The process may have ended.
		return string(text)
	}
	name := read(pid, "comm")
	isDrover := strings.Contains(name, "drover") || name != "" && strings.HasPrefix(filepath.Base(os.Args[0]), strings.TrimSpace(name))
	return isDrover && strings.Contains(read(pid, "cmdline"), "\x00serve\x00")
}

func sharesCores(pid int, own *unix.CPUSet) bool {
	var theirs unix.CPUSet
	if unix.SchedGetaffinity(pid, &theirs) != nil {
		return false
	}
	for i := range own {
		if own[i]&theirs[i] != 0 {
			return true
		}
	}
	return false
}
