package cli

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/drover-mq/drover/internal/server/migrate"
)

// migrateFlags are the flags of `drover migrate`.
type migrateFlags struct {
	migrate.Config
	from, to             []string
	fromHTTP, only, skip string
	dryRun               bool
}

func migrateCommand() *cobra.Command {
	var m migrateFlags
	cmd := &cobra.Command{
		Use:   "migrate --from AMQP_URL --from-http URL",
		Short: "Take over a live RabbitMQ's definitions and messages, or give them back",
		Long: `Copy the source's definitions to the broker at --url, and then move each queue's messages,
in order and with their properties. Either broker may be RabbitMQ or Drover. A queue that still
has consumers at the source is left to them. Drover never drops a moved message: where a TTL,
a limit or a missing route would, its quarantine gets it.

A message leaves the source only once the target has confirmed it. If this command is killed, run it
again. A kill, or the failure of a node, repeats at most --window messages in each of the --parallel
queues that were moving; but a classic queue repeats more if RabbitMQ crashes. Repeats have the
header ` + migrate.RepeatHeader + `.

It exits with 3 if a definition was refused or has changed at the source meanwhile, or if the source
still has messages or consumers. That includes messages in a skipped queue that can dead-letter into
a moved one, and in an auto-delete queue, a stream or a subscription, which it cannot empty.
It also does for what it cannot move or see: MQTT's sessions at RabbitMQ, retained messages
from or to RabbitMQ, and messages in RabbitMQ's delayed exchanges. The report says what to give to --skip to accept that.
A dry run exits with 3 if a queue cannot be moved, even one that is empty now.

The report's columns count each queue's messages. FOUND were at the source when the run began, and LEFT
are there now. MAY REPEAT are those of the MOVED that have that header. EXPIRED OR CONSUMED left the
source in another way. AT TARGET are in the target's queue now.

docs/runbooks/move-from-rabbitmq.md says when to move the clients.`,
		Example: "  drover migrate --from amqp://admin:PASSWORD@rabbit --from-http http://rabbit:15672 --dry-run",
		Args:    cobra.NoArgs,
	}
	f := cmd.Flags()
	f.StringSliceVar(&m.from, "from", nil, "the `AMQP_URL` of one or more of the source's nodes, with a login that may use every vhost")
	f.StringVar(&m.fromHTTP, "from-http", "", "the `URL` of the management API on one or more of the source's nodes, with an administrator's login (default: that of --from)")
	f.StringSliceVar(&m.to, "to", nil, "the `AMQP_URL` of one or more of the target's nodes, with no login (default: the node at --url)")
	// This shows what would break before anything moves. It is off because it moves nothing. Turn it on before the first real run. The gain
	// was not measured. See journal/migrate.md.
	f.BoolVar(&m.dryRun, "dry-run", false, "show what would move and what would break; change nothing")
	// This lets publishers move over later than consumers. It is off because the command then never ends by itself. Turn it on while any
	// publisher still uses the source. The gain was not measured. See journal/migrate.md.
	f.BoolVar(&m.Follow, "follow", false, "keep moving what arrives at the source, until interrupted")
	// This moves a backlog with priorities to a broker that ranks them differently, which gains a complete move where the queue would stop.
	// It is off because the order can change. Turn it on if the queues that the dry run names do not need theirs. See journal/bugs/migrate-reorders-by-priority.md.
	f.BoolVar(&m.AllowReordering, "allow-reordering", false, "move messages even if the target's priorities would put them in another order")
	// This gains the move of a queue whose delivery limit cannot be lifted. It is off because each failure of the mover then costs a window of messages
	// an attempt, which may be their last. Turn it on if the limit is an argument, and those may go to the dead-letter queue. See journal/migrate-does-no-harm.md.
	f.BoolVar(&m.AllowLastAttempts, "allow-last-attempts", false, "move a queue whose delivery limit could dead-letter messages if this command fails")
	// This gains the move into a queue of RabbitMQ whose overflow cannot be changed. It is off because the mover's count misses what others publish.
	// Turn it on if nobody publishes to those queues at the target. See journal/tools-mark-what-they-bring.md.
	f.BoolVar(&m.AllowEviction, "allow-eviction", false, "move into a queue of RabbitMQ that drops its oldest messages at its max-length")
	// This gains the move of AMQP 1.0's messages from or to RabbitMQ. It is off because they lose the fields that AMQP 0-9-1 lacks.
	// Turn it on if no reader needs those. See journal/bugs/migrate-from-rabbitmq-strips-amqp-1-0.md.
	f.BoolVar(&m.AllowConversion, "allow-conversion", false, "move messages of AMQP 1.0 even if they lose fields such as the subject")
	// This gains the move into a queue of RabbitMQ that has a TTL or an expiry. It is off because only Drover keeps a moved message that expires.
	// Turn it on if those messages may expire. See journal/tools-mark-what-they-bring.md.
	f.BoolVar(&m.AllowNewTTL, "allow-new-ttl", false, "move into a queue of RabbitMQ that has a TTL or an expiry")
	f.StringVar(&m.only, "only", "", "copy and move only the queues and vhosts whose VHOST/NAME matches this `PATTERN`")
	f.StringVar(&m.skip, "skip", "", "leave the messages of queues whose VHOST/NAME matches this `PATTERN`")
	f.IntVar(&m.Window, "window", 256, "how many of a queue's messages may be under way")
	f.IntVar(&m.Parallel, "parallel", 32, "how many queues move at once")
	return operate(cmd, func(o *operator, _ []string) error {
		if err := m.configure(o); err != nil {
			return &exit{exitUsage, err}
		}
		job, err := migrate.Survey(o.ctx, m.Config)
		if err != nil {
			return err
		}
		defer job.Close()
		if m.dryRun {
			return o.concludeDryRun(job.Forecast())
		}
		began := time.Now()
		err = o.watchMigration(job, began)
		if errors.Is(err, migrate.ErrObstacle) {
			return &exit{exitRefused, err}
		}
		if err == nil && o.ctx.Err() != nil && !m.Follow {
			err = errors.New("interrupted. Run the same command to go on")
		}
		return o.concludeMigration(job.Report(), time.Since(began), err)
	})
}

