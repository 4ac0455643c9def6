package interop

import (
	"math/rand/v2"
	"strconv"
	"syscall"
	"testing"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/internal/control/meta"
)

// meddler changes a target's policies and bindings at random, and consumes from its queues. It deletes and purges none.
type meddler struct {
	t      *testing.T
	rnd    *rand.Rand
	at     side
	queues []string
	// found has the messages that it has acknowledged.
	found map[string]bool
}

func (m *meddler) anyOf(choices ...string) string { return choices[m.rnd.IntN(len(choices))] }

// step may be refused, as when a queue has expired or a node has just died.
func (m *meddler) step() {
	queue, other := m.anyOf(m.queues...), m.anyOf(m.queues...)
	switch m.rnd.IntN(8) {
	case 0, 1, 2:
		limit := m.anyOf(`"message-ttl": 1`, `"message-ttl": 300`, `"max-length": 0`, `"max-length": 20`, `"max-length-bytes": 50`, `"expires": 200`,
			`"max-length": 5, "overflow": "reject-publish-dlx"`, `"delivery-limit": 0`)
		route := m.anyOf("", `, "dead-letter-exchange": "dead"`, `, "dead-letter-exchange": "missing"`, `, "dead-letter-exchange": "", "dead-letter-routing-key": "`+other+`"`)
		m.at.api.try(m.t, "PUT /api/policies/%2F/"+queue, `{"pattern": "^`+queue+`$", "definition": {`+limit+route+`}}`, nil)
	case 3:
		m.at.api.try(m.t, "DELETE /api/policies/%2F/"+queue, "", nil)
	case 4:
		m.at.api.try(m.t, "PUT /api/queues/%2F/"+queue, `{"durable": true}`, nil)
		m.at.api.try(m.t, "POST /api/bindings/%2F/e/dead/q/"+queue, `{}`, nil)
	case 5:
		m.at.api.try(m.t, "DELETE /api/bindings/%2F/e/dead/q/"+queue+"/~", "", nil)
	case 6:
		m.at.api.try(m.t, "POST /api/queues/%2F/"+m.anyOf(queue, meta.QuarantineQueue)+"/move-back", `{"count": 5}`, nil)
	default:
		m.consume(m.at, queue, 10, func() bool { return m.rnd.IntN(2) == 0 })
	}
}

// consume gets up to so many messages, and acknowledges, rejects or requeues each.
func (m *meddler) consume(at side, queue string, most int, acks func() bool) {
	conn, err := amqp.Dial(at.urls[0])
	must(m.t, err)
	defer conn.Close()
	ch, err := conn.Channel()
	must(m.t, err)
	for range most {
		d, has, err := ch.Get(queue, false)
		if err != nil || !has {
			return
		}
		if acks() {
			m.found[string(d.Body)] = true
			_ = d.Ack(false) // If this fails, the message comes again.
		} else {
			_ = d.Reject(m.rnd.IntN(2) == 0)
		}
	}
}

func TestNoMessageIsLostWhileTheTargetChangesAtRandomDuringAMove(t *testing.T) {
	const rounds, perRound = 40, 10
	from, to := startLoneDrover(t), startDrover(t)
	m := &meddler{t, rand.New(rand.NewPCG(1, 0)), to, []string{"a", "b", "c", "d"}, map[string]bool{}}
	old := dial(t, from.urls[0])
	old.exchange("dead", "fanout", nil)
	for _, name := range m.queues {
		must(t, errorOf(old.QueueDeclare(name, true, false, false, false, nil)))
	}
	sent := 0
	follow := func() *mover {
		mover := startMover(t, from, to, "--follow", "--window", "8")
		eventually(t, "the mover has begun", func() bool { return to.api.try(t, "GET /api/permissions/%2F/drover-migrate", "", nil) == 200 })
		return mover
	}
	mover := follow()
	for round := range rounds {
		for range perRound * len(m.queues) {
			old.send("", m.queues[sent%len(m.queues)], strconv.Itoa(sent))
			sent++
		}
		for range 4 {
			m.step()
			time.Sleep(100 * time.Millisecond)
		}
		switch round {
		case rounds / 3:
			to.killNode(t)
		case 2 * rounds / 3:
			must(t, mover.Process.Kill())
			<-mover.exited
			mover = follow()
		}
	}
	must(t, mover.Process.Signal(syscall.SIGINT))
	<-mover.exited
	always := func() bool { return true }
	acked := len(m.found)
	for _, name := range m.queues {
		m.consume(from, name, sent, always)
	}
	left := len(m.found) - acked
	eventually(t, "each message is at the source, in a queue, or acked", func() bool {
		for _, name := range append(m.queues, meta.QuarantineQueue) {
			m.consume(to, name, sent, always)
		}
		return len(m.found) == sent
	})
	if t.Logf("%d sent, %d acked, %d left at the source", sent, acked, left); left > sent*3/4 {
		t.Error("too few have moved to show anything")
	}
}
