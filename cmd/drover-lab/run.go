package main

import (
	"errors"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/drover-mq/drover/test/lab/scenario"
)

func runCommand() *cobra.Command {
	options := scenario.Options{Log: os.Stdout}
	var settings []string
	var jsonPath string
	cmd := &cobra.Command{
		Use:     "run SCENARIO.yaml",
		Short:   "Play a scenario on a local cluster, time it and check every message",
		Example: "  drover-lab run scenarios/drain-rack.yaml --set rate=3000 --json drain.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			s, err := scenario.Read(args[0], settings)
			if err != nil {
				return err
			}
			name := "drover"
			if s.NeedsFaultBinary() {
				name = "drover-faults"
			}
			if options.Binary, err = findBroker(options.Binary, name); err != nil {
				return err
			}
			r, err := scenario.Run(cmd.Context(), s, options)
			if r == nil {
				return err
			}
			r.PrintFindings(os.Stdout)
			if err == nil {
				s.PrintTargets(os.Stdout, r)
			}
			return errors.Join(err, conclude(r, jsonPath))
		},
	}
	flags := cmd.Flags()
	flags.StringArrayVar(&settings, "set", nil, "change the scenario, as `KEY=VALUE`; may be repeated")
	flags.StringVar(&jsonPath, "json", "", "save the report, with latency second by second, to this `FILE`")
	flags.StringVar(&options.ProfileDir, "profile", "", "save CPU and heap profiles of a few nodes, steady and moving, in this `DIR`")
	flags.DurationVar(&options.ProfileFor, "profile-for", 4*time.Second, "how long to profile the declares and the move")
	// This leaves the evidence of a run. It is off because that fills the disk. Turn it on to trace a result. The gain was not measured.
	// See journal/operator-surface.md.
	flags.BoolVar(&options.Keep, "keep", false, "keep the nodes' disks and logs")
	traceFlag(cmd, &options.Trace)
	clusterFlags(cmd, &options.Binary, &options.Dir)
	return cmd
}

func clusterFlags(cmd *cobra.Command, binary, dir *string) {
	cmd.Flags().StringVar(binary, "drover", "", "the broker's `PATH` (default: beside drover-lab)")
	cmd.Flags().StringVar(dir, "dir", "", "the `DIR` to put the nodes' disks under (default: the temporary directory)")
}

// traceFlag shows which nodes a move waited for, and what they did meanwhile. It is off because each node is then scraped five times
// a second, which clients can feel. Turn it on to choose what to speed up. See journal/where-the-time-goes.md.
func traceFlag(cmd *cobra.Command, on *bool) {
	cmd.Flags().BoolVar(on, "trace", false, "print when the nodes finished each phase of the move, and what they did meanwhile")
}
