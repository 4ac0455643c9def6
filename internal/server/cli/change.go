package cli

import (
	"context"
	"errors"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/drover-mq/drover/internal/base/sched"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin"
)

// onNodes is operate for a command that takes NODE..., --rack or --zone.
func onNodes(cmd *cobra.Command, run func(*operator, admin.Selection) error) *cobra.Command {
	racks := cmd.Flags().StringSlice("rack", nil, "all nodes of this `RACK`; repeat it for several (never read from DROVER_RACK or --config)")
	zones := cmd.Flags().StringSlice("zone", nil, "all nodes of this `ZONE` or, with --rack, of those racks in it (never read from DROVER_ZONE or --config)")
	// On a node's own machine DROVER_RACK and DROVER_ZONE say where that node is. Read here, they
	// would turn `drover drain n1` into the retirement of a whole rack.
	_ = cmd.Flags().SetAnnotation("rack", typedOnly, nil)
	_ = cmd.Flags().SetAnnotation("zone", typedOnly, nil)
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if len(args) == 0 && len(*racks) == 0 && len(*zones) == 0 {
			return exitf(exitUsage, "%s needs some nodes, or --rack or --zone. `drover status` lists them", cmd.Name())
		}
		return nil
	}
	cmd.ValidArgsFunction = complete(func(n meta.NodeStatus) string { return n.Name })
	_ = cmd.RegisterFlagCompletionFunc("rack", complete(func(n meta.NodeStatus) string { return n.Rack }))
	_ = cmd.RegisterFlagCompletionFunc("zone", complete(func(n meta.NodeStatus) string { return n.Zone }))
	return operate(cmd, func(o *operator, args []string) error {
		if cmd.Flags().Changed("rack") && len(*racks) == 0 || cmd.Flags().Changed("zone") && len(*zones) == 0 { // That would select more.
			return exitf(exitUsage, "--rack and --zone need a name")
		}
		return run(o, admin.Selection{Nodes: args, Racks: *racks, Zones: *zones})
	})
}

// complete offers the shell a word for each node, if a cluster answers quickly.
func complete(word func(meta.NodeStatus) string) cobra.CompletionFunc {
	return func(cmd *cobra.Command, _ []string, _ string) (words []string, _ cobra.ShellCompDirective) {
		_ = fillFlags(cmd, os.LookupEnv)
		if o, err := connect(cmd); err == nil {
			ctx, cancel := context.WithTimeout(o.ctx, 2*time.Second)
			defer cancel()
			status, _ := o.briefStatus(ctx)
			for _, n := range status.Nodes {
				words = append(words, word(n))
			}
		}
		slices.Sort(words)
		return slices.Compact(words), cobra.ShellCompDirectiveNoFileComp
	}
}

// command posts a request that takes effect at once, and describes the outcome.
func (o *operator) command(path string, body any, describe func(nodes string) string) error {
	var doc admin.Outcome
	if err := o.post(o.ctx, path, body, &doc); err != nil {
		return err
	}
	return o.show(doc, func() {
		if doc.Changed {
			o.printf("%s\n", describe(list(doc.Nodes)))
		} else {
			o.printf("Nothing to change: it was so already.\n")
		}
	})
}

// simply is a command on nodes whose success is told as before + nodes + after.
func simply(path, before, after string) func(*operator, admin.Selection) error {
	return func(o *operator, sel admin.Selection) error {
		return o.command(path, sel, func(nodes string) string { return before + nodes + after })
	}
}

func undrain() *cobra.Command {
	return onNodes(&cobra.Command{
		Use: "undrain NODE... | --rack RACK | --zone ZONE", Short: "Cancel a drain, or take drained nodes back",
	}, simply("/v1/undrain", "Active again: ", ". `drover status` shows copies returning."))
}

func remove() *cobra.Command {
	return onNodes(&cobra.Command{
		Use: "remove NODE... | --rack RACK | --zone ZONE", Short: "Forget drained nodes",
	}, simply("/v1/remove", "Removed ", "."))
}

