package runbooks

import (
	"cmp"
	"encoding/json"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/test/lab/cluster"
	"github.com/drover-mq/drover/test/lab/history"
	"github.com/drover-mq/drover/test/lab/load"
	"github.com/drover-mq/drover/test/lab/rig"
)

// patience bounds every wait. It is no speed target: a test that passes never uses it up.
const patience = 90 * time.Second

// The exit codes of drover.
const (
	failed   = 1
	refused  = 3
	timedOut = 4
)

// scene is a cluster under load, and an operator who follows a page.
type scene struct {
	*rig.Rig
	t    *testing.T
	page *page
	// fill says what each of the page's placeholders stands for, and env is added to the operator's.
	fill map[string]string
	env  []string
	// mayExit names the nodes that the scene starts wrongly, on purpose.
	mayExit []string
	// mayLose says which confirmed messages the operator has agreed to lose.
	mayLose func(queue string, m history.Publish) bool
}

// play starts a cluster of three racks, and the traffic. One queue has a backlog, which is consumed only at the end.
func play(t *testing.T, p *page, config cluster.Config) *scene {
	s := stage(t, p, config)
	s.begin()
	return s
}

// stage is the part of play that has no clients yet.
func stage(t *testing.T, p *page, config cluster.Config) *scene {
	return stageWith(t, p, config, func(*load.Spec) {})
}

func stageWith(t *testing.T, p *page, config cluster.Config, amend func(*load.Spec)) *scene {
	config.Racks, config.Procs, config.Binary = cmp.Or(config.Racks, 3), 2, cmp.Or(config.Binary, binary)
	r, err := rig.New(t.Name(), config, io.Discard)
	must(t, err)
	s := &scene{Rig: r, t: t, page: p}
	t.Cleanup(s.close)
	spec := load.DefaultSpec()
	spec.Queues, spec.Fanouts, spec.Varied, spec.Rate, spec.Connections, spec.ProbeEvery = 10, 1, true, 200, 6, time.Second
	spec.Backlog = load.Backlog{Bytes: 1 << 20, Queues: 1}
	amend(&spec)
	must(t, r.Form(t.Context(), spec))
	first := r.Nodes()[0]
	s.fill = map[string]string{"n1.example.net:7672": first.PeerAddress()}
	s.env = []string{"DROVER_URL=" + first.API().URL}
	return s
}

func (s *scene) begin() {
	ctx := s.t.Context()
	must(s.t, s.Declare(ctx))
	must(s.t, s.Connect(ctx))
	_, err := s.Engine.Fill(ctx, patience)
	must(s.t, err)
	s.StartLoad(ctx)
	s.serves()
}

// serves waits until every queue has confirmed one more message.
func (s *scene) serves() {
	s.t.Helper()
	if silent := s.Engine.Probe(s.t.Context(), patience); len(silent) > 0 {
		s.t.Fatal(silent)
	}
}

// finish consumes all that is left, and checks every message.
func (s *scene) finish() {
	s.t.Helper()
	s.serves()
	s.StopLoad()
	wait := patience
	if s.mayLose != nil {
		wait = 5 * time.Second // It would wait all of that for a lost message. Giving up early can only fail the test.
	}
	_, found := s.Engine.Finish(s.t.Context(), wait)
	for record := range s.Engine.Histories() {
		for i, p := range record.Publishes {
			if s.mayLose != nil && p.Outcome == history.Confirmed && s.mayLose(record.Name, p) {
				record.Publishes[i].Outcome = history.Unanswered
			}
		}
		found = append(found, record.Check()...)
	}
	for _, v := range found {
		s.t.Error(v)
	}
	s.t.Logf("checked every message: %+v", s.Engine.Counts())
}

func (s *scene) close() {
	for _, crash := range s.Crashes() {
		if !slices.Contains(s.mayExit, crash.Subject) {
			s.t.Error(crash)
		}
	}
	for _, n := range s.Nodes() {
		if log := s.logOf(n); s.t.Failed() {
			s.t.Logf("the log of %s ends:\n%s", n.Name, log[max(0, len(log)-1500):])
		}
	}
	must(s.t, s.Close(false, false))
}

// node returns the latest machine that has a name.
func (s *scene) node(name string) *cluster.Node {
	named := s.Where(func(n *cluster.Node) bool { return n.Name == name })
	return named[len(named)-1]
}

func (s *scene) logOf(n *cluster.Node) string {
	log, _ := os.ReadFile(n.LogPath()) // It has none before its first start.
	return string(log)
}

func (s *scene) filled(line string) string {
	var pairs []string
	for _, placeholder := range slices.Backward(slices.Sorted(maps.Keys(s.fill))) { // The longer of two that start alike comes first.
		pairs = append(pairs, placeholder, s.fill[placeholder])
	}
	return strings.NewReplacer(pairs...).Replace(line)
}

// shell prepares a line for an operator's shell, in the directory that has the cluster's secret.
func (s *scene) shell(line string) *exec.Cmd {
	cmd := exec.CommandContext(s.t.Context(), "sh", "-c", line)
	cmd.Dir, cmd.Env = s.Dir, append([]string{"PATH=" + filepath.Dir(binary) + ":" + os.Getenv("PATH")}, s.env...)
	cmd.WaitDelay = time.Second
	return cmd
}

