package node

import (
	"testing"
	"testing/fstest"
	"time"
)

func TestTheTightestQuotaIsFound(t *testing.T) {
	const v2, v1 = "sys/fs/cgroup/", "sys/fs/cgroup/cpu/"
	for name, c := range map[string]struct {
		files     map[string]string
		cores     float64
		throttled time.Duration
	}{
		"no cgroups": {},
		"no quota":   {files: map[string]string{"proc/self/cgroup": "0::/a\n", v2 + "a/cpu.max": "max 100000\n", v2 + "a/cpu.stat": "throttled_usec 7\n"}},
		"a parent's": {map[string]string{
			"proc/self/cgroup": "0::/a/b\n", v2 + "a/b/cpu.max": "200000 100000\n", v2 + "a/cpu.max": "15000 100000\n", v2 + "a/cpu.stat": "nr_throttled 3\nthrottled_usec 7\n",
		}, 0.15, 7 * time.Microsecond},
		"the first version, in a container": {map[string]string{
			"proc/self/cgroup": "3:cpuset:/\n2:cpu,cpuacct:/docker/x\n0::/\n", v1 + "cpu.cfs_quota_us": "50000\n", v1 + "cpu.cfs_period_us": "100000\n", v1 + "cpu.stat": "throttled_time 9\n",
		}, 0.5, 9},
		"the first version, without a quota": {files: map[string]string{"proc/self/cgroup": "1:cpu:/\n", v1 + "cpu.cfs_quota_us": "-1\n", v1 + "cpu.cfs_period_us": "100000\n"}},
		"garbage":                            {files: map[string]string{"proc/self/cgroup": "x\n0::../..\n0::/../..\n", v2 + "cpu.max": "a b c\n"}},
	} {
		root := fstest.MapFS{}
		for file, text := range c.files {
			root[file] = &fstest.MapFile{Data: []byte(text)}
		}
		if q := findQuota(root); q.cores != c.cores || q.throttled(root) != c.throttled {
			t.Errorf("%s: found %+v, throttled for %v", name, q, q.throttled(root))
		}
	}
}
