package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	user     = "checker"
	password = "open-sesame-4711"
	secret   = "a-secret-that-no-log-may-ever-show"
	racks    = 4
)

// A node is one `drover serve` command line and, at times, its process.
type node struct {
	name, rack, ip, dir string
	marks               string // its machine's memory: this outlives a process, but not a reboot
	retired, paused     bool
	previous            bool  // its present process is of the previous release
	moves               int   // how often its peer address has changed
	logStart            int64 // where its present process began to write
	cmd                 *exec.Cmd
	exited              chan struct{}
}

func (n *node) String() string     { return n.name }
func (n *node) peer() string       { return fmt.Sprint(n.ip, ":", 7672+2*n.moves) }
func (n *node) advertised() string { return fmt.Sprint(n.ip, ":", 7673+2*n.moves) }
func (n *node) url() string        { return "http://" + user + ":" + password + "@" + n.ip + ":15672" }

// A run is one cluster, its clients and their record. Only the scene's goroutine changes it.
type run struct {
	recorder
	ctx         context.Context
	drover, dir string
	setting
	subnet      string
	marks       string // holds each node's
	maySetAside bool   // a log was damaged, or an operator accepted a loss
	// Since the cluster last settled, the first have had their disks destroyed, and the second have been rebooted.
	emptied, rebooted []*node
	repairAfter       time.Duration
	rng               *rand.Rand
	net               *network
	diary             io.Writer
	nodes             []*node
	lastStarted       *node
	size              atomic.Int32 // len(nodes), for clients
	channels          atomic.Int32
	clients           sync.WaitGroup
	stopping          atomic.Bool
	declared          []string
	unread            sync.Map // the queues to empty at the end

	restoreFirstDisk func() // with keepsFirstDisk
	grown            bool   // all the founders have joined
}

// abort is the panic that ends a scene which cannot go on.
type abort struct{ error }

func must(err error) {
	if err != nil {
		panic(abort{err})
	}
}

func (r *run) say(format string, args ...any) {
	fmt.Fprintf(r.diary, "%s %8.3fs %s\n", time.Now().UTC().Format("15:04:05.000"), r.now().Seconds(), fmt.Sprintf(format, args...))
}

func (r *run) path(name string) string { return filepath.Join(r.dir, name) }

// faultFile is where a binary built with `-tags faults` looks for its orders.
func (r *run) faultFile(n *node) string { return r.path(n.name + ".faults") }

// nodeAt describes the node with that index, whether or not it exists.
func (r *run) nodeAt(i int) *node {
	name := fmt.Sprint("n", i+1)
	return &node{name: name, rack: fmt.Sprint("r", i%racks+1), ip: fmt.Sprint(r.subnet, i+1), dir: r.path("data/" + name),
		marks: filepath.Join(r.marks, name)}
}

func (r *run) add() *node {
	n := r.nodeAt(len(r.nodes))
	must(r.net.attach(n))
	r.nodes = append(r.nodes, n)
	r.launch(n)
	r.size.Add(1)
	return n
}

func (r *run) serveArgs(n *node) []string {
	join := r.nodeAt(0).advertised()
	namesOthers := !r.anchored || !r.grown // A cluster does not grow until its founder names others.
	for i := 1; i < r.founders && namesOthers; i++ {
		join += "," + r.nodeAt(i).advertised()
	}
	return []string{"serve", "--name", n.name, "--rack", n.rack, "--data", n.dir, "--secret-file", r.path("secret"),
		"--join", join, "--amqp", n.ip + ":5672", "--http", n.ip + ":15672", "--peer", n.peer(),
		"--advertise", n.advertised(), "--repair-after", r.repairAfter.String()}
}

// anchorDir is lost in a reboot, which is the harder case, unless the scene is about anchors.
func (r *run) anchorDir(n *node) string {
	if r.anchored {
		return r.path("anchors")
	}
	return filepath.Join(n.marks, "anchor")
}

// binaryFor draws the release that a node starts with.
func (r *run) binaryFor(n *node) string {
	if n.previous = r.previousPercent > 0 && r.rng.IntN(100) < r.previousPercent; n.previous {
		r.say("%s runs the previous release", n)
		return r.drover + "-previous"
	}
	return r.drover
}

