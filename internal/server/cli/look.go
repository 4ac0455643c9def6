package cli

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/sched"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

func status() *cobra.Command {
	return operate(&cobra.Command{
		Use: "status", Short: "Show health, nodes, racks, moves under way, and what is blocked and why", Args: cobra.NoArgs,
	}, func(o *operator, _ []string) error {
		var doc admin.Status
		if err := o.get(o.ctx, "/v1/status", &doc); err != nil {
			if refusal, ok := errors.AsType[*web.Error](err); ok && refusal.Health != "" {
				return errors.Join(err, o.show(refusal, func() { o.printHealth(refusal.Health, refusal.Warnings) }))
			}
			return err
		}
		return o.show(doc, func() { o.printStatus(doc) })
	})
}

// printHealth prints the verdict, and under it each warning.
func (o *operator) printHealth(verdict health.Severity, warnings []health.Warning) {
	if verdict == health.OK {
		o.printf("Health: ok\n")
	} else {
		o.printf("Health: %s\n", strings.ToUpper(string(verdict)))
	}
	for _, w := range warnings {
		o.printf("  [%s] %s", w.Code, w.Message)
		if len(w.Nodes) > 1 {
			o.printf("; likewise on %s", count(len(w.Nodes)-1, "other node", "other nodes"))
		}
		o.printf("\n")
	}
	o.printf("\n")
}

// rackHeading is that of a column of meta.Sites.
func rackHeading(hasZones bool) string {
	if hasZones {
		return "ZONE/RACK"
	}
	return "RACK"
}

func (o *operator) printStatus(s admin.Status) {
	o.printHealth(s.Health, s.Warnings)
	live, racks, zones := 0, map[meta.Site]bool{}, map[string]bool{}
	for _, n := range s.Nodes {
		if racks[n.Site()] = true; n.Zone != "" {
			zones[n.Zone] = true
		}
	}
	where := count(len(racks), "rack", "racks")
	if len(zones) > 0 {
		where += " of " + count(len(zones), "zone", "zones")
	}
	t := newTable(o.out, "NODE", rackHeading(len(zones) > 0), "HEALTH", "STATE", "COPIES", "LEADERS", "SIZE", "DISK", "SCRUBBED", "CLIENTS", "VERSION", "NOTES")
	slices.SortStableFunc(s.Nodes, func(a, b meta.NodeStatus) int { return cmp.Compare(a.Site().String(), b.Site().String()) })
	for _, n := range s.Nodes {
		health := "DOWN"
		if n.Live {
			health = "live"
			live++
		}
		t.row(n.Name, n.Site(), health, n.State, n.Copies, n.Leaders, stored(n), diskUse(n), scrubbed(n), n.Clients, n.Version, nodeNotes(n, s.MetadataLeader))
	}
	t.end()
	o.printf("\n%d of %s live in %s; %s holding %s.\n", live, count(len(s.Nodes), "node", "nodes"), where,
		count(s.Queues, "queue", "queues"), count(int(s.Totals.Ready+s.Totals.Unacked), "message", "messages"))
	if s.Totals.Dead > 0 {
		o.printf("Dead letters that have yet to be passed on: %s. `drover drops` says where.\n", number(int(s.Totals.Dead)))
	}
	if s.Totals.Uncounted > 0 {
		o.printf("That leaves out the messages of %s, whose number is not known.\n", count(s.Totals.Uncounted, "queue", "queues"))
	}
	switch {
	case s.Converged:
		o.printf("Converged: every copy is where it is wanted, on the %s above. A node that is starting counts only once it is listed.\n", count(len(s.Nodes), "node", "nodes"))
	case s.Moves.Running+s.Moves.Pending == s.Moves.Unchecked:
		o.printf("Not converged. No copy is moving, but the cluster waits for:\n")
	default: // After a restart, queues are pending until their leaders have reported, although none has to move.
		o.printf("Not converged. Queues that are moving: %s, with %s left. Queues yet to be moved: %s. Queues only to be checked: %s.\n",
			number(s.Moves.Running), size(s.Moves.BytesLeft), number(s.Moves.Pending-s.Moves.Unchecked), number(s.Moves.Unchecked))
	}
	for _, line := range slices.Concat(reworded(s.Waiting), holdUps(&s)) {
		o.printf("  %s\n", line)
	}
	if v := s.Version; v.Newest > v.Target {
		o.printf("The cluster has version %d, so any node can go back. `drover upgrade finalize` raises it to %d.\n", v.Active, v.Newest)
	}
	printBlockers(o.out, "Blocked:", s.Blockers)
}

