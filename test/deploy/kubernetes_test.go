// Package deploy_test runs the layout of the Kubernetes example on real processes.
package deploy_test

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/drover-mq/drover/test/lab/cluster"
	"github.com/drover-mq/drover/test/lab/load"
	"github.com/drover-mq/drover/test/lab/rig"
	"github.com/drover-mq/drover/test/lab/timeline"
)

const (
	zones = 3
	// deadAlready is how long the dead node has been down when the first pod is replaced.
	// The guarantees ask for about 2 s.
	deadAlready = 5 * time.Second
	// stopPatience is how long a node may take to stop after SIGTERM.
	stopPatience = time.Minute
)

// statefulSet is the part of the example that decides what the cluster rides out.
type statefulSet struct {
	Kind string
	Spec struct {
		Replicas int
		Template struct {
			Spec struct {
				Containers []struct {
					Env       []struct{ Name, Value string }
					Lifecycle struct {
						PreStop struct{ Exec struct{ Command []string } } `yaml:"preStop"`
					}
				}
			}
		}
	}
}

// TestAPodIsReplacedBesideADeadNode kills one node, and then replaces every other pod in turn, under load.
// A new pod has the old one's volume, but not its emptyDir, and so no mark. Nobody runs a command.
func TestAPodIsReplacedBesideADeadNode(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a real cluster")
	}
	ctx, set := t.Context(), readExample(t)
	r := start(t, set)
	dead, others := r.Nodes()[0], r.Nodes()[1:]
	dead.Kill()
	must(t, rig.Sleep(ctx, deadAlready))

	for _, orderly := range []bool{true, false} {
		for _, pod := range others {
			if !orderly {
				pod.Kill()
			} else if !pod.Terminate(stopPatience) {
				t.Errorf("%s did not stop within %v", pod.Name, stopPatience)
			}
			must(t, errors.Join(pod.Reboot(), pod.Start()))
			started := time.Now()
			if silent := r.Engine.Probe(ctx, rig.Patience); len(silent) > 0 {
				t.Fatalf("after %s was replaced, %d queues do not serve, such as %v", pod.Name, len(silent), silent[0])
			}
			r.Logf("%s was replaced (orderly: %v), and every queue confirmed %v after its start", pod.Name, orderly, time.Since(started).Round(time.Millisecond))
			must(t, pod.AwaitListening(ctx)) // The probe does not wait for a pod in the dead node's zone, since the two share no queue.
			// The hook is left out, since it would wait for the dead node to be replaced. Two pods that are replaced together are two failures.
			must(t, rig.Sleep(ctx, time.Second))
			must(t, pod.API().Ready(ctx))
		}
	}
	judge(t, r)
}

// TestARollingUpdateWaitsUntilAPodCanBeSpared runs the example's preStop hook, and has no other pause between pods.
func TestARollingUpdateWaitsUntilAPodCanBeSpared(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a real cluster")
	}
	ctx, set := t.Context(), readExample(t)
	r := start(t, set)
	preStop := func(pod *cluster.Node) <-chan error { return runHook(ctx, r, set, pod) }
	pods := r.Nodes()
	must(t, <-preStop(pods[0]))
	for i, pod := range pods {
		if !pod.Terminate(stopPatience) {
			t.Errorf("%s did not stop within %v", pod.Name, stopPatience)
		}
		next := pods[(i+1)%len(pods)] // It is in another zone, so the two share queues.
		mayStop := preStop(next)
		select {
		case err := <-mayStop:
			t.Fatalf("the hook of %s ended while %s was away: %v", next.Name, pod.Name, err)
		case <-time.After(500 * time.Millisecond):
		}
		must(t, errors.Join(pod.Reboot(), pod.Start()))
		started := time.Now()
		must(t, <-mayStop)
		r.Logf("%s could stop %v after the start of %s", next.Name, time.Since(started).Round(time.Millisecond), pod.Name)
	}
	judge(t, r)
}

