package cli

import (
	"cmp"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/drover-mq/drover/internal/base/traffic"
	"github.com/drover-mq/drover/internal/server/admin"
)

func drops() *cobra.Command {
	var vhost string
	var limit int
	cmd := &cobra.Command{
		Use: "drops [TEXT]", Short: "Find missing messages: show which queues and exchanges dropped some, why, and for which client", Args: cobra.MaximumNArgs(1),
		Long: `Show the messages that left a queue or an exchange without an acknowledgement, the latest first.
TEXT selects the rows that have it in their name, reason, last routing key or last client. Deleted queues are listed too.
A list that --limit cuts still ends with the largest losses.

DROPPED messages are gone. DEAD-LETTERED ones were kept for a dead-letter exchange or the quarantine,
and queues in which some still wait are listed below the table.
REFUSED ones were returned or nacked, so their publisher could know.`,
		Example: "  drover drops\n  drover drops orders --vhost shop",
	}
	cmd.Flags().StringVar(&vhost, "vhost", "", "only those in this `VHOST`")
	cmd.Flags().IntVar(&limit, "limit", 50, "at most this many rows")
	return operate(cmd, func(o *operator, args []string) error {
		query := url.Values{"vhost": {vhost}, "search": args, "limit": {strconv.Itoa(limit)}}
		var doc admin.Drops
		if err := o.get(o.ctx, "/v1/drops?"+query.Encode(), &doc); err != nil {
			return err
		}
		return o.show(doc, func() { o.printDrops(doc, vhost, strings.Join(args, "")) })
	})
}

// noDrops says what an empty list covers.
func noDrops(doc admin.Drops, vhost, search string) string {
	scope := ""
	if vhost != "" {
		scope = fmt.Sprintf(" in vhost %q", vhost)
	}
	if !doc.CompleteSince.IsZero() {
		scope += " since " + moment(doc.CompleteSince)
	}
	if search != "" {
		return fmt.Sprintf("No row%s has %q in its name, reason, last routing key or last client. A row keeps only its last key and client, so search for the exchange too.", scope, search)
	}
	return fmt.Sprintf("No message was counted as dropped, dead-lettered or refused%s.", scope)
}

func (o *operator) printDrops(doc admin.Drops, vhost, search string) {
	t := newTable(o.out, "VHOST", "WHERE", "REASON", "DROPPED", "DEAD-LETTERED", "REFUSED", "FIRST", "LAST", "LAST KEY", "LAST CLIENT")
	var meanings []string
	isExplained := map[string]bool{}
	for _, d := range doc.Drops {
		key := ""
		if d.RoutingKey != nil {
			key = strconv.Quote(*d.RoutingKey)
		}
		t.row(d.VHost, d.Kind+" "+cmp.Or(d.Name, "(default)"), d.Reason, unlessZero(d.Dropped), unlessZero(d.DeadLettered), unlessZero(d.Refused),
			moment(d.First), moment(d.Last), key, describeClient(d.Client))
		if !isExplained[d.Reason] {
			isExplained[d.Reason], meanings = true, append(meanings, d.Reason+": "+d.Explanation)
		}
	}
	t.end()
	if len(doc.Drops) == 0 {
		o.printf("%s\n", noDrops(doc, vhost, search))
	} else {
		o.printf("\n  %s\n\n", strings.Join(meanings, "\n  "))
	}
	for _, w := range doc.Waiting {
		o.printf("WAITING: %s in queue %s, not yet passed on. If they stay, their target is full, unavailable or missing.\n", count(w.Dead, "dead letter", "dead letters"), printable(w.String()))
	}
	if doc.HasMore {
		o.printf("These are only the latest and the largest: raise --limit, or give a name.\n")
	}
	if !doc.CompleteSince.IsZero() {
		o.printf("The counts are complete since %s, when a node last started, left or forgot old counts.\n", moment(doc.CompleteSince))
	}
	o.printLeftOut(doc.LeftOut)
}

func (o *operator) printLeftOut(nodes []string) {
	if len(nodes) > 0 {
		o.printf("INCOMPLETE: this lacks what was counted by %s (down, silent or on an older release).\n", list(nodes))
	}
}

func unlessZero(n uint64) string {
	if n == 0 {
		return ""
	}
	return number(int(n))
}

// moment leaves out the date of today.
func moment(t time.Time) string {
	if t = t.Local(); t.Format(time.DateOnly) == time.Now().Format(time.DateOnly) {
		return t.Format(time.TimeOnly)
	}
	return t.Format(time.DateTime)
}

func describeClient(c *traffic.Client) string {
	switch {
	case c == nil:
		return ""
	case c.User == "":
		return "an administrator over HTTP, or Drover itself"
	case c.Connection == "":
		return c.User + " over HTTP"
	}
	address, _, _ := strings.Cut(c.Connection, " -> ")
	if c.GivenName == "" {
		return c.User + " at " + address
	}
	return fmt.Sprintf("%s at %s (%s)", c.User, address, c.GivenName)
}

