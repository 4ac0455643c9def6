package runbooks

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/test/lab/cluster"
	"github.com/drover-mq/drover/test/lab/load"
)

func TestASickDisk(t *testing.T) {
	p := open(t, "sick-disk.md")
	for name, scene := range map[string]func(*testing.T, *page){
		"failing":          aFailingDisk,
		"full":             aFullDisk,
		"wrecked":          aWreckedBacklog,
		"wrecked and down": aWreckWithANodeDown,
		"dead letters":     wreckedDeadLetters,
		"stopped":          aQueueThatHasStopped,
		"set aside":        filesThatAreSetAside,
		"republished":      messagesThatAreRepublished,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scene(t, p)
		})
	}
}

func aFailingDisk(t *testing.T, p *page) {
	s := play(t, p, cluster.Config{Nodes: 6})
	must(t, s.node("n3").Inject(cluster.Faults{ReadErrorOneIn: 2, WriteErrorOneIn: 50}))
	s.until("drover status", p.quotes(t, "disk failing"))
	s.run("drover drain n3")
	s.mayExit = []string{"n3"}
	s.run("drover remove n3")
	s.finish()
}

func aFullDisk(t *testing.T, p *page) {
	s := play(t, p, cluster.Config{Nodes: 6})
	n := s.node("n3")
	must(t, n.Inject(cluster.Faults{DiskFull: true}))
	s.until("drover status", "disk_full")
	s.eventually("its copies have moved", func() bool { return s.status().node("n3").Copies == 0 })
	s.serves()
	s.restart(n, nil)
	s.awaitWhole(6)
	must(t, n.Inject(cluster.Faults{}))
	s.awaitNoWarning("disk_full")
	s.finish()
}

// wrecked follows the page as far as the loss, and returns how many messages that is.
func (s *scene) wrecked() (messages int) {
	s.t.Helper()
	const command = "drover salvage orders"
	s.until("drover status", "CRITICAL", s.page.quotes(s.t, "queues_wrecked"), "`"+command+"`")
	s.has(s.run("drover queues --troubled"), "orders is wrecked", "`"+command+"`")
	s.has(s.run("drover explain orders"), "wrecked", "`"+command+"`")
	s.exits(refused, command)
	out, _ := s.shell(command + " --json").Output()
	var loss struct{ Messages int }
	must(s.t, json.Unmarshal(out, &loss))
	return loss.Messages
}

func (s *scene) salvaged() {
	s.t.Helper()
	s.has(s.run("drover audit"), "salvage orders")
	s.awaitNoWarning("queues_wrecked")
	s.awaitNoWarning("damage_unrepaired")
}

// wreckBacklog damages one message in the cold files of some nodes, and has a consumer run into it.
func (s *scene) wreckBacklog(o *orders, victim int, nodes []*cluster.Node) {
	for _, n := range nodes {
		s.awaitCold(n, orderName(victim))
		s.rot(n, "wal/cold", orderName(victim))
	}
	o.startConsumer()
}

func aWreckedBacklog(t *testing.T, p *page) {
	const victim, command = 70, "drover salvage orders --accept-loss"
	s := play(t, p, cluster.Config{Nodes: 3})
	o := s.publishOrders(1000, bounded)
	s.wreckBacklog(o, victim, s.Nodes())
	lost := s.wrecked()
	o.confirms(100) // These were lost when the way out was to delete the queue.

	// The command is killed, ever later, until it gets to its end.
	for after := 5 * time.Millisecond; ; after += after / 2 {
		cmd := s.shell("exec " + p.take(t, command, nil))
		must(t, cmd.Start())
		kill := time.AfterFunc(after, func() { cmd.Process.Kill() })
		if err := cmd.Wait(); kill.Stop() {
			must(t, err)
			break
		}
	}
	s.run(command)
	s.salvaged()
	saved, err := os.ReadFile(filepath.Join(s.Dir, p.quotes(t, "salvaged.jsonl")))
	must(t, err)
	if lines := bytes.Count(saved, []byte("\n")); lines != lost || lost > 5 {
		t.Fatalf("one block cost %d messages, and the file has %d lines", lost, lines)
	}
	s.has(string(saved), p.quotes(t, "fragments"), p.quotes(t, "message_id"))
	o.finish(victim, lost)
	s.finish()
}

func aWreckWithANodeDown(t *testing.T, p *page) {
	const victim = 70
	s := play(t, p, cluster.Config{Nodes: 3})
	o := s.publishOrders(1000, bounded)
	must(t, s.node("n3").Wipe())
	s.wreckBacklog(o, victim, s.Nodes()[:2])
	lost := s.wrecked()

	s.has(s.exits(refused, "drover salvage orders --accept-loss"), "--without n3")
	s.run("drover salvage orders --accept-loss --without n3")
	s.salvaged()
	must(t, s.node("n3").Start())
	s.awaitWhole(3)
	o.finish(victim, lost)
	s.finish()
}

