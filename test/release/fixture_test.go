package release_test

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/test/built"
	"github.com/drover-mq/drover/test/lab/cluster"
	"github.com/drover-mq/drover/test/lab/observe"
)

// A fixture is an archive of a cluster's data directories. Each release leaves three in testdata, and every later
// build must serve them. write_test.go makes them, and read_test.go checks them. This file has what both must agree on.
//
// A fixture that has been released never changes. So do not change these constants, or what message returns.
const (
	stopped = "stopped.tar.gz" // three nodes that were stopped in order
	killed  = "killed.tar.gz"  // four nodes that were killed while n1 was being drained to n4
	alone   = "alone.tar.gz"   // one node that was stopped in order, which also has messages with longestDelay

	// backupFile is an archive of a backup, which was taken of the first fixture's cluster. v0.3.0 has none.
	backupFile = "backup.tgz"

	// notesFile lies beside the data directories. It holds notes.
	notesFile = "notes.json"

	// Both users have their name for a password. The tenant may use only the vhost of the same name.
	admin, tenant = "fixture", "tenant"

	// Of each backlog, so many messages were acknowledged. As many more were given back, and as many more were with a consumer.
	taken = 5
	// perLine messages are enough to have been spilled to cold files. So many have each priority, each delay and each way to die.
	perLine = 300
	// roomForLetters is the length limit of the queue "dead". The other letters wait in their source.
	roomForLetters = 10

	// Messages with briefDelay still wait when the cluster stops. They are due soon, whether or not the outage counts.
	briefDelay = 25 * time.Second
	// longWait is both the other delay and the TTL.
	longWait = 365 * 24 * time.Hour
	// longestDelay is that of the messages in the exchange "much-later". Its milliseconds need 39 bits.
	longestDelay = 10 * longWait
)

// nodesOf has the size of each fixture's cluster.
var nodesOf = map[string]int{stopped: 3, killed: 4, alone: 1}

// backlog is a queue whose messages are in the order of their numbers.
type backlog struct {
	name     string
	messages int
	args     amqp.Table
}

var backlogs = []backlog{
	{"untyped", 3000, nil},
	{"classic", 3000, amqp.Table{"x-queue-type": "classic"}},
	{"quorum", 3000, amqp.Table{"x-queue-type": "quorum"}},
	{"shallow", 20, amqp.Table{"x-queue-type": "quorum"}},
}

// The messages of these queues have the priorities 1, 2 and 3 in turn.
const priorities = 3

var ranked = map[string]amqp.Table{"ranked": {"x-max-priority": priorities}, "ranked-quorum": {"x-queue-type": "quorum"}}

// notes say when a fixture was written, and what its release then exported.
type notes struct {
	Written     time.Time
	Definitions map[string]any
	// HasWork says that it has what work_test.go writes, which v0.3.0 could not.
	HasWork bool
	// HasEnds says the same of ends_test.go, which needs v0.6.0.
	HasEnds bool
}

// message is the one that has some number in a series.
func message(series string, number int) amqp.Publishing {
	return amqp.Publishing{
		Body:        fmt.Append(nil, series, " ", number, strings.Repeat(".", 200)),
		ContentType: "text/plain", MessageId: fmt.Sprint(number), DeliveryMode: amqp.Persistent,
		Headers: amqp.Table{"series": series},
	}
}

// patience bounds every wait. A test that passes never uses it up.
const patience = 90 * time.Second

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, try func() error) {
	t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		if err := try(); err == nil || time.Now().After(deadline) {
			check(t, err)
			return
		}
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

// thisBuild is the broker of this tree, with a clock that can be set.
var thisBuild string

func TestMain(m *testing.M) {
	if flag.Parse(); testing.Short() {
		m.Run()
		return
	}
	built.WithFaults(func(path string) {
		thisBuild = path
		m.Run()
	})
}

// site is a cluster that a fixture is written from, or opened on. Clients and operators use n2, or the only node.
type site struct {
	*cluster.Cluster
	t *testing.T
	// isRestored says that its messages come from a backup, so that any may be flagged.
	isRestored bool
}

func newSite(t *testing.T, binary string, nodes int) site {
	if testing.Short() {
		t.Skip("it starts real nodes")
	}
	c, err := cluster.New(cluster.Config{Nodes: nodes, Racks: 3, Procs: 2, Binary: binary})
	check(t, err)
	t.Cleanup(func() {
		for _, n := range c.Nodes() {
			if log, _ := os.ReadFile(n.LogPath()); t.Failed() {
				t.Logf("the log of %s ends:\n%s", n.Name, log[max(0, len(log)-2000):])
			}
		}
		check(t, c.Close())
	})
	return site{Cluster: c, t: t}
}

func (s site) entrance() *cluster.Node { return s.Nodes()[min(1, len(s.Nodes())-1)] }

func (s site) api() observe.Client {
	return observe.Client{URL: fmt.Sprintf("http://%[1]s:%[1]s@%[2]s", admin, s.entrance().HTTPAddress())}
}

// operate runs a drover command as the fixture's administrator.
func (s site) operate(args ...string) {
	s.t.Helper()
	_, err := cluster.Output(s.Command(s.t.Context(), nil, append(args, "--url", s.api().URL)...))
	check(s.t, err)
}

func (s site) dial(user, password, vhost string) (*amqp.Connection, error) {
	return amqp.DialConfig(fmt.Sprintf("amqp://%s:%s@%s", user, password, s.entrance().AMQPAddress()), amqp.Config{Vhost: vhost})
}

// channel has a connection of its own, and confirms.
func (s site) channel(user, vhost string) *amqp.Channel {
	s.t.Helper()
	conn, err := s.dial(user, user, vhost)
	check(s.t, err)
	s.t.Cleanup(func() { conn.Close() })
	ch, err := conn.Channel()
	check(s.t, err)
	check(s.t, ch.Confirm(false))
	return ch
}

// publish sends some messages, and reports whether all were confirmed.
func (s site) publish(ch *amqp.Channel, exchange, key string, messages ...amqp.Publishing) bool {
	s.t.Helper()
	var confirms []*amqp.DeferredConfirmation
	for _, m := range messages {
		confirm, err := ch.PublishWithDeferredConfirm(exchange, key, false, false, m)
		check(s.t, err)
		confirms = append(confirms, confirm)
	}
	for _, confirm := range confirms {
		if !confirm.Wait() {
			return false
		}
	}
	return true
}

// counts are those of a queue in the vhost "/".
type counts struct {
	Ready   int `json:"messages_ready"`
	Unacked int `json:"messages_unacknowledged"`
	Letters int `json:"messages_dlx"`
}

func (s site) awaitCounts(queue string, want counts) {
	s.t.Helper()
	eventually(s.t, func() error {
		var got counts
		err := s.api().Get(s.t.Context(), "/api/queues/%2F/"+queue, &got)
		if err == nil && got != want {
			err = fmt.Errorf("%s has %+v, want %+v", queue, got, want)
		}
		return err
	})
}

func (s site) receive(deliveries <-chan amqp.Delivery) amqp.Delivery {
	s.t.Helper()
	select {
	case d, open := <-deliveries:
		if !open {
			s.t.Fatal("the consumer has ended")
		}
		return d
	case <-time.After(patience):
		s.t.Fatal("no message came")
		return amqp.Delivery{}
	}
}
