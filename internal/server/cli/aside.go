package cli

import (
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin"
)

func setAside() *cobra.Command {
	return parent("set-aside", "List or delete files that nodes keep because they may be the only copy of some messages",
		listSetAside(), deleteSetAside())
}

// asideRow is one directory in the output of `set-aside list`.
type asideRow struct {
	Node string `json:"node"`
	meta.SetAside
}

func (o *operator) asideRows() (rows []asideRow, unlisted int, err error) {
	status, err := o.briefStatus(o.ctx)
	rows = []asideRow{}
	for _, n := range status.Keepers() {
		for _, a := range n.SetAside {
			rows = append(rows, asideRow{n.Name, a})
		}
		unlisted += n.SetAsideTotal - len(n.SetAside)
	}
	return rows, unlisted, err
}

// asideOn returns the names that a node lists, and how many more directories it has.
func (o *operator) asideOn(node string) (names []string, unlisted int, err error) {
	status, err := o.briefStatus(o.ctx)
	listed, unlisted := status.SetAsideOn(node)
	for _, a := range listed {
		names = append(names, a.Name)
	}
	return names, unlisted, err
}

func listSetAside() *cobra.Command {
	return operate(&cobra.Command{Use: "list", Short: "Show each node's set-aside directories", Args: cobra.NoArgs},
		func(o *operator, _ []string) error {
			rows, unlisted, err := o.asideRows()
			if err != nil {
				return err
			}
			return o.show(map[string]any{"set_aside": rows}, func() {
				t := newTable(o.out, "NODE", "NAME", "SIZE", "REASON")
				for _, r := range rows {
					t.row(r.Node, r.Name, size(r.Bytes), r.Reason)
				}
				t.end()
				if len(rows) == 0 {
					o.printf("No running node has set anything aside.\n")
				} else if unlisted > 0 {
					o.printf("%s newer ones are listed once these have gone.\n", number(unlisted))
				}
			})
		})
}

func deleteSetAside() *cobra.Command {
	cmd := &cobra.Command{
		Use: "delete NODE (NAME... | --all)", Short: "Delete set-aside directories for good",
		Long: `Delete set-aside directories for good. They may hold the only copy of some messages:
"drover inspect" can look into one first.`,
	}
	// This saves naming each directory. It is off because they may hold the only copy of confirmed messages. Turn it on once all have been
	// salvaged or given up. The gain was not measured. See journal/bugs/set-aside-files-hidden-or-deleted.md.
	all := cmd.Flags().Bool("all", false, "all that are listed for the node (never read from DROVER_ALL or --config)")
	_ = cmd.Flags().SetAnnotation("all", typedOnly, nil)
	cmd.Args = func(_ *cobra.Command, args []string) error {
		if len(args) == 0 || *all == (len(args) > 1) {
			return exitf(exitUsage, "delete needs a node, and either names or --all. `drover set-aside list` shows them")
		}
		return nil
	}
	return operate(cmd, func(o *operator, args []string) error {
		req := admin.SetAsideRequest{Node: args[0], Names: args[1:]}
		var unlisted int
		if *all {
			var err error
			if req.Names, unlisted, err = o.asideOn(req.Node); err != nil {
				return err
			}
		}
		if len(req.Names) == 0 {
			return o.show(admin.Outcome{Nodes: []string{}}, func() { o.printf("%s reports no set-aside files.\n", req.Node) })
		}
		err := o.command("/v1/set-aside/delete", req, func(node string) string {
			return node + " is deleting " + count(len(req.Names), "directory", "directories") + "."
		})
		if err == nil {
			err = o.awaitDeletion(req)
		}
		if err == nil && unlisted > 0 { // Nothing is deleted that the operator could not have seen.
			return fmt.Errorf("%s has %s more, which are listed once these have gone. Run the command again for them",
				req.Node, number(unlisted))
		}
		return err
	})
}

// awaitDeletion returns once the status lists none of the directories, so that `drover remove` can follow at once.
func (o *operator) awaitDeletion(req admin.SetAsideRequest) error {
	for began := time.Now(); time.Since(began) < callPatience && sleep(o.ctx, pollEvery); {
		left, _, err := o.asideOn(req.Node)
		if err == nil && !slices.ContainsFunc(left, func(name string) bool { return slices.Contains(req.Names, name) }) {
			return nil
		}
	}
	return exitf(exitTimedOut, "%s has not deleted them yet. It will when it can, without another command", req.Node)
}
