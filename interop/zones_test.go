//go:build interop

package interop

import (
	"testing"

	"github.com/drover-mq/drover/test/lab/cluster"
)

// TestTheConsoleRetiresAZone gives every zone a rack of the same name.
func TestTheConsoleRetiresAZone(t *testing.T) {
	t.Parallel()
	c, err := cluster.New(cluster.Config{Nodes: 2, Racks: 1, Zones: 1, Procs: 2, Binary: binary})
	must(t, err)
	defer func() { must(t, c.Close()) }()
	must(t, c.Form(t.Context()))
	for _, site := range []string{"z2/r1", "z4/r1", "z3/r1"} {
		must(t, errorOf(c.Add(site)))
	}
	browse(t, "zones.js", "CONSOLE_URL="+c.Nodes()[0].API().URL)
}
