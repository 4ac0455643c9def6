package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/drover-mq/drover/test/lab/report"
)

func reportCommand() *cobra.Command {
	var during []int
	var jsonPath string
	cmd := &cobra.Command{
		Use:   "report FILE...",
		Short: "Print a saved report, or merge those of several shards",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error {
			if err := checkDuring(during); err != nil {
				return err
			}
			merged, err := report.Load(paths[0])
			if err != nil {
				return err
			}
			for _, path := range paths[1:] {
				shard, err := report.Load(path)
				if err != nil {
					return err
				}
				if err := merged.Merge(shard); err != nil {
					return err
				}
			}
			if during != nil && len(merged.Periods) > 0 {
				setPeriods(merged, merged.Periods[0].From, during)
			}
			merged.PrintFindings(os.Stdout)
			return conclude(merged, jsonPath)
		},
	}
	cmd.Flags().IntSliceVar(&during, "during", nil, "report the seconds `FROM,TO` of the load apart, now that they are known")
	cmd.Flags().StringVar(&jsonPath, "json", "", "save the merged report to this `FILE`")
	return cmd
}
