package cluster

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/drover-mq/drover/test/lab/history"
	"github.com/drover-mq/drover/test/lab/observe"
)

// The ports lie below the range that the kernel hands to outgoing connections.
const (
	amqpPort    = 21672
	httpPort    = 22672
	peerPort    = 23672
	proxyPort   = 24672
	claimPort   = 20672
	mqttPort    = 21883
	webMQTTPort = 21884
)

// Node is one name and one data directory, and the process that now serves them.
type Node struct {
	Name, Zone, Rack string
	// Flags, such as "--data", replace or add to those that Start gives.
	Flags map[string]string
	// Procs, if set, replaces Config.Procs from the next start on.
	Procs int

	cluster *Cluster
	ip      string

	mu      sync.Mutex
	process *process // nil if never started
	paused  bool
	usedCPU time.Duration // by its earlier processes
}

type process struct {
	cmd     *exec.Cmd
	exited  chan struct{}
	stopped bool // on purpose; guarded by Node.mu
}

func (n *Node) address(port int) string { return fmt.Sprint(n.ip, ":", port) }

// AMQPAddress, HTTPAddress and PeerAddress are the node's ports, as host:port.
func (n *Node) AMQPAddress() string { return n.address(amqpPort) }
func (n *Node) HTTPAddress() string { return n.address(httpPort) }
func (n *Node) PeerAddress() string { return n.address(peerPort) }

// MQTTURL and WebMQTTURL are where devices connect, if the cluster has MQTT.
func (n *Node) MQTTURL() string {
	return fmt.Sprintf("mqtt://%s:%s@%s", user, n.cluster.password, n.address(mqttPort))
}
func (n *Node) WebMQTTURL() string {
	return fmt.Sprintf("ws://%s:%s@%s/ws", user, n.cluster.password, n.address(webMQTTPort))
}

// AMQPURL is where clients connect.
func (n *Node) AMQPURL() string {
	return fmt.Sprintf("%s://%s:%s@%s/", n.cluster.Scheme("amqp"), user, n.cluster.password, n.address(amqpPort))
}

// API is the node's HTTP API.
func (n *Node) API() observe.Client {
	return observe.Client{URL: fmt.Sprintf("%s://%s:%s@%s", n.cluster.Scheme("http"), user, n.cluster.password, n.address(httpPort))}
}

// DataDir is the node's disk.
func (n *Node) DataDir() string { return filepath.Join(n.cluster.Dir, n.Name) }

// LogPath is where all the node's processes write their output.
func (n *Node) LogPath() string { return n.DataDir() + ".log" }

func (n *Node) faultPath() string { return n.DataDir() + ".faults" }

// markDir stands for the memory of the node's machine, which outlives a process.
func (n *Node) markDir() string { return filepath.Join(n.cluster.marksDir(), n.Name) }

// Reboot erases what a stopped node has left in its machine's memory. After Kill, that
// models a power cut in which the page cache happened to reach the disk.
func (n *Node) Reboot() error { return os.RemoveAll(n.markDir()) }

