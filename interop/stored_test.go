package interop

import (
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/test/lab/cluster"
)

// A store is a cluster of one node that serves MQTT.
type store struct {
	side
	herd *herd
}

func startStore(t *testing.T) store {
	h := startClusterWith(t, cluster.Config{Nodes: 1, MQTT: true})
	return store{side{api: apiOf(h.node(0)), urls: []string{h.node(0).AMQPURL()}, drover: true}, h}
}

// retained returns the message of a topic, or "".
func (s store) retained(t *testing.T, topic string) string {
	reader, events := connectDevice(t, s.herd.node(0), "reader")
	defer reader.Disconnect(100)
	awaitToken(t, reader.Subscribe(topic, 1, nil))
	awaitToken(t, reader.Publish(topic, 1, false, "end"))
	first := <-events
	if first != "end" {
		expectEvent(t, events, "end")
	}
	awaitToken(t, reader.Unsubscribe(topic))
	return strings.TrimSuffix(first, "end")
}

func (s store) retain(t *testing.T, topic, body string) {
	office, _ := connectDevice(t, s.herd.node(0), "office")
	defer office.Disconnect(100)
	awaitToken(t, office.Publish(topic, 1, true, body))
}

// A storedItem is a row of docs/internals/stored.md.
type storedItem struct {
	name    string
	make    func(*testing.T, store)
	isThere func(*testing.T, store) bool
}

func madeOverHTTP(name, path, body string) storedItem {
	return storedItem{
		name,
		func(t *testing.T, s store) { s.api.do(t, "PUT "+path, body, nil) },
		func(t *testing.T, s store) bool { return s.api.try(t, "GET "+path, "", nil) == 200 },
	}
}

func hasMessages(t *testing.T, s store, queue string) bool {
	var q struct{ Messages int }
	for end := time.Now().Add(10 * time.Second); q.Messages == 0 && time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		s.api.try(t, "GET /api/queues/%2F/"+queue, "", &q)
	}
	return q.Messages > 0
}

var storedItems = []storedItem{
	madeOverHTTP("vhosts", "/api/vhosts/depot", `{"description": "trucks"}`),
	madeOverHTTP("users", "/api/users/ann", `{"password": "correct-horse", "tags": ""}`),
	madeOverHTTP("permissions", "/api/permissions/depot/ann", `{"configure": "", "write": "", "read": ".*"}`),
	madeOverHTTP("topic permissions", "/api/topic-permissions/depot/ann", `{"exchange": "amq.topic", "write": "", "read": ""}`),
	{"limits", func(t *testing.T, s store) {
		s.api.do(t, "PUT /api/vhost-limits/depot/max-queues", `{"value": 9}`, nil)
	}, func(t *testing.T, s store) bool {
		var limits []any
		return s.api.try(t, "GET /api/vhost-limits/depot", "", &limits) == 200 && len(limits) == 1
	}},
	madeOverHTTP("policies", "/api/policies/depot/cap", `{"pattern": "", "definition": {"max-length": 9}}`),
	madeOverHTTP("global parameters", "/api/global-parameters/site", `{"value": "north"}`),
	madeOverHTTP("exchanges", "/api/exchanges/%2F/later", `{"type": "x-delayed-message", "durable": true, "arguments": {"x-delayed-type": "fanout"}}`),
	madeOverHTTP("queues", "/api/queues/%2F/jobs", `{"durable": true}`),
	{"bindings", func(t *testing.T, s store) {
		must(t, dial(t, s.urls[0]).QueueBind("jobs", "", "later", false, nil))
	}, func(t *testing.T, s store) bool {
		var bindings []any
		return s.api.try(t, "GET /api/bindings/%2F/e/later/q/jobs", "", &bindings) == 200 && len(bindings) == 1
	}},
	{"messages", func(t *testing.T, s store) { dial(t, s.urls[0]).send("", "jobs", "job") }, func(t *testing.T, s store) bool {
		_, has, err := dial(t, s.urls[0]).Get("jobs", true)
		return err == nil && has
	}},
	{"delayed messages", func(t *testing.T, s store) {
		dial(t, s.urls[0]).sendMessage("later", "", amqp.Publishing{Headers: table{"x-delay": int32(3_600_000)}})
	}, func(t *testing.T, s store) bool { return hasMessages(t, s, "amq.delayed.later") }},
	{"sessions of MQTT", func(t *testing.T, s store) {
		truck, _ := connectDevice(t, s.herd.node(0), "truck")
		awaitToken(t, truck.Subscribe("firmware/v1.2", 0, nil))
		truck.Disconnect(100)
	}, func(t *testing.T, s store) bool {
		truck, events := connectDevice(t, s.herd.node(0), "truck")
		awaitToken(t, truck.Publish("firmware/v1.2", 1, false, "heard"))
		select {
		case event := <-events:
			return event == "heard"
		case <-time.After(patience):
			return false
		}
	}},
	{"retained messages", func(t *testing.T, s store) { s.retain(t, "config", "route") }, func(t *testing.T, s store) bool { return s.retained(t, "config") == "route" }},
}

