package interop

import (
	"bytes"
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"

	wire "github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/salvage"
)

// withQuarantine starts a node whose queue "jobs" has lost some to the quarantine.
func withQuarantine(t *testing.T, jobs ...string) (*herd, client) {
	h := startCluster(t, 1)
	c := dial(t, h.node(0).AMQPURL())
	c.queue("jobs", table{"x-delivery-limit": 0})
	for _, job := range jobs {
		c.sendMessage("", "jobs", amqp.Publishing{Body: []byte(job)})
		c.take("jobs")
		must(t, c.recover(true))
	}
	eventually(t, "they are in quarantine", func() bool { q, _ := c.inspect(meta.QuarantineQueue); return q.Messages == len(jobs) })
	return h, c
}

func TestLettersThatAreBroughtToAnotherQuarantineMoveBack(t *testing.T) {
	t.Parallel()
	for name, bring := range map[string]func(t *testing.T, from, to *herd){
		"republish": func(t *testing.T, from, to *herd) {
			dir, file := from.node(0).DataDir(), filepath.Join(t.TempDir(), "messages.jsonl")
			from.kill(from.node(0))
			to.command(t, "inspect", dir, "--salvage", file, "--queue", meta.QuarantineQueue)
			to.command(t, "republish", file, "--amqp-url", to.node(0).AMQPURL())
		},
		"migrate": func(t *testing.T, from, to *herd) {
			sideOf := func(h *herd) side {
				return side{api: apiOf(h.node(0)), urls: []string{h.node(0).AMQPURL()}, drover: true}
			}
			startMover(t, sideOf(from), sideOf(to)).finish(t, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			from, _ := withQuarantine(t, "a", "b")
			to, c := withQuarantine(t, "own")
			bring(t, from, to)
			wantEqual(t, "the output", to.command(t, "quarantine", "move-back"), "Moved 3 messages back.\n")
			c.expect("jobs", "own", "a", "b")
		})
	}
}

func republishToQuarantine(t *testing.T, h *herd, diedIn string, p wire.Properties) {
	line, err := json.Marshal(salvage.Message{VHost: "/", Queue: meta.QuarantineQueue, DiedIn: diedIn, Header: p.Encode(), Body: []byte("m")})
	must(t, err)
	must(t, errorOf(salvage.Republish(t.Context(), bytes.NewReader(line), 0, salvage.Destination{URL: h.node(0).AMQPURL()})))
}

func TestARepublishedLetterDoesNotExpireInQuarantine(t *testing.T) {
	t.Parallel()
	h, c := withQuarantine(t, "own")
	c.expect(meta.QuarantineQueue, "own")
	republishToQuarantine(t, h, "jobs", wire.Properties{Expiration: "1"})
	time.Sleep(time.Second)
	c.expect(meta.QuarantineQueue, "m")
}

func TestALetterInQuarantineWithoutItsQueuesNameIsLeftForThatReason(t *testing.T) {
	t.Parallel()
	h, c := withQuarantine(t, "own")
	republishToQuarantine(t, h, "", wire.Properties{})
	c.sendMessage("", meta.QuarantineQueue, amqp.Publishing{Headers: table{"x-drover-died-in": "jobs"}})
	wantEqual(t, "the output", h.command(t, "quarantine", "move-back"),
		"Moved 1 message back.\nLeft 2 messages in quarantine: no record says in which other queue they died.\n")
}

func TestARepublishedLetterWithFullHeadersMovesBack(t *testing.T) {
	h, c := withQuarantine(t, "own")
	name := strings.Repeat("q", 250)
	c.queue(name, nil)
	republishToQuarantine(t, h, name, wire.Properties{Headers: wire.Table{"pad": strings.Repeat("x", wire.HeaderBytesMax-250)}})
	wantEqual(t, "the output", h.command(t, "quarantine", "move-back"), "Moved 2 messages back.\n")
}
