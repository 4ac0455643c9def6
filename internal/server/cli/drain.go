package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

const (
	// pollEvery bounds how long after a drain is done the command notices.
	pollEvery = 100 * time.Millisecond
	// pollPatience bounds one poll. A fresh one may find the new metadata
	// leader sooner than the node's own retries of the old one.
	pollPatience = 5 * time.Second
	// silencePatience is how long the asked node, or one that the metadata waits for, may be away. It covers a restart.
	silencePatience = 2 * time.Minute
	// undrainedPatience is how long a node must look active before the drain
	// counts as cancelled: a deposed metadata leader answers from old state.
	undrainedPatience = 3 * time.Second
	// stalledPatience is how long a drained node's disk must stay stalled to be given up. One that is only slow comes back, and erases its files.
	stalledPatience = 6 * time.Second
)

var (
	stateActive  = meta.Active.String()
	stateDrained = meta.Drained.String()
)

func drain() *cobra.Command {
	var dryRun, detach, allowSharedRacks bool
	var timeout time.Duration
	cmd := &cobra.Command{
		Use:   "drain NODE... | --rack RACK | --zone ZONE",
		Short: "Retire nodes, dead or alive",
		Long: `Retire nodes, dead or alive: move every copy off them, then send their clients elsewhere.
It waits, showing progress. Once it exits with 0, no queue needs the nodes. Before you switch
them off, let their clients leave and run "drover remove", which checks for set-aside files.

It exits with 1 if no queue needs the nodes, but one of them is running and cannot erase its disk.
It is refused, with exit code 3, if the other nodes lack room for the copies, or if some queues
would get a majority in one rack or zone. A dry run exits in the same way.

The cluster does the work. Interrupting this command does not cancel the drain, and running
it again resumes watching. "drover undrain" cancels it.`,
		Example: "  drover drain --rack r3 --dry-run\n  drover drain --rack r3\n  drover drain --zone z2\n  drover drain n7 n8 --timeout 10m",
	}
	// This shows beforehand whether a drain fits: all 65,076 random drains and losses that were forecast to fit did finish. It is off because
	// it drains nothing. Turn it on before any large drain. See journal/making-room.md.
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "show whether it fits, what would move and what would block; change nothing")
	// This lets a drain finish with too few racks. It is off because one rack's failure can then stop a queue. Turn it on if the nodes must
	// go before another rack can be added. The gain was not measured. See journal/making-room.md.
	cmd.Flags().BoolVar(&allowSharedRacks, "allow-shared-racks", false, "go ahead even if the metadata or some queues end with a majority of their copies in one rack or zone")
	// This frees the caller at once, and makes the drain no faster. It is off so that exit code 0 means that the nodes can be switched off.
	// Turn it on if something else watches the drain. The gain was not measured. See journal/operator-surface.md.
	cmd.Flags().BoolVar(&detach, "detach", false, "exit as soon as the drain is accepted")
	cmd.Flags().DurationVar(&timeout, "timeout", 0, "stop waiting after this long, with exit code 4; the drain goes on (0 is never)")
	return onNodes(cmd, func(o *operator, sel admin.Selection) error {
		if timeout < 0 {
			return exitf(exitUsage, "--timeout must not be negative")
		}
		if dryRun {
			return o.previewDrain(sel, allowSharedRacks)
		}
		began := time.Now()
		accepted, err := o.requestDrain(admin.DrainRequest{Selection: sel, AllowSharedRacks: allowSharedRacks}, timeout)
		if err != nil {
			return err
		}
		if detach {
			return o.show(accepted, func() { o.printf("Draining %s. `drover status` shows the progress.\n", list(accepted.Nodes)) })
		}
		return o.awaitDrain(newProgress(accepted.Nodes, began), timeout)
	})
}

// requestDrain waits for pollPatience, however short the timeout. If it gets no
// answer, it does not exit with code 4, which promises that the work goes on.
func (o *operator) requestDrain(request admin.DrainRequest, timeout time.Duration) (accepted admin.Outcome, err error) {
	ctx := o.ctx
	if timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, max(timeout, pollPatience))
		defer cancel()
	}
	err = o.post(ctx, "/v1/drain", request, &accepted)
	if _, passing := errors.AsType[*transient](err); passing && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		err = fmt.Errorf("the time ran out before the drain was known to be accepted, so run the same command again: %w", err)
	}
	return accepted, err
}

