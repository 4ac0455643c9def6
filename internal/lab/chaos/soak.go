package chaos

import (
	"io/fs"
	"path/filepath"
	"time"

	"github.com/drover-mq/drover/internal/lab/history"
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

// more reports whether to play another episode.
func (r *run) more(episodes int, began time.Time) bool {
	if !r.config.Soak {
		return episodes < max(1, int(r.config.Duration/episodeLength))
	}
	r.levels = append(r.levels, r.level())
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

func mean(levels []level) (m level) {
	for _, l := range levels {
		for i := range l {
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
