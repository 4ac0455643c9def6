package cli

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/server/node"
)

// TestMain lets the test binary stand in for drover, which `dev` runs again for each node.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && (os.Args[1] == "dev" || os.Args[1] == "serve") {
		p := Program{Stdin: os.Stdin, Stdout: os.Stdout, Stderr: os.Stderr, LookupEnv: os.LookupEnv, Serve: node.Serve, Init: node.Init}
		os.Exit(p.Run(context.Background(), os.Args[1:]))
	}
	os.Exit(m.Run())
}

// freePorts returns n different ports that were free a moment ago.
func freePorts(t *testing.T, n int) (ports []any) {
	for range n {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer l.Close()
		ports = append(ports, l.Addr().(*net.TCPAddr).Port)
	}
	return ports
}

func TestDevRunsARealNodeThatDiesWithIt(t *testing.T) {
	t.Parallel()
	dir, ports := t.TempDir(), freePorts(t, 3)
	line := fmt.Sprintf("dev --nodes 1 --http-port %d --amqp-port %d --peer-port %d", ports...)
	dev := exec.CommandContext(t.Context(), os.Args[0], append(strings.Fields(line), "--dir", dir)...)
	dev.Stderr = os.Stderr
	out, err := dev.StdoutPipe()
	if err == nil {
		err = dev.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	for lines := bufio.NewScanner(out); !strings.Contains(lines.Text(), "is ready"); {
		if !lines.Scan() {
			t.Fatalf("it ended early: %v", dev.Wait())
		}
	}

	sh := newShell(t, fmt.Sprintf("http://guest:guest@127.0.0.1:%d", ports[0]))
	sh.run("status").expect(0, "1 of 1 node live")
	sh.run("drain n1").expect(exitRefused, "add nodes first")
	sh.run(line).expect(exitError, "Is another broker running?")

	_ = dev.Process.Kill()
	_ = dev.Wait()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		if _, err := node.Inspect(dir + "/n1"); err == nil {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("the node outlived a killed `drover dev`: %v", err)
		}
	}
}