// TestPodsThatAreDeletedTogetherStopInTurn runs the hook of every pod at once. Each pod restarts when its hook ends.
func TestPodsThatAreDeletedTogetherStopInTurn(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a real cluster")
	}
	ctx, set := t.Context(), readExample(t)
	r := start(t, set)
	var (
		mu   sync.Mutex
		away = map[*cluster.Node]bool{}
		pods sync.WaitGroup
	)
	note := func(pod *cluster.Node, isAway bool) {
		mu.Lock()
		defer mu.Unlock()
		away[pod] = isAway
		for other, isToo := range away {
			if isAway && isToo && other.Rack != pod.Rack { // Any two zones share queues.
				t.Errorf("%s was let go while %s was away", pod.Name, other.Name)
			}
		}
	}
	for _, pod := range r.Nodes() {
		pods.Go(func() {
			if err := <-runHook(ctx, r, set, pod); err != nil {
				t.Error(err)
				return
			}
			note(pod, true)
			if !pod.Terminate(stopPatience) {
				t.Errorf("%s did not stop within %v", pod.Name, stopPatience)
			}
			note(pod, false)
			if err := errors.Join(pod.Reboot(), pod.Start()); err != nil {
				t.Error(err)
			}
		})
	}
	pods.Wait()
	judge(t, r)
}

// runHook starts the example's preStop hook for a pod.
func runHook(ctx context.Context, r *rig.Rig, set statefulSet, pod *cluster.Node) <-chan error {
	hook, ended := r.Command(ctx, pod, set.Spec.Template.Spec.Containers[0].Lifecycle.PreStop.Exec.Command[1:]...), make(chan error, 1)
	hook.Env = append(hook.Env, "DROVER_NAME="+pod.Name)
	go func() { _, err := cluster.Output(hook); ended <- err }()
	return ended
}

func judge(t *testing.T, r *rig.Rig) {
	r.StopLoad()
	_, silent := r.Engine.Finish(t.Context(), rig.Patience)
	r.Report.Violate(silent...)
	r.Report.Judge(r.Engine, timeline.NewBuilder(r.Start, r.Engine.Now(), timeline.Harm{}), nil)
	r.Logf("checked %d confirmed messages", r.Report.Totals.Confirmed)
}

func readExample(t *testing.T) (set statefulSet) {
	file, err := os.Open("../../deploy/kubernetes/drover.yaml")
	must(t, err)
	defer file.Close()
	for documents := yaml.NewDecoder(file); set.Kind != "StatefulSet"; {
		must(t, documents.Decode(&set))
	}
	return set
}

// start forms a cluster of the example's size and settings, and puts it under load.
func start(t *testing.T, set statefulSet) *rig.Rig {
	config := cluster.Config{Nodes: set.Spec.Replicas, Racks: zones, Procs: 2, Binary: filepath.Join(t.TempDir(), "drover")}
	for _, v := range set.Spec.Template.Spec.Containers[0].Env {
		// The lab gives each node its own name, rack, addresses, secret and directories.
		if v.Name == "DROVER_REPAIR_AFTER" {
			config.Env = append(config.Env, v.Name+"="+v.Value)
		}
	}
	if out, err := exec.Command("go", "build", "-o", config.Binary, "github.com/drover-mq/drover/cmd/drover").CombinedOutput(); err != nil {
		t.Fatalf("building the broker: %v\n%s", err, out)
	}
	r, err := rig.New("kubernetes", config, t.Output())
	must(t, err)
	t.Cleanup(func() {
		must(t, r.Close(false, t.Failed() || len(r.Report.Violations) > 0))
		for _, v := range r.Report.Violations {
			t.Error(v)
		}
	})
	spec := load.DefaultSpec()
	spec.Queues, spec.Rate = 60, 300
	must(t, r.Form(t.Context(), spec))
	must(t, r.Declare(t.Context()))
	must(t, r.Connect(t.Context()))
	r.StartLoad(t.Context())
	return r
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
