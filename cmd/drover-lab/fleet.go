package main

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/drover-mq/drover/test/lab/fleet"
	"github.com/drover-mq/drover/test/lab/observe"
	"github.com/drover-mq/drover/test/lab/report"
	"github.com/drover-mq/drover/test/lab/rig"
)

const fleetURLsHelp = "every node, as `NAME=http://USER:PASSWORD@HOST:PORT,...`; the first is asked about the cluster"

func costCommand() *cobra.Command {
	var urls []string
	var span time.Duration
	var jsonPath string
	cmd := &cobra.Command{
		Use:   "cost --urls NAME=URL,...",
		Short: "Measure a running cluster's CPU, memory, links and traffic from its metrics",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			nodes, err := parseFleet(urls)
			if err != nil {
				return err
			}
			r, err := fleet.Cost(cmd.Context(), nodes, span)
			if err != nil {
				return err
			}
			r.PrintStages(os.Stdout)
			return conclude(r, jsonPath)
		},
	}
	cmd.Flags().StringSliceVar(&urls, "urls", nil, fleetURLsHelp)
	cmd.Flags().DurationVar(&span, "for", 20*time.Second, "how long to measure")
	cmd.Flags().StringVar(&jsonPath, "json", "", "save the figures to this `FILE`")
	cmd.MarkFlagRequired("urls")
	return cmd
}

func awaitCommand() *cobra.Command {
	var urls, gone, down []string
	var timeout time.Duration
	var jsonPath string
	var startAt int64
	var traces bool
	goal := fleet.Goal{Log: os.Stdout}
	cmd := &cobra.Command{
		Use:     "await --urls NAME=URL,...",
		Short:   "Time a running cluster until it is done moving, and check that on every node",
		Example: "  drover drain --rack r6 --detach & drover-lab await --urls ... --gone n6,n12,n18 --down n6",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if goal.Nodes, err = parseFleet(urls); err != nil {
				return err
			}
			goal.Gone, goal.Down, goal.Since = setOf(gone), setOf(down), time.Now()
			var trace *fleet.Trace
			if traces {
				trace = fleet.StartTrace(cmd.Context(), goal.Nodes)
			}
			if startAt != 0 {
				goal.Since = time.Unix(startAt, 0)
				rig.Sleep(cmd.Context(), time.Until(goal.Since))
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), timeout)
			defer cancel()
			r := report.New("await")
			r.StartUnix = float64(goal.Since.UnixMilli()) / 1000
			goal.Await(ctx, r)
			if traces {
				took := cmp.Or(r.Figures["majority_done_s"], r.Figures["done_s"], timeout.Seconds())
				phases := trace.Stop(goal.Since, goal.Since.Add(time.Duration(took*float64(time.Second))))
				phases.AddTo(r.Figures)
				phases.Print(os.Stdout)
			}
			for _, v := range r.Violations {
				fmt.Println("VIOLATION", v)
			}
			return conclude(r, jsonPath)
		},
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&urls, "urls", nil, fleetURLsHelp)
	flags.StringSliceVar(&gone, "gone", nil, "the `NAMES` of nodes that are being drained or replaced")
	flags.StringSliceVar(&down, "down", nil, "the `NAMES` of nodes that cannot answer")
	// This ends the wait although some queues cannot recover. It is off because it would hide those. Turn it on after a fault that was meant
	// to take majorities. The gain was not measured. See journal/figures-many-machines.md.
	flags.BoolVar(&goal.Majority, "majority", false, "wait only for the queues that have a majority")
	flags.Int64Var(&startAt, "start-at", 0, "the Unix `TIME` at which the drain will begin (default: now)")
	traceFlag(cmd, &traces)
	flags.DurationVar(&timeout, "timeout", 5*time.Minute, "how long to wait; running out is a violation")
	flags.StringVar(&jsonPath, "json", "", "save the figures to this `FILE`")
	cmd.MarkFlagRequired("urls")
	return cmd
}

func parseFleet(urls []string) (nodes []fleet.Node, err error) {
	for i, given := range urls {
		name, address, _ := strings.Cut(given, "=")
		if parsed, err := url.Parse(address); err != nil || parsed.Host == "" {
			return nil, fmt.Errorf("URL %d is not like NAME=http://USER:PASSWORD@HOST:PORT", i+1)
		}
		nodes = append(nodes, fleet.Node{Name: name, Client: observe.Client{URL: address}})
	}
	if len(nodes) == 0 {
		return nil, fmt.Errorf("--urls names no node")
	}
	return nodes, nil
}

func setOf(names []string) map[string]bool {
	set := map[string]bool{}
	for _, name := range names {
		set[name] = true
	}
	return set
}
