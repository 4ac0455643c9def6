package runbooks

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/test/lab/cluster"
)

const (
	makeKey       = "(umask 077; head -c 32 /dev/urandom | base64 > backup.key)"
	makeBackup    = "drover backup /backups --key-file backup.key --also n2.example.net:15672"
	verifyBackup  = "drover backup verify /backups --key-file backup.key"
	restoreOrders = "drover restore /backups --key-file backup.key --vhost / --queue orders"
)

type backupReport struct {
	ID, State                string
	Messages, Earlier, Bytes int
	NewBytes                 int `json:"new_bytes"`
}

// reportOf reads the document that follows the lines of progress.
func (s *scene) reportOf(out string) (r backupReport) {
	s.t.Helper()
	must(s.t, json.NewDecoder(strings.NewReader(out[max(strings.Index(out, "{"), 0):])).Decode(&r))
	return r
}

var showsBytes = regexp.MustCompile(`queues, [1-9]`)

// startUntilUnderWay starts one of the page's commands, and returns once it has shown progress. wait returns the rest of its output.
func (s *scene) startUntilUnderWay(command string, more ...string) (_ *exec.Cmd, wait func() (string, error)) {
	cmd := s.shell("exec " + s.filled(s.page.take(s.t, command, more)))
	pipe, err := cmd.StdoutPipe()
	must(s.t, err)
	cmd.Stderr = cmd.Stdout
	must(s.t, cmd.Start())
	limit := time.AfterFunc(patience, func() { _ = cmd.Process.Kill() })
	out := bufio.NewReader(pipe)
	for line := ""; !showsBytes.MatchString(line); s.t.Log(line) {
		line, err = out.ReadString('\n')
		must(s.t, err)
	}
	return cmd, func() (string, error) {
		defer limit.Stop()
		rest, _ := io.ReadAll(out)
		s.t.Logf("$ %s\n%s", command, rest)
		return string(rest), cmd.Wait()
	}
}

// expectRestored requires a queue's next messages to have these bodies, and to be flagged. It returns the last.
func (s *scene) expectRestored(ch *amqp.Channel, queue string, bodies ...string) (d amqp.Delivery) {
	s.t.Helper()
	must(s.t, ch.Qos(len(bodies), 0, false))
	deliveries, err := ch.Consume(queue, "check", false, false, false, false, nil)
	must(s.t, err)
	for i, want := range bodies {
		select {
		case d = <-deliveries:
		case <-time.After(patience):
			d = amqp.Delivery{}
		}
		if string(d.Body) != want || !d.Redelivered {
			s.t.Fatalf("message %d of %q is %.30q, flagged: %t; want %.30q", i, queue, d.Body, d.Redelivered, want)
		}
	}
	must(s.t, ch.Cancel("check", false))
	must(s.t, d.Ack(true))
	if q, err := ch.QueueDeclarePassive(queue, true, false, false, false, nil); err != nil || q.Messages > 0 {
		s.t.Fatalf("%q has %d further messages: %v", queue, q.Messages, err)
	}
	return d
}

func storedOrders() (bodies []string) {
	for n := range backedUpOrders {
		bodies = append(bodies, storedOrder(n))
	}
	return bodies
}

func (s *scene) prepareBackups() {
	s.storeOrders()
	s.fill["/backups"], s.fill["n2.example.net:15672"] = filepath.Join(s.Dir, "backups"), s.Nodes()[1].HTTPAddress()
	s.run(makeKey)
}

func backUpThroughFaults(t *testing.T, p *page) {
	s := play(t, p, cluster.Config{Nodes: 4, Racks: 4})
	s.prepareBackups()
	_, wait := s.startUntilUnderWay(makeBackup, "--max-rate 600KB --parallel 1 --json")
	s.setUp("drover drain n3 --detach")
	s.node("n1").Kill() // It is the node of --url.
	out, err := wait()
	must(t, s.node("n1").Start())
	must(t, err)
	s.awaitWhole(4)
	if first, second := s.reportOf(out), s.reportOf(s.run(makeBackup, "--json")); second.NewBytes > second.Bytes-len(storedOrder(0))*backedUpOrders/2 || second.Messages < backedUpOrders {
		t.Errorf("the second backup is not incremental: %+v, then %+v", first, second)
	}
	s.has(s.run("drover backup prune /backups --keep 14", "--keep 1"), "Deleted 1 backup")
	s.has(s.run(verifyBackup), "is intact")

	s.has(s.exits(refused, restoreOrders), "have messages already")
	s.setUp("drover queue delete orders --force")
	s.has(s.run(restoreOrders+" --dry-run"), "That would restore 2,000 messages", "bindings 1, queues 1")
	s.has(s.run(restoreOrders), "Restored 2,000 messages")
	s.expectRestored(s.channel(), "orders", storedOrders()...)
	s.has(s.run(restoreOrders), "Restored 0 messages")
	s.setUp("drover publish new first --exchange amq.direct")
	s.run(restoreOrders, "--again --if-not-empty=append")
	s.expectRestored(s.channel(), "orders", append([]string{"first"}, storedOrders()...)...)
	s.has(s.run("drover audit"), "backup: make", `backup: restore queue "orders"`)
	s.finish()
}

func nameBadBackups(t *testing.T, p *page) {
	s := stage(t, p, cluster.Config{Nodes: 3})
	s.prepareBackups()
	const list = "drover backup list /backups"
	cmd, wait := s.startUntilUnderWay(makeBackup, "--max-rate 100KB --parallel 1")
	must(t, cmd.Process.Signal(os.Interrupt))
	out, _ := wait()
	s.has(out+s.run(list), "is unfinished", " unfinished ")
	s.has(s.exits(failed, restoreOrders), "no such backup")

	s.fill["ID"] = s.reportOf(s.run(makeBackup, "--json --full")).ID
	pack := filepath.Join(s.fill["/backups"], "data", s.fill["ID"]+".000000")
	data, err := os.ReadFile(pack)
	if must(t, err); bytes.Contains(data, []byte("..........")) {
		t.Error("the backup is not encrypted")
	}
	data[len(data)/2] ^= 1
	must(t, os.WriteFile(pack, data, 0o600))
	s.has(s.exits(failed, verifyBackup), "is damaged", `queue "orders"`, "fails its checksum")
	s.setUp("drover purge orders")
	s.has(s.exits(failed, restoreOrders), "--accept-loss")
	s.eventually("the status shows the hold", func() bool { return s.status().warns("restore_unfinished") })
	s.has(s.run("drover restore release ID"), "Gave up 1 restore")
	s.awaitNoWarning("restore_unfinished")
	must(t, os.Remove(pack))
	s.has(s.run(list)+s.exits(refused, restoreOrders), " damaged ", "is missing")
	s.run("drover backup delete /backups ID")

	s.setUp("echo a-password-for-the-test > pw && drover user add watcher --password-file pw --role monitoring")
	s.has(s.exits(failed, makeBackup, "--url http://watcher:a-password-for-the-test@"+s.node("n1").HTTPAddress()), `it takes the tag "administrator"`)

	ch := s.channel()
	for n := range 12 {
		_, err := ch.QueueDeclare(fmt.Sprint("single", n), true, false, false, false, amqp.Table{"x-queue-type": "quorum", "x-quorum-initial-group-size": 1})
		must(t, err)
	}
	s.node("n3").Kill()
	s.eventually("the metadata has a leader", func() bool { n := s.status().node("n3"); return n.Name != "" && !n.Live })
	s.has(s.exits(failed, makeBackup, "--patience 3s"), "is partial", `queue "single`)
	s.has(s.run(list), " partial ")
}
