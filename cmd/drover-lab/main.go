// Command drover-lab loads, harms and checks a Drover cluster from outside,
// through AMQP and the operator's commands alone. See docs/internals/lab.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/drover-mq/drover/test/lab/report"
)

const ballastBytesPerCore = 128 << 20

var errViolations = errors.New("a promise was broken")

func main() {
	// Each collection scans thousands of client stacks, and the delay would be read as the
	// broker's. A ballast makes them rare. Its own pages are never touched, but it lets as much
	// garbage pile up between collections: 4 GiB on 32 cores or more.
	defer runtime.KeepAlive(make([]byte, ballastBytesPerCore*min(runtime.NumCPU(), 32)))
	root := &cobra.Command{
		Use:           "drover-lab",
		Short:         "Load, harm and check a Drover cluster from outside",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(runCommand(), demoCommand(), chaosCommand(), abuseCommand(), bystanderCommand(), loadCommand(), reportCommand(), awaitCommand(), costCommand(), rawCommand(), devicesCommand(), mqttCommand())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	context.AfterFunc(ctx, stop) // a second signal kills
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "drover-lab:", err)
		os.Exit(1)
	}
}

// findBroker returns the path that was given, or the named binary beside this one.
func findBroker(given, name string) (string, error) {
	if given == "" {
		self, err := os.Executable()
		if err != nil {
			return "", err
		}
		given = filepath.Join(filepath.Dir(self), name)
	}
	if _, err := os.Stat(given); err != nil {
		return "", fmt.Errorf("%w; build it, or name another with --drover", err)
	}
	return filepath.Abs(given)
}

// conclude saves the report if asked to, prints its summary, and fails if it holds a violation.
func conclude(r *report.Report, jsonPath string) error {
	r.PrintSummary(os.Stdout)
	var err error
	if jsonPath != "" {
		err = r.Save(jsonPath)
	}
	if len(r.Broken) > 0 {
		err = errors.Join(err, errViolations)
	}
	return err
}
