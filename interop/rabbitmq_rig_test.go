//go:build interop

package interop

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	amqp "github.com/rabbitmq/amqp091-go"
)

var rabbitServer = flag.String("rabbitmq-server", "/usr/lib/rabbitmq/bin/rabbitmq-server", "the `SCRIPT` that starts a node of Debian's RabbitMQ 3 as any user")

// givenPorts holds the ports that freePort has returned, on which nothing may listen yet.
var givenPorts sync.Map

// freePort looks below the range that the kernel hands to outgoing connections,
// since RabbitMQ takes seconds to start listening.
func freePort(t *testing.T) (port int) {
	eventually(t, "a port is free", func() bool {
		port = 10000 + rand.IntN(10000)
		if _, given := givenPorts.LoadOrStore(port, true); given {
			return false
		}
		l, err := net.Listen("tcp", fmt.Sprint(":", port))
		return err == nil && l.Close() == nil
	})
	return port
}

// spawn starts a program with its children, and returns what kills them all.
func spawn(t *testing.T, cmd *exec.Cmd) (kill func()) {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	must(t, cmd.Start())
	kill = func() {
		if cmd.ProcessState == nil {
			_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // It may have ended by itself.
			_ = cmd.Wait()
		}
	}
	t.Cleanup(kill)
	return kill
}

// rabbitCluster is a running RabbitMQ, with ports and a directory of its own. Its administrator is guest.
// As a side it has the first node's API and every node's AMQP address, and killNode restarts the last node.
type rabbitCluster struct {
	side
	nodes []*rabbitNode
}

type rabbitNode struct {
	name, url string
	api       api
	// scripts is the directory that has rabbitmq-server and rabbitmqctl.
	scripts, dir string
	env          []string
	kill         func()
}

// startRabbitMQ starts one node of Debian's RabbitMQ 3.
func startRabbitMQ(t *testing.T) side {
	c := startRabbitCluster(t, filepath.Dir(*rabbitServer), "/usr/bin", 1, nil)
	// RabbitMQ 3 answers a declare before it has saved the quorum queue's name, and a kill then loses the whole queue.
	c.saveQueues = func(t *testing.T) { c.nodes[0].ctl(t, "eval", "[dets:sync(T) || T <- dets:all()], mnesia:sync_log().") }
	return c.side
}

// startRabbitMQ4 starts a cluster of the RabbitMQ that install-rabbitmq.sh installs. Each setting is a line of
// rabbitmq.conf, or the name of a plugin.
func startRabbitMQ4(t *testing.T, nodes int, settings ...string) *rabbitCluster {
	prefix, err := filepath.Abs(cmp.Or(os.Getenv("RABBIT_PREFIX"), "../out/rabbitmq4"))
	must(t, err)
	return startRabbitCluster(t, filepath.Join(prefix, "lib/rabbitmq/sbin"), filepath.Join(prefix, "bin"), nodes, settings)
}

