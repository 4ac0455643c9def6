package gateway_test

import (
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/amqp/amqp1"
	"github.com/drover-mq/drover/internal/frontend/gateway"
)

func TestAManagementRequestThatArrivesWithItsHangUpIsNotCarriedOut(t *testing.T) {
	s := startServer(t)
	for range 10 {
		p := s.openAs(t, "admin")
		replies := fromSource(receiving, amqp1.Source{Terminus: at(amqp1.ManagementAddress)})
		replies.Name = "out"
		p.begin().attachSender(sending, amqp1.ManagementAddress)
		p.send(replies)
		next[*amqp1.Attach](p)
		gateway.Cork(t, p.Conn)
		properties := amqp1.Properties{MessageID: amqp1.AppendString(nil, "1"), To: []byte("/exchanges/abandoned"), Subject: []byte("PUT")}
		p.transfer(amqp1.Transfer{Handle: sending, Settled: true}, properties.Append(amqp1.AppendSection(nil, amqp1.CodeValue, amqp1.Map{})))
		check(t, p.Close())
		s.awaitNoMemoryHeld(t)
	}
	same(t, s.openAs(t, "admin").request("PUT /exchanges/awaited", amqp1.Map{}), "204")
	listed := s.ask(t, "GET", "/api/exchanges", "")
	same(t, []bool{strings.Contains(listed, "awaited"), strings.Contains(listed, "abandoned")}, []bool{true, false})
}