// configure checks the flags, and fills in m.Config.
func (m *migrateFlags) configure(o *operator) error {
	if len(m.from) == 0 || m.fromHTTP == "" {
		return errors.New("say where the source is, with --from amqp://USER:PASSWORD@HOST and --from-http http://HOST:15672")
	}
	if m.Window < 1 || m.Window > 65535 || m.Parallel < 1 || m.Parallel > 1024 {
		return errors.New("--window must be from 1 to 65535, and --parallel from 1 to 1024")
	}
	caFile, _ := o.cmd.Flags().GetString("ca-file")
	sources, err := newClients(m.fromHTTP, caFile)
	if err != nil {
		return fmt.Errorf("--from-http: %w", err)
	}
	from, fromErr := amqpURLs("--from", m.from, true)
	to, toErr := amqpURLs("--to", m.to, false)
	only, onlyErr := pattern("--only", m.only)
	skip, skipErr := pattern("--skip", m.skip)
	if err := cmp.Or(fromErr, toErr, onlyErr, skipErr); err != nil {
		return err
	}
	for _, source := range sources {
		source.login, source.form = cmp.Or(source.login, from[0].User), "--from-http, or else in --from"
		source.whenSilent = "Check that the source runs, with its management plugin if it is RabbitMQ, and that --from-http names its API"
	}
	m.From, m.To, m.Only, m.Skip = brokerOf("source", from, sources...), brokerOf("target", to, o.client), only, skip
	return nil
}

func amqpURLs(flag string, given []string, withLogin bool) (urls []url.URL, _ error) {
	for _, text := range given {
		u, err := url.Parse(text)
		if err != nil || u.Hostname() == "" || u.Scheme != "amqp" && u.Scheme != "amqps" || (u.User != nil) != withLogin {
			login := map[bool]string{true: "USER:PASSWORD@"}[withLogin]
			return nil, fmt.Errorf("%s should look like amqp://%sHOST:5672, with commas between several", flag, login)
		}
		urls = append(urls, *u)
	}
	return urls, nil
}

func pattern(flag, text string) (*regexp.Regexp, error) {
	if text == "" {
		return nil, nil
	}
	compiled, err := regexp.Compile(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", flag, err)
	}
	return compiled, nil
}

// migrationTotals sums the accounts of the queues that are not skipped.
type migrationTotals struct {
	queues, pending, consumed, failed int
	moved, repeats, left, staying     int
	bytes                             int64
	// kept tells of the queues that the mover cannot leave yet, and of definitions that the target lacks.
	kept string
}

