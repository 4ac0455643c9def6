package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin"
)

// recordPatience bounds how long the record of a drain may delay the end of its command.
const recordPatience = 500 * time.Millisecond

func drains() *cobra.Command {
	return operate(&cobra.Command{
		Use: "drains [ID]", Short: "Show what recent drains and repairs moved, what they waited for, and what clients felt", Args: cobra.MaximumNArgs(1),
	}, func(o *operator, args []string) error {
		var doc admin.Drains
		if err := o.get(o.ctx, "/v1/drains", &doc); err != nil {
			return err
		}
		if len(args) == 0 {
			return o.show(doc, func() { o.printDrains(doc.Drains) })
		}
		i := slices.IndexFunc(doc.Drains, func(r meta.DrainRecord) bool { return strconv.FormatUint(r.ID, 10) == args[0] })
		if i < 0 {
			return fmt.Errorf("no drain or repair has the ID %q. `drover drains` lists the last %d", args[0], meta.DrainsMax)
		}
		return o.show(doc.Drains[i], func() { printDrainRecord(o.out, doc.Drains[i]) })
	})
}

func (o *operator) printDrains(records []meta.DrainRecord) {
	t := newTable(o.out, "ID", "BEGAN", "KIND", "NODES", "STATE", "TOOK", "COPIES", "SIZE", "P99 BEFORE", "WORST P99", "WAITED MOST FOR")
	for _, r := range records {
		most := ""
		if waits := longestFirst(r.Waits); len(waits) > 0 {
			most = waits[0].For
		}
		t.row(r.ID, moment(time.UnixMilli(r.BeganUnixMillis)), r.Kind, list(r.Nodes), r.State, seconds(r.Millis), r.Copies, drainedSize(r),
			latency(r.UsualP99Before, ""), latency(r.WorstP99, ""), most)
	}
	t.end()
	if len(records) == 0 {
		o.printf("No drain or repair is on record.\n")
	}
}

// printRecordOf prints that of the drain which has just ended. The drain is done whether or not that works.
func (o *operator) printRecordOf(w io.Writer, p *progress) {
	ctx, cancel := context.WithTimeout(o.ctx, recordPatience)
	defer cancel()
	var doc admin.Drains
	if o.get(ctx, "/v1/drains", &doc) != nil {
		return
	}
	wanted := slices.Clone(p.nodes)
	for _, r := range doc.Drains {
		before := len(wanted)
		if wanted = slices.DeleteFunc(wanted, func(name string) bool { return slices.Contains(r.Nodes, name) }); len(wanted) < before {
			printDrainRecord(w, r)
			fmt.Fprintln(w)
		}
	}
}

func printDrainRecord(w io.Writer, r meta.DrainRecord) {
	fmt.Fprintf(w, "Record %d: %s of %s, begun at %s, %s.\n", r.ID, r.Kind, list(r.Nodes), moment(time.UnixMilli(r.BeganUnixMillis)), r.State)
	t := newTable(w)
	t.row("  Moved:", fmt.Sprintf("%s of %s in %s; the nodes held %s", number(r.Copies-r.CopiesLeft), count(r.Copies, "copy", "copies"), seconds(r.Millis), drainedSize(r)))
	label := "  Waited:"
	for _, wait := range longestFirst(r.Waits) {
		if wait.Millis < 5 { // It would read as 0.00 s.
			break
		}
		t.row(label, seconds(wait.Millis)+" for "+wait.For)
		label = " "
	}
	before := latency(r.UsualP99Before, "not known")
	if r.WorstP99Before > 0 {
		before += ", and at worst " + latency(r.WorstP99Before, "")
	}
	t.row("  Confirm p99 before:", before)
	during := "nothing was confirmed"
	if r.WorstP99 > 0 {
		during = "at worst " + latency(r.WorstP99, "")
	}
	if !r.IsFinal {
		during += fmt.Sprintf(" so far; the nodes report it up to 3 s late, so see `drover drains %d`", r.ID)
	}
	t.row("  Confirm p99 during:", during)
	t.end()
	fmt.Fprintln(w, "  Each p99 is that of the worst node, over a second or two.")
	if r.IsPartial {
		fmt.Fprintln(w, "  It was already under way when this record began.")
	}
}

func longestFirst(waits []meta.DrainWait) []meta.DrainWait {
	return slices.SortedStableFunc(slices.Values(waits), func(a, b meta.DrainWait) int { return cmp.Compare(b.Millis, a.Millis) })
}

func drainedSize(r meta.DrainRecord) string {
	if r.Bytes < 0 {
		return "an unknown size"
	}
	return size(r.Bytes)
}

func seconds(millis int64) string { return fmt.Sprintf("%.2f s", float64(millis)/1000) }

func latency(millis float64, ifNone string) string {
	if millis == 0 {
		return ifNone
	}
	return fmt.Sprintf("%.1f ms", millis)
}
