package runbooks

import (
	"flag"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/drover-mq/drover/test/lab/cluster"
	"github.com/drover-mq/drover/test/lab/history"
	"github.com/drover-mq/drover/test/lab/load"
)

// `make roll` sets these. Without them no time is judged, so that the tests pass on any machine.
var (
	rollStall  = flag.Duration("roll.stall", patience, "the longest wait allowed to a client of a node that is not restarting")
	rollNodes  = flag.Int("roll.nodes", 6, "the nodes of the cluster that is upgraded")
	rollArgs   = flag.String("roll.args", "", "more arguments for the nodes that are upgraded from the previous release")
	rollQueues = flag.Int("roll.queues", 10, "its queues")
	rollRate   = flag.Float64("roll.rate", 200, "its messages a second")
)

const (
	rollCommand   = "drover roll --restart 'ssh $HOST sudo systemctl restart drover'"
	commandFailed = "the command for n1 failed"
	// For this long, a consumer that has reconnected still counts as the restarted node's. It subscribes to its
	// queues one after another on one channel, and its acks wait behind that. This is the roll's pause, so it is over by the next step.
	resubscribing = 5 * time.Second
)

// machines stands in for ssh and systemd. Its ssh leaves a file for each request, and returns at once.
type machines struct {
	*scene
	dir string

	mu       sync.Mutex
	stopped  func(*cluster.Node) (start bool) // what befalls a node between its stop and its start
	restarts []restart
}

// restart lasts from the SIGTERM until the new process has started.
type restart struct {
	node     string
	from, to history.Time
}

func newMachines(s *scene) *machines {
	m := &machines{scene: s, dir: s.t.TempDir()}
	must(s.t, os.WriteFile(filepath.Join(m.dir, "ssh"), []byte("#!/bin/sh\ntest ! -e \"$0.broken\" && touch \"$0.$1\"\n"), 0o755))
	s.env = append(s.env, "PATH="+m.dir+":"+filepath.Dir(binary)+":"+os.Getenv("PATH"))
	var serving sync.WaitGroup
	s.t.Cleanup(serving.Wait)
	for _, n := range s.Nodes() {
		host, _, _ := net.SplitHostPort(n.PeerAddress())
		serving.Go(func() {
			for ; s.t.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
				if os.Remove(filepath.Join(m.dir, "ssh."+host)) == nil {
					m.restart(n)
				}
			}
		})
	}
	return m
}

func (m *machines) restart(n *cluster.Node) {
	from := m.Engine.Now()
	if !n.Terminate(patience) {
		m.t.Errorf("%s did not stop on SIGTERM", n.Name)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.stopped == nil || m.stopped(n) {
		if err := n.Start(); err != nil {
			m.t.Error(err)
		}
	}
	m.restarts = append(m.restarts, restart{n.Name, from, m.Engine.Now()})
}

func (m *machines) onStop(stopped func(*cluster.Node) (start bool)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.stopped = stopped
}

// install makes a binary the one that nodes start with from now on.
func (m *machines) install(path string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.Binary = path
}

func (m *machines) restarted() []restart {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.restarts)
}

// release builds this source under the name of a release.
func release(t *testing.T, version string) string {
	path := filepath.Join(t.TempDir(), "drover")
	stamp := "-X github.com/drover-mq/drover/internal/server/admin.version=" + version
	if out, err := exec.Command("go", "build", "-tags", "faults", "-ldflags", stamp, "-o", path, "../../cmd/drover").CombinedOutput(); err != nil {
		t.Fatalf("building %s: %v\n%s", version, err, out)
	}
	return path
}

