package main

import (
	"github.com/spf13/cobra"

	"github.com/drover-mq/drover/test/lab/cluster"
	"github.com/drover-mq/drover/test/lab/devices"
	"github.com/drover-mq/drover/test/lab/report"
)

func devicesCommand() *cobra.Command {
	var config cluster.Config
	var count uint
	cmd := &cobra.Command{
		Use:       "devices users|logins|drain|bindings [-- FLAGS OF drover serve]",
		Short:     "Time a cluster beside devices that have a user, a password or a binding each",
		ValidArgs: []string{"users", "logins", "drain", "bindings"},
		Args: cobra.MatchAll(cobra.MinimumNArgs(1), func(cmd *cobra.Command, args []string) error {
			return cobra.OnlyValidArgs(cmd, args[:1])
		}),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if config.Binary, err = findBroker(config.Binary, "drover"); err != nil {
				return err
			}
			config.Args = args[1:]
			r := report.New(args[0])
			if err := devices.Play(cmd.Context(), config, devices.Scenes[args[0]], int(max(count, 1)), r.Figures); err != nil {
				return err
			}
			return conclude(r, "")
		},
	}
	cmd.Flags().UintVar(&count, "devices", 4000, "how many there are")
	cmd.Flags().IntVar(&config.Nodes, "nodes", 4, "how many nodes there are, at least 4")
	cmd.Flags().IntVar(&config.Procs, "gomaxprocs", 8, "each node's")
	clusterFlags(cmd, &config.Binary, &config.Parent)
	return cmd
}