// reworded gives the lines of a status' Waiting as a person should read them. To a user of AMQP, "settled"
// means acknowledged, but the API keeps that word because the previous release's `drover roll` looks for it.
func reworded(waiting []string) []string {
	lines := make([]string, len(waiting))
	for i, line := range waiting {
		lines[i] = strings.Replace(line, meta.WaitingForQueues, "queues whose copies are not yet known to be in place and up to date", 1)
	}
	return lines
}

// stored is unknown for a node that has been down since the metadata's leader took over.
func stored(n meta.NodeStatus) string {
	if !n.Live && n.DiskBytes == 0 {
		return unknown
	}
	return size(n.Bytes)
}

func diskUse(n meta.NodeStatus) string {
	if n.DiskBytes == 0 {
		return ""
	}
	return fmt.Sprintf("%d%% of %s", int(100*float64(n.DiskBytes-n.DiskFreeBytes)/float64(n.DiskBytes)), size(n.DiskBytes))
}

func scrubbed(n meta.NodeStatus) string {
	if n.ScrubbedAt.IsZero() {
		return "-"
	}
	return n.ScrubbedAt.Local().Format("Jan 2 15:04")
}

func nodeNotes(n meta.NodeStatus, metadataLeader string) string {
	var notes []string
	note := func(applies bool, text string) {
		if applies {
			notes = append(notes, text)
		}
	}
	note(n.Name == metadataLeader, "metadata leader")
	note(n.Name != metadataLeader && n.MetadataVoter, "metadata voter")
	note(n.ClaimedZone != "", "started with --zone "+n.ClaimedZone+": correct that, or `drover admit "+n.Name+"`")
	note(n.ClaimedRack != "", "started with --rack "+n.ClaimedRack+": correct that, or `drover admit "+n.Name+"`")
	note(n.Maintenance, "in maintenance")
	note(n.Full, "disk nearly full")
	note(n.Failing, "disk failing")
	note(n.Sick && !n.Failing, "disk slow")
	note(n.LinksSlow, "network slow")
	note(n.SickPart == "process", "process stands still")
	note(n.DamagedCopies > 0, "repairing "+count(n.DamagedCopies, "copy", "copies"))
	note(n.NotErased, "not erased")
	note(n.SetAsideTotal > 0, "has set-aside files")
	note(n.Lost, "given up for lost")
	if n.RepairInSeconds != nil {
		note(true, fmt.Sprintf("repair starts in %d s", *n.RepairInSeconds))
	}
	note(n.Leaving > 0, count(n.Leaving, "copy", "copies")+" leaving")
	return strings.Join(notes, ", ")
}

// holdUps describes the settings that hurry, slow or stop all moves.
func holdUps(s *admin.Status) (lines []string) {
	if s.Moves.Paused {
		lines = append(lines, "Moves are paused. `drover moves resume` lets them go on.")
	}
	if s.Moves.Pace != "" && s.Moves.Pace != sched.Balanced.String() {
		lines = append(lines, fmt.Sprintf("The pace of moves is %s. `drover moves pace balanced` restores the default.", s.Moves.Pace))
	}
	if limit := s.Moves.BytesPerSecond; limit > 0 {
		lines = append(lines, fmt.Sprintf("Moves are limited to %s/s a node. `drover moves limit off` lifts that.", size(limit)))
	}
	if s.RepairHeld != "" {
		lines = append(lines, "Automatic repair is holding back: "+s.RepairHeld)
	}
	return lines
}