func totalsOf(r migrate.Report) (t migrationTotals) {
	if r.Trouble != nil {
		t.kept = fmt.Sprintf("\n  MOVE NO CLIENT YET: %v.", r.Trouble)
	}
	if len(r.Changes) > 0 {
		const shownMax = 3
		t.kept += fmt.Sprintf("\n  MOVE NO CLIENT YET: the target lacks %s to the source's definitions. Press Ctrl-C for the whole list, and start this command again.", count(len(r.Changes), "change", "changes"))
		for _, change := range r.Changes[:min(len(r.Changes), shownMax)] {
			t.kept += "\n    " + printable(change)
		}
	}
	for _, a := range r.Queues {
		if a.Skipped != "" {
			if a.Pending() {
				t.staying++
			}
			continue
		}
		t.queues, t.moved, t.repeats, t.left, t.bytes = t.queues+1, t.moved+a.Moved, t.repeats+a.Repeats, t.left+a.Left, t.bytes+a.MovedBytes
		if a.Pending() {
			t.pending++
		}
		if a.Consumers > 0 {
			t.consumed++
		}
		if a.Error != "" {
			t.failed++
		}
		if a.KeptFor != "" {
			t.kept += fmt.Sprintf("\n  Queue %q of vhost %q has a message that may be on its last delivery attempt, and is then dead-lettered if this command is killed. It waits, since %s.", a.Name, a.VHost, a.KeptFor)
		}
	}
	return t
}

// watchMigration runs the job. It prints a line a second while something changes, and few when nothing does.
func (o *operator) watchMigration(job *migrate.Job, began time.Time) error {
	done := make(chan error)
	go func() { done <- job.Run(o.ctx) }()
	ticks := time.NewTicker(time.Second)
	defer ticks.Stop()
	for last, lastAt := (migrationTotals{}), began; ; {
		select {
		case err := <-done:
			return err
		case now := <-ticks.C:
			t := totalsOf(job.Report())
			if t == last && now.Sub(lastAt) < 10*time.Second {
				continue
			}
			line := fmt.Sprintf("%6.1f s  %s moved (%s, %s/s); %s left; %s of %s empty for now", now.Sub(began).Seconds(),
				count(t.moved, "message", "messages"), size(t.bytes), size(int64(float64(t.bytes-last.bytes)/now.Sub(lastAt).Seconds())),
				number(t.left), number(t.queues-t.pending), count(t.queues, "queue", "queues"))
			if t.consumed > 0 {
				line += fmt.Sprintf("; %s with consumers at the source", number(t.consumed))
			}
			if t.failed > 0 {
				line += fmt.Sprintf("; %s FAILED", number(t.failed))
			}
			fmt.Fprintln(o.err, line+t.kept)
			last, lastAt = t, now
		}
	}
}

func (o *operator) concludeDryRun(r migrate.Report) error {
	t := totalsOf(r)
	err := o.show(r, func() {
		o.printAccounts(r, []string{"MESSAGES"}, func(a migrate.Account) []any { return []any{a.Found} })
		o.printFindings(r, "The target would refuse:")
		o.printf("\nThe source has %s in %s. This was a dry run: nothing has changed.\n",
			count(t.left, "message", "messages"), count(t.queues, "queue", "queues"))
	})
	if err == nil && len(r.Obstacles) > 0 {
		return &exit{exitRefused, migrate.ErrObstacle}
	}
	if err == nil && len(r.Refused)+t.failed > 0 {
		return exitf(exitRefused, "%s would be refused, and %s cannot be moved",
			count(len(r.Refused), "definition", "definitions"), count(t.failed, "queue", "queues"))
	}
	if err == nil && len(r.LeftBehind) > 0 {
		return exitf(exitRefused, "the move would leave behind %s", printable(r.LeftBehind[0]))
	}
	return err
}

