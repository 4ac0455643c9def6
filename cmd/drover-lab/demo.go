package main

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/drover-mq/drover/test/lab/report"
	"github.com/drover-mq/drover/test/lab/scenario"
)

func demoCommand() *cobra.Command {
	options := scenario.Options{Log: os.Stdout, Drain: os.Stdout}
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Start a cluster, load it, kill a node, retire a rack, and account for every message",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if options.Binary, err = findBroker(options.Binary, "drover"); err != nil {
				return err
			}
			s := demo(runtime.NumCPU())
			fmt.Printf("\nDrover demo: %d broker processes in %d racks, and %d queues with three copies each.\n",
				s.Cluster.Nodes, s.Cluster.Racks, s.Load.Queues)
			fmt.Print("While clients publish and consume, one node of rack r4 is killed, and then the whole rack is retired.\n\n")
			r, err := scenario.Run(cmd.Context(), s, options)
			if r == nil {
				return err
			}
			if len(r.Broken) > 0 {
				r.PrintFindings(os.Stdout)
				return errors.Join(err, errViolations)
			}
			if err == nil {
				printMoral(r)
			}
			return err
		},
	}
	clusterFlags(cmd, &options.Binary, &options.Dir)
	return cmd
}

func demo(cores int) *scenario.Scenario {
	cores = min(cores, 24)
	s := scenario.Default()
	s.Name = "demo"
	s.Cluster.Racks = 4
	s.Cluster.Nodes = 4 * max(2, cores/4)
	s.Load.Queues, s.Load.Rate, s.Load.Connections = 250*cores, 250*float64(cores), 8*s.Cluster.Nodes
	s.WarmUp, s.Steady = time.Second, 4*time.Second
	s.Events = []scenario.Event{
		{Do: "kill", Nodes: []string{"r4:1"}},
		{After: 3 * time.Second, Do: "drain", Nodes: []string{"r4"}},
	}
	return s
}

func printMoral(r *report.Report) {
	summary := r.Summary()
	figure := func(name string) string { return report.Number(summary[name]) }
	fmt.Printf(`
  The rack is retired, dead node and all: %s copies moved, and its live nodes are empty.

  Confirm p99 was %s ms at first, and %s ms from the kill to the end of the drain
  (on connections to staying nodes, for queues that had a leader).

  All %d confirmed messages arrived, in order. None was lost, and none repeated unflagged.

  This cluster is gone now. To explore the console at leisure, run "bin/drover dev",
  open http://localhost:15672/ and log in as guest, with the password guest.

`, figure("moved_copies"), figure("before_p99_ms"), figure("during_with_leader_p99_ms"), r.Totals.Confirmed)
}
