//go:build interop

package interop

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
)

const clientModule = "github.com/rabbitmq/amqp091-go"

// The exceptions, as docs/internals/amqp-rules.md lists them.
const (
	// needsRabbitmqctl skips itself.
	needsRabbitmqctl = "TestConnection_Close_WhenMemoryAlarmIsActive"
	// onlyForRabbitMQ check nothing if the product has another name, and leave their
	// connections open, which fails the suite's leak check. TestProtocol does what they would.
	onlyForRabbitMQ = "^(TestIntegrationRecoverNotImplemented|TestRabbitMQQueueTTLGet|TestRabbitMQQueueNackMultipleRequeue)$"
)

// TestClientsOwnSuite runs the integration tests of amqp091-go, at the version in go.mod,
// unchanged and in the module cache.
func TestClientsOwnSuite(t *testing.T) {
	t.Parallel()
	startDev(t)
	var module struct{ Dir, Version string }
	description, err := exec.Command("go", "mod", "download", "-json", clientModule).Output()
	must(t, err)
	must(t, json.Unmarshal(description, &module))

	skip := onlyForRabbitMQ + "|^(" + strings.Join(unitTests(t, module.Dir), "|") + ")$"
	suite := exec.Command("go", "test", "-json", "-count=1", "-vet=off", "-tags=integration", "-skip="+skip, ".")
	suite.Dir, suite.Stderr = module.Dir, t.Output()
	suite.Env = append(os.Environ(), "AMQP_URL=amqp://guest:guest@127.0.0.1:5672/")
	events, err := suite.Output()
	if err != nil {
		t.Error(err)
	}
	results, outputs := readResults(t, events)
	counts := map[string]int{}
	for _, name := range slices.Sorted(maps.Keys(results)) {
		if results[name] == "fail" || results[name] == "skip" && name != needsRabbitmqctl {
			t.Errorf("%s: %s\n%s", name, results[name], outputs[name])
		}
		if name != "" && !strings.Contains(name, "/") {
			counts[results[name]]++
		}
	}
	t.Logf("%s %s: %v", clientModule, module.Version, counts)
	if results["TestIntegrationOpenClose"] != "pass" {
		t.Error("the integration tests did not run")
	}
}

// unitTests lists the client's tests that need no broker. They say nothing about Drover, and some
// allow themselves only a millisecond, so they fail on a busy machine.
func unitTests(t *testing.T, dir string) []string {
	list := exec.Command("go", "test", "-vet=off", "-list=.", ".")
	list.Dir, list.Stderr = dir, t.Output()
	names, err := list.Output()
	must(t, err)
	return regexp.MustCompile(`(?m)^(Test|Fuzz|Example)\w+`).FindAllString(string(names), -1)
}

// readResults reads the output of `go test -json`. The name "" is the whole package.
func readResults(t *testing.T, events []byte) (results, outputs map[string]string) {
	results, outputs = map[string]string{}, map[string]string{}
	for decoder := json.NewDecoder(bytes.NewReader(events)); decoder.More(); {
		var e struct{ Action, Test, Output string }
		must(t, decoder.Decode(&e))
		outputs[e.Test] += e.Output
		if e.Action == "pass" || e.Action == "fail" || e.Action == "skip" {
			results[e.Test] = e.Action
		}
	}
	return results, outputs
}

// startDev starts three nodes on RabbitMQ's ports, which the suite insists on.
func startDev(t *testing.T) {
	dev := exec.Command(binary, "dev", "--nodes", "3")
	dev.Stderr, dev.SysProcAttr = t.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	output, err := dev.StdoutPipe()
	must(t, err)
	must(t, dev.Start())
	t.Cleanup(func() {
		dev.Process.Signal(os.Interrupt)
		io.Copy(io.Discard, output)
		dev.Wait()
	})
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if strings.HasPrefix(lines.Text(), "The cluster is ready") {
			return
		}
	}
	t.Fatal("drover dev did not start")
}