// checkBystanders judges what the clients of nodes that were not restarting saw. It follows finish.
func (m *machines) checkBystanders() {
	restarts := m.restarted()
	wasRestarting := func(node string, from, to history.Time) bool {
		return slices.ContainsFunc(restarts, func(r restart) bool { return r.node == node && from <= r.to && r.from <= to })
	}
	var confirmWait, deliveryWait, resumeWait time.Duration
	for record := range m.Engine.Histories() {
		for i, p := range record.Publishes {
			switch node := record.Channels[p.Channel].Node; {
			case p.Sent < m.Start: // It is part of the backlog.
			case p.Outcome == history.Nacked:
				m.t.Errorf("%s nacked message %d of %s", node, i, record.Name)
			case p.Outcome == history.Unanswered && !wasRestarting(node, p.Sent-*rollStall, p.Sent+*rollStall):
				m.t.Errorf("%s never answered message %d of %s", node, i, record.Name)
			case p.Outcome == history.Confirmed && !wasRestarting(node, p.Sent, p.Answered):
				confirmWait = max(confirmWait, p.Answered-p.Sent)
			}
		}
		for _, d := range record.Deliveries {
			p, c := record.Publishes[d.Message], record.Consumers[d.Consumer]
			// A poller chooses how long it waits, and so does a consumer that requeues or is held back.
			isPrompt := !record.Backlogged && !d.Redelivered && c.Window > 1
			from := max(p.Sent, c.Started)
			switch {
			case !isPrompt || p.Sent < m.Start || wasRestarting(c.Node, from, d.At) || wasRestarting(record.Channels[p.Channel].Node, from, d.At):
			case c.Started > m.Start && p.Sent < c.Started+resubscribing:
				resumeWait = max(resumeWait, d.At-from)
			default:
				deliveryWait = max(deliveryWait, d.At-from)
			}
		}
	}
	m.t.Logf("over %d restarts, clients of other nodes waited at most %v for a confirm, and %v for a delivery; consumers that reconnected waited %v",
		len(restarts), confirmWait, deliveryWait, resumeWait)
	if max(confirmWait, deliveryWait) > *rollStall {
		m.t.Errorf("that is longer than %v", *rollStall)
	}
	for _, n := range m.Nodes() {
		for line := range strings.Lines(m.logOf(n)) {
			if strings.Contains(line, "stopping although") {
				m.t.Errorf("%s logs %s", n.Name, line)
			}
		}
	}
}

func (s *scene) expectVersions(version string, nodes int) {
	s.t.Helper()
	if out := s.run("drover status"); strings.Count(out, version) != nodes {
		s.t.Fatalf("not exactly %d nodes have %s", nodes, version)
	}
}

