package runbooks

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/drover-mq/drover/test/lab/cluster"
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
