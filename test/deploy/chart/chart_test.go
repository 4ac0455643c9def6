//go:build interop && linux

// Package chart_test plays docs/runbooks/kubernetes.md with Helm, against Kubernetes' real servers. Only the kubelet is a stand-in.
package chart_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	amqp "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin"
	"github.com/drover-mq/drover/test/lab/load"
)

const (
	chart       = "../../../deploy"
	secretsPath = "/api/v1/namespaces/default/secrets"
)

// release is the chart, installed under the name drover.
type release struct {
	*kubernetes
	// stoppedMembers has the pods that got their SIGTERM while the cluster still counted on them.
	stoppedMembers sync.Map
}

func install(t *testing.T, flags ...string) *release {
	if _, err := os.Stat(programs); err != nil || os.Getuid() != 0 {
		t.Skip("this takes root, and what install.sh fetches")
	}
	r := &release{kubernetes: startKubernetes(t)}
	build := exec.Command("go", "build", "-o", r.dir+"/drover", "github.com/drover-mq/drover/cmd/drover")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("building the broker: %v\n%s", err, out)
	}
	r.runKubelet(r.dir+"/drover", func(name string) {
		if status, err := r.status(); err != nil || slices.ContainsFunc(status.Nodes, func(n meta.NodeStatus) bool { return n.Name == name && n.Copies > 0 }) {
			r.stoppedMembers.Store(name, true)
		}
	})
	_, err := r.helm(append([]string{"install", "drover", chart, "--set", "image=drover,podsHaveZoneLabel=true"}, flags...)...)
	r.must(err)
	return r
}

func (r *release) login() string {
	var secret struct{ Data map[string][]byte }
	_ = r.call("GET", secretsPath+"/drover", nil, &secret) // The login then fails.
	return "admin:" + string(secret.Data["password"]) + "@"
}

func (r *release) status() (status admin.Status, err error) {
	at := "://" + r.login() + podIP(0) + ":15672/v1/status"
	if err = r.get("https"+at, &status); err != nil {
		err = r.get("http"+at, &status)
	}
	return status, err
}

func (r *release) upgrade(values string) {
	r.Helper()
	_, err := r.helm("upgrade", "drover", chart, "--reuse-values", "--wait", "--set", values)
	r.must(err)
}

// awaitHealth waits until so many nodes share the copies, over three zones, with no other node and no warning.
func (r *release) awaitHealth(nodes int) {
	r.Helper()
	r.await(fmt.Sprint(nodes, " nodes are well"), func() error {
		status, err := r.status()
		zones := map[string]bool{}
		isAmiss := slices.ContainsFunc(status.Nodes, func(n meta.NodeStatus) bool { zones[n.Zone] = true; return !n.Live || n.Copies == 0 })
		if err == nil && (isAmiss || len(status.Nodes) != nodes || len(zones) != 3 || !status.Converged || len(status.Warnings) > 0) {
			return fmt.Errorf("%+v", status)
		}
		return err
	})
}

// underLoad has clients of every pod publish and consume during steps, and then checks every message.
func (r *release) underLoad(steps func()) {
	var pods []*load.Endpoint
	for i := range machines {
		pods = append(pods, &load.Endpoint{Name: fmt.Sprint("drover-", i), URL: "amqp://" + r.login() + podIP(i) + ":5672/"})
	}
	spec := load.DefaultSpec()
	spec.Queues, spec.Rate = 60, 300
	engine := load.New(spec, pods)
	defer engine.Close()
	r.must(engine.Declare(r.Context()))
	r.must(engine.Connect(r.Context()))
	r.must(engine.WarmUp(r.Context(), patience))
	ctx, stop := context.WithCancel(r.Context())
	defer stop()
	var running sync.WaitGroup
	running.Go(func() { engine.Run(ctx, engine.Now()) })
	r.awaitHealth(machines)
	steps()
	stop()
	running.Wait()
	_, violations := engine.Finish(r.Context(), patience)
	for record := range engine.Histories() {
		violations = append(violations, record.Check()...)
	}
	if counts := engine.Counts(); len(violations) > 0 || counts.Nacked > 0 || counts.Confirmed <= int64(spec.Queues) {
		r.Errorf("%+v, with the violations %v", counts, violations)
	}
}

func TestScalingDownDrainsFirstAndTheVolumesComeBack(t *testing.T) {
	r := install(t, "--wait", "--set", "monitoring.enabled=true")
	r.underLoad(func() {
		r.upgrade("replicas=5")
		r.await("the pod has gone", func() error { return r.expectPods(5) })
		if _, wasMember := r.stoppedMembers.Load("drover-5"); wasMember {
			t.Error("drover-5 was stopped before it was drained")
		}
		r.awaitHealth(5)
		r.upgrade("replicas=6")
		r.awaitHealth(6)
	})
	var installed json.RawMessage
	r.must(r.call("GET", "/apis/monitoring.coreos.com/v1/namespaces/default/prometheusrules/drover", nil, &installed))
	shipped, err := os.ReadFile(chart + "/prometheus/alerts.yaml")
	if got, want := bytes.Count(installed, []byte(`"alert":`)), bytes.Count(shipped, []byte("- alert:")); err != nil || got != want {
		t.Errorf("%d of %d alert rules are installed: %v", got, want, err)
	}
}

