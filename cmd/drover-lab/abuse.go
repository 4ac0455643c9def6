package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/drover-mq/drover/test/lab/abuse"
)

func abuseCommand() *cobra.Command {
	var (
		config     abuse.Config
		seed, runs uint64
		memory     string
	)
	cmd := &cobra.Command{
		Use:   "abuse [ACT...]",
		Short: "Attack three nodes with hostile workloads, and check that a bystander is served",
		Long:  "Play the named attacks that once worked, or all of them; or with --runs, attacks that are drawn from a seed.",
		RunE: func(cmd *cobra.Command, names []string) error {
			limit, err := humanize.ParseBytes(memory)
			if err != nil {
				return err
			}
			config.MemoryBytes = int64(limit)
			if config.Binary, err = findBroker(config.Binary, "drover"); err != nil {
				return err
			}
			self, err := os.Executable()
			if err != nil {
				return err
			}
			config.Bystander = []string{self, "bystander"}
			acts := slices.DeleteFunc(slices.Clone(abuse.Findings), func(a abuse.Act) bool {
				return (len(names) > 0 || runs > 0) && !slices.Contains(names, a.Name)
			})
			if len(acts) < len(names) {
				return fmt.Errorf("not all of %v are acts", names)
			}
			for i := range runs {
				acts = append(acts, abuse.Generate(seed+i))
			}
			return playActs(cmd.Context(), config, acts)
		},
	}
	flags := cmd.Flags()
	flags.Uint64Var(&seed, "seed", 1, "the first seed")
	flags.Uint64Var(&runs, "runs", 0, "how many consecutive seeds to play")
	flags.StringVar(&memory, "memory-limit", "1GiB", "each node's")
	flags.StringVar(&config.Cgroup, "cgroup", "", "a `DIR` of the memory controller, under which the kernel is to enforce that")
	flags.IntVar(&config.Procs, "gomaxprocs", 2, "each node's")
	flags.DurationVar(&config.Duration, "duration", 15*time.Second, "how long a flood lasts")
	// With these two, the acts found stalls such as one of 1.6 s beside 1,000 sockets that repeat one TLS greeting. They are off so that each
	// act is first judged by itself. Turn them on after a change to handshakes, limits or moves. See journal/hostile-check.md.
	flags.BoolVar(&config.TLS, "tls", false, "speak TLS over AMQP and HTTP")
	flags.BoolVar(&config.Drain, "drain", false, "keep replacing one of the nodes meanwhile")
	clusterFlags(cmd, &config.Binary, &config.Dir)
	return cmd
}

func bystanderCommand() *cobra.Command {
	return &cobra.Command{
		Use: "bystander", Hidden: true, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return abuse.Bystand(cmd.Context(), os.Stdin, os.Stdout) },
	}
}

// playActs gives each act a new cluster, so that any can be replayed alone.
func playActs(ctx context.Context, config abuse.Config, acts []abuse.Act) error {
	var broken, missed int
	for _, act := range acts {
		stage, err := abuse.NewStage(ctx, config)
		if err != nil {
			return err
		}
		v, err := stage.Play(ctx, act)
		stage.Close()
		if err != nil {
			return err
		}
		fmt.Println(v)
		for _, line := range v.Missed() {
			fmt.Println("  MISSED:", line)
		}
		broken, missed = broken+min(len(v.Broken), 1), missed+min(len(v.Missed()), 1)
	}
	fmt.Printf("acts=%d broken=%d missed=%d\n", len(acts), broken, missed)
	if broken > 0 {
		return errViolations
	}
	return nil
}