// awaitDrain shows progress until the drain is done. With --json it prints the
// last status, and progress goes to standard error.
func (o *operator) awaitDrain(p *progress, timeout time.Duration) error {
	w := o.out
	if o.json {
		w = o.err
	}
	fmt.Fprintf(w, "Draining %s.\n", list(p.nodes))
	v := newView(w)
	err := o.watchDrain(p, v, timeout)
	v.close(p)
	if o.json && p.status != nil {
		// The polls left out the blocked queues. Fetching them is not worth failing or waiting for.
		ctx, cancel := context.WithTimeout(o.ctx, time.Second)
		defer cancel()
		if full := new(admin.Status); p.status.BlockedTotal > 0 && o.get(ctx, "/v1/status", full) == nil {
			p.status = full
		}
		err = errors.Join(err, printJSON(o.out, p.status))
	}
	if err == nil {
		took := time.Since(p.began)
		o.printRecordOf(w, p)
		fmt.Fprintf(w, "Drained %s in %.2f s. Their clients leave within 20 s. Then run `drover remove` for them, and switch them off.\n",
			list(p.nodes), took.Seconds())
		if unerased := p.nodesWhere(func(n meta.NodeStatus) bool { return !n.Live || n.NotErased }); len(unerased) > 0 {
			fmt.Fprintf(w, "Not erased: %s. A node that is down, or whose disk fails or has stalled, may still have messages on that disk.\n", list(unerased))
		}
		if running := p.nodesWhere(func(n meta.NodeStatus) bool { return n.NotErased }); len(running) > 0 {
			return fmt.Errorf("no queue needs %s any more, but messages are left on a disk that does not work. Wipe or destroy it after `drover remove`", list(running))
		}
	}
	return err
}

// nodesWhere returns those of the drain's nodes that match.
func (p *progress) nodesWhere(match func(meta.NodeStatus) bool) (names []string) {
	for _, name := range p.nodes {
		if n, isKnown := nodeNamed(p.status, name); isKnown && match(n) {
			names = append(names, name)
		}
	}
	return names
}

func (o *operator) watchDrain(p *progress, v view, timeout time.Duration) error {
	answeredAt, drainingAt, unfinishedAt := time.Now(), time.Now(), time.Now()
	isStalled := func(n meta.NodeStatus) bool { return n.NotErased && !n.Live }
	for first := true; ; first = false {
		// However short the timeout, the first look gets its answer, so that a repeated drain is "done".
		patience := pollPatience
		if timeout > 0 && !first {
			patience = max(min(patience, timeout-time.Since(p.began)), pollEvery)
		}
		asked := time.Now()
		status, err := o.poll(patience)
		t, passing := errors.AsType[*transient](err)
		switch {
		case o.ctx.Err() != nil:
			return errors.New("interrupted, but the drain goes on. Run the same command to watch it, or `drover undrain` to cancel it")
		case err == nil:
			p.observe(status, time.Now())
			answeredAt = time.Now()
		case refusedWith(err, web.CodeWaiting) && time.Since(answeredAt) <= silencePatience:
			p.trouble = "No news at present, since " + err.Error() // That node may be booting.
		case !passing || t.absent && time.Since(answeredAt) > silencePatience:
			return fmt.Errorf("the drain goes on, but cannot be watched: %w", err)
		default:
			p.trouble = "No news from " + o.host + " at present. Still trying; the drain does not depend on this command."
			if !t.absent {
				answeredAt = time.Now()
			}
		}
		isOverdue := timeout > 0 && time.Since(p.began) >= timeout
		if !p.done() {
			unfinishedAt = time.Now()
		} else if len(p.nodesWhere(isStalled)) == 0 || time.Since(unfinishedAt) > stalledPatience || isOverdue {
			return nil
		}
		if active := p.nodesIn(stateActive); len(active) == 0 || err != nil {
			drainingAt = time.Now()
		} else if time.Since(drainingAt) > undrainedPatience {
			return fmt.Errorf("the drain of %s was cancelled. `drover audit` shows by whom", list(active))
		}
		v.update(p)
		if isOverdue {
			return exitf(exitTimedOut, "not done after %v, but the drain goes on. Run the same command to watch it, or `drover undrain` to cancel it", timeout)
		}
		// A slow answer means a busy leader, so leave it at least a short rest.
		sleep(o.ctx, max(pollEvery-time.Since(asked), pollEvery/2))
	}
}

