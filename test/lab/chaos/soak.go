package chaos

import (
	"context"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/drover-mq/drover/test/lab/cluster"
	"github.com/drover-mq/drover/test/lab/history"
)

// Leak is the rule that a soak adds to the promises.
const Leak history.Rule = "leak"

// levelGrowthMax is how much more a soak's last third may use than its middle one.
const levelGrowthMax = 1.3

// resources are what a soak watches, each with a rise that is too small to mean anything.
var resources = [...]struct {
	name  string
	slack float64
}{{"MiB of memory", 16}, {"MiB of disk", 32}, {"open files", 20}}

// level is what the mean running node uses of each resource.
type level [len(resources)]float64

// needs are metrics that say how much of the memory and disk is needed. They are
// shown, not judged: unless they are fixed, the backlogged queues grow all the time.
var needs = [...]struct{ name, metric string }{
	{"MiB of live heap", "go_gc_heap_live_bytes"},
	{"MiB of live log", "drover_log_live_bytes"},
}

// need is the mean running node's value of each.
type need [len(needs)]float64

// more reports whether to play another episode.
func (r *run) more(ctx context.Context, episodes int, began time.Time) bool {
	if !r.config.Soak {
		return episodes < max(1, int(r.config.Duration/episodeLength))
	}
	r.levels = append(r.levels, r.level())
	r.needs = append(r.needs, askNeed(ctx, r.active()))
	return time.Since(began) < r.config.Duration
}

func (r *run) level() level {
	var each []level
	for _, n := range r.active() {
		if !n.Running() {
			continue
		}
		var diskBytes int64
		_ = filepath.WalkDir(n.DataDir(), func(_ string, d fs.DirEntry, err error) error {
			if err == nil { // Files come and go while we look.
				if info, err := d.Info(); err == nil {
					diskBytes += info.Size()
				}
			}
			return nil
		})
		each = append(each, level{float64(n.Usage().RSSBytes >> 20), float64(diskBytes >> 20), float64(n.OpenFiles())})
	}
	return mean(each)
}

// askNeed returns at once, so that a slow node does not delay the next episode.
func askNeed(ctx context.Context, nodes []*cluster.Node) <-chan need {
	answer := make(chan need, 1)
	go func() {
		var each []need
		for _, n := range nodes {
			if metrics, err := n.API().Metrics(ctx); err == nil {
				var values need
				for i := range needs {
					values[i] = metrics[needs[i].metric] / (1 << 20)
				}
				each = append(each, values)
			}
		}
		answer <- mean(each)
	}()
	return answer
}

func mean[T level | need](levels []T) (m T) {
	for _, l := range levels {
		for i := range len(l) {
			m[i] += l[i] / float64(len(levels))
		}
	}
	return m
}

// judgeLevels leaves out the first third, in which logs and heaps reach their size.
func (r *run) judgeLevels() {
	third := len(r.levels) / 3
	if third == 0 {
		return
	}
	first, middle, last := mean(r.levels[:third]), mean(r.levels[third:2*third]), mean(r.levels[2*third:])
	for i, resource := range resources {
		r.Notef("%s a node, by thirds of the soak: %.0f, %.0f, %.0f", resource.name, first[i], middle[i], last[i])
		if last[i] > middle[i]*levelGrowthMax+resource.slack {
			r.Report.Violate(history.Violationf(Leak, resource.name, "rose from %.0f to %.0f a node", middle[i], last[i]))
		}
	}
}

// showTrends gives a finer view than judgeLevels, and what was needed beside what was used.
func (r *run) showTrends() {
	if len(r.levels) < trendParts {
		return
	}
	var needed []need
	for _, answer := range r.needs {
		needed = append(needed, <-answer)
	}
	for i := range resources {
		r.Notef("%s a node, by sixths: %.0f", resources[i].name, trend(r.levels, i))
	}
	for i := range needs {
		r.Notef("%s a node, by sixths: %.0f", needs[i].name, trend(needed, i))
	}
}

const trendParts = 6

func trend[T level | need](samples []T, column int) (means [trendParts]float64) {
	for i := range means {
		means[i] = mean(samples[i*len(samples)/trendParts : (i+1)*len(samples)/trendParts])[column]
	}
	return means
}