func top() *cobra.Command {
	var vhost, user, by string
	var limit int
	cmd := &cobra.Command{
		Use: "top [connections|channels|users|exchanges|vhosts]", Short: "Find loud clients: show the busiest users, connections and exchanges", Args: cobra.MaximumNArgs(1),
		Long: `Show the busiest users, connections and exchanges, or only one kind. The rates are a second, over the last 5 to 10 s.
A user's rates include its connections that have closed, so look there for a client that connects again and again.

DECLARES counts declares and deletes of queues and exchanges, binds and unbinds. OPENS counts new connections and channels.`,
		Example: "  drover top\n  drover top users --by declares\n  drover top channels --user billing",
	}
	cmd.Flags().StringVar(&vhost, "vhost", "", "only those in this `VHOST`")
	cmd.Flags().StringVar(&user, "user", "", "only this `USER`, and its connections and channels")
	cmd.Flags().StringVar(&by, "by", "all", "the `MEASURE` to rank by: "+admin.Choices(admin.TopMeasures))
	cmd.Flags().IntVar(&limit, "limit", 10, "at most this many of each kind")
	return operate(cmd, func(o *operator, subjects []string) error {
		if len(subjects) == 0 {
			if subjects = []string{"users", "connections"}; user == "" {
				subjects = append(subjects, "exchanges")
			}
		}
		docs := make([]admin.Top, len(subjects))
		for i, of := range subjects {
			query := url.Values{"of": {of}, "by": {by}, "vhost": {vhost}, "user": {user}, "limit": {strconv.Itoa(limit)}}
			if err := o.get(o.ctx, "/v1/top?"+query.Encode(), &docs[i]); err != nil {
				return err
			}
		}
		return o.show(docs, func() {
			for i, doc := range docs {
				if i > 0 {
					o.printf("\n")
				}
				o.printTop(doc)
			}
		})
	})
}

func (o *operator) printTop(doc admin.Top) {
	heading := []string{strings.ToUpper(strings.TrimSuffix(doc.Of, "s")), "VHOST", "PUBLISHES/S", "IN/S", "UNROUTABLE/S"}
	if doc.Of != "exchanges" {
		heading = append(heading, "DELIVERIES/S", "OUT/S", "GETS/S", "REQUEUES/S", "REJECTS/S", "DECLARES/S", "OPENS/S")
	}
	isOfClients := admin.TopSubjects[doc.Of] >= traffic.OfConnections
	if isOfClients {
		heading = append(heading, "NODE", "USER", "CLIENT")
	} else {
		heading = append(heading, "A RECENT CLIENT")
	}
	t := newTable(o.out, heading...)
	for _, row := range doc.Rows {
		of := func(measure string) string { return perSecond(rateOf(row, admin.TopMeasures[measure]...)) }
		cells := []any{topName(doc.Of, row), row.VHost, of("publishes"), bytesPerSecond(rateOf(row, traffic.PublishedBytes)), of("unroutable")}
		if doc.Of != "exchanges" {
			cells = append(cells, of("deliveries"), bytesPerSecond(rateOf(row, traffic.DeliveredBytes)), of("gets"), of("requeues"), of("rejects"), of("declares"), of("opens"))
		}
		if client := cmp.Or(row.Client, new(traffic.Client)); isOfClients {
			cells = append(cells, row.Node, client.User, strings.TrimSpace(client.GivenName+" "+parenthesized(row.Protocol)))
		} else {
			cells = append(cells, describeClient(row.Client))
		}
		t.row(cells...)
	}
	t.end()
	if len(doc.Rows) == 0 {
		o.printf("No %s have been busy in the last few seconds.\n", doc.Of)
	}
	o.printLeftOut(doc.LeftOut)
}

func topName(of string, row admin.TopRow) string {
	switch of {
	case "channels":
		return fmt.Sprintf("%s (%d)", row.Name, row.Channel)
	case "exchanges":
		return cmp.Or(row.Name, "(default)")
	case "users":
		return cmp.Or(row.Name, "(administrators over HTTP)")
	case "vhosts":
		return row.VHost
	}
	return row.Name
}

func parenthesized(text string) string {
	if text == "" {
		return ""
	}
	return "(" + text + ")"
}

func rateOf(row admin.TopRow, counts ...traffic.Count) (sum float64) {
	for _, c := range counts {
		sum += row.Rates[c.String()]
	}
	return sum
}

func perSecond(rate float64) string {
	switch {
	case rate == 0:
		return ""
	case rate < 10:
		return fmt.Sprintf("%.1f", rate)
	}
	return number(int(rate + 0.5))
}

func bytesPerSecond(rate float64) string {
	if rate < 1 {
		return ""
	}
	return size(int64(rate))
}
