package cli

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin/rabbit"
	"github.com/drover-mq/drover/internal/server/backup"
)

func (p Program) restoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "restore PLACE", Short: "Bring back a queue, a vhost or everything from a backup", Args: exactly("PLACE"),
		Long: `Bring back a queue, a vhost or everything from a backup, into a running cluster of any size.
It adds the definitions that are missing, and then the messages, in order and flagged as redelivered.
A restored message is never dropped: where a TTL, a limit or a missing route would, the quarantine gets it.
It replaces nothing unless it is asked to, and refuses queues that have messages.
Until all of its queues are filled, no TTL, delay or dead letter moves in them.
If it is interrupted, repeat it: it goes on where it stopped, and restores no message twice.`,
	}
	cmd.AddCommand(releaseRestoreCommand())
	options := backup.RestoreOptions{Predict: rabbit.PredictImport}
	id, occupied := "", string(backup.Refuse)
	typedString(cmd, &id, "id", "the backup's `ID` (default: the newest that has ended)")
	typedString(cmd, &options.VHost, "vhost", "only this `VHOST`, without users")
	typedString(cmd, &options.Queue, "queue", "only this `QUEUE`, of --vhost or else of /")
	typedString(cmd, &options.Into, "into", "put the messages of --queue into this other `QUEUE` of its vhost, which must exist")
	typedString(cmd, &occupied, "if-not-empty", "what to do with a queue that has messages, as a `WORD`: refuse, skip or append")
	// Each of these three lets a restore do what it otherwise declines to. They are off because they repeat messages, undo later
	// changes, or give an incomplete result. Turn one on when a restore has named it, and you agree. See journal/restore.md.
	cmd.Flags().BoolVar(&options.Again, "again", false, "restore queues once more that have had this backup already")
	// See the comment above, and journal/restore.md.
	cmd.Flags().BoolVar(&options.OverwriteDefinitions, "overwrite-definitions", false, "replace users, permissions, policies, limits and retained messages that differ from the backup's")
	// See the comment above, and journal/restore.md.
	cmd.Flags().BoolVar(&options.AcceptLoss, "accept-loss", false, "restore what can be read of a partial or damaged backup")
	for _, name := range []string{"again", "overwrite-definitions", "accept-loss"} {
		_ = cmd.Flags().SetAnnotation(name, typedOnly, nil)
	}
	// This shows which definitions would come back. It is off because the command is asked to restore. Turn it on first
	// in a cluster that is in use. See journal/restore.md.
	cmd.Flags().BoolVar(&options.DryRun, "dry-run", false, "only say what would be restored")
	return p.onCluster(cmd, false, func(o *operator, j *backup.Job) error {
		if options.Occupied = backup.Occupied(occupied); options.Queue != "" {
			options.VHost = cmp.Or(options.VHost, "/")
		}
		if err := checkRestore(cmd, options); err != nil {
			return err
		}
		s, err := o.findBackup(j, id, backup.NewestOf(options.VHost))
		if err != nil {
			return err
		}
		if options.OverwriteDefinitions {
			var login struct{ Name string }
			if err := o.get(o.ctx, apiPath("whoami"), &login); err != nil {
				return err
			}
			options.Login = login.Name
		}
		report, err := withProgress(o, &j.Progress, func() (*backup.RestoreReport, error) { return j.Restore(o.ctx, s, options) })
		if err != nil {
			return err
		}
		err = o.show(report, func() { o.printRestore(report, options.DryRun) })
		failure := failureOf(report, options)
		if failure != nil && options.DryRun {
			return fmt.Errorf("nothing was changed. A restore would end with: %w", failure)
		}
		return cmp.Or(failure, err)
	})
}

// failureOf is nil if everything is back.
func failureOf(report *backup.RestoreReport, options backup.RestoreOptions) error {
	switch {
	case len(report.Gaps) > 0:
		return fmt.Errorf("the restore is not complete: messages of %s are missing", countGaps(report.Gaps))
	case len(report.Skipped) > 0:
		return exitf(exitRefused, "%s could not be restored; the rest was", count(len(report.Skipped), "definition", "definitions"))
	case len(report.Definitions.LeftOut) > 0:
		return exitf(exitRefused, "the restore is not complete: it leaves out %s, such as %s. Set what you still want, or repeat it with --overwrite-definitions",
			count(len(report.Definitions.LeftOut), "definition", "definitions"), report.Definitions.LeftOut[0])
	case report.Holds && options.Queue == "":
		return exitf(exitRefused, "every message is back, but the dead letters of %s lack their route", count(len(report.Waiting), "queue", "queues"))
	default:
		return nil
	}
}

