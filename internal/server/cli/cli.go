// Package cli is the drover command.
//
// serve, init, dev and inspect work on nodes and data directories. Every other
// command is a client of one node's HTTP API, and with --json prints that API's
// documents. Results go to standard output and remarks to standard error.
//
// An error should say what to do next. Scripts rely on the exit codes below.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/server/admin"
	"github.com/drover-mq/drover/internal/server/node"
)

// The exit codes.
const (
	exitDone     = 0 // also when repeated
	exitError    = 1
	exitUsage    = 2
	exitRefused  = 3 // as unsafe or impossible
	exitTimedOut = 4 // while the work goes on
)

// Program is the command's view of the world.
type Program struct {
	Stdin          io.Reader
	Stdout, Stderr io.Writer
	LookupEnv      func(string) (string, bool)

	// These are the functions of package node, unless a test replaces them.
	Serve   func(context.Context, node.Config) error
	Init    func(ctx context.Context, at string, secret []byte, user, password string) (bootstrapped bool, err error)
	Inspect func(dir string) (admin.Replicas, error)

	RecoverMetadata func(ctx context.Context, at string, secret []byte, consent admin.Consent) (admin.Recovery, error)
}

// Run runs a command line and returns its exit code. Cancelling ctx is an interrupt.
func (p Program) Run(ctx context.Context, args []string) int {
	root := p.root()
	root.SetArgs(append([]string{}, args...)) // given nil, cobra would read os.Args
	started := false
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		started = true
		return fillFlags(cmd, p.LookupEnv)
	}
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitDone
	}
	code := exitError
	if e, ok := errors.AsType[*exit](err); ok {
		code = e.code
	} else if !started { // cobra did not understand the line
		code = exitUsage
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "drover: %v\n", err)
	if code == exitUsage {
		fmt.Fprintf(p.Stderr, "See `%s --help`.\n", cmd.CommandPath())
	}
	return code
}

// exit is an error that has its own exit code.
type exit struct {
	code int
	error
}

func (e *exit) Unwrap() error { return e.error }

func exitf(code int, format string, args ...any) error {
	return &exit{code, fmt.Errorf(format, args...)}
}

// Help lists commands in the order in which an operator meets them.
func init() { cobra.EnableCommandSorting = false }

func (p Program) root() *cobra.Command {
	root := &cobra.Command{
		Use:   "drover",
		Short: "A replicated AMQP broker that re-homes thousands of queues in seconds",
		Long: `Drover is a replicated AMQP broker that re-homes thousands of queues in seconds.
To try it, run "drover dev".

Every flag is also an environment variable (--secret-file is DROVER_SECRET_FILE)
and a key in a --config file, unless its help says otherwise.
The command line wins, then the environment.

Exit codes: 0 done (also when repeated), 1 error, 2 usage,
3 refused as unsafe or impossible, in whole or in part, 4 timed out while the work goes on.`,
		Version:       admin.Version(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetIn(p.Stdin)
	root.SetOut(p.Stdout)
	root.SetErr(p.Stderr)
	root.PersistentFlags().String("config", "", "a YAML `FILE` whose keys are the names of flags")

	section := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
		for _, cmd := range commands {
			cmd.GroupID = title
			root.AddCommand(cmd)
		}
	}
	section("Running nodes", p.dev(), p.serve(), p.initCluster(), p.inspect(), p.republish())
	section("Looking", status(), queues(), consumers(), drops(), top(), explain(), safeToStop(), drains(), audit())
	section("Changing the cluster", drain(), undrain(), remove(), admit(), scale(), maintenance(), roll(), upgrade(), moves(), setAside(), proceedWithout(), p.recover(), salvageQueue())
	section("Clients and messages", connections(), publish(), peek(), purge(), moveBack(), quarantine())
	section("Queues and routing", queueCommands(), exchanges(), bindings())
	section("Access and definitions", loginCommand(), logoutCommand(), whoamiCommand(), users(), vhosts(), permissions(), policies(), limits(), definitions())
	section("Backups", p.backupCommand(), p.restoreCommand())
	section("Moving in or out", migrateCommand())
	root.AddCommand(&cobra.Command{
		Use: "version", Short: "Print the version", Args: cobra.NoArgs,
		Run: func(cmd *cobra.Command, _ []string) {
			fmt.Fprintf(cmd.OutOrStdout(), "drover %s (commit %s, cluster version %v) %s %s/%s\n", admin.Version(), admin.Commit(), version.Supported, runtime.Version(), runtime.GOOS, runtime.GOARCH)
		},
	})
	refuseRepeats(root)
	explainTypedOnly(root)
	return root
}

// parent makes a command that only holds others. Left to itself, cobra would
// answer a mistyped subcommand with help and success.
func parent(use, short string, children ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{
		Use: use, Short: short, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return exitf(exitUsage, "%s needs a subcommand", cmd.Name())
		},
	}
	cmd.AddCommand(children...)
	return cmd
}

// sleep waits for d, and reports false if ctx ended first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
