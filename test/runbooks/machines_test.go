package runbooks

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/test/lab/cluster"
	"github.com/drover-mq/drover/test/lab/load"
)

func TestAddCapacity(t *testing.T) {
	const serve = "drover serve --name n10 --rack r1 --data /var/lib/drover --secret-file secret --join n1.example.net:7672"
	p := open(t, "add-capacity.md")
	s := play(t, p, cluster.Config{Nodes: 3})

	// Each line of the table of mistakes, while the cluster serves.
	otherSecret := filepath.Join(s.Dir, "other-secret")
	must(t, os.WriteFile(otherSecret, []byte(strings.Repeat("other", 10)), 0o600))
	foreign := s.machine("foreign", "r1")
	foreign.Flags = map[string]string{"--join": foreign.PeerAddress()}
	must(t, foreign.Start())
	s.awaitLog(foreign, p.quotes(t, "has not joined a cluster yet"), 1)
	s.setUp("drover init --at " + foreign.PeerAddress() + " --secret-file secret --user other --password-file password")
	foreign.Terminate(patience)
	for _, mistake := range []struct{ flag, value, says string }{
		{"--secret-file", otherSecret, "has a different cluster secret"},
		{"--name", "n2", "belongs to the running node"},
		{"--data", s.node("n2").DataDir(), "is in use"},
		{"--data", foreign.DataDir(), "this data directory is from cluster"},
	} {
		n := s.machine("mistaken", "r1")
		n.Flags, s.mayExit = map[string]string{mistake.flag: mistake.value}, []string{n.Name}
		if mistake.value == foreign.DataDir() {
			n.Flags["--name"] = foreign.Name
		}
		s.serve(n, serve)
		s.awaitLog(n, p.quotes(t, mistake.says), 1)
		must(t, n.Wipe())
	}

	n := s.machine("n10", "r1")
	s.serve(n, serve)
	s.until("drover status", "n10", p.quotes(t, "Converged"))
	if got := s.status().node("n10"); got.Copies == 0 {
		t.Fatalf("the status says converged, and n10 has %+v", got)
	}
	must(t, n.API().Ready(t.Context()))
	s.has(s.run("drover init", "--at n1.example.net:7672 --secret-file secret --user other --password-file password"), "already")
	s.awaitWhole(4)
	s.finish()
}

func TestRetireARack(t *testing.T) {
	p := open(t, "retire-a-rack.md")
	s := play(t, p, cluster.Config{Nodes: 6})
	running, dead := s.node("n3"), s.node("n6")
	dead.Kill()

	s.has(s.exits(refused, "drover drain --rack r3 --dry-run"), p.quotes(t, "--allow-shared-racks"))
	s.add("r4")
	s.run("drover drain --rack r3 --dry-run")

	s.run("drover moves pace gentle")
	s.run("drover moves pace balanced")

	// A drain that is paused, and then taken back.
	s.run("drover moves limit 20MiB/s")
	s.run("drover moves pause")
	s.exits(timedOut, "drover drain --rack r3", "--timeout 1s")
	s.run("drover undrain --rack r3")
	s.run("drover moves resume")
	s.serves()

	s.has(s.run("drover drain --rack r3"), p.quotes(t, "Drained"))
	s.has(s.run("drover drains"), "n3, n6", "done", "cancelled")
	s.run("drover moves limit off")
	if file, err := running.Search(load.Marker); file != "" || err != nil || running.API().Ready(t.Context()) == nil {
		t.Fatalf("the drained node is ready, or has messages in %q (%v)", file, err)
	}
	s.eventually("the rack has no clients", func() bool {
		s.try("drover status")
		n := s.status().node("n3")
		return n.Live && n.Clients == 0
	})
	running.Terminate(patience)
	s.has(s.run("drover inspect", running.DataDir()), p.quotes(t, "0 copies"))
	s.run("drover remove --rack r3")
	s.awaitWhole(5)

	s.mayExit = []string{dead.Name}
	must(t, dead.Start())
	must(t, s.AwaitErased(t.Context(), []*cluster.Node{dead}, time.Now().Add(patience)))
	if len(s.Report.Violations) > 0 {
		t.Fatal(s.Report.Violations)
	}
	s.run("drover set-aside list")

	s.fill["NAME"] = dead.Name
	s.run("drover admit NAME")
	s.awaitWhole(6)
	s.finish()
}

func TestABlockedDrain(t *testing.T) {
	p := open(t, "blocked-drain.md")
	s := play(t, p, cluster.Config{Nodes: 4})
	s.fill["QUEUE"] = s.Engine.QueueNames()[0]
	spare := s.node("n4")
	s.env = append(s.env, "DROVER_ALLOW_SHARED_RACKS=true")

	// Every queue has a copy on n2, which is alone in its rack.
	s.setUp("drover moves pause")
	s.exits(timedOut, "drover drain", "n2 --timeout 1s")
	s.until("drover status", p.quotes(t, "moves are paused"), "drover moves resume")
	s.until("drover queues --troubled", s.fill["QUEUE"])
	s.until("drover explain QUEUE", "paused")
	s.serves()

	spare.Kill()
	s.run("drover moves resume")
	s.eventually("status names another cause that the page has", func() bool {
		out, _ := s.try("drover status")
		return strings.Contains(out, p.quotes(t, "no node can take its copy")) || strings.Contains(out, p.quotes(t, "a copy that stays is unreachable")) ||
			strings.Contains(out, p.quotes(t, "the node that should take a copy is unreachable"))
	})
	s.serves()
	must(t, spare.Start())
	s.run("drover drain", "n2")
	s.run("drover undrain", "n2")
	s.awaitWhole(4)
	s.finish()
}

func TestReplaceADeadMachine(t *testing.T) {
	const serve = "drover serve --name n5 --rack r2 --data /var/lib/drover --secret-file secret --join n1.example.net:7672"
	p := open(t, "replace-a-dead-machine.md")
	s := play(t, p, cluster.Config{Nodes: 6, RepairAfter: time.Hour})
	die := func() {
		must(t, s.node("n5").Wipe())
		must(t, s.node("n5").Reboot())
		if out := s.until("drover status", p.quotes(t, "node_down")); strings.Contains(out, "Blocked") {
			t.Fatal("one dead machine has blocked some queues")
		}
		s.serves()
	}
	replaced := func() {
		s.until("drover status", p.quotes(t, "Converged"))
		if got := s.status().node("n5"); !got.Live || got.Copies == 0 {
			t.Fatalf("the status says converged, and n5 has %+v", got)
		}
		s.awaitWhole(6)
	}

	die()
	s.serve(s.node("n5"), serve) // The old machine, with a new disk.
	replaced()

	die()
	elsewhere := s.machine("n5", "r2")
	s.serve(elsewhere, serve)
	s.awaitLog(elsewhere, "drover admit n5", 1)
	s.run("drover admit n5")
	replaced()

	die()
	s.run("drover drain n5")
	s.run("drover remove n5")
	s.awaitWhole(5)
	s.finish()
}
