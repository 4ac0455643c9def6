package cli

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/server/admin"
)

func upgrade() *cobra.Command {
	finalize := &cobra.Command{
		Use: "finalize", Short: "Raise the cluster's version, after which no node can go back", Args: cobra.NoArgs,
		Long: `Raise the cluster's version to the newest that its nodes know, which turns on that release's new features.

Until then the nodes behave as the earlier release does, and any of them can go back to it. Afterwards none can.
It is refused while a node is down, or runs an earlier release.

The command returns once the queues to which the new version gives more copies have them.`,
	}
	timeout := finalize.Flags().Duration("timeout", time.Minute, "how long to wait; the upgrade goes on afterwards")
	return parent("upgrade", "Finish an upgrade that `drover roll` has carried out",
		operate(finalize, func(o *operator, _ []string) error { return o.finalize(*timeout) }))
}

func (o *operator) finalize(timeout time.Duration) error {
	var outcome admin.Outcome
	if err := o.post(o.ctx, "/v1/upgrade/finalize", struct{}{}, &outcome); err != nil {
		return err
	}
	for deadline := time.Now().Add(timeout); ; sleep(o.ctx, 100*time.Millisecond) {
		var s admin.Status
		err := o.get(o.ctx, "/v1/status?brief=true", &s)
		v := s.Version
		switch isRaised := err == nil && v.Active == v.Target; {
		case isRaised && !outcome.Changed && v.Active < version.Supported.Newest:
			return exitf(exitRefused, "there is nothing to finalize: the nodes run an earlier release than this command, so the cluster stays at version %d. "+
				"Start any that are down, and upgrade them all first: see `drover roll`", v.Active)
		case isRaised && (v.Active < version.Fourth || v.CarriedOut): // No earlier version gives a queue more copies.
			return o.show(v, func() {
				o.printf("The cluster has version %d. No node can go back to a release that does not know it.\n", v.Active)
			})
		case o.ctx.Err() != nil:
			return o.ctx.Err()
		case isRaised && time.Now().After(deadline):
			return exitf(exitTimedOut, "the cluster has version %d, but some queues lack copies, so a non-durable one may still have one copy. "+
				"A node that is full or in maintenance gets none, and `drover status` says what else they wait for. Run this command again to wait longer", v.Active)
		case time.Now().After(deadline):
			return exitf(exitTimedOut, "the upgrade is not finalized yet, and goes on. `drover status` says which nodes it waits for")
		}
	}
}