func TestUpgrade(t *testing.T) {
	p := open(t, "upgrade.md")
	older, newer := release(t, "OLD_VERSION"), release(t, "NEW_VERSION")

	t.Run("forward and back", func(t *testing.T) {
		s := stageWith(t, p, cluster.Config{Nodes: *rollNodes, Binary: older}, func(spec *load.Spec) {
			spec.Queues, spec.Rate, spec.Connections = *rollQueues, *rollRate, 2**rollNodes
			spec.ProbeEvery = max(time.Second, time.Duration(*rollQueues)*time.Millisecond)
		})
		s.begin()
		m := newMachines(s)
		s.expectVersions("OLD_VERSION", *rollNodes)
		m.install(newer)
		s.run("drover version")
		s.has(s.run(rollCommand+" --dry-run"), "Step 3 of 3: n3")
		s.has(s.run(rollCommand+" --to-version NEW_VERSION n1"), "Restarted 1 node")
		s.expectVersions("NEW_VERSION", 1)
		s.has(s.run(rollCommand+" --to-version NEW_VERSION"), "Leaving out n1")
		s.expectVersions("NEW_VERSION", *rollNodes)
		s.has(s.run(rollCommand+" --to-version NEW_VERSION"), "Restarted 0 nodes")

		// With no pause, a rack stops while the two others have only just come back.
		m.install(older)
		s.run(rollCommand+" --to-version OLD_VERSION", "--pause 0")
		s.expectVersions("OLD_VERSION", *rollNodes)
		s.has(s.run("drover upgrade finalize"), "No node can go back")
		if got := len(m.restarted()); got != 2**rollNodes {
			t.Errorf("two rolls of %d nodes took %d restarts", *rollNodes, got)
		}
		s.finish()
		m.checkBystanders()
	})

	t.Run("two racks", func(t *testing.T) {
		s := play(t, p, cluster.Config{Nodes: 4, Racks: 2, Binary: older})
		s.until("drover status", "shared_racks") // A warning from before the roll must not hold it up.
		m := newMachines(s)
		m.install(newer)
		s.has(s.run(rollCommand+" --to-version NEW_VERSION", "--pause 0"), "Step 4 of 4")
		s.finish()
		m.checkBystanders()
	})

	t.Run("two nodes", func(t *testing.T) {
		s := stage(t, p, cluster.Config{Nodes: 2, Binary: older})
		s.has(s.exits(refused, rollCommand+" --to-version NEW_VERSION"), p.quotes(t, "would have no majority"))
	})

	t.Run("trouble", func(t *testing.T) {
		s := play(t, p, cluster.Config{Nodes: 6, RepairAfter: time.Hour, Binary: older})
		s.env = append(s.env, "DROVER_URL="+s.node("n3").API().URL)
		m := newMachines(s)
		// Each roll begins with the rack of n1 and n4, and must go no further.
		version := "NEW_VERSION"
		stops := func(code int, words string, more ...string) {
			t.Helper()
			before := len(m.restarted())
			s.has(s.exits(code, rollCommand+" --to-version "+version, more...), p.quotes(t, words))
			if code == failed && words != commandFailed {
				s.eventually("both restarts have ended", func() bool { return len(m.restarted()) >= before+2 })
			}
			m.onStop(nil)
			for _, n := range s.Nodes() {
				must(t, n.Start())
			}
			s.awaitWhole(6)
		}

		s.node("n5").Kill()
		s.until("drover status", "DOWN")
		stops(refused, "is down. Start it or drain it first")

		broken := filepath.Join(m.dir, "ssh.broken")
		must(t, os.WriteFile(broken, nil, 0o600))
		stops(failed, commandFailed)
		must(t, os.Remove(broken))

		stops(failed, "came back with version")

		m.onStop(func(*cluster.Node) bool { return false })
		stops(failed, "has not come back", "--timeout 5s")

		m.onStop(func(*cluster.Node) bool {
			if !s.node("n1").Running() && !s.node("n4").Running() {
				s.node("n2").Kill()
				s.node("n5").Kill()
			}
			return false
		})
		stops(failed, "the metadata has had no leader")

		m.install(newer)
		m.onStop(func(*cluster.Node) bool {
			s.node("n5").Kill()
			return true
		})
		stops(failed, "went down")

		version = "OLD_VERSION"
		m.install(older)
		m.onStop(func(n *cluster.Node) bool { return n.Name != "n4" || n.Wipe() == nil })
		stops(failed, "came back with another disk")

		for _, r := range m.restarted() {
			if r.node != "n1" && r.node != "n4" {
				t.Errorf("a roll went on to %s", r.node)
			}
		}
		s.finish()
	})

	t.Run("by hand", func(t *testing.T) {
		s := play(t, p, cluster.Config{Nodes: 4, RepairAfter: 2 * time.Second})
		s.env = append(s.env, "DROVER_URL="+s.node("n2").API().URL)
		copies := s.status().node("n1").Copies
		s.run("drover maintenance on n1")
		s.until("drover safe-to-stop n1", "yes")
		s.node("n1").Terminate(patience)
		time.Sleep(2 * s.RepairAfter)
		s.serves()
		if got := s.status().node("n1").Copies; got < copies {
			t.Errorf("n1 has %d of its %d copies left", got, copies)
		}
		must(t, s.node("n1").Start())
		s.run("drover maintenance off n1")
		s.until("drover status", p.quotes(t, "Converged"), p.quotes(t, "Health: ok"))
		s.run("drover queues --troubled")
		s.finish()
	})
}
