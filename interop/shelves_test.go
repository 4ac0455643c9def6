package interop

import (
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/drover-mq/drover/test/lab/cluster"
)

// fewestSeats returns the lowest count of seats on any node.
func (h *herd) fewestSeats(t *testing.T) int {
	var counts []int
	for _, n := range h.Nodes() {
		_, rest, _ := strings.Cut(metricsOf(t, n), "\ndrover_groups_idle ")
		line, _, _ := strings.Cut(rest, "\n")
		count, _ := strconv.Atoi(line)
		counts = append(counts, count)
	}
	return slices.Min(counts)
}

func TestTheToolsFindTheSeatsOfEveryCell(t *testing.T) {
	const queues = 1200
	from := startClusterWith(t, cluster.Config{Nodes: 3, Args: []string{"--cells=4"}})
	old := dial(t, from.node(0).AMQPURL())
	for i := range queues {
		name := fmt.Sprint("q", i)
		old.queue(name, nil)
		old.send("", name, "for "+name)
	}
	const mostQueues = queues * 9 / 10 // One that is alone on its nodes and in its cell never boards.
	eventually(t, "the queues are aboard", func() bool { return from.fewestSeats(t) >= mostQueues })

	var listed []struct{ Messages int }
	apiOf(from.node(1)).do(t, "GET /api/queues", "", &listed)
	total := 0
	for _, q := range listed {
		total += q.Messages
	}
	wantEqual(t, "the messages in the listing", total, queues)
	place := t.TempDir()
	from.command(t, "backup", place)
	wantEqual(t, "the queues are still aboard", from.fewestSeats(t) >= mostQueues, true)

	to := startCluster(t, 1)
	dir, file := from.node(2).DataDir(), filepath.Join(t.TempDir(), "messages.jsonl")
	from.kill(from.node(2))
	report := to.command(t, "inspect", dir, "--salvage", file)
	if !strings.Contains(report, "1,200 messages in") {
		t.Errorf("inspect says:\n%s", report[max(0, len(report)-500):])
	}
	to.command(t, "restore", place)
	to.command(t, "republish", file, "--amqp-url", to.node(0).AMQPURL())
	restored := dial(t, to.node(0).AMQPURL())
	for i := range queues {
		name := fmt.Sprint("q", i)
		restored.expect(name, "for "+name, "for "+name)
	}
}
