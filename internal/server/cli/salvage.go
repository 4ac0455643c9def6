package cli

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/drover-mq/drover/internal/base/disk"
	"github.com/drover-mq/drover/internal/server/admin/web"
	"github.com/drover-mq/drover/internal/server/node"
	"github.com/drover-mq/drover/internal/server/salvage"
)

// salvageTo writes the messages in a directory to a new file, and says how many there were.
func (p Program) salvageTo(path, dir string, filter salvage.Filter, asJSON bool) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	buffered := bufio.NewWriter(f)
	lines := json.NewEncoder(buffered)
	tallies, err := node.Salvage(dir, filter, func(m *salvage.Message) error { return lines.Encode(m) },
		func(err error) { fmt.Fprintln(p.Stderr, "Nothing can be salvaged from", err) })
	if err = errors.Join(err, buffered.Flush(), f.Sync(), f.Close(), disk.OS(filepath.Dir(path)).SyncDir(".")); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	if asJSON {
		return printJSON(p.Stdout, map[string]any{"copies": web.List(tallies)})
	}
	t, total := newTable(p.Stdout, "VHOST", "QUEUE", "SALVAGED", "UNREADABLE", "LOST ENTRIES", "GROUP", "TERM", "LAST ENTRY"), 0
	for _, c := range tallies {
		var unreadable, lostEntries any = c.Unreadable, c.LostEntries
		if c.Uncounted {
			unreadable, lostEntries = "unknown", "unknown"
		}
		t.row(c.VHost, cmp.Or(c.Queue, fmt.Sprint("(group ", c.Group, ")")), c.Salvaged, unreadable, lostEntries, c.Group, c.Term, c.LastEntry)
		total += c.Salvaged
	}
	t.end()
	if filter != (salvage.Filter{}) && slices.ContainsFunc(tallies, func(c salvage.Tally) bool { return c.Queue == "" }) {
		fmt.Fprintln(p.Stdout, "A copy whose name is lost may be the one that you seek. It is salvaged only without --vhost and --queue.")
	}
	fmt.Fprintf(p.Stdout, "%s in %s. `drover republish` sends them to a cluster.\n", count(total, "message", "messages"), path)
	fmt.Fprintln(p.Stdout, "A copy can lack the last messages that were confirmed. Of a queue's copies, use the one with the highest group, then the highest term, and then the highest last entry.")
	return nil
}

func (p Program) republish() *cobra.Command {
	var to salvage.Destination
	var skip int
	cmd := &cobra.Command{
		Use: "republish FILE", Short: "Publish again the messages that `inspect --salvage` wrote to a file", Args: exactly("FILE"),
		RunE: func(cmd *cobra.Command, args []string) error {
			if to.URL == "" {
				return exitf(exitUsage, "republish needs --amqp-url amqp://USER:PASSWORD@HOST:5672")
			}
			if to.Window < 1 || to.Window > math.MaxUint16 {
				return exitf(exitUsage, "--window should be from 1 to %d", math.MaxUint16)
			}
			if skip < 0 {
				return exitf(exitUsage, "--skip must not be negative")
			}
			f, err := os.Open(args[0])
			if err != nil {
				return err
			}
			defer f.Close()
			confirmed, err := salvage.Republish(cmd.Context(), bufio.NewReader(f), skip, to)
			if err != nil {
				return fmt.Errorf("%w. To go on from there, add --skip %d", err, confirmed)
			}
			fmt.Fprintf(p.Stdout, "Published %s.\n", count(confirmed-skip, "message", "messages"))
			return nil
		},
	}
	cmd.Flags().StringVar(&to.URL, "amqp-url", "", "where to publish, as an AMQP `URL`")
	cmd.Flags().StringVar(&to.Queue, "queue", "", "send all to this `QUEUE`, in the URL's vhost, and not each to its own")
	// A window of 256 is many times as fast. It is off because a failure leaves up to so many messages in doubt, and --skip then repeats them.
	// Turn it on if repeats do not matter. See journal/bugs/republish-passes-a-refusal.md.
	cmd.Flags().IntVar(&to.Window, "window", 1, "send `N` messages before waiting for their confirms; above 1, a failure can reorder and repeat them")
	// This gains a TTL for messages that had none, as a retry queue needs. It is off because they would expire where they were kept before.
	// Turn it on if they are meant to. See journal/bugs/republish-to-an-older-broker-gives-a-ttl.md.
	cmd.Flags().BoolVar(&to.AllowNewTTL, "allow-new-ttl", false, "let messages that are older than their queue's TTL take that of the queue which they go to")
	// This gains RabbitMQ as a destination. It is off because only Drover can keep a message that its queue would drop.
	// Turn it on if those queues have no TTL, expiry or length limit. See journal/tools-mark-what-they-bring.md.
	cmd.Flags().BoolVar(&to.AllowDrops, "allow-drops", false, "publish to a broker other than Drover, whose queues may drop the messages")
	cmd.Flags().IntVar(&skip, "skip", 0, "leave out the first `N` messages")
	return cmd
}