func startRabbitCluster(t *testing.T, scripts, erlang string, size int, settings []string) *rabbitCluster {
	home, epmdPort := t.TempDir(), fmt.Sprint(freePort(t))
	write := func(path, text string) string {
		must(t, os.WriteFile(path, []byte(text), 0o600))
		return path
	}
	write(filepath.Join(home, ".erlang.cookie"), "test")
	spawn(t, exec.Command(filepath.Join(erlang, "epmd"), "-port", epmdPort, "-address", "127.0.0.1"))

	plugins, shared := []string{"rabbitmq_management"}, ""
	for _, setting := range settings {
		if strings.Contains(setting, "=") {
			shared += setting + "\n"
		} else {
			plugins = append(plugins, setting)
		}
	}
	c := &rabbitCluster{}
	for i := range size {
		amqpPort, httpPort := freePort(t), freePort(t)
		n := &rabbitNode{
			name: fmt.Sprintf("r%d@localhost", i), scripts: scripts, dir: t.TempDir(),
			url: fmt.Sprintf("amqp://guest:guest@127.0.0.1:%d/", amqpPort), api: api(fmt.Sprint("http://guest:guest@127.0.0.1:", httpPort)),
		}
		config := shared + fmt.Sprintf("listeners.tcp.1 = 127.0.0.1:%d\nmanagement.tcp.ip = 127.0.0.1\nmanagement.tcp.port = %d\n", amqpPort, httpPort)
		if i > 0 {
			config += "cluster_formation.peer_discovery_backend = classic_config\ncluster_formation.classic_config.nodes.1 = r0@localhost\n" +
				"cluster_formation.classic_config.nodes.2 = " + n.name + "\n"
		}
		n.env = []string{
			"PATH=" + erlang + ":" + os.Getenv("PATH"), "HOME=" + home, "LANG=C.UTF-8", "ERL_EPMD_PORT=" + epmdPort,
			"RABBITMQ_NODENAME=" + n.name, fmt.Sprint("RABBITMQ_DIST_PORT=", freePort(t)),
			"RABBITMQ_MNESIA_BASE=" + n.dir, "RABBITMQ_LOG_BASE=" + n.dir,
			"RABBITMQ_CONFIG_FILE=" + write(filepath.Join(n.dir, "rabbitmq.conf"), config),
			"RABBITMQ_ENABLED_PLUGINS_FILE=" + write(filepath.Join(n.dir, "plugins"), "["+strings.Join(plugins, ",")+"]."),
			"RABBITMQ_SERVER_ADDITIONAL_ERL_ARGS=+S 4:4 +sbwt none +sbwtdcpu none +sbwtdio none -start_epmd false",
		}
		t.Cleanup(func() { n.explainFailure(t) })
		c.nodes, c.urls = append(c.nodes, n), append(c.urls, n.url)
		n.start(t)
		n.awaitServing(t) // Nodes that join at the same time contend for one lock.
	}
	c.api = c.nodes[0].api
	eventually(t, "RabbitMQ's nodes have formed one cluster", func() bool {
		var nodes []struct{ Running bool }
		return size == 1 || c.api.try(t, "GET /api/nodes", "", &nodes) == http.StatusOK && len(nodes) == size
	})
	c.killNode = func(t *testing.T) {
		last := c.nodes[size-1]
		last.kill()
		last.start(t)
		last.awaitServing(t)
	}
	return c
}

func (n *rabbitNode) start(t *testing.T) {
	output, err := os.OpenFile(filepath.Join(n.dir, "output"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	must(t, err)
	defer output.Close()
	cmd := exec.Command(filepath.Join(n.scripts, "rabbitmq-server"))
	cmd.Env, cmd.Dir, cmd.Stdout, cmd.Stderr = n.env, n.dir, output, output
	n.kill = spawn(t, cmd)
}

func (n *rabbitNode) awaitServing(t *testing.T) {
	eventually(t, n.name+" serves", func() bool {
		answer, err := http.Get(string(n.api) + "/api/overview")
		if err != nil || answer.Body.Close() != nil || answer.StatusCode != http.StatusOK {
			return false
		}
		conn, err := amqp.Dial(n.url)
		return err == nil && conn.Close() == nil
	})
}

// ctl runs rabbitmqctl against the node.
func (n *rabbitNode) ctl(t *testing.T, args ...string) string {
	t.Helper()
	cmd := exec.Command(filepath.Join(n.scripts, "rabbitmqctl"), args...)
	cmd.Env = n.env
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("rabbitmqctl %q: %v\n%s", args, err, out)
	}
	return string(out)
}

func (n *rabbitNode) explainFailure(t *testing.T) {
	if !t.Failed() {
		return
	}
	output, _ := os.ReadFile(filepath.Join(n.dir, "output")) // A node that never started has neither file.
	log, _ := os.ReadFile(filepath.Join(n.dir, n.name+".log"))
	complaints := regexp.MustCompile(`.*\[(error|warning)\].*\n`).FindAll(log, -1)
	complaints = slices.DeleteFunc(complaints, regexp.MustCompile(`Channel error|not_found`).Match) // The tests ask for queues that do not exist yet.
	t.Logf("The output of %s ends:\n%s\nIts log complains:\n%.8000s", n.name, output[max(0, len(output)-1500):], bytes.Join(complaints, nil))
}

func TestRabbitMQ4FormsACluster(t *testing.T) {
	t.Parallel()
	c := startRabbitMQ4(t, 3)
	first := dial(t, c.urls[0])
	first.queue("q", table{"x-queue-type": "quorum"})
	first.send("", "q", "kept")
	c.killNode(t)
	dial(t, c.urls[2]).expect("q", "kept")
}