// The orders expire at once, and wait for an exchange that does not exist yet.
func wreckedDeadLetters(t *testing.T, p *page) {
	const victim = 70
	s := play(t, p, cluster.Config{Nodes: 3})
	o := s.publishOrders(1000, amqp.Table{"x-message-ttl": 0, "x-dead-letter-exchange": "later", "x-dead-letter-strategy": "at-least-once"})
	ch := s.channel()
	_, err := ch.QueueDeclare("letters", true, false, false, false, nil)
	must(t, err)
	o.consumed = "letters"
	s.wreckBacklog(o, victim, s.Nodes())
	s.restart(s.node(s.leaderOf("orders")), nil) // It has the first letters in memory.
	s.serves()
	must(t, s.channel().ExchangeDeclare("later", "fanout", true, false, false, false, nil))
	must(t, s.channel().QueueBind("letters", "", "later", false, nil))
	lost := s.wrecked()
	s.run("drover salvage orders --accept-loss")
	s.salvaged()
	o.finish(victim, lost)
	s.finish()
}

func (s *scene) leaderOf(queue string) string {
	var doc struct{ Queue struct{ Leader string } }
	must(s.t, json.Unmarshal(s.setUp("drover explain --json "+queue), &doc))
	return doc.Queue.Leader
}

// Every node is killed, and the log of each has lost the same recent entry. Acks follow that entry.
func aQueueThatHasStopped(t *testing.T, p *page) {
	const victim = 60
	s := play(t, p, cluster.Config{Nodes: 3})
	o := s.publishOrders(0, bounded)
	o.ackBelow.Store(0)
	o.startConsumer()
	o.confirms(100)
	o.ackBelow.Store(victim - 10)
	o.confirms(200)
	for _, n := range s.Nodes() {
		n.StartKill()
	}
	for _, n := range s.Nodes() {
		n.Kill()
		s.rot(n, "wal", orderName(victim))
	}
	o.ackBelow.Store(unlimited)
	for _, n := range s.Nodes() {
		must(t, n.Start())
	}
	s.wrecked()
	s.run("drover salvage orders --accept-loss")
	s.salvaged()
	o.finish(victim, 1)
	s.finish()
}

func setAside(n *cluster.Node) []string {
	dirs, _ := filepath.Glob(filepath.Join(n.DataDir(), "set-aside-*"))
	return dirs
}

// A node's log is overwritten, so nothing says any more whose its other files are.
func filesThatAreSetAside(t *testing.T, p *page) {
	s := play(t, p, cluster.Config{Nodes: 3})
	n := s.node("n3")
	s.awaitCold(n, load.Marker)
	n.Kill()
	s.setUp("for f in $(find n3 -name '*.log' -o -name '*.catalog'); do head -c 65536 /dev/urandom > $f; done")
	must(t, n.Start())
	s.until("drover set-aside list", "n3", "set-aside-")
	dir := setAside(n)[0]
	s.setUp("test -s " + filepath.Join(dir, p.quotes(t, "reason.txt")))
	s.fill["/var/lib/drover/set-aside-20270105-093000-1a2b3c4d"] = dir
	const inspect = "drover inspect /var/lib/drover/set-aside-20270105-093000-1a2b3c4d"
	s.has(s.exits(1, inspect), "--salvage")
	s.has(s.run(inspect, "--salvage messages.jsonl"), "(group ")

	s.add("r3")
	s.run("drover drain n3")
	s.exits(refused, "drover remove n3")
	s.run("drover set-aside delete n3 --all")
	s.has(s.run("drover audit"), "delete set-aside")
	s.mayExit = []string{"n3"}
	s.run("drover remove n3")
	s.finish()
}

// What one stopped node has of a queue goes to another cluster.
func messagesThatAreRepublished(t *testing.T, p *page) {
	s := play(t, p, cluster.Config{Nodes: 3})
	o := s.publishOrders(1000, bounded)
	n := s.node("n3")
	s.awaitCold(n, orderName(100))
	n.Kill()
	other := stage(t, p, cluster.Config{Nodes: 1})
	ch := other.channel()
	_, err := ch.QueueDeclare("orders", true, false, false, false, nil)
	must(t, err)

	s.fill["DIR"], s.fill["amqp://USER:PASSWORD@HOST:5672"] = n.DataDir(), strings.TrimSuffix(other.node("n1").AMQPURL(), "/")
	s.run("drover inspect DIR --salvage messages.jsonl --vhost / --queue orders")
	s.run("drover republish messages.jsonl --amqp-url amqp://USER:PASSWORD@HOST:5672")
	for want := 0; ; want++ {
		d, ok, err := ch.Get("orders", true)
		if must(t, err); !ok && want > 100 {
			break
		}
		if !bytes.Equal(d.Body, o.body(want)) {
			t.Fatalf("message %d is %.20q", want, d.Body)
		}
	}
	must(t, n.Start())
	s.finish()
}