// launch starts a node. Flags and their values, in pairs, replace its usual ones.
func (r *run) launch(n *node, flags ...string) {
	r.say("start %s %v", n, flags)
	log, err := os.OpenFile(r.path(n.name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	must(err)
	defer log.Close()
	n.logStart, err = log.Seek(0, io.SeekEnd)
	must(err)
	r.lastStarted = n
	args := append(r.serveArgs(n), "--stop-with-stdin")
	for pair := range slices.Chunk(flags, 2) {
		args[slices.Index(args, pair[0])+1] = pair[1]
	}
	cmd := exec.CommandContext(r.ctx, r.binaryFor(n), args...)
	cmd.Env = append(os.Environ(), "GOMAXPROCS=2", "DROVER_MARK_DIR="+n.marks, "DROVER_FAULT_FILE="+r.faultFile(n))
	cmd.Env = append(append(cmd.Env, "DROVER_ANCHOR_DIR="+r.anchorDir(n)), r.env...)
	cmd.Stdout, cmd.Stderr = log, log
	_, err = cmd.StdinPipe()
	must(err)
	must(cmd.Start())
	exited := make(chan struct{})
	n.cmd, n.exited = cmd, exited
	go func() {
		_ = cmd.Wait() // Whoever stops the node reads ProcessState.
		close(exited)
	}()
}

func (n *node) gone() bool {
	select {
	case <-n.exited:
		return true
	default:
		return false
	}
}

func (n *node) signal(s syscall.Signal) {
	if n.cmd != nil {
		_ = n.cmd.Process.Signal(s) // It fails only if the process is gone, which gone reports.
	}
}

// kill ends the nodes together, as kill -9 does. None may have exited unasked.
func (r *run) kill(nodes ...*node) {
	r.say("kill %v", nodes)
	for _, n := range nodes {
		if n.cmd != nil {
			r.stillRuns(n)
		}
	}
	reap(nodes...)
}

func reap(nodes ...*node) {
	for _, n := range nodes {
		n.signal(syscall.SIGKILL)
	}
	for _, n := range nodes {
		if n.cmd != nil {
			<-n.exited
			n.cmd, n.paused = nil, false
		}
	}
}

// stop ends the nodes together, politely.
func (r *run) stop(nodes ...*node) {
	r.say("stop %v", nodes)
	began := r.now()
	for _, n := range nodes {
		n.signal(syscall.SIGTERM)
	}
	for _, n := range nodes {
		r.expect(ruleHang, n.name+" exits on SIGTERM", true, r.eventually(90*time.Second, n.gone), "")
	}
	r.say("stopped in %v", r.now()-began)
	reap(nodes...)
}

// reboot erases what stopped nodes have left in their machines' memory.
func (r *run) reboot(nodes ...*node) {
	r.say("reboot %v", nodes)
	r.rebooted = append(r.rebooted, nodes...)
	for _, n := range nodes {
		must(os.RemoveAll(n.marks))
	}
}

// mayReboot reboots each of the stopped nodes, or not, by the toss of a coin.
func (r *run) mayReboot(nodes ...*node) {
	for _, n := range nodes {
		if r.rng.IntN(2) == 0 {
			r.reboot(n)
		}
	}
}

// cutPower is a kill that takes the machine's memory too. The page cache survives, as if all had been synced.
func (r *run) cutPower(nodes ...*node) {
	r.kill(nodes...)
	r.reboot(nodes...)
}

// crash kills the nodes together, or cuts their power.
func (r *run) crash(nodes ...*node) {
	r.kill(nodes...)
	if r.rng.IntN(2) == 0 {
		r.reboot(nodes...)
	}
}

// boot starts the nodes in random order, with a pause of up to gap before each but the first.
func (r *run) boot(gap time.Duration, nodes ...*node) {
	for turn, i := range r.rng.Perm(len(nodes)) {
		if turn > 0 {
			r.dawdle(gap)
		}
		r.launch(nodes[i])
	}
}

// others lists all nodes but the given ones.
func (r *run) others(but ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(r.nodes), func(n *node) bool { return slices.Contains(but, n) })
}

func (r *run) pause(n *node) {
	r.say("pause %s", n)
	n.signal(syscall.SIGSTOP)
	n.paused = true
}

func (r *run) resume(n *node) {
	r.say("resume %s", n)
	r.stillRuns(n)
	n.signal(syscall.SIGCONT)
	n.paused = false
}

// heal ends every fault. A node that is down may have been rebooted meanwhile.
func (r *run) heal() {
	r.say("heal")
	if r.rng.IntN(3) == 0 {
		r.net.reset()
	}
	r.net.heal()
	for _, n := range r.nodes {
		if n.cmd == nil {
			r.mayReboot(n)
			r.launch(n)
		}
		n.signal(syscall.SIGCONT)
		n.paused = false
	}
}

// working lists the nodes that run and are not retired, in random order.
func (r *run) working() []*node {
	nodes := slices.DeleteFunc(slices.Clone(r.nodes), func(n *node) bool { return n.cmd == nil || n.paused || n.retired })
	r.rng.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

func (r *run) named(name string) *node {
	i := slices.IndexFunc(r.nodes, func(n *node) bool { return n.name == name })
	if i < 0 {
		must(fmt.Errorf("the cluster names an unknown node, %q", name))
	}
	return r.nodes[i]
}

func (r *run) sleep(d time.Duration) {
	select {
	case <-time.After(d):
	case <-r.ctx.Done():
		must(r.ctx.Err())
	}
}

// dawdle sleeps for a random time, up to limit.
func (r *run) dawdle(limit time.Duration) { r.sleep(time.Duration(r.rng.Int64N(int64(limit)))) }

// outage draws how long a fault lasts: past the 30 s before a nack, past the 60 s before a repair, or past twice that.
func (r *run) outage() time.Duration {
	return []time.Duration{33 * time.Second, 39 * time.Second, 70 * time.Second, 130 * time.Second}[r.rng.IntN(4)]
}

// linger lets a fault last for an outage, one time in so many.
func (r *run) linger(oneIn int) {
	if r.rng.IntN(oneIn) == 0 {
		r.sleep(r.outage())
	}
}

func (r *run) eventually(limit time.Duration, ok func() bool) bool {
	looked := time.Now()
	for end := time.Now().Add(limit); !ok(); r.sleep(250 * time.Millisecond) {
		if time.Now().After(end) {
			return false
		}
		if time.Since(looked) > adviceStands {
			r.giveUpEmptied()
			looked = time.Now()
		}
	}
	return true
}

// cli runs drover and returns its exit code, or -1 if it had to be killed, and its output.
func (r *run) cli(limit time.Duration, args ...string) (int, string) {
	ctx, cancel := context.WithTimeout(r.ctx, limit)
	defer cancel()
	cmd := exec.CommandContext(ctx, r.drover, args...)
	cmd.Env = append(os.Environ(), "DROVER_ALLOW_SHARED_RACKS=true") // Drains under faults use whatever racks are left.
	out, _ := cmd.CombinedOutput()                                   // The exit code tells.
	code := cmd.ProcessState.ExitCode()
	r.say("drover %v: exit %d: %q", args, code, out[max(0, len(out)-300):])
	return code, string(out)
}

// operate runs an operator's command against a working node.
func (r *run) operate(args ...string) (int, string) {
	return r.cli(healLimit+time.Minute, append(args, "--url", r.working()[0].url())...)
}

// order is operate for a command that must succeed.
func (r *run) order(args ...string) {
	code, out := r.operate(args...)
	if !r.expect(ruleInterface, fmt.Sprint("exit code of ", args), 0, code, out) {
		must(fmt.Errorf("%v failed", args))
	}
}

var web = &http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// fetch returns a response's status, or 0 if there is none, and its body.
func fetch(url string) (int, []byte) {
	resp, err := web.Get(url)
	if err != nil {
		return 0, []byte(err.Error())
	}
	defer resp.Body.Close()
	body, _ := io.ReadAll(resp.Body) // A short body fails to parse.
	return resp.StatusCode, body
}

func (n *node) get(path string, into any) error {
	code, body := fetch(n.url() + path)
	if code != http.StatusOK {
		return fmt.Errorf("%s%s: %d %s", n, path, code, bytes.TrimSpace(body))
	}
	if into == nil {
		return nil
	}
	return json.Unmarshal(body, into)
}