func countGaps(gaps []backup.Gap) string {
	if slices.ContainsFunc(gaps, func(g backup.Gap) bool { return g.Queue == "" }) {
		return count(len(gaps), "vhost or queue", "vhosts or queues")
	}
	return count(len(gaps), "queue", "queues")
}

func releaseRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "release ID", Short: "Give up an unfinished restore of a backup", Args: exactly("ID"),
		Long: `Give up an unfinished restore of the backup that has this ID. "drover status" names it.
What it has restored stays. The TTLs, delays and dead letters of its queues go on, and a restored letter without a route then goes to the quarantine.`,
	}
	return operate(cmd, func(o *operator, args []string) error {
		c, err := newBackupClient(o, nil, callPatience, 0)
		if err != nil {
			return err
		}
		defer c.close()
		released, err := backup.Release(o.ctx, c, args[0])
		if err != nil {
			return err
		}
		if released == 0 {
			return fmt.Errorf("no restore of backup %q is unfinished. See `drover status`", args[0])
		}
		return o.show(map[string]int{"released": released}, func() { o.printf("Gave up %s.\n", count(released, "restore", "restores")) })
	})
}

func checkRestore(cmd *cobra.Command, o backup.RestoreOptions) error {
	for _, name := range []string{"id", "vhost", "queue", "into"} {
		// A script's unset variable must not widen the restore.
		if f := cmd.Flags().Lookup(name); f.Changed && f.Value.String() == "" {
			return exitf(exitUsage, "--%s is empty", name)
		}
	}
	switch {
	case !slices.Contains([]backup.Occupied{backup.Refuse, backup.Skip, backup.Append}, o.Occupied):
		return exitf(exitUsage, "--if-not-empty is refuse, skip or append")
	case o.Into != "" && (strings.HasPrefix(o.Queue, meta.DelayQueuePrefix) || strings.HasPrefix(o.Into, meta.DelayQueuePrefix)):
		return exitf(exitUsage, "the messages of a delayed exchange can be restored only to that exchange")
	case o.Into != "" && o.Queue == "":
		return exitf(exitUsage, "--into needs --queue")
	}
	return nil
}

func (o *operator) printRestore(r *backup.RestoreReport, dryRun bool) {
	verb := "Restored"
	if dryRun {
		verb = "That would restore"
	}
	o.printf("%s %s to %s, from backup %s.\n", verb, count(int(r.Messages), "message", "messages"), count(r.Queues, "queue", "queues"), r.ID)
	if r.Retained > 0 {
		o.printf("The backup also has %s of MQTT. A topic keeps its present one, unless definitions are overwritten, and a repeat restores none twice.\n", count(r.Retained, "retained message", "retained messages"))
	}
	if r.Earlier > 0 {
		o.printf("An earlier run had restored %s. --again would repeat them.\n", count(int(r.Earlier), "message", "messages"))
	}
	if r.Occupied > 0 {
		o.printf("It skips %s with messages.\n", count(r.Occupied, "queue", "queues"))
	}
	printCounts := func(heading string, counts map[string]int) {
		var parts []string
		for _, section := range slices.Sorted(maps.Keys(counts)) {
			parts = append(parts, section+" "+number(counts[section]))
		}
		if len(parts) > 0 {
			o.printf("%s %s.\n", heading, strings.Join(parts, ", "))
		}
	}
	printCounts("Definitions added:", r.Definitions.Added)
	printCounts("Definitions replaced:", r.Definitions.Replaced)
	o.printSome("Notes:", r.Definitions.Notes)
	o.printSome("Not taken over:", r.Skipped)
	o.printGaps("Missing:", r.Gaps)
	o.printGaps("Waiting:", r.Waiting)
	if r.Holds && !dryRun {
		o.printf("No TTL, delay or dead letter moves in those queues, or in any that can expire, until a repeat finishes the restore. To give it up, run `drover restore release %s`.\n", r.ID)
	}
}