// storedList returns the cells of the first table's rows.
func storedList(t *testing.T) (rows [][]string) {
	page, err := os.ReadFile("../docs/internals/stored.md")
	must(t, err)
	first, _, _ := strings.Cut(string(page), "## What no tool carries")
	for line := range strings.Lines(first) {
		if cells := strings.Split(strings.ReplaceAll(line, "| |", "|  |"), " | "); len(cells) > 1 && cells[0] != "| item" {
			rows = append(rows, append([]string{strings.TrimPrefix(cells[0], "| ")}, cells[2:]...))
		}
	}
	return rows
}

func TestEachToolCarriesWhatTheListSays(t *testing.T) {
	t.Parallel()
	rows, from := storedList(t), startStore(t)
	wantEqual(t, "the number of items", len(rows), len(storedItems))
	for i, item := range storedItems {
		wantEqual(t, "an item of the list", rows[i][0], item.name)
		item.make(t, from)
	}
	restored, moved, imported, place := startStore(t), startStore(t), startStore(t), t.TempDir()
	from.exits(t, 0, "backup", place)
	restored.exits(t, 0, "restore", place)
	file := filepath.Join(t.TempDir(), "definitions.json")
	// The import would otherwise give its cluster's administrator another password.
	login, err := url.Parse(from.urls[0])
	must(t, err)
	export := strings.ReplaceAll(from.herd.command(t, "definitions", "export"), strconv.Quote(login.User.Username()), `"former"`)
	must(t, os.WriteFile(file, []byte(export), 0o600))
	imported.exits(t, 0, "definitions", "import", file)
	report := startMover(t, from.side, moved.side).finish(t, 3)
	wantEqual(t, "the delayed messages are named", strings.Contains(report.of("amq.delayed.later").Skipped, "delayed"), true)

	for column, to := range []store{restored, moved, imported} {
		for i, item := range storedItems {
			if said := rows[i][column+1]; said == "yes" && !item.isThere(t, to) {
				t.Errorf("the tool of column %d has not carried the %s", column+3, item.name)
			}
		}
	}
}

func TestRetainedMessagesFollowTheSourceUntilADeviceHasMoved(t *testing.T) {
	t.Parallel()
	from, to := startStore(t), startStore(t)
	for _, topic := range []string{"changed", "withdrawn", "done", "status"} {
		from.retain(t, topic, "first")
	}
	startMover(t, from.side, to.side, "--dry-run").finish(t, 0).wantNote(t, "4 retained messages")
	wantEqual(t, "after a dry run", to.retained(t, "status"), "")
	startMover(t, from.side, to.side).finish(t, 0)

	from.retain(t, "changed", "second")
	from.retain(t, "withdrawn", "")
	to.retain(t, "done", "")
	to.retain(t, "status", "first")
	from.retain(t, "status", "offline")
	startMover(t, from.side, to.side).finish(t, 0)
	for topic, want := range map[string]string{"changed": "second", "withdrawn": "", "done": "", "status": "first"} {
		wantEqual(t, topic, to.retained(t, topic), want)
	}
}

func TestTheWayBackReplacesTheRetainedMessagesThatStayedAndNamesThoseInDoubt(t *testing.T) {
	t.Parallel()
	a, b := startStore(t), startStore(t)
	a.retain(t, "changed", "unlock")
	a.retain(t, "cleared", "unlock")
	startMover(t, a.side, b.side).finish(t, 0)
	b.retain(t, "changed", "lock")
	b.retain(t, "cleared", "")
	startMover(t, b.side, a.side).finish(t, 0)
	wantEqual(t, "what is back", a.retained(t, "changed")+a.retained(t, "cleared"), "lock")

	a.retain(t, "cleared", "unlock")
	a.retain(t, "both", "here")
	b.retain(t, "both", "there")
	for range 2 {
		wantEqual(t, "the topic in doubt is named", strings.Contains(startMover(t, b.side, a.side).finish(t, 3).LeftBehind[0], `"both"`), true)
	}
	a.retain(t, "both", "")
	startMover(t, b.side, a.side).finish(t, 0)
	wantEqual(t, "in the end", a.retained(t, "cleared")+" "+a.retained(t, "both"), "unlock there")
}
