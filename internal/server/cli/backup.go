package cli

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/drover-mq/drover/internal/server/admin/web"
	"github.com/drover-mq/drover/internal/server/backup"
)

// linesShownMax bounds each list in a report. --json has all of it.
const linesShownMax = 20

func (p Program) backupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "backup PLACE", Short: "Copy a live cluster's definitions and messages to a directory or an S3 bucket", Args: exactly("PLACE"),
		Long: `Copy a live cluster's definitions and messages to a directory or an S3 bucket.
It has every message that was confirmed before it began and is unconsumed when it ends. It copies only what
the last backup in that place lacks, and yet stands alone. It holds password hashes and message bodies.
It exits with 1 unless the backup is complete.`,
	}
	var options backup.TakeOptions
	cmd.Flags().StringVar(&options.VHost, "only-vhost", "", "only this `VHOST`, without users")
	// This makes a backup that shares no damage with earlier ones. It is off because it copies every byte again.
	// Turn it on after `backup verify` has found damage. See journal/backup.md.
	cmd.Flags().BoolVar(&options.Full, "full", false, "reuse nothing of earlier backups")
	// This finds damage in the store at once, also in what is reused. It is off because it reads the whole backup, however little is new.
	// Turn it on unless `backup verify` runs on a schedule of its own. See journal/backup.md.
	verify := cmd.Flags().Bool("verify", false, "read every message back afterwards")
	cmd.AddCommand(p.listBackups(), p.verifyBackup(), p.pruneBackups(), p.deleteBackups())
	return p.onCluster(cmd, true, func(o *operator, j *backup.Job) error {
		report, err := withProgress(o, &j.Progress, func() (*backup.Report, error) { return j.Take(o.ctx, options) })
		if err == nil && *verify {
			leftOut := report.LeftOut
			if report, err = o.verify(&backup.Job{Repository: j.Repository, Parallel: j.Parallel}, &report.Summary); err == nil {
				report.LeftOut = leftOut
			}
		}
		if err != nil {
			return err
		}
		return o.showBackup(report, *verify)
	})
}

func (o *operator) findBackup(j *backup.Job, id string, choose func([]*backup.Summary) (*backup.Summary, error)) (*backup.Summary, error) {
	s, err := j.Repository.Find(o.ctx, j.Parallel, id, choose)
	if err == nil && s.PassedOver != "" {
		fmt.Fprintf(o.err, "This takes backup %s, since the newer %s is unfinished.\n", s.ID, s.PassedOver)
	}
	return s, err
}

func (o *operator) verify(j *backup.Job, s *backup.Summary) (*backup.Report, error) {
	return withProgress(o, &j.Progress, func() (*backup.Report, error) { return j.Verify(o.ctx, s, nil) })
}

// showBackup fails unless the backup is complete.
func (o *operator) showBackup(r *backup.Report, verified bool) error {
	r.Objects, r.Follows = nil, nil
	err := o.show(r, func() {
		o.printf("Backup %s is %s. It has %s, of %s, in %s, and added %s to the store.\n",
			r.ID, printable(string(r.State)), count(r.Messages, "message", "messages"), size(r.Bytes), count(r.Queues, "queue", "queues"), size(r.NewBytes))
		if r.LeftOut > 0 {
			o.printf("It leaves out %s.\n", count(r.LeftOut, "exclusive or temporary server-named queue", "exclusive or temporary server-named queues"))
		}
		if verified && r.State == backup.Complete {
			o.printf("Every message was read back, and is intact.\n")
		}
		o.printGaps("Missing:", r.Gaps)
	})
	switch r.State {
	case backup.Complete:
		return err
	case backup.Damaged:
		return fmt.Errorf("backup %s is damaged: %s. Others may share the damage, so make one with --full", r.ID, printable(r.Damage))
	case backup.Partial:
		return fmt.Errorf("backup %s is partial. See `drover status`, and make another", r.ID)
	}
	return fmt.Errorf("backup %s is unfinished: it is still running, or was interrupted", r.ID)
}

func (o *operator) printGaps(heading string, gaps []backup.Gap) {
	var lines []string
	for _, g := range gaps {
		lines = append(lines, fmt.Sprintf("%v: %s", g.Subject(), g.Reason))
	}
	o.printSome(heading, lines)
}

func (o *operator) printSome(heading string, lines []string) {
	if len(lines) > 0 {
		o.printf("%s\n", heading)
	}
	for _, line := range lines[:min(len(lines), linesShownMax)] {
		o.printf("  %s\n", printable(line))
	}
	if len(lines) > linesShownMax {
		o.printf("  and %s more, which --json lists\n", number(len(lines)-linesShownMax))
	}
}

