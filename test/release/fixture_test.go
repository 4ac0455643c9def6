package release_test

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"io/fs"
	"maps"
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
	version := strings.Fields(command(t, *fixtureOf, "version"))[1]
	writeFixture(t, *fixtureOf, filepath.Join("testdata", version+".tar.gz"))
}

func writeFixture(t *testing.T, binary, path string) {
	c := clusterOfOne(t, binary)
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
	command(t, "tar", "--sparse", "--owner=0", "--group=0", "-czf", path, "-C", n.DataDir(), ".")
}

func build(t *testing.T) string {
	if testing.Short() {
		t.Skip("it starts real nodes")
	}
	binary := filepath.Join(t.TempDir(), "drover")
	command(t, "go", "build", "-o", binary, "../../cmd/drover")
	return binary
}

func nodeOn(t *testing.T, binary, fixture string) *cluster.Node {
	n, err := clusterOfOne(t, binary).Prepare("n1", "r1")
	check(t, err)
	check(t, os.MkdirAll(n.DataDir(), 0o700))
	command(t, "tar", "-xzf", fixture, "-C", n.DataDir())
	return n
}

// hashes has a hash of each file under dir that is not empty.
func hashes(t *testing.T, dir string) map[string][sha256.Size]byte {
	found := map[string][sha256.Size]byte{}
	check(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		b, err := os.ReadFile(path)
		if len(b) > 0 {
			found[path] = sha256.Sum256(b)
		}
		return err
	}))
	return found
}

func TestADataDirectoryFromBeforeTheFirstReleaseIsRefusedAndLeftAlone(t *testing.T) {
	binary := build(t)
	for _, name := range []string{"v0.1.0", "v0.2.0"} {
		t.Run(name, func(t *testing.T) {
			n := nodeOn(t, binary, "testdata/unpublished/"+name+".tar.gz")
			before := hashes(t, n.DataDir())
			check(t, n.Start())
			for deadline := time.Now().Add(time.Minute); n.Running(); time.Sleep(20 * time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatal("the node runs")
				}
			}
			if log, _ := os.ReadFile(n.LogPath()); !strings.Contains(string(log), "from before the first release") {
				t.Errorf("the node exited with:\n%s", log)
			}
			if !maps.Equal(before, hashes(t, n.DataDir())) {
				t.Error("the data directory has changed")
			}
		})
	}
}

func TestEveryReleasesDataDirectoryStillServes(t *testing.T) {
	binary := build(t)
	own := filepath.Join(t.TempDir(), "unreleased.tar.gz")
	writeFixture(t, binary, own)
	fixtures, _ := filepath.Glob("testdata/*.tar.gz")
	for _, fixture := range append(fixtures, own) {
		t.Run(filepath.Base(fixture), func(t *testing.T) {
			n := nodeOn(t, binary, fixture)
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
			readOrdered(t, n, ch)
		})
	}
}
