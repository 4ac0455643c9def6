package runbooks

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/test/lab/cluster"
	"github.com/drover-mq/drover/test/lab/load"
)

func furtherCells(n *cluster.Node) []string {
	dirs, _ := filepath.Glob(filepath.Join(n.DataDir(), "cell-*"))
	return dirs
}

// Three machines in one rack, so that only the rule for machines keeps copies apart.
func TestMachinesChangeTheirCellsUnderLoad(t *testing.T) {
	s := play(t, nil, cluster.Config{Nodes: 3, Racks: 1, Args: []string{"--cells=1"}})
	// settled waits for each machine to list one copy of each queue.
	settled := func() {
		t.Helper()
		for start := time.Now(); ; time.Sleep(100 * time.Millisecond) {
			_, found := s.Verify(t.Context(), s.Nodes()[0], s.Nodes(), nil)
			if len(found) == 0 {
				break
			} else if time.Since(start) > patience {
				t.Fatal(found)
			}
		}
		s.serves()
	}
	restart := func(n *cluster.Node, meanwhile func()) {
		t.Helper()
		if !n.Terminate(patience) {
			t.Fatalf("%s did not stop in order", n.Name)
		}
		meanwhile()
		must(t, n.Start())
		settled()
	}
	s.Args = []string{"--cells=3"}
	for _, n := range s.Nodes() {
		restart(n, func() {})
	}
	n := s.Nodes()[1]
	restart(n, func() {
		if dirs := furtherCells(n); len(dirs) != 2 {
			t.Fatalf("the further cells are %v", dirs)
		}
		must(t, os.RemoveAll(filepath.Join(n.DataDir(), "wal"))) // The first cell is born again beside them.
	})
	n.Kill()
	s.serves()
	must(t, n.Reboot())
	s.Args = []string{"--cells=1"}
	must(t, n.Start())
	for start := time.Now(); len(furtherCells(n)) > 0; time.Sleep(100 * time.Millisecond) {
		if time.Since(start) > patience {
			t.Fatalf("%v are not deleted", furtherCells(n))
		}
	}
	settled()
	s.finish()
}

// links returns the number of a node's connections to others.
func (s *scene) links(n *cluster.Node) (links int) {
	answer, err := http.Get("http://" + n.HTTPAddress() + "/metrics")
	must(s.t, err)
	defer answer.Body.Close()
	metrics, err := io.ReadAll(answer.Body)
	must(s.t, err)
	_, rest, _ := strings.Cut(string(metrics), "\ndrover_peer_links ")
	_, err = fmt.Sscan(rest, &links)
	must(s.t, err)
	return links
}

func TestTheCellsOfManyMachinesShareLinksThroughANewSecretAndAKill(t *testing.T) {
	const machines, cells = 8, 4
	config := cluster.Config{Nodes: machines, Racks: 4, RepairAfter: time.Hour, Args: []string{fmt.Sprint("--cells=", cells)}}
	s := stageWith(t, nil, config, func(spec *load.Spec) { spec.Queues, spec.Connections = 120, 3*machines*cells })
	s.begin()
	s.setUp("umask 077; head -c 32 /dev/urandom | base64 > new")
	for _, step := range []string{"cp -p new secret.other", "cp -p secret secret.other && cp -p new secret", "rm secret.other"} {
		s.setUp(step)
		for _, n := range s.Nodes() {
			const reloaded = "reloaded the certificate and the secret"
			before := strings.Count(s.logOf(n), reloaded)
			n.Reload()
			s.awaitLog(n, reloaded, before+1)
		}
		s.serves()
	}
	s.undisturbed()

	n := s.Nodes()[machines-1]
	n.Kill()
	s.serves()
	must(t, n.Start())
	s.awaitWhole(machines)
	s.serves()
	if links, unshared := s.links(n), 2*(machines-1)*cells*cells; links > unshared*3/4 {
		t.Errorf("%s has %d links, of the %d that its cells could have by themselves", n.Name, links, unshared)
	}
	if strings.Contains(s.logOf(n), "different cluster secret") {
		t.Error("a link still used the old secret")
	}
	s.finish()
}