func queues() *cobra.Command {
	var vhost, search, node, sort string
	var troubled bool
	var limit int
	cmd := &cobra.Command{Use: "queues", Short: "Show the members of each queue or, with --sort, which are backing up", Args: cobra.NoArgs}
	cmd.Flags().StringVar(&vhost, "vhost", "", "only those in this `VHOST`")
	cmd.Flags().StringVar(&search, "search", "", "only those with this `TEXT` in their name")
	cmd.Flags().StringVar(&node, "node", "", "only those that have or want a copy on this `NODE`")
	// This hides the sound queues. It is off so that a list is whole. Turn it on to find a few among thousands. The gain was not measured.
	// See journal/operator-surface.md.
	cmd.Flags().BoolVar(&troubled, "troubled", false, "only those that are moving, blocked or short of live copies")
	cmd.Flags().StringVar(&sort, "sort", "", "show traffic, with the greatest `MEASURE` first: "+strings.Join(meta.QueueSorts(), ", "))
	cmd.Flags().IntVar(&limit, "limit", 0, "at most this many (0 is all)")
	return operate(cmd, func(o *operator, _ []string) error {
		query := url.Values{"vhost": {vhost}, "search": {search}, "node": {node}, "sort": {sort},
			"troubled": {strconv.FormatBool(troubled)}, "limit": {strconv.Itoa(limit)}}
		var doc admin.Queues
		if err := o.get(o.ctx, "/v1/queues?"+query.Encode(), &doc); err != nil {
			return err
		}
		return o.show(doc, func() {
			if sort == "" {
				o.printMembers(doc.Queues)
			} else {
				o.printTraffic(doc.Queues)
			}
			if doc.Total == 0 || len(doc.Queues) < doc.Total {
				fmt.Fprintf(o.err, "Showing %s of %s.\n", number(len(doc.Queues)), count(doc.Total, "queue", "queues"))
			}
		})
	})
}

// unknown stands in a table for a figure that is not known.
const unknown = "?"

func (o *operator) printMembers(queues []admin.Queue) {
	t := newTable(o.out, "VHOST", "QUEUE", "STATE", "LEADER", "DESIRED", "VOTERS", "LEARNERS", "READY", "UNACKED", "SIZE")
	for _, q := range queues {
		if q.Counts == nil {
			t.row(q.VHost, q.Name, q.State, q.Leader, q.Desired, q.Voters, q.Learners, unknown, unknown, unknown)
			continue
		}
		t.row(q.VHost, q.Name, q.State, q.Leader, q.Desired, q.Voters, q.Learners, q.Ready, q.Unacked, size(q.Bytes))
	}
	t.end()
	for _, q := range queues {
		if q.Reason == meta.Wrecked {
			o.printf("%s is wrecked. %s\n", printable(admin.QueueName{VHost: q.VHost, Name: q.Name}.String()), meta.WreckRemedy(q.VHost, q.Name))
		}
	}
}

func (o *operator) printTraffic(queues []admin.Queue) {
	t := newTable(o.out, "VHOST", "QUEUE", "READY", "UNACKED", "SIZE", "OLDEST", "IN/S", "OUT/S", "CONSUMERS")
	for _, q := range queues {
		if q.Counts == nil {
			t.row(q.VHost, q.Name, unknown, unknown, unknown, unknown, unknown, unknown, unknown)
			continue
		}
		oldest := ""
		if q.Ready > 0 {
			oldest = (time.Duration(q.OldestSeconds) * time.Second).String()
		}
		t.row(q.VHost, q.Name, q.Ready, q.Unacked, size(q.Bytes), oldest,
			fmt.Sprintf("%.1f", q.PublishRate), fmt.Sprintf("%.1f", q.DeliverRate), q.Consumers)
	}
	t.end()
	for _, q := range queues {
		if q.Counts != nil && q.Dead > 0 {
			fmt.Fprintf(o.err, "%s also has %s to pass on.\n", printable(admin.QueueName{VHost: q.VHost, Name: q.Name}.String()), count(q.Dead, "dead letter", "dead letters"))
		}
	}
}