func TestTLSIsTurnedOnUnderLoad(t *testing.T) {
	r := install(t, "--wait")
	r.must(r.call("POST", secretsPath, object{"metadata": object{"name": "tls"}, "type": "kubernetes.io/tls", "data": object{"tls.crt": r.certificate, "tls.key": r.certificate}}, nil))
	r.underLoad(func() {
		r.upgrade("tls.secretName=tls,tls.keepPlainAMQP=true")
		r.awaitHealth(machines)
	})
	conn, err := amqp.DialTLS("amqps://"+r.login()+podIP(0), trusting(r.certificate))
	r.must(err)
	r.must(conn.Close())
}

func TestPodsThatNeverJoinedAClusterAreUninstalledUnaided(t *testing.T) {
	r := install(t, "--set", "init.enabled=false,spreadOver=machine")
	for i := range machines {
		r.await("a pod runs", func() error { return r.get("http://"+podIP(i)+":15672/healthz", nil) })
	}
	_, err := r.helm("uninstall", "drover")
	r.must(err)
	r.await("the pods have gone", func() error { return r.expectPods(0) })
}

func (r *release) expectPods(count int) error {
	var list struct{ Items []pod }
	if err := r.call("GET", podsPath+"?labelSelector=app=drover", nil, &list); err != nil || len(list.Items) != count {
		return errors.Join(err, fmt.Errorf("there are %d", len(list.Items)))
	}
	return nil
}

func TestThePlainManifestIsMadeFromTheChart(t *testing.T) {
	if _, err := os.Stat(programs); err != nil {
		t.Skip("this takes what install.sh fetches")
	}
	cmd := exec.Command("sh", "-c", `PATH="$PWD/out/kubernetes/bin:$PATH" deploy/kubernetes/render.sh | diff deploy/kubernetes/drover.yaml -`)
	cmd.Dir = "../../.."
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("run deploy/kubernetes/render.sh again:\n%s", out)
	}
}

func TestWrongValuesAreRefusedWithAReason(t *testing.T) {
	if _, err := os.Stat(programs); err != nil {
		t.Skip("this takes what install.sh fetches")
	}
	for flags, reason := range map[string]string{
		"--set image=": "set image", "--set replicas=1": "replicas", "--set tls.secret=x": "secret", "--set memory=4GB": "memory", "--kube-version 1.34.0": "spreadOver=machine",
	} {
		args := append([]string{"template", chart, "--set", "image=drover", "--kube-version", "1.35.0"}, strings.Fields(flags)...)
		if out, err := exec.Command(programs+"helm", args...).CombinedOutput(); err == nil || !strings.Contains(string(out), reason) {
			t.Errorf("%s gave %v: %.300s", flags, err, out)
		}
	}
}

func TestMQTTHasOnlyThePortsThatAreAskedFor(t *testing.T) {
	if _, err := os.Stat(programs); err != nil {
		t.Skip("this takes what install.sh fetches")
	}
	for values, want := range map[string]string{
		"mqtt=null":                            "",
		"mqtt.enabled=true":                    `mqtt, port: 1883; DROVER_MQTT, value: ":1883"; mqtt, containerPort: 1883`,
		"mqtt.webSocket=true,tls.secretName=s": `mqtt-wss, port: 15676; DROVER_MQTT_WSS, value: ":15676"; mqtt-wss, containerPort: 15676`,
	} {
		out, err := exec.Command(programs+"helm", "template", chart, "--set", "image=drover,"+values, "--kube-version", "1.35.0").CombinedOutput()
		if got := strings.Join(regexp.MustCompile(`(?i)(DROVER_)?mqtt[-\w]*, \w+: [^,}]+`).FindAllString(string(out), -1), "; "); err != nil || got != want {
			t.Errorf("%s gave %v, and %q", values, err, got)
		}
	}
}

func TestEachReleaseHasAJobOfItsOwn(t *testing.T) {
	if _, err := os.Stat(programs); err != nil {
		t.Skip("this takes what install.sh fetches")
	}
	out, err := exec.Command(programs+"helm", "template", "mq", chart, "--namespace", "prod", "--kube-version", "1.35.0",
		"--set", "image=drover,monitoring.enabled=true", "--show-only", "templates/monitoring.yaml").CombinedOutput()
	for _, want := range []string{`targetLabel: job, replacement: "drover/prod/mq"`, `absent(up{job="drover/prod/mq"})`} {
		if !bytes.Contains(out, []byte(want)) {
			t.Errorf("%s is missing from %.500s: %v", want, out, err)
		}
	}
}
