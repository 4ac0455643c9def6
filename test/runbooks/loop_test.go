package runbooks

import (
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/test/lab/cluster"
)

var (
	// fileCall matches the frames by which Go reaches a file.
	fileCall = regexp.MustCompile(`(?m)^\s*(os\.|path/filepath\.|\S+/base/disk\.)`)
	// inMemory is the one file that a turn may write. It is in a directory that is checked to have no disk.
	inMemory = regexp.MustCompile(`node\.\(\*markFile\)\.write`)
)

const turnFrame = "loop.(*Real).takeTurn"

// A disk that hangs would stop the whole loop. The simulator checks the same of the data directory, under all of its faults.
// This test sees every other file too, by the runtime's trace of system calls.
func TestNoFileIsTouchedOnAnEventLoop(t *testing.T) {
	s := play(t, nil, cluster.Config{Nodes: 6, RepairAfter: time.Second})
	s.awaitWhole(6)
	var voters []*cluster.Node
	for _, n := range s.status().Nodes {
		if n.Voter {
			voters = append(voters, s.node(n.Name))
		}
	}
	traced, dead, drained := voters[0], voters[1], voters[2]
	s.env = []string{"DROVER_URL=" + traced.API().URL}

	// The answer begins only once the trace has.
	answer, err := http.Get(traced.API().URL + "/debug/pprof/trace?seconds=8")
	must(t, err)
	defer answer.Body.Close()
	dead.Kill()
	s.setUp("drover drain " + dead.Name + " " + drained.Name + " --allow-shared-racks")
	s.setUp("printf secret-of-traced >traced.pw && drover user add traced --password-file traced.pw")
	s.serves()
	trace, err := io.ReadAll(answer.Body)
	must(t, err)

	onLoop := slices.DeleteFunc(stacksOfSystemCalls(t, trace), func(stack string) bool { return !strings.Contains(stack, turnFrame) })
	if !slices.ContainsFunc(onLoop, inMemory.MatchString) {
		t.Fatal("the trace does not show the one file that a turn is known to write")
	}
	for _, stack := range onLoop {
		turn, _, _ := strings.Cut(stack, turnFrame)
		if fileCall.MatchString(turn) && !inMemory.MatchString(turn) {
			t.Errorf("a turn has touched a file:\n%s", turn)
		}
	}
}

// stacksOfSystemCalls returns each distinct stack once, with its innermost frame first.
func stacksOfSystemCalls(t *testing.T, trace []byte) (stacks []string) {
	path := filepath.Join(t.TempDir(), "trace")
	must(t, os.WriteFile(path, trace, 0o600))
	text, err := exec.CommandContext(t.Context(), "go", "tool", "trace", "-d=parsed", path).Output()
	must(t, err)
	for event := range strings.SplitSeq(string(text), "\nM=") {
		if head, stack, _ := strings.Cut(event, "\nStack="); strings.Contains(head, "Running->Syscall") {
			stacks = append(stacks, stack)
		}
	}
	slices.Sort(stacks)
	return slices.Compact(stacks)
}
