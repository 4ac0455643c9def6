package runbooks

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	amqp "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/test/lab/cluster"
)

// backedUpOrders is enough for some to be in cold files.
const backedUpOrders = 2000

func TestBackUp(t *testing.T) {
	p := open(t, "back-up.md")
	t.Run("a backup goes on through a drain and a kill", func(t *testing.T) {
		t.Parallel()
		backUpThroughFaults(t, p)
	})
	t.Run("unfinished, damaged and partial backups are named", func(t *testing.T) {
		t.Parallel()
		nameBadBackups(t, p)
	})
	t.Run("a deleted queue comes back while the others serve", func(t *testing.T) {
		t.Parallel()
		s := play(t, p, cluster.Config{Nodes: 3})
		s.storeOrders()
		const export = "drover definitions export > new.json && mv new.json definitions.json"
		s.run(export)
		s.setUp("! (export DROVER_URL=http://127.0.0.1:1; " + export + ")")
		s.backUpAllNodes()
		s.setUp("drover queue delete orders --force")

		s.run("drover definitions import definitions.json")
		s.fill["DIR"], s.fill["amqp://USER:PASSWORD@HOST:5672"] = t.TempDir(), s.node("n1").AMQPURL()
		s.useBackupOf(s.node("n2"))
		s.run("tar --extract --file backup.tar --directory DIR")
		s.run("drover inspect DIR --salvage messages.jsonl --vhost / --queue orders")
		s.run("drover republish messages.jsonl --amqp-url amqp://USER:PASSWORD@HOST:5672")
		s.expectStoredOrders()
		s.finish()
	})
	for _, machines := range []string{"new", "the same"} {
		t.Run("the whole cluster on "+machines+" machines", func(t *testing.T) {
			t.Parallel()
			s := stage(t, p, cluster.Config{Nodes: 3})
			s.storeOrders()
			s.backUpAllNodes()
			s.setUp("drover purge orders && drover publish orders later && drover queue declare later")

			for _, n := range s.Nodes() {
				must(t, n.Wipe())
			}
			for _, n := range s.Nodes() {
				if machines == "new" {
					must(t, n.Reboot())
				}
				must(t, os.MkdirAll(n.DataDir(), 0o700))
				s.useBackupOf(n)
				s.run("tar --extract --file backup.tar --directory /var/lib/drover")
				must(t, n.Start())
			}
			if machines != "new" {
				for _, n := range s.Nodes() { // A log has only a warning's first words, from before the others may have answered.
					s.eventually(n.Name+" says that the disks are old", func() bool {
						out, _ := s.shell("DROVER_URL=" + n.API().URL + " drover status").CombinedOutput()
						return strings.Contains(string(out), "n1, n2, n3, whose disks are old or damaged")
					})
				}
				s.run("drover proceed-without n1 n2 n3 --accept-risk")
			}
			s.until("drover status", p.quotes(t, "Converged"))
			s.expectStoredOrders()
		})
	}
}

func (s *scene) useBackupOf(n *cluster.Node) {
	s.fill["/var/lib/drover"], s.fill["backup.tar"] = n.DataDir(), filepath.Join(s.Dir, n.Name+".tar")
}

func (s *scene) backUpAllNodes() {
	for _, n := range s.Nodes() {
		n.Terminate(patience)
	}
	for _, n := range s.Nodes() {
		s.useBackupOf(n)
		s.run("tar --create --sparse --file backup.tar --directory /var/lib/drover .")
	}
	for _, n := range s.Nodes() {
		must(s.t, n.Start())
	}
	s.awaitWhole(len(s.Nodes()))
}

func storedOrder(n int) string { return fmt.Sprint(orderName(n), strings.Repeat(".", 1000)) }

func (s *scene) storeOrders() {
	s.setUp("drover queue declare orders && drover binding add amq.direct orders --key new")
	ch := s.channel()
	must(s.t, ch.Tx())
	for n := range backedUpOrders {
		must(s.t, ch.Publish("amq.direct", "new", true, false, amqp.Publishing{Body: []byte(storedOrder(n))}))
	}
	must(s.t, ch.TxCommit())
}

// expectStoredOrders requires those orders and no others, and that their binding still works.
func (s *scene) expectStoredOrders() {
	s.setUp("drover publish new last --exchange amq.direct")
	ch := s.channel()
	for n := range backedUpOrders + 1 {
		want := storedOrder(n)
		if n == backedUpOrders {
			want = "last"
		}
		d, _, err := ch.Get("orders", true)
		must(s.t, err)
		if string(d.Body) != want {
			s.t.Fatalf("message %d is %.20q", n, d.Body)
		}
	}
}