func explain() *cobra.Command {
	cmd := &cobra.Command{
		Use: "explain QUEUE", Short: "Show a queue's copies, their lag, its next step or why it waits, and what it has dropped", Args: exactly("QUEUE"),
	}
	vhost := cmd.Flags().String("vhost", "/", "the queue's `VHOST`")
	return operate(cmd, func(o *operator, args []string) error {
		var doc admin.Explained
		if err := o.get(o.ctx, "/v1/explain?"+url.Values{"vhost": {*vhost}, "queue": {args[0]}}.Encode(), &doc); err != nil {
			return err
		}
		return o.show(doc, func() { o.printExplained(doc) })
	})
}

func (o *operator) printExplained(doc admin.Explained) {
	q := doc.Queue
	o.printf("Queue %q in vhost %q is %s", q.Name, q.VHost, q.State)
	if q.Reason != "" {
		o.printf(": %s", q.Reason)
	}
	if q.Counts == nil {
		o.printf(".\nHow many messages it holds is not known until it has a leader.\n\n")
	} else {
		o.printf(".\nIt holds %s ready and %s unacknowledged messages (%s), and has %s.\n\n",
			number(q.Ready), number(q.Unacked), size(q.Bytes), count(q.Consumers, "consumer", "consumers"))
	}
	t := newTable(o.out)
	t.row("Desired:", list(q.Desired))
	t.row("Voters:", list(q.Voters))
	t.row("Learners:", list(q.Learners))
	if q.Counts != nil && q.Dead > 0 {
		t.row("Dead letters:", number(q.Dead)+" wait to be passed on")
	}
	t.row("Next:", doc.Next)
	if doc.Remedy != "" {
		t.row("Remedy:", doc.Remedy)
	}
	t.end()
	o.printf("\n")
	hasZones := false
	for _, c := range doc.Copies {
		hasZones = hasZones || c.Zone != ""
	}
	t = newTable(o.out, "NODE", rackHeading(hasZones), "ROLE", "DESIRED", "TERM", "LAST ENTRY", "LAG")
	for _, c := range doc.Copies {
		var lag any = c.Lag
		if c.LackingBytes > 0 {
			lag = fmt.Sprintf("%d, and %s of messages", c.Lag, size(c.LackingBytes))
		}
		if site := (meta.Site{Zone: c.Zone, Rack: c.Rack}); c.Answered {
			t.row(c.Node, site, c.Role, yesNo(c.Desired), c.Term, c.LastIndex, lag)
		} else {
			t.row(c.Node, site, c.Role, yesNo(c.Desired), "", "", "no answer")
		}
	}
	t.end()
	if doc.Drops != nil {
		o.printf("\n")
		o.printDrops(*doc.Drops, "", "")
	}
	if len(doc.Recent) > 0 {
		o.printf("\nRecently:\n")
	}
	for _, e := range doc.Recent {
		o.printf("  %s  %s\n", e.Time.Local().Format(time.DateTime+".000"), e.Text)
	}
}

func yesNo(b bool) string {
	if b {
		return "yes"
	}
	return "no"
}

func audit() *cobra.Command {
	return operate(&cobra.Command{
		Use: "audit", Short: "Show who asked for each change, and which logins failed", Args: cobra.NoArgs,
	}, func(o *operator, _ []string) error {
		var doc admin.Audit
		if err := o.get(o.ctx, "/v1/audit", &doc); err != nil {
			return err
		}
		return o.show(doc, func() {
			t := newTable(o.out, "TIME", "BY", "ACTION", "NODES")
			for _, e := range doc.Entries {
				t.row(e.Time.Local().Format(time.RFC3339), e.By, e.Action, e.Nodes)
			}
			t.end()
			if len(doc.Entries) == 0 {
				o.printf("No operator has changed anything yet.\n")
			}
		})
	})
}