func (o *operator) poll(patience time.Duration) (*admin.Status, error) {
	ctx, cancel := context.WithTimeout(o.ctx, patience)
	defer cancel()
	status, err := o.briefStatus(ctx)
	if t, ok := errors.AsType[*transient](err); ok && ctx.Err() != nil {
		// A node that waits for a metadata leader is slow, but it is there.
		probe, cancel := context.WithTimeout(o.ctx, min(patience, time.Second))
		defer cancel()
		t.absent = o.get(probe, "/healthz", nil) != nil
	}
	return status, err
}

func nodeNamed(s *admin.Status, name string) (meta.NodeStatus, bool) {
	if i := slices.IndexFunc(s.Nodes, func(n meta.NodeStatus) bool { return n.Name == name }); i >= 0 {
		return s.Nodes[i], true
	}
	return meta.NodeStatus{}, false
}

func (o *operator) previewDrain(sel admin.Selection, allowSharedRacks bool) error {
	var doc admin.Preview
	if err := o.post(o.ctx, "/v1/drain/preview", admin.DrainRequest{Selection: sel, AllowSharedRacks: allowSharedRacks}, &doc); err != nil {
		return err
	}
	if err := o.show(doc, func() { o.printPreview(doc) }); err != nil {
		return err
	}
	if refusal := doc.Refusal(allowSharedRacks); refusal != nil {
		return exitf(exitRefused, "it would be refused: %w", refusal)
	}
	return nil
}

func (o *operator) printPreview(doc admin.Preview) {
	o.printf("Draining %s would move %s of %s, %s in all, in about %v.\n\n", list(doc.Draining), count(doc.Copies, "copy", "copies"),
		count(doc.Queues, "queue", "queues"), size(doc.Bytes), time.Duration(math.Ceil(doc.Seconds))*time.Second)
	o.printBalance(doc.Nodes)
	if doc.Fits {
		o.printf("\nIt fits on the disks that remain.%s\n", fullestAfter(doc))
	} else {
		o.printf("\nIt does not fit: no node has room for %s of the copies.\n", size(doc.MissingBytes))
	}
	if doc.SharedRacksTotal > 0 {
		var names []string
		for _, q := range doc.SharedRacks[:min(len(doc.SharedRacks), 5)] {
			names = append(names, admin.QueueName{VHost: q.VHost, Name: q.Queue}.String())
		}
		o.printf("%s would have a majority in one %s, and stop if it failed: %s (--json lists more).\n",
			doc.Sharers(), doc.Shared(), strings.Join(names, ", "))
	}
	printBlockers(o.out, "It would wait for:", doc.Blockers)
	if doc.MovesPaused {
		o.printf("Moves are paused, so it would wait for `drover moves resume`.\n")
	} else if doc.Fits && len(doc.Blockers) == 0 && doc.SharedRacksTotal == 0 {
		o.printf("Nothing would block it.\n")
	}
	o.printf("This was a dry run: nothing has changed.\n")
}

// fullestAfter describes the fullest of the nodes that stay, if any disk is known.
func fullestAfter(doc admin.Preview) (text string) {
	most := -1.0
	for _, n := range doc.Nodes {
		if n.DiskBytes == 0 || slices.Contains(doc.Draining, n.Name) {
			continue
		}
		if percent := 100 * float64(n.UsedBytesAfter) / float64(n.DiskBytes); percent > most {
			most, text = percent, fmt.Sprintf(" The fullest node would be %s, at %.0f%% of %s.", n.Name, percent, size(n.DiskBytes))
		}
	}
	return text
}

// printBalance sums by rack, so that it fits a screen at any size of cluster.
func (o *operator) printBalance(nodes []meta.NodePreview) {
	var racks []string
	hasZones := false
	before, after := map[string][]int{}, map[string][]int{}
	for _, n := range nodes {
		rack := meta.Site{Zone: n.Zone, Rack: n.Rack}.String()
		racks, hasZones = append(racks, rack), hasZones || n.Zone != ""
		before[rack], after[rack] = append(before[rack], n.Before), append(after[rack], n.After)
	}
	slices.Sort(racks)
	t := newTable(o.out, rackHeading(hasZones), "NODES", "COPIES NOW", "ON EACH", "COPIES AFTER", "ON EACH")
	for _, r := range slices.Compact(racks) {
		t.row(r, len(before[r]), sum(before[r]), spread(before[r]), sum(after[r]), spread(after[r]))
	}
	t.end()
}

func sum(counts []int) (total int) {
	for _, n := range counts {
		total += n
	}
	return total
}

func spread(counts []int) string {
	least, most := slices.Min(counts), slices.Max(counts)
	if least == most {
		return number(most)
	}
	return number(least) + " to " + number(most)
}