func (p Program) listBackups() *cobra.Command {
	cmd := &cobra.Command{
		Use: "list PLACE", Short: "List the backups in a place, oldest first", Args: exactly("PLACE"),
		Long: "List the backups in a place, oldest first. It notices files that are missing or cut short; \"verify\" reads their contents.",
	}
	return p.onStore(cmd, func(o *operator, j *backup.Job, _ []string) error {
		all, err := j.Repository.List(o.ctx, j.Parallel)
		if err != nil {
			return err
		}
		for _, s := range all {
			if s.Objects, s.Follows = nil, nil; s.FailedVerify {
				s.State, s.Damage = backup.Damaged, cmp.Or(s.Damage, "a verification has found damage in it, or in a file that it needs")
			}
		}
		return o.show(map[string]any{"backups": web.List(all)}, func() {
			t := newTable(o.out, "ID", "STATE", "TOOK", "QUEUES", "MESSAGES", "SIZE", "ADDED", "VHOST", "ENCRYPTED", "CLUSTER")
			for _, s := range all {
				t.row(s.ID, string(s.State), max(s.Ended.Sub(s.Began), 0).Round(time.Second).String(), s.Queues, s.Messages, size(s.Bytes), size(s.NewBytes),
					cmp.Or(s.VHost, "(all)"), fmt.Sprint(s.KeyID != ""), s.Cluster)
			}
			t.end()
		})
	})
}

// typedString adds a flag that is never read from the environment or a file.
func typedString(cmd *cobra.Command, value *string, name, usage string) {
	cmd.Flags().StringVar(value, name, *value, usage)
	_ = cmd.Flags().SetAnnotation(name, typedOnly, nil)
}

func (p Program) verifyBackup() *cobra.Command {
	cmd := &cobra.Command{
		Use: "verify PLACE", Short: "Read every message of a backup, and check it", Args: exactly("PLACE"),
		Long: "Read every message of a backup, and check it. It needs no cluster. It exits with 1 unless the backup is complete and intact.",
	}
	var id string
	typedString(cmd, &id, "id", "the backup's `ID` (default: the newest that has ended)")
	return p.onStore(cmd, func(o *operator, j *backup.Job, _ []string) error {
		s, err := o.findBackup(j, id, backup.Newest)
		if err != nil {
			return err
		}
		report, err := o.verify(j, s)
		if err != nil {
			return err
		}
		return o.showBackup(report, true)
	})
}

func (p Program) pruneBackups() *cobra.Command {
	cmd := &cobra.Command{
		Use: "prune PLACE --keep N", Short: "Delete all but the newest backups", Args: exactly("PLACE"),
		Long: `Delete the backups that are older than the newest N complete ones, and the data that only they need.
It counts the backups of each cluster, and those of each single vhost, by themselves. It may run beside a backup.`,
	}
	keep := cmd.Flags().Int("keep", 0, "keep `N` complete backups")
	return p.deleting(cmd, func(r *backup.Repository, all []*backup.Summary, _ []string) ([]*backup.Summary, error) {
		if *keep < 1 {
			return nil, exitf(exitUsage, "prune needs --keep N, of at least 1")
		}
		return r.Outdated(cmd.Context(), all, *keep)
	})
}

func (p Program) deleteBackups() *cobra.Command {
	cmd := &cobra.Command{
		Use: "delete PLACE ID...", Short: "Delete some backups", Args: cobra.MinimumNArgs(2),
		Long: "Delete some backups, and the data that only they need. No other backup depends on them.",
	}
	return p.deleting(cmd, func(_ *backup.Repository, all []*backup.Summary, ids []string) (chosen []*backup.Summary, _ error) {
		for _, id := range slices.Compact(slices.Sorted(slices.Values(ids))) {
			if i := slices.IndexFunc(all, func(s *backup.Summary) bool { return s.ID == id }); i >= 0 {
				chosen = append(chosen, all[i])
			} else {
				fmt.Fprintf(cmd.ErrOrStderr(), "There is no backup %q there.\n", id)
			}
		}
		return chosen, nil
	})
}

func (p Program) deleting(cmd *cobra.Command, choose func(r *backup.Repository, all []*backup.Summary, args []string) ([]*backup.Summary, error)) *cobra.Command {
	// This shows what would go. It is off because the command is asked to delete. Turn it on to try a new --keep. See journal/backup.md.
	dryRun := cmd.Flags().Bool("dry-run", false, "only say what would be deleted")
	return p.onStore(cmd, func(o *operator, j *backup.Job, args []string) error {
		d, err := j.Repository.Delete(o.ctx, j.Parallel, *dryRun, func(all []*backup.Summary) ([]*backup.Summary, error) { return choose(j.Repository, all, args) })
		if err != nil {
			return err
		}
		err = o.show(d, func() {
			format := "Deleted %s, and freed %s.\n"
			if *dryRun {
				format = "That would delete %s, and free %s.\n"
			}
			o.printf(format, count(len(d.Backups), "backup", "backups"), size(d.FreedBytes))
			o.printSome("Backups:", d.Backups)
		})
		if d.Unreadable != "" {
			return fmt.Errorf("no data is freed while the summary of backup %s is missing or cannot be read. "+
				"If v0.4.0 has just begun that backup, repeat this. Otherwise put the summary back, or give the backup up with `drover backup delete`", d.Unreadable)
		}
		return err
	})
}