func admit() *cobra.Command {
	return operate(&cobra.Command{
		Use: "admit NODE...", Short: "Accept a node that would otherwise be taken for a mistake", Args: cobra.MinimumNArgs(1),
		Long: `Accept a node that would otherwise be taken for a mistake:

  - one under a name that was removed. It may be running already, or start later
  - a machine at a new address, in place of the one of that name that is down
  - a running node that was started with another --rack or --zone than before`,
	}, func(o *operator, names []string) error {
		return simply("/v1/admit", "Admitted ", ". `drover status` shows each once it runs.")(o, admin.Selection{Nodes: names})
	})
}

func maintenance() *cobra.Command {
	return parent("maintenance", "Prepare nodes for a short absence, without moving copies",
		onNodes(&cobra.Command{
			Use: "on NODE... | --rack RACK | --zone ZONE", Short: "Hand over leaders and clients, keep the copies, and hold off repair",
		}, simply("/v1/maintenance/on", "In maintenance: ", ". Leaders and clients are moving away. Ask `drover safe-to-stop` before you stop a node.")),
		onNodes(&cobra.Command{
			Use: "off NODE... | --rack RACK | --zone ZONE", Short: "Take leaders and clients again",
		}, simply("/v1/maintenance/off", "Out of maintenance: ", ".")),
	)
}

func moves() *cobra.Command {
	set := func(o *operator, req admin.MovesRequest, done string) error {
		return o.command("/v1/moves", req, func(string) string { return done })
	}
	return parent("moves", "Pause, resume, pace or limit the moving of copies",
		operate(&cobra.Command{Use: "pause", Short: "Start no more moves", Args: cobra.NoArgs},
			func(o *operator, _ []string) error {
				return set(o, admin.MovesRequest{Paused: new(true)}, "Moves are paused until `drover moves resume`.")
			}),
		operate(&cobra.Command{Use: "resume", Short: "Let moves go on", Args: cobra.NoArgs},
			func(o *operator, _ []string) error {
				return set(o, admin.MovesRequest{Paused: new(false)}, "Moves go on.")
			}),
		operate(&cobra.Command{
			Use: "pace PACE", Short: "Choose how much clients may feel moves: gentle, balanced or urgent", Args: exactly("PACE"),
		}, func(o *operator, args []string) error {
			if _, err := sched.ParsePace(args[0]); err != nil {
				return exitf(exitUsage, "%v", err)
			}
			return set(o, admin.MovesRequest{Pace: args[0]}, "The pace of moves is "+args[0]+".")
		}),
		operate(&cobra.Command{
			Use: "limit RATE", Short: "Cap what each node receives for moves: a rate such as 50MiB/s, or off", Args: exactly("RATE"),
		}, func(o *operator, args []string) error {
			rate, err := parseRate(args[0])
			if err != nil {
				return err
			}
			done := "Moves have no limit."
			if rate > 0 {
				done = "Each node receives at most " + size(rate) + "/s for moves."
			}
			return set(o, admin.MovesRequest{BytesPerSecond: &rate}, done)
		}),
	)
}

// rateFlag is a flag for a positive rate.
type rateFlag struct{ bytesPerSecond *int64 }

func (f rateFlag) String() string { return "" }
func (f rateFlag) Type() string   { return "rate" }

func (f rateFlag) Set(text string) (err error) {
	*f.bytesPerSecond, err = parseRate(text)
	if *f.bytesPerSecond == 0 {
		return errors.New("give a rate above zero, such as 4MiB/s")
	}
	return err
}

func parseRate(text string) (bytesPerSecond int64, err error) {
	if text == "off" {
		return 0, nil
	}
	n, err := humanize.ParseBytes(strings.TrimSuffix(text, "/s"))
	if err != nil || n > math.MaxInt64 {
		return 0, exitf(exitUsage, "%q is not a rate. Give bytes a second, such as 50MiB/s, or off", text)
	}
	return int64(n), nil
}