// try runs one of the page's commands, and returns all that it printed, and its exit code.
func (s *scene) try(command string, more ...string) (string, int) {
	s.t.Helper()
	cmd := s.shell(s.filled(s.page.take(s.t, command, more)))
	out, _ := cmd.CombinedOutput()
	return string(out), cmd.ProcessState.ExitCode()
}

// run is try for a command that must succeed.
func (s *scene) run(command string, more ...string) string {
	s.t.Helper()
	return s.exits(0, command, more...)
}

func (s *scene) exits(want int, command string, more ...string) string {
	s.t.Helper()
	out, code := s.try(command, more...)
	if s.t.Logf("$ %s %s\n%s", command, strings.Join(more, " "), out); code != want {
		s.t.Fatalf("it exited with %d, not %d", code, want)
	}
	return out
}

// until repeats one of the page's commands until it prints all of some words.
func (s *scene) until(command string, words ...string) (out string) {
	s.t.Helper()
	defer func() { s.t.Logf("$ %s\n%s", command, out) }()
	s.eventually("`"+command+"` says "+strings.Join(words, ", and "), func() bool {
		out, _ = s.try(command)
		return !slices.ContainsFunc(words, func(w string) bool { return !strings.Contains(out, w) })
	})
	return out
}

func (s *scene) has(out string, words ...string) {
	s.t.Helper()
	for _, w := range words {
		if !strings.Contains(out, w) {
			s.t.Fatalf("%q is not in:\n%s", w, out)
		}
	}
}

// setUp runs a line that is not the page's, to set the scene or to look behind it.
func (s *scene) setUp(line string) []byte {
	s.t.Helper()
	out, err := cluster.Output(s.shell(line))
	must(s.t, err)
	return out
}

// serve starts a node by one of the page's commands. Only its ports are the lab's.
func (s *scene) serve(n *cluster.Node, command string) {
	s.t.Helper()
	s.fill["/var/lib/drover"], s.fill["--secret-file secret"] = n.DataDir(), "--secret-file "+filepath.Join(s.Dir, "secret")
	words := strings.Fields(s.filled(s.page.take(s.t, command, nil)))
	delete(s.fill, "/var/lib/drover")
	if n.Flags == nil {
		n.Flags = map[string]string{}
	}
	for pair := range slices.Chunk(words[2:], 2) {
		if _, isMistyped := n.Flags[pair[0]]; !isMistyped {
			n.Flags[pair[0]] = pair[1]
		}
	}
	must(s.t, n.Start())
}

func (s *scene) machine(name, rack string) *cluster.Node {
	n, err := s.Prepare(name, rack)
	must(s.t, err)
	return n
}

// add starts a node, and waits until it has joined.
func (s *scene) add(rack string) *cluster.Node {
	n, err := s.Add(rack)
	must(s.t, err)
	s.eventually(n.Name+" is ready", func() bool { return n.API().Ready(s.t.Context()) == nil })
	return n
}

// restart stops a node in the orderly way, and starts it with other flags.
func (s *scene) restart(n *cluster.Node, flags map[string]string) {
	n.Terminate(patience)
	n.Flags = flags
	must(s.t, n.Start())
	must(s.t, n.AwaitListening(s.t.Context())) // The status may not have noticed the stop yet.
}

type status struct {
	Converged bool
	Health    string
	Warnings  []struct{ Code string }
	Nodes     []nodeStatus
}

type nodeStatus struct {
	Name, Rack, State, Version string
	Live                       bool
	Copies, Leaders, Clients   int
	Voter                      bool `json:"metadata_voter"`
}

// status is empty if the cluster does not answer.
func (s *scene) status() (doc status) {
	if out, err := s.shell("drover status --json").Output(); err == nil {
		must(s.t, json.Unmarshal(out, &doc))
	}
	return doc
}

func (doc status) node(name string) nodeStatus {
	if i := slices.IndexFunc(doc.Nodes, func(n nodeStatus) bool { return n.Name == name }); i >= 0 {
		return doc.Nodes[i]
	}
	return nodeStatus{}
}

func (doc status) warns(code string) bool {
	return slices.ContainsFunc(doc.Warnings, func(w struct{ Code string }) bool { return w.Code == code })
}

func (s *scene) awaitNoWarning(code string) {
	s.t.Helper()
	s.eventually("status no longer warns of "+code, func() bool {
		doc := s.status()
		return doc.Health != "" && !doc.warns(code)
	})
}

// awaitWhole waits until the cluster has converged on so many live nodes, and no others.
func (s *scene) awaitWhole(nodes int) {
	s.t.Helper()
	s.eventually("the cluster is whole", func() bool {
		doc := s.status()
		return doc.Converged && len(doc.Nodes) == nodes && !slices.ContainsFunc(doc.Nodes, func(n nodeStatus) bool { return !n.Live })
	})
}

func (s *scene) awaitLog(n *cluster.Node, words string, times int) {
	s.t.Helper()
	s.eventually(n.Name+" logs "+words, func() bool { return strings.Count(s.logOf(n), words) >= times })
}

func (s *scene) eventually(what string, holds func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(200 * time.Millisecond) {
		if time.Now().After(deadline) {
			out, _ := s.shell("drover status").CombinedOutput()
			s.t.Fatalf("gave up waiting until %s. The status is:\n%s", what, out)
		}
	}
}
