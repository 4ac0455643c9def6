package interop

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	amqp "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/test/lab/cluster"
)

// Connections go to the cell that has fewest, so the first three are on three cells.
func TestTheCellsOfANodeLookLikeOneNode(t *testing.T) {
	t.Parallel()
	h := startClusterWith(t, cluster.Config{Nodes: 2, Args: []string{"--cells=4"}})
	var clients []client
	for i, n := range []*cluster.Node{h.node(1), h.node(0), h.node(0), h.node(0)} {
		clients = append(clients, dial(t, n.AMQPURL()))
		if c, name := clients[i], fmt.Sprint("server", i); i < 2 {
			c.exchange("requests", "x-local-random", nil)
			must(t, errorOf(c.QueueDeclare(name, false, false, true, false, nil)))
			must(t, c.QueueBind(name, "", "requests", false, nil))
			must(t, errorOf(c.QueuePurge(name, false))) // It has its copy once it answers.
		}
	}
	for _, c := range clients[1:] {
		bodies := strings.Fields("1 2 3 4 5 6 7 8 9 10")
		c.send("requests", "", bodies...)
		clients[1].expect("server1", bodies...)
	}

	h.command(t, "limit", "set", "max-connections", "4", "--vhost", "/")
	eventually(t, "a connection is refused", func() bool {
		c, err := amqp.Dial(h.node(0).AMQPURL())
		if err == nil {
			must(t, c.Close())
		}
		return err != nil
	})
	eventually(t, "the metrics count every cell", func() bool {
		response, err := http.Get(h.node(0).API().URL + "/metrics")
		must(t, err)
		defer response.Body.Close()
		text, err := io.ReadAll(response.Body)
		must(t, err)
		return strings.Contains(string(text), "\ndrover_connections 3\n") && strings.Contains(string(text), `drover_refusals_total{limit="max-connections"} 1`)
	})
	if status := h.command(t, "status", "--json"); strings.Count(status, `"cells": 4`) != 2 {
		t.Errorf("the status is %s", status)
	}
}