// Start starts the node unless it is running.
func (n *Node) Start() error {
	if n.Running() {
		return nil
	}
	c := n.cluster
	args := []string{"serve", "--name", n.Name, "--rack", n.Rack, "--data", n.DataDir(),
		"--secret-file", filepath.Join(c.Dir, "secret"), "--join", c.seeds(), "--advertise", c.advertised(n.ip),
		"--amqp", n.address(amqpPort), "--http", n.address(httpPort), "--peer", n.address(peerPort)}
	if n.Zone != "" {
		args = append(args, "--zone", n.Zone)
	}
	if c.RepairAfter > 0 {
		args = append(args, "--repair-after", c.RepairAfter.String())
	}
	if c.MQTT {
		args = append(args, "--mqtt", n.address(mqttPort), "--mqtt-ws", n.address(webMQTTPort))
	}
	if c.TLS {
		args[slices.Index(args, "--amqp")] = "--amqp-tls"
		args = append(args, "--amqp=", "--tls-cert", c.certificatePath(), "--tls-key", c.certificatePath())
	}
	for flag, value := range n.Flags {
		if i := slices.Index(args, flag); i >= 0 {
			args = slices.Delete(args, i, i+2)
		}
		args = append(args, flag+"="+value)
	}
	log, err := os.OpenFile(n.LogPath(), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := c.Command(context.Background(), nil, append(args, c.Args...)...)
	cmd.Env = append(cmd.Env, fmt.Sprint("GOMAXPROCS=", cmp.Or(n.Procs, c.Procs)), "DROVER_FAULT_FILE="+n.faultPath(), "DROVER_MARK_DIR="+n.markDir(),
		"DROVER_ANCHOR_DIR="+filepath.Join(n.markDir(), "anchor")) // A reboot takes the anchor too, so that no old disk is spared the harder case.
	cmd.Env = append(cmd.Env, c.Env...)
	if len(c.Disks) > 0 {
		cmd.Env = append(cmd.Env, fmt.Sprint("DROVER_FAULT_DISK_BYTES=", n.diskBytes()))
	}
	cpus := c.CPUs
	if c.OwnCores > 0 {
		if cpus, err = c.shareOfCores(1 + slices.Index(c.Nodes(), n)); err != nil {
			return err
		}
	}
	if cpus != "" {
		cmd.Args = append([]string{"taskset", "--cpu-list", cpus}, cmd.Args...)
		if cmd.Path, err = exec.LookPath("taskset"); err != nil {
			return err
		}
	}
	cmd.Stdout, cmd.Stderr = log, log
	if c.Cgroup != "" {
		if err := n.confine(cmd); err != nil {
			return err
		}
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	p := &process{cmd: cmd, exited: make(chan struct{})}
	n.mu.Lock()
	n.process, n.paused = p, false
	n.mu.Unlock()
	go n.reap(p)
	return nil
}

// AwaitListening waits until the process has read its disk and opened its ports, which Start does not.
// That the queues confirm again is no sign of it, since most have a majority without this node.
func (n *Node) AwaitListening(ctx context.Context) error {
	return n.cluster.retry(ctx, func() error { return n.API().Healthy(ctx) })
}

func (n *Node) reap(p *process) {
	defer close(p.exited)
	err := p.cmd.Wait()
	tail, panicked := n.lastWords()
	n.mu.Lock()
	n.usedCPU += p.cmd.ProcessState.UserTime() + p.cmd.ProcessState.SystemTime()
	excused := p.stopped
	n.mu.Unlock()
	// A signal from the lab excuses an exit, but nothing excuses a panic; Go exits with 2 after one.
	if !excused || panicked && p.cmd.ProcessState.ExitCode() == 2 {
		n.cluster.mu.Lock()
		defer n.cluster.mu.Unlock()
		n.cluster.crashes = append(n.cluster.crashes, history.Violationf(history.Crashed, n.Name, "%v\n%s", err, tail))
	}
}

// lastWords returns the start of the log's last panic, or else the log's end.
func (n *Node) lastWords() (words []byte, panicked bool) {
	const wordsBytes = 2000
	log, _ := os.ReadFile(n.LogPath())
	if at := max(bytes.LastIndex(log, []byte("\npanic: ")), bytes.LastIndex(log, []byte("\nfatal error: "))); at >= 0 {
		return log[at+1 : min(len(log), at+wordsBytes)], true
	}
	return log[max(0, len(log)-wordsBytes):], false
}

// running returns the live process, or nil.
func (n *Node) running() *process {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == nil {
		return nil
	}
	select {
	case <-n.process.exited:
		return nil
	default:
		return n.process
	}
}

// PID is that of the node's process, or zero.
func (n *Node) PID() int {
	if p := n.running(); p != nil {
		return p.cmd.Process.Pid
	}
	return 0
}

// Running reports whether the node has a process, paused or not.
func (n *Node) Running() bool { return n.running() != nil }

// Awake reports whether the node has a process that is not paused.
func (n *Node) Awake() bool {
	running := n.Running()
	n.mu.Lock()
	defer n.mu.Unlock()
	return running && !n.paused
}

// Kill ends the node with SIGKILL, and waits.
func (n *Node) Kill() { n.StartKill()() }

// StartKill is Kill with the wait left to the caller.
func (n *Node) StartKill() (wait func()) {
	p := n.signalEnd(syscall.SIGKILL)
	return func() {
		if p != nil {
			<-p.exited
		}
	}
}

// signalEnd returns the process that it signalled, if there was one.
func (n *Node) signalEnd(signal syscall.Signal) *process {
	p := n.running()
	if p != nil {
		n.mu.Lock()
		p.stopped = true
		n.mu.Unlock()
		p.cmd.Process.Signal(signal) // fails only if it has just exited
	}
	return p
}

// Terminate sends SIGTERM and waits. It reports whether that sufficed within the time.
func (n *Node) Terminate(timeout time.Duration) bool {
	p := n.signalEnd(syscall.SIGTERM)
	if p == nil {
		return true
	}
	select {
	case <-p.exited:
		return true
	case <-time.After(timeout):
		p.cmd.Process.Kill()
		<-p.exited
		return false
	}
}

// Reload sends SIGHUP.
func (n *Node) Reload() {
	if p := n.running(); p != nil {
		p.cmd.Process.Signal(syscall.SIGHUP) // fails only if it has just exited
	}
}

// Pause freezes the node with SIGSTOP: its sockets stay open, and say nothing.
func (n *Node) Pause() { n.setPaused(true, syscall.SIGSTOP) }

// Resume undoes Pause.
func (n *Node) Resume() { n.setPaused(false, syscall.SIGCONT) }

func (n *Node) setPaused(paused bool, signal syscall.Signal) {
	if p := n.running(); p != nil {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.paused = paused
		p.cmd.Process.Signal(signal)
	}
}
