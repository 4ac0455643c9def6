package node

import (
	"context"
	"io/fs"
	"os"
	"path"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/drover-mq/drover/internal/base/thread"
	"github.com/drover-mq/drover/internal/base/verdict"
)

// A late loop may be busy, or on a crowded machine, or not allowed to run. Only the system can tell which, so one thread asks it.

// quotaPeriod is how often that thread looks for a quota, which may be set at any time.
const quotaPeriod = time.Second

// restraintMeter belongs to the first cell, and measures for the whole process.
type restraintMeter struct {
	latest atomic.Pointer[verdict.Restraint]
}

func (m *restraintMeter) read() verdict.Restraint {
	if r := m.latest.Load(); r != nil {
		return *r
	}
	return verdict.Restraint{}
}

func (m *restraintMeter) run(ctx context.Context) {
	sleeper := thread.NewSleeper()
	defer sleeper.Close()
	root, total, q := os.DirFS("/"), verdict.Restraint{}, quota{}
	var throttled time.Duration
	for lookAt := time.Now(); ctx.Err() == nil; {
		if !time.Now().Before(lookAt) {
			if found := findQuota(root); found != q {
				q, throttled = found, found.throttled(root)
			}
			lookAt = time.Now().Add(quotaPeriod)
		}
		if now := q.throttled(root); now > throttled {
			total.Throttled, throttled = total.Throttled+now-throttled, now
		}
		if total.Cores = float64(runtime.NumCPU()); q.dir != "" {
			total.Cores = min(total.Cores, q.cores)
		}
		m.latest.Store(new(total))
		periods := 1
		if q.dir == "" { // Only a stop is news then.
			periods += int(time.Until(lookAt) / verdict.RestraintPeriod)
		}
		total.Stopped += sleeper.Sleep(verdict.RestraintPeriod, periods)
	}
}

// quota is a cgroup's limit on processor time. The zero value is none.
type quota struct {
	dir   string
	cores float64
}

// findQuota returns the tightest of the process's cgroup and its ancestors, in either version of the interface.
func findQuota(root fs.FS) (tightest quota) {
	for _, line := range wordsOf(root, "proc/self/cgroup") {
		fields, mount := strings.SplitN(line, ":", 3), "sys/fs/cgroup"
		if len(fields) < 3 || !path.IsAbs(fields[2]) {
			continue
		}
		if slices.Contains(strings.Split(fields[1], ","), "cpu") {
			mount += "/cpu"
		} else if fields[1] != "" {
			continue
		}
		// A container may be shown only its own part of the tree, so the lower directories need not exist.
		for dir := path.Join(mount, path.Clean(fields[2])); len(dir) >= len(mount); dir = path.Dir(dir) {
			if cores := coresOf(root, dir); cores > 0 && (tightest.dir == "" || cores < tightest.cores) {
				tightest = quota{dir, cores}
			}
		}
	}
	return tightest
}

// coresOf is zero or less for a cgroup without a quota.
func coresOf(root fs.FS, dir string) float64 {
	limit := wordsOf(root, dir+"/cpu.max")
	if len(limit) == 0 {
		limit = append(wordsOf(root, dir+"/cpu.cfs_quota_us"), wordsOf(root, dir+"/cpu.cfs_period_us")...)
	}
	if len(limit) != 2 {
		return 0
	}
	allowed, _ := strconv.ParseFloat(limit[0], 64) // It is "max" or -1 for none.
	period, _ := strconv.ParseFloat(limit[1], 64)
	return allowed / max(period, 1)
}

// throttled is how long the quota has held the cgroup back, in all.
func (q quota) throttled(root fs.FS) time.Duration {
	if q.dir == "" {
		return 0
	}
	for pair := range slices.Chunk(wordsOf(root, q.dir+"/cpu.stat"), 2) {
		count, _ := strconv.ParseInt(pair[len(pair)-1], 10, 64)
		switch pair[0] {
		case "throttled_usec":
			return time.Duration(count) * time.Microsecond
		case "throttled_time":
			return time.Duration(count)
		}
	}
	return 0
}

// wordsOf returns none for a file that cannot be read.
func wordsOf(root fs.FS, name string) []string {
	text, _ := fs.ReadFile(root, name)
	return strings.Fields(string(text))
}
