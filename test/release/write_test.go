package release_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/test/lab/cluster"
)

// release/fixtures.sh sets these.
var (
	fixturesOf  = flag.String("fixtures.of", "", "write fixtures with this binary of a release")
	fixturesDir = flag.String("fixtures.dir", "", "where to put them")
)

// longQueues is how many queues have enough messages for a cold file.
const longQueues = 9

// definitions give "overflowing" a target that fills up, and "stranded" an exchange that has no binding yet.
const definitions = `{
	"vhosts": [{"name": "tenant"}],
	"users": [
		{"name": "fixture", "password": "fixture", "tags": ["administrator"]},
		{"name": "tenant", "password": "tenant", "tags": ["management"]}
	],
	"permissions": [
		{"user": "fixture", "vhost": "/", "configure": ".*", "write": ".*", "read": ".*"},
		{"user": "tenant", "vhost": "tenant", "configure": "^own$", "write": ".*", "read": ".*"}
	],
	"exchanges": [
		{"vhost": "/", "name": "later", "type": "x-delayed-message", "durable": true, "arguments": {"x-delayed-type": "direct"}},
		{"vhost": "/", "name": "morgue", "type": "direct", "durable": true}
	],
	"queues": [
		{"vhost": "/", "name": "due", "durable": true},
		{"vhost": "/", "name": "overflowing", "durable": true},
		{"vhost": "/", "name": "dead", "durable": true},
		{"vhost": "/", "name": "stranded", "durable": true, "arguments": {"x-queue-type": "quorum"}},
		{"vhost": "/", "name": "expiring", "durable": true},
		{"vhost": "/", "name": "expired", "durable": true},
		{"vhost": "tenant", "name": "own", "durable": true, "arguments": {"x-single-active-consumer": true}}
	],
	"bindings": [
		{"vhost": "/", "source": "later", "destination": "due", "destination_type": "queue", "routing_key": "due"},
		{"vhost": "/", "source": "morgue", "destination": "dead", "destination_type": "queue", "routing_key": "overflowing"},
		{"vhost": "/", "source": "morgue", "destination": "expired", "destination_type": "queue", "routing_key": "expiring"}
	],
	"policies": [
		{"vhost": "/", "name": "overflowing", "pattern": "^overflowing$", "apply-to": "queues",
			"definition": {"max-length": 1, "dead-letter-exchange": "morgue"}},
		{"vhost": "/", "name": "dead", "pattern": "^dead$", "apply-to": "queues", "priority": 1,
			"definition": {"max-length": %d, "overflow": "reject-publish"}},
		{"vhost": "/", "name": "stranded", "pattern": "^stranded$", "apply-to": "quorum_queues",
			"definition": {"dead-letter-exchange": "morgue", "dead-letter-strategy": "at-least-once"}},
		{"vhost": "/", "name": "expiring", "pattern": "^expiring$", "apply-to": "queues",
			"definition": {"message-ttl": %d, "dead-letter-exchange": "morgue"}},
		{"vhost": "tenant", "name": "short", "pattern": ".*", "apply-to": "all",
			"definition": {"max-length": 1, "overflow": "reject-publish"}}
	]
}`

func TestWriteFixtures(t *testing.T) {
	if *fixturesOf == "" {
		t.Skip("release/fixtures.sh runs this")
	}
	for name := range nodesOf {
		writeFixture(t, *fixturesOf, filepath.Join(*fixturesDir, name))
	}
}

func writeFixture(t *testing.T, binary, path string) {
	s := newSite(t, binary, min(nodesOf[filepath.Base(path)], 3))
	check(t, s.Form(t.Context()))
	file := filepath.Join(s.Dir, "definitions.json")
	check(t, os.WriteFile(file, fmt.Appendf(nil, definitions, roomForLetters, longWait.Milliseconds()), 0o600))
	_, err := cluster.Output(s.Command(t.Context(), s.entrance(), "definitions", "import", file))
	check(t, err)

	ch := s.channel(admin, "/")
	s.writeBacklogs(ch)
	s.writePriorities(ch)
	s.writeLetters(ch)
	s.writeSeries(s.channel(tenant, tenant), "", "own", 1, func(int, *amqp.Publishing) {})
	for _, delay := range []time.Duration{longWait, briefDelay} {
		s.writeSeries(ch, "later", "due", perLine, func(_ int, m *amqp.Publishing) { m.Headers["x-delay"] = delay.Milliseconds() })
	}
	if filepath.Base(path) == alone {
		s.writeLongestDelay(ch)
	}
	s.writeWork()
	s.writeEnds()
	n := notes{HasWork: true, HasEnds: true}
	check(t, s.api().Get(t.Context(), "/api/definitions", &n.Definitions))
	for _, node := range s.Nodes() {
		s.awaitColdFiles(node, longQueues)
	}

	if filepath.Base(path) == stopped {
		s.operate("backup", filepath.Join(s.Dir, "backup"))
		s.archive(filepath.Join(filepath.Dir(path), backupFile), n, "backup")
	}
	if filepath.Base(path) == killed {
		s.killInMidDrain()
	} else {
		s.stopInOrder()
	}
	s.archive(path, n, cluster.Names(s.Nodes())...)
}

// archive packs some of the site's folders, with notes.
func (s site) archive(path string, n notes, folders ...string) {
	t := s.t
	n.Written = time.Now()
	encoded, err := json.Marshal(n)
	check(t, err)
	check(t, os.WriteFile(filepath.Join(s.Dir, notesFile), encoded, 0o600))
	command(t, "tar", append([]string{"--sparse", "--owner=0", "--group=0", "-czf", path, "-C", s.Dir, notesFile}, folders...)...)
}

