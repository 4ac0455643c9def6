// Package built gives tests a broker to run.
package built

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

// FaultsVariable names the binary that test/runner has built for all of its jobs.
const FaultsVariable = "TEST_DROVER_FAULTS"

// WithFaults calls use with the path of a drover that was built from this tree with the tag "faults". It is meant for TestMain.
func WithFaults(use func(binary string)) {
	binary := os.Getenv(FaultsVariable)
	if binary == "" {
		dir, err := os.MkdirTemp("", "drover-built-")
		if err != nil {
			panic(err)
		}
		defer os.RemoveAll(dir)
		binary = filepath.Join(dir, "drover")
		if out, err := exec.Command("go", "build", "-tags", "faults", "-o", binary, "github.com/drover-mq/drover/cmd/drover").CombinedOutput(); err != nil {
			panic(fmt.Sprintf("building the broker: %v\n%s", err, out))
		}
	}
	use(binary)
}
