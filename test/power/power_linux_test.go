package power

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/test/lab/cluster"
)

// patience bounds every wait. It is no speed target: a test that passes never uses it up.
const patience = 2 * time.Minute

// ownMounts is set in the process that has a mount namespace of its own.
const ownMounts = "POWER_TEST_HAS_OWN_MOUNTS"

// TestMain runs the tests in a process whose mounts end with it, however it ends.
func TestMain(m *testing.M) {
	if flag.Parse(); os.Getenv(ownMounts) == "" && !testing.Short() {
		runtime.LockOSThread() // The child dies with the thread that starts it.
		cmd := exec.Command(os.Args[0], os.Args[1:]...)
		cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), ownMounts+"=1"), os.Stdout, os.Stderr
		cmd.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
		if cmd.Start() == nil {
			if cmd.Wait() != nil {
				os.Exit(1)
			}
			return
		}
	}
	m.Run()
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// scene is a cluster whose nodes can lose power, and its clients.
type scene struct {
	*cluster.Cluster
	t       *testing.T
	volumes map[*cluster.Node]*volume
	streams []*stream

	clients     sync.WaitGroup
	ctx         context.Context
	stopClients context.CancelFunc
	// lossyCuts counts the cuts that were seen to lose a write.
	lossyCuts int
}

// newScene forms a cluster of three nodes.
func newScene(t *testing.T) *scene {
	if os.Getenv(ownMounts) == "" {
		t.Skip("this needs root, and is not short")
	}
	binary := filepath.Join(t.TempDir(), "drover")
	if out, err := exec.Command("go", "build", "-o", binary, "../../cmd/drover").CombinedOutput(); err != nil {
		t.Fatalf("building the broker: %v\n%s", err, out)
	}
	c, err := cluster.New(cluster.Config{Nodes: 3, Racks: 3, Procs: 2, Binary: binary})
	must(t, err)
	t.Cleanup(func() { must(t, c.Close()) })
	s := &scene{Cluster: c, t: t, volumes: map[*cluster.Node]*volume{}}
	var volumes []*volume
	for i := range c.Config.Nodes {
		v := newVolume(t, filepath.Join(c.Dir, fmt.Sprint("n", i+1)))
		t.Cleanup(v.close)
		volumes = append(volumes, v)
	}
	s.ctx, s.stopClients = context.WithCancel(t.Context())
	t.Cleanup(s.close)
	must(t, c.Form(t.Context()))
	for i, n := range c.Nodes() {
		s.volumes[n] = volumes[i]
	}
	return s
}

func (s *scene) close() {
	s.Stop()
	s.stopClients()
	s.clients.Wait()
	for _, crash := range s.Crashes() {
		s.t.Error(crash)
	}
	for _, n := range s.Nodes() {
		if log, _ := os.ReadFile(n.LogPath()); s.t.Failed() {
			s.t.Logf("the log of %s ends:\n%s", n.Name, log[max(0, len(log)-2500):])
		}
	}
}

func (s *scene) add(name, rack string) *cluster.Node {
	n, err := s.Prepare(name, rack)
	must(s.t, err)
	s.volumes[n] = newVolume(s.t, n.DataDir())
	s.t.Cleanup(s.volumes[n].close)
	must(s.t, n.Start())
	s.eventually(name+" is ready", func() bool { return n.API().Ready(s.ctx) == nil })
	return n
}

func (s *scene) eventually(what string, holds func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			status, _ := s.Command(s.ctx, s.Nodes()[0], "status").CombinedOutput()
			s.t.Fatalf("gave up waiting until %s. The status is:\n%s", what, status)
		}
	}
}

// operate repeats a command until it succeeds.
func (s *scene) operate(args ...string) {
	s.t.Helper()
	s.eventually(fmt.Sprint(args, " succeeds"), func() bool { return s.Command(s.ctx, s.Nodes()[0], args...).Run() == nil })
}

// connect runs a client on the first two nodes, which are never drained.
func (s *scene) connect(client func(*amqp.Channel)) {
	urls := []string{s.Nodes()[0].AMQPURL(), s.Nodes()[1].AMQPURL()}
	s.clients.Go(func() { stayConnected(s.ctx, urls, client) })
}

func (s *scene) publish(streams ...*stream) {
	conn, err := amqp.Dial(s.Nodes()[0].AMQPURL())
	must(s.t, err)
	defer conn.Close()
	ch, err := conn.Channel()
	must(s.t, err)
	for _, stream := range streams {
		stream.declare(s.t, ch)
		s.connect(stream.publish)
	}
	s.streams = streams
}

// flow waits until every stream has had more messages confirmed. They go on after it returns.
func (s *scene) flow() {
	s.t.Helper()
	const more = 200
	want := map[*stream]int{}
	for _, stream := range s.streams {
		stream.locked(func() { want[stream] = len(stream.confirmed) + more })
	}
	s.eventually("every queue confirms", func() bool {
		return !slices.ContainsFunc(s.streams, func(stream *stream) (isShort bool) {
			stream.locked(func() {
				// What is nacked while the cluster recovers must not use up the round.
				stream.sendBelow = len(stream.sentAt) + want[stream] + roundMax - len(stream.confirmed)
				isShort = len(stream.confirmed) < want[stream]
			})
			return isShort
		})
	})
}

