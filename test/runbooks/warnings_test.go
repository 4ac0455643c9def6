package runbooks

import (
	"path/filepath"
	"regexp"
	"testing"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/test/lab/cluster"
)

// Most warnings lead to another page. These are the ones that have a command of their own.
func TestWarnings(t *testing.T) {
	p := open(t, "warnings.md")
	s := play(t, p, cluster.Config{Nodes: 6, RepairAfter: time.Hour})
	s.fill["QUEUE"], s.fill["NODE"] = s.Engine.QueueNames()[0], "n4"
	mend := func(code string, remedy func()) {
		t.Helper()
		s.until("drover status", p.quotes(t, code))
		remedy()
		s.awaitNoWarning(code)
		s.serves()
	}

	n := s.node("n4")
	s.setUp("install -m 644 secret exposed")
	s.restart(n, map[string]string{"--secret-file": filepath.Join(s.Dir, "exposed"), "--rack": "r2"})
	mend("wrong_rack", func() { s.run("drover admit NODE") })
	mend("secret_exposed", func() {
		s.run("chmod o-rwx", "exposed")
		n.Reload()
	})
	s.setUp("mv exposed elsewhere")
	n.Reload()
	mend("reload_failed", func() {
		s.setUp("mv elsewhere exposed")
		n.Reload()
	})

	s.setUp("drover limit set max-stored-bytes 1000 --vhost /")
	mend("vhost_full", func() { s.run("drover limit set", "max-stored-bytes 1000000000 --vhost /") })

	dead := s.node("n6")
	s.awaitWhole(6)
	dead.Kill()
	mend("copies_missing", func() {
		s.until("drover queues --troubled", "n6")
		s.run("drover explain QUEUE")
		s.run("drover queue show", s.fill["QUEUE"])
		s.run("drover drain", "n6")
	})
	s.awaitNoWarning("node_down")
	s.has(s.run("drover audit"), "drain")
	s.fill["VHOST"] = "/"
	s.run("drover quarantine move-back --vhost VHOST")
	s.has(s.run("drover definitions release VHOST"), "No import holds")

	s.fill["amq.ended.ID.NAME"] = s.closedQueue()
	s.run("drover queue delete amq.ended.ID.NAME --force")
	s.eventually("the closed queue has gone", func() bool { return !closedName.MatchString(s.run("drover queues --search amq.ended.")) })

	// The section on diverged copies only mentions these. Their own pages play them in full.
	s.has(s.exits(refused, "drover proceed-without", "n6"), "No copy is waiting")
	s.exits(refused, "drover recover", "QUEUE")
	s.has(s.run("drover inspect", dead.DataDir()), "lab-")
	s.finish()
}

var closedName = regexp.MustCompile(`amq\.ended\.\d+\.held`)

// closedQueue deletes a queue of which a client holds a message, and returns the name under which it is then listed.
func (s *scene) closedQueue() string {
	conn, err := amqp.Dial(s.node("n1").AMQPURL())
	must(s.t, err)
	s.t.Cleanup(func() { _ = conn.Close() })
	ch, err := conn.Channel()
	must(s.t, err)
	_, err = ch.QueueDeclare("held", true, false, false, false, nil)
	must(s.t, err)
	must(s.t, ch.Publish("", "held", false, false, amqp.Publishing{}))
	s.eventually("the client holds the message", func() bool {
		_, isFound, _ := ch.Get("held", false)
		return isFound
	})
	_, err = ch.QueueDelete("held", false, false, false)
	must(s.t, err)
	return closedName.FindString(s.until("drover queues --search amq.ended.", ".held"))
}