// writeSeries publishes messages whose series is named after their routing key.
func (s site) writeSeries(ch *amqp.Channel, exchange, key string, count int, amend func(int, *amqp.Publishing)) {
	s.t.Helper()
	messages := make([]amqp.Publishing, count)
	for i := range messages {
		messages[i] = message(key, i)
		amend(i, &messages[i])
	}
	if !s.publish(ch, exchange, key, messages...) {
		s.t.Fatalf("a message for %s was nacked", key)
	}
}

// declareBound makes a queue that amq.direct routes to by its name.
func (s site) declareBound(ch *amqp.Channel, queue string, args amqp.Table) {
	_, err := ch.QueueDeclare(queue, true, false, false, false, args)
	check(s.t, err)
	check(s.t, ch.QueueBind(queue, queue, "amq.direct", false, nil))
}

// get takes some messages, and returns the last.
func (s site) get(ch *amqp.Channel, queue string, count int) (last amqp.Delivery) {
	for range count {
		d, found, err := ch.Get(queue, false)
		if check(s.t, err); !found {
			s.t.Fatalf("%s is empty", queue)
		}
		last = d
	}
	return last
}

func (s site) writeBacklogs(ch *amqp.Channel) {
	t, holder := s.t, s.channel(admin, "/")
	check(t, holder.Qos(taken, 0, false))
	for _, q := range backlogs {
		s.declareBound(ch, q.name, q.args)
		s.writeSeries(ch, "amq.direct", q.name, q.messages, func(int, *amqp.Publishing) {})
		check(t, s.get(ch, q.name, taken).Ack(true))
		returning := s.get(ch, q.name, taken)
		held, err := holder.Consume(q.name, "", false, false, false, false, nil)
		check(t, err)
		for range taken {
			s.receive(held)
		}
		check(t, returning.Nack(true, true))
		s.awaitCounts(q.name, counts{Ready: q.messages - 2*taken, Unacked: taken})
	}
}

func (s site) writePriorities(ch *amqp.Channel) {
	for queue, args := range ranked {
		s.declareBound(ch, queue, args)
		s.writeSeries(ch, "amq.direct", queue, priorities*perLine, func(i int, m *amqp.Publishing) { m.Priority = uint8(1 + i%priorities) })
		check(s.t, s.get(ch, queue, taken).Nack(true, true))
		s.awaitCounts(queue, counts{Ready: priorities * perLine})
	}
}

func (s site) writeLongestDelay(ch *amqp.Channel) {
	_, err := ch.QueueDeclare("distant", true, false, false, false, nil)
	check(s.t, err)
	check(s.t, ch.ExchangeDeclare("much-later", "x-delayed-message", true, false, false, false, amqp.Table{"x-delayed-type": "direct"}))
	check(s.t, ch.QueueBind("distant", "distant", "much-later", false, nil))
	s.writeSeries(ch, "much-later", "distant", perLine, func(_ int, m *amqp.Publishing) { m.Headers["x-delay"] = longestDelay.Milliseconds() })
}

func (s site) writeLetters(ch *amqp.Channel) {
	for queue, count := range map[string]int{"overflowing": perLine + 1, "stranded": perLine, "expiring": perLine} {
		s.writeSeries(ch, "", queue, count, func(int, *amqp.Publishing) {})
	}
	check(s.t, s.get(ch, "stranded", perLine).Nack(true, false))
	s.awaitLetters()
}

// awaitLetters waits until all dead letters are as far as they can get.
func (s site) awaitLetters() {
	s.awaitCounts("overflowing", counts{Ready: 1, Letters: perLine - roomForLetters})
	s.awaitCounts("dead", counts{Ready: roomForLetters})
	s.awaitCounts("stranded", counts{Letters: perLine})
}

// awaitColdFiles waits until a node has some for so many queues.
func (s site) awaitColdFiles(n *cluster.Node, queues int) {
	eventually(s.t, func() error {
		files, err := os.ReadDir(filepath.Join(n.DataDir(), "wal", "cold"))
		groups := map[string]bool{}
		for _, f := range files {
			group, _, _ := strings.Cut(f.Name(), "-")
			groups[group] = true
		}
		if err == nil && len(groups) < queues {
			err = fmt.Errorf("%s has cold files for only %d queues", n.Name, len(groups))
		}
		return err
	})
}

func (s site) stopInOrder() {
	var stopping sync.WaitGroup
	for _, n := range s.Nodes() {
		stopping.Go(func() {
			if !n.Terminate(patience) {
				s.t.Errorf("%s did not stop on SIGTERM", n.Name)
			}
		})
	}
	stopping.Wait()
}

// killInMidDrain kills all nodes when some copies have moved from n1 to n4, and others are on their way.
func (s site) killInMidDrain() {
	t, leaving := s.t, s.Nodes()[0]
	s.operate("moves", "limit", "64KiB/s")
	target, err := s.Add(leaving.Rack)
	check(t, err)
	eventually(t, func() error { return target.API().Ready(t.Context()) })
	s.operate("drain", leaving.Name, "--detach")
	s.awaitColdFiles(target, 2)
	eventually(t, func() error {
		copies, err := target.API().Replicas(t.Context())
		learners := 0
		for _, c := range copies {
			if c.Role == "learner" {
				learners++
			}
		}
		if err == nil && (learners == 0 || learners == len(copies)) {
			err = fmt.Errorf("%d of the %d copies on %s are learners", learners, len(copies), target.Name)
		}
		return err
	})
	for _, n := range s.Nodes() {
		defer n.StartKill()()
	}
}
