package runbooks

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/test/lab/cluster"
)

func TestLoseAZone(t *testing.T) {
	p := open(t, "lose-a-zone.md")
	for _, roundTrip := range []time.Duration{2 * time.Millisecond, 30 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			t.Parallel()
			loseAZone(play(t, p, cluster.Config{Nodes: 6, Racks: 6, Zones: 3, ZoneRoundTrip: roundTrip}))
		})
	}
}

func loseAZone(s *scene) {
	const serve = "drover serve --name n7 --zone z4 --rack r7 --data /var/lib/drover --secret-file secret --join n1.example.net:7672"
	t, p := s.t, s.page
	s.env = append(s.env, "DROVER_ZONE=z1") // As on a node's own machine. It must select nothing.
	s.until("drover safe-to-stop --zone z3", "Safe to stop n3, n6: yes")
	s.has(s.run("drover status"), "z3/r6", "6 racks of 3 zones")
	s.has(string(s.setUp("drover explain "+s.Engine.QueueNames()[0])), "z1/", "z2/", "z3/")

	lost := s.Where(func(n *cluster.Node) bool { return n.Zone == "z3" })
	for _, n := range lost {
		n.Kill()
	}
	s.serves()
	s.until("drover status", p.quotes(t, "node_down"), p.quotes(t, "copies_missing"), p.quotes(t, "repair_held"))
	s.eventually("every running node votes", func() bool {
		doc := s.status()
		return len(doc.Nodes) > 0 && !slices.ContainsFunc(doc.Nodes, func(n nodeStatus) bool { return n.Live && !n.Voter })
	})
	s.has(s.exits(refused, "drover drain --zone z3 --dry-run"), "in one zone", p.quotes(t, "--allow-shared-racks"))

	rebooted := s.node("n2")
	rebooted.Terminate(patience)
	must(t, rebooted.Reboot())
	must(t, rebooted.Start())
	s.serves()

	s.serve(s.machine("n7", "z4/r7"), serve)
	s.until("drover status", "z4/r7")
	hung := s.add("z4/r8")
	hung.Pause()
	s.run("drover drain --zone z3 --dry-run")
	s.has(s.run("drover drain --zone z3"), "Drained")
	s.awaitNoWarning(p.quotes(t, "shared_zones"))
	s.awaitNoWarning("copies_missing")
	hung.Resume()
	s.run("drover remove --zone z3")
	s.awaitWhole(6)

	s.mayExit = cluster.Names(lost)
	for _, n := range lost {
		must(t, n.Start())
	}
	must(t, s.AwaitErased(t.Context(), lost, time.Now().Add(patience)))
	if len(s.Report.Violations) > 0 {
		t.Fatal(s.Report.Violations)
	}
	s.finish()
}
