package interop

import (
	"io"
	"net/http"
	"strings"
	"testing"
)

type outcomeFigures struct {
	Leader string
	Stats  struct {
		Ack, Redeliver   int
		AckDetails       struct{ Rate float64 } `json:"ack_details"`
		RedeliverDetails struct{ Rate float64 } `json:"redeliver_details"`
	} `json:"message_stats"`
}

func TestCountsOfAcksAndRedeliveriesOutliveADrainAndKills(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 4)
	dial(t, h.node(0).AMQPURL()).queue("work", table{"x-queue-type": "quorum"})
	const ofQueue = "GET /api/queues/%2F/work"
	var shown outcomeFigures
	eventually(t, "the queue has a leader", func() bool {
		return apiOf(h.node(0)).try(t, ofQueue, "", &shown) == http.StatusOK && shown.Leader != ""
	})
	leader, other := h.named(shown.Leader), h.node(0)
	if other == leader {
		other = h.node(1)
	}
	admin, c, jobs := apiOf(other), dial(t, other.AMQPURL()), 0
	eventually(t, "the rates show", func() bool {
		c.send("", "work", "job")
		for range 2 {
			must(t, c.take("work").Nack(false, true))
		}
		c.expect("work", "job")
		jobs++
		admin.do(t, ofQueue, "", &shown)
		return shown.Stats.AckDetails.Rate > 0 && shown.Stats.RedeliverDetails.Rate > 0
	})
	awaitCounts := func(when string, sinceStart int) {
		for request, jobs := range map[string]int{ofQueue: jobs, "GET /api/vhosts/%2F": sinceStart, "GET /api/overview": sinceStart} {
			eventually(t, request+" has the counts "+when, func() bool {
				var now outcomeFigures
				return admin.try(t, request, "", &now) == http.StatusOK && now.Stats.Ack == jobs && now.Stats.Redeliver == 2*jobs
			})
		}
	}
	awaitCounts("at first", jobs)
	if _, metrics := fetchText(t, string(admin)+"/metrics/queues"); !strings.Contains(metrics, "drover_queue_acknowledged_total{") || !strings.Contains(metrics, "drover_queue_redelivered_total{") {
		t.Errorf("the metrics are:\n%s", metrics)
	}
	h.drain(t, leader)
	awaitCounts("after a drain", jobs)
	for _, n := range h.Nodes() {
		n.Kill()
	}
	for _, n := range h.Nodes() {
		must(t, n.Start())
	}
	must(t, other.AwaitListening(t.Context()))
	awaitCounts("after every node was killed", 0) // The vhost and the overview are counted by the nodes, as in RabbitMQ.
}

func fetchText(t *testing.T, url string) (http.Header, string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	must(t, err)
	answer, err := http.DefaultClient.Do(request)
	must(t, err)
	defer answer.Body.Close()
	text, err := io.ReadAll(answer.Body)
	must(t, err)
	return answer.Header, string(text)
}

// Nagios' checks send their password only to RabbitMQ's realm, and ask for a node as rabbit@HOST.
func TestAMonitorOfRabbitMQSeesAnotherNodesMemory(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 3)
	for path, realm := range map[string]string{"/api/nodes": "RabbitMQ Management", "/v1/status": "Drover"} {
		header, _ := fetchText(t, "http://"+h.node(0).HTTPAddress()+path)
		wantEqual(t, "the challenge of "+path, header.Get("WWW-Authenticate"), `Basic realm="`+realm+`", charset="UTF-8"`)
	}
	var node struct {
		Used      int64 `json:"mem_used"`
		Limit     int64 `json:"mem_limit"`
		Alarm     *bool `json:"mem_alarm"`
		DiskLimit int64 `json:"disk_free_limit"`
	}
	eventually(t, "the node's memory shows", func() bool {
		apiOf(h.node(0)).do(t, "GET /api/nodes/rabbit@"+h.node(1).Name, "", &node)
		return node.Used > 0
	})
	if node.Used >= node.Limit || node.Alarm == nil || *node.Alarm || node.DiskLimit <= 0 {
		t.Errorf("the node is %+v", node)
	}
}
