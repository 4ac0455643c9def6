package release_test

import (
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/test/lab/cluster"
)

// Each release leaves the data directory of a cluster of one in testdata. Every later build must serve it.
var fixtureOf = flag.String("fixture.of", "", "write testdata/VERSION.tar.gz with the binary of a release")

const (
	fixtureUser = "fixture"
	// The first queue is deep enough to have been spilled to cold files.
	deepMessages, shallowMessages = 3000, 20
	// The first few of each were acknowledged, and as many more were given back.
	taken = 5
)

var fixtureQueues = map[string]int{"deep": deepMessages, "shallow": shallowMessages}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func command(t *testing.T, name string, args ...string) string {
	t.Helper()
	out, err := exec.Command(name, args...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s %v: %v\n%s", name, args, err, out)
	}
	return string(out)
}

func clusterOfOne(t *testing.T, binary string) *cluster.Cluster {
	c, err := cluster.New(cluster.Config{Nodes: 1, Racks: 1, Binary: binary})
	check(t, err)
	t.Cleanup(func() { check(t, c.Close()) })
	return c
}

func openChannel(t *testing.T, n *cluster.Node) *amqp.Channel {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		conn, err := amqp.Dial("amqp://" + fixtureUser + ":" + fixtureUser + "@" + n.AMQPAddress())
		if err == nil {
			t.Cleanup(func() { conn.Close() })
			ch, err := conn.Channel()
			check(t, err)
			check(t, ch.Confirm(false))
			return ch
		}
		if time.Now().After(deadline) {
			log, _ := os.ReadFile(n.LogPath())
			t.Fatalf("%v\n%s", err, log)
		}
	}
}

func body(queue string, i int) string { return fmt.Sprint(queue, " ", i, strings.Repeat(".", 200)) }

func publish(t *testing.T, ch *amqp.Channel, queue string, i int) {
	publishAs(t, ch, "amq.direct", queue, i, amqp.Publishing{})
}

func publishAs(t *testing.T, ch *amqp.Channel, exchange, queue string, i int, m amqp.Publishing) {
	m.Body = []byte(body(queue, i))
	confirm, err := ch.PublishWithDeferredConfirm(exchange, queue, true, false, m)
	if check(t, err); !confirm.Wait() {
		t.Fatalf("message %d for %s was nacked", i, queue)
	}
}

func put(t *testing.T, n *cluster.Node, path, doc string) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, n.API().URL+path, strings.NewReader(doc))
	check(t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	check(t, err)
	if response.Body.Close(); response.StatusCode >= 300 {
		t.Fatalf("PUT %s: %s", path, response.Status)
	}
}

func TestWriteFixture(t *testing.T) {
	if *fixtureOf == "" {
		t.Skip("CONTRIBUTING.md says when to run this")
	}
	c := clusterOfOne(t, *fixtureOf)
	check(t, c.Form(t.Context()))
	n := c.Nodes()[0]
	put(t, n, "/api/users/"+fixtureUser, `{"password": "`+fixtureUser+`", "tags": "monitoring"}`)
	put(t, n, "/api/permissions/%2F/"+fixtureUser, `{"configure": ".*", "write": ".*", "read": ".*"}`)
	ch := openChannel(t, n)
	for queue, messages := range fixtureQueues {
		_, err := ch.QueueDeclare(queue, true, false, false, false, amqp.Table{"x-queue-type": "quorum"})
		check(t, err)
		check(t, ch.QueueBind(queue, queue, "amq.direct", false, nil))
		for i := range messages {
			publish(t, ch, queue, i)
		}
		for i := range 2 * taken {
			_, _, err := ch.Get(queue, i < taken)
			check(t, err)
		}
	}
	writeOrdered(t, ch)
	check(t, ch.Close())
	time.Sleep(15 * time.Second) // for the spill
	n.Terminate(time.Minute)
	version := strings.Fields(command(t, *fixtureOf, "version"))[1]
	command(t, "tar", "--sparse", "--owner=0", "--group=0", "-czf", filepath.Join("testdata", version+".tar.gz"), "-C", n.DataDir(), ".")
}

func TestEveryReleasesDataDirectoryStillServes(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts real nodes")
	}
	binary := filepath.Join(t.TempDir(), "drover")
	command(t, "go", "build", "-o", binary, "../../cmd/drover")
	fixtures, _ := filepath.Glob("testdata/*.tar.gz")
	for _, fixture := range fixtures {
		t.Run(filepath.Base(fixture), func(t *testing.T) {
			n, err := clusterOfOne(t, binary).Prepare("n1", "r1")
			check(t, err)
			check(t, os.MkdirAll(n.DataDir(), 0o700))
			command(t, "tar", "-xzf", fixture, "-C", n.DataDir())
			check(t, n.Start())
			ch := openChannel(t, n)
			for queue, messages := range fixtureQueues {
				publish(t, ch, queue, messages)
				for i := taken; i <= messages; i++ {
					d, _, err := ch.Get(queue, true)
					if check(t, err); string(d.Body) != body(queue, i) || d.Redelivered != (i < 2*taken) {
						t.Fatalf("in place of message %d of %s came %.20q, redelivered: %v", i, queue, d.Body, d.Redelivered)
					}
				}
			}
			if filepath.Base(fixture) != "v0.1.0.tar.gz" { // That release had neither priorities nor delays.
				readOrdered(t, n, ch)
			}
		})
	}
}
