//go:build interop

package interop

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/drover-mq/drover/test/lab/cluster"
	"github.com/drover-mq/drover/test/lab/load"
	"github.com/drover-mq/drover/test/lab/rig"
)

var (
	consoleQueues = flag.Int("console-queues", 2500, "the queues in TestTheConsoleAmongManyQueues")
	consoleNodes  = flag.Int("console-nodes", 8, "its nodes, which are in four racks")
)

func browse(t *testing.T, script string, env ...string) {
	cmd := exec.CommandContext(t.Context(), "node", "clients/console/"+script)
	cmd.Env = append(append(os.Environ(), "NODE_PATH=../out/interop/node/node_modules"), env...)
	cmd.Stdout, cmd.Stderr = t.Output(), t.Output()
	must(t, cmd.Run())
}

// TestTheConsoleInABrowser clicks through every page, on a real cluster. With SCREENSHOTS set
// to a directory, it leaves pictures of them there.
func TestTheConsoleInABrowser(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 3)
	browse(t, "daily.js", "CONSOLE_URL="+h.node(0).API().URL, "AMQP_URL="+h.node(1).AMQPURL())
}

// TestTheConsoleAmongManyQueues finds a backlog, looks at it, and retires a rack with a dead node,
// all in the browser and under load. Then it checks every message.
func TestTheConsoleAmongManyQueues(t *testing.T) {
	t.Parallel()
	ctx, spec := t.Context(), load.DefaultSpec()
	spec.Queues, spec.Prefix, spec.ProbeEvery = *consoleQueues, "orders", time.Duration(*consoleQueues)*5*time.Millisecond
	spec.Backlog = load.Backlog{Bytes: 8 << 20, Queues: 1}
	r, err := rig.New(t.Name(), cluster.Config{Nodes: *consoleNodes, Racks: 4, Procs: 2, Binary: binary}, t.Output())
	must(t, err)
	defer func() {
		must(t, r.Close(false, false))
		for _, v := range r.Report.Broken {
			t.Error(v)
		}
	}()
	must(t, r.Form(ctx, spec))
	must(t, r.Declare(ctx))
	must(t, r.Connect(ctx))
	must(t, errorOf(r.Engine.Fill(ctx, patience)))
	r.StartLoad(ctx)
	r.Where(func(n *cluster.Node) bool { return n.Rack == "r4" })[0].Kill()

	browse(t, "large.js", "CONSOLE_URL="+r.Nodes()[1].API().URL, fmt.Sprint("QUEUES=", spec.Queues), "BACKLOG="+spec.QueueName(spec.BacklogRank(0)))

	r.StopLoad()
	t.Logf("while the browser was open: %+v", r.Engine.Counts())
	_, silent := r.Engine.Finish(ctx, patience)
	r.Report.Violate(silent...)
	for record := range r.Engine.Histories() {
		r.Report.Violate(record.Check()...)
	}
	t.Logf("checked every message: %+v", r.Engine.Counts())
}