func (o *operator) concludeMigration(r migrate.Report, took time.Duration, failure error) error {
	t := totalsOf(r)
	if failure != nil && t.moved == 0 {
		return failure
	}
	err := o.show(r, func() {
		o.printAccounts(r, []string{"FOUND", "MOVED", "MAY REPEAT", "EXPIRED OR CONSUMED", "LEFT", "AT TARGET"}, func(a migrate.Account) []any {
			return []any{a.Found, a.Moved, a.Repeats, a.Gone, a.Left, a.AtTarget}
		})
		o.printFindings(r, "The target has refused:")
		o.printf("\nMoved %s (%s) in %.1f s. %s of them may be repeats, and have the header %s.\n",
			count(t.moved, "message", "messages"), size(t.bytes), took.Seconds(), number(t.repeats), migrate.RepeatHeader)
	})
	switch {
	case failure != nil || err != nil:
		return errors.Join(failure, err)
	case t.failed > 0:
		return fmt.Errorf("%s could not be moved. Mend the cause before you try again", count(t.failed, "queue", "queues"))
	case len(r.Changes) > 0:
		return exitf(exitRefused, "the source's definitions have changed during this run. Run this again before you move any more clients")
	case t.pending > 0:
		return exitf(exitRefused, "the source still has messages or consumers in %s, as it will until its clients have moved. Move them, and run this again", count(t.pending, "queue", "queues"))
	case t.staying > 0:
		return exitf(exitRefused, "the source still has messages in %s. Run this again once they have left, or see the report's remarks",
			count(t.staying, "skipped queue", "skipped queues"))
	case len(r.LeftBehind) > 0:
		return exitf(exitRefused, "the move leaves behind %s", printable(r.LeftBehind[0]))
	case len(r.Refused) > 0:
		return exitf(exitRefused, "%s could not be taken over; the rest was", count(len(r.Refused), "definition", "definitions"))
	}
	return nil
}

// printAccounts prints a row for each queue that has failed, and for some of the others: first those with work left, and then the longest.
func (o *operator) printAccounts(r migrate.Report, headings []string, figures func(migrate.Account) []any) {
	const rowsMax = 50
	urgency := func(a migrate.Account) int {
		return slices.Index([]bool{a.Error != "", a.Pending(), a.Skipped != "", true}, true)
	}
	shown := slices.Clone(r.Queues)
	if len(shown) > rowsMax {
		slices.SortStableFunc(shown, func(a, b migrate.Account) int {
			return cmp.Or(cmp.Compare(urgency(a), urgency(b)), cmp.Compare(b.Found+b.Moved, a.Found+a.Moved))
		})
		shown = shown[:max(rowsMax, totalsOf(r).failed)]
	}
	table := newTable(o.out, slices.Concat([]string{"VHOST", "QUEUE"}, headings, []string{"REMARK"})...)
	for _, a := range shown {
		table.row(slices.Concat([]any{a.VHost, a.Name}, figures(a), []any{remark(a)})...)
	}
	table.end()
	if rest := len(r.Queues) - len(shown); rest > 0 {
		t := totalsOf(r)
		o.printf("... and %s more, which --json lists. Of all %s, %s have messages or consumers at the source, and %s are skipped.\n",
			number(rest), number(len(r.Queues)), number(t.pending), number(len(r.Queues)-t.queues))
	}
}

func remark(a migrate.Account) string {
	switch {
	case a.Error != "":
		return "FAILED: " + a.Error
	case a.Feeds && a.Uncounted:
		return "skipped: " + a.Skipped + ". It can pass messages on to a moved queue, and the source's API does not count them"
	case a.Feeds:
		return "skipped: " + a.Skipped + ". It can pass messages on to a moved queue, so the move is not done until it is empty"
	case a.Stays:
		return "skipped: " + a.Skipped + ". Consume it at the source, or give it to --skip to leave its messages there"
	case a.Skipped != "":
		return "skipped: " + a.Skipped
	case a.Consumers > 0:
		return "not moved while it has " + count(a.Consumers, "consumer", "consumers") + " at the source"
	case a.Held > 0:
		return "the source still has " + count(a.Held, "message", "messages") + ": unacknowledged, waiting to be dead-lettered, or new"
	case a.Withheld:
		return "the source does not deliver the rest yet, as during a pause before a retry"
	case a.Uncounted:
		return "the source's API does not count its messages, so clients may hold some. Start the queue's nodes, or turn statistics on"
	}
	return ""
}

func (o *operator) printFindings(r migrate.Report, refusedHeading string) {
	section := func(heading string, lines []string) {
		if len(lines) > 0 {
			o.printf("\n%s\n", heading)
		}
		for _, line := range lines {
			o.printf("  %s\n", printable(line))
		}
	}
	section("Notes:", r.Notes)
	section("--follow refuses to start:", r.Obstacles)
	section(refusedHeading, r.Refused)
	section("This stays at the source:", r.LeftBehind)
	section("The target lacks these changes, which were made at the source during this run:", r.Changes)
}