// cutPower cuts that of some nodes at once, and then boots them.
func (s *scene) cutPower(nodes ...*cluster.Node) {
	var seals, stops []func()
	for _, n := range nodes {
		seal, stop := s.volumes[n].prepareCut()
		seals, stops = append(seals, seal), append(stops, stop)
	}
	for _, seal := range seals {
		seal()
	}
	for _, n := range nodes {
		n.StartKill()
	}
	for i, n := range nodes {
		stops[i]()
		n.Kill()
		if s.volumes[n].boot() {
			s.lossyCuts++
		}
	}
	for _, n := range nodes {
		must(s.t, errors.Join(n.Reboot(), n.Start()))
	}
}

func (s *scene) hasColdFiles(n *cluster.Node) bool {
	files, _ := os.ReadDir(filepath.Join(n.DataDir(), "wal", "cold"))
	further, _ := filepath.Glob(filepath.Join(n.DataDir(), "cell-*", "wal", "cold", "*"))
	return len(files)+len(further) > 0
}

// finish stops publishing, starts the consumers of the backlogs, and judges every stream.
func (s *scene) finish(backlogs ...*stream) {
	for _, stream := range s.streams {
		stream.locked(func() { stream.sendBelow = 0 })
	}
	s.cutPower(s.Nodes()...) // It leaves no publish on its way, to be confirmed after a consumer has begun.
	for _, stream := range backlogs {
		s.connect(stream.consume)
	}
	for _, stream := range s.streams {
		s.eventually("all that "+stream.queue+" confirmed is delivered", func() bool { return len(stream.missing()) == 0 })
	}
	s.stopClients()
	s.clients.Wait()
	for _, stream := range s.streams {
		s.t.Logf("%s confirmed %d messages", stream.queue, len(stream.confirmed))
		if err := stream.check(); err != nil {
			s.t.Errorf("%s: %v", stream.queue, err)
		}
	}
	if s.lossyCuts == 0 {
		s.t.Error("no cut lost a write that was never synced, so they prove nothing")
	}
}

// Every disk returns after each cut, so no message may be lost, and no operator be needed.
func TestPowerCutsLoseNoConfirmedMessage(t *testing.T) {
	t.Parallel()
	s := newScene(t)
	flowing, delayed := &stream{queue: "flowing"}, &stream{queue: "delayed", delayed: true}
	backlog, ranked := &stream{queue: "backlog"}, &stream{queue: "ranked", priorities: 3}
	s.publish(flowing, delayed, backlog, ranked)
	s.connect(flowing.consume)
	s.connect(delayed.consume)
	nodes := s.Nodes()

	s.flow()
	s.cutPower(nodes...)
	s.flow()
	s.eventually("the backlogs leave the log", func() bool { return s.hasColdFiles(nodes[0]) })
	s.flow()
	s.cutPower(nodes[:2]...)
	s.flow()
	nodes[0].Kill()
	s.flow()
	must(t, nodes[0].Start())
	s.cutPower(nodes...) // The first is still recovering.
	s.flow()

	successor := s.add("n4", nodes[2].Rack)
	s.operate("drain", nodes[2].Name, "--detach")
	s.eventually("backlogs reach the new node", func() bool { return s.hasColdFiles(successor) })
	s.cutPower(s.Nodes()...)
	s.flow()
	s.operate("drain", nodes[2].Name, "--timeout", "10s")
	s.flow()
	s.finish(backlog, ranked)
}

func TestAPowerCutJustAfterARestoreLosesNothing(t *testing.T) {
	t.Parallel()
	s := newScene(t)
	backlog := &stream{queue: "backlog"}
	s.publish(backlog)
	s.flow()
	s.eventually("the backlog leaves the log", func() bool {
		return !slices.ContainsFunc(s.Nodes(), func(n *cluster.Node) bool { return !s.hasColdFiles(n) })
	})
	for _, n := range s.Nodes() {
		n.Terminate(patience)
	}
	for _, n := range s.Nodes() {
		files, backup := filepath.Join(n.DataDir(), "wal"), t.TempDir()
		must(t, errors.Join(os.CopyFS(backup, os.DirFS(files)), os.RemoveAll(files), os.CopyFS(files, os.DirFS(backup))))
	}
	for _, n := range s.Nodes() {
		must(t, n.Start())
	}
	s.flow()
	s.finish(backlog)
}

// The full target's cursor stays at the start of the line, and the other's goes on through pages that it must find again after each fault.
func TestLettersPassAFullTargetThroughAKillADrainAndPowerCuts(t *testing.T) {
	t.Parallel()
	s := newScene(t)
	sound, full := &stream{queue: "sound", diesIn: "source"}, &stream{queue: "full", diesIn: "source", lengthMax: 100}
	s.publish(sound, full)
	s.connect(sound.consume)
	nodes := s.Nodes()
	pass := func() {
		s.flow()
		s.eventually("the sound target has its letters", func() bool { return len(sound.missing()) == 0 })
	}
	pass()
	pass()
	nodes[0].Kill()
	pass()
	must(t, nodes[0].Start())
	s.cutPower(nodes...)
	pass()
	s.add("n4", nodes[2].Rack)
	s.operate("drain", nodes[2].Name, "--timeout", "10s")
	pass()
	s.finish(full)
}
