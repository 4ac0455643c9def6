package gateway_test

import (
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/amqp/amqp1"
	"github.com/drover-mq/drover/internal/frontend/manage"
)

// request sends a management request on a session of its own, with its body first, as RabbitMQ's Python client does.
// It returns the status, or else the condition with which the session or the connection ended.
func (p *peer) request(line string, body any) string {
	method, path, _ := strings.Cut(line, " ")
	replies := fromSource(receiving, amqp1.Source{Terminus: at(amqp1.ManagementAddress)})
	replies.Name = "out"
	p.begin().attachSender(sending, amqp1.ManagementAddress)
	p.send(replies, p.credit(0, 1, false))
	properties := amqp1.Properties{MessageID: amqp1.AppendString(nil, "1"), To: []byte(path), Subject: []byte(method)}
	p.transfer(amqp1.Transfer{Handle: sending, Settled: true}, properties.Append(amqp1.AppendSection(nil, amqp1.CodeValue, body)))
	for {
		performative, payload := p.frame()
		switch f := performative.(type) {
		case *amqp1.Detach:
			return string(f.Error.Condition)
		case *amqp1.End:
			return string(f.Error.Condition)
		case *amqp1.Close:
			return string(f.Error.Condition)
		case *amqp1.Transfer:
			var reply amqp1.Sections
			same(p.t, reply.Parse(payload), nil)
			return string(reply.Subject)
		}
	}
}

func (s server) openAs(t *testing.T, user string) *peer {
	p := s.dial(t)
	p.user = user
	return p.open(amqp1.Open{MaxFrameSize: amqp1.FrameBytesMin})
}

func TestNoManagementRequestServesAUserWithoutPermissions(t *testing.T) {
	s := startServer(t)
	s.ask(t, "PUT", "/api/users/nobody", `{"password": "a-password", "tags": ""}`)
	s.ask(t, "PUT", "/api/permissions/%2F/nobody", `{"configure": "", "write": "", "read": ""}`)
	samples := map[string]struct {
		line string
		body any
	}{
		"GET /queues/*":             {"GET /queues/q", nil},
		"PUT /queues/*":             {"PUT /queues/q", amqp1.Map{}},
		"DELETE /queues/*":          {"DELETE /queues/q", nil},
		"DELETE /queues/*/messages": {"DELETE /queues/q/messages", nil},
		"PUT /exchanges/*":          {"PUT /exchanges/x", amqp1.Map{}},
		"DELETE /exchanges/*":       {"DELETE /exchanges/x", nil},
		"POST /bindings":            {"POST /bindings", amqp1.Map{{Key: "source", Value: "x"}, {Key: "destination_queue", Value: "q"}}},
		"GET /bindings":             {"GET /bindings?src=x&dstq=q&key=", nil},
		"DELETE /bindings/*":        {"DELETE /bindings/src=x;dstq=q;key=;args=", nil},
	}
	for _, pattern := range manage.Patterns() {
		if pattern == "PUT /auth/tokens" { // It concerns only the connection's own login.
			continue
		}
		sample, has := samples[pattern]
		if !has {
			t.Fatalf("%s has no sample", pattern)
		}
		s.ask(t, "PUT", "/api/queues/%2F/q", `{"durable": true}`)
		s.ask(t, "PUT", "/api/exchanges/%2F/x", `{"type": "direct", "durable": true}`)
		if got := s.openAs(t, "nobody").request(sample.line, sample.body); got != string(amqp1.UnauthorizedAccess) {
			t.Errorf("%s: a user without permissions got %s", pattern, got)
		}
		if got := s.openAs(t, "admin").request(sample.line, sample.body); got[0] != '2' {
			t.Errorf("%s: the administrator got %s", pattern, got)
		}
	}
}

func unbindSucceedsOnlyIfNothingRoutes(t *testing.T, s server) {
	p := s.fill(t, "")
	const routed = 9
	p.attachSender(routed, "/exchanges/amq.direct")
	unbind := "DELETE /bindings/src=amq.direct;dstq=" + amqp1.Escape(t.Name()) + ";key=;args="
	for _, c := range []struct {
		args    amqp1.Map
		status  string
		outcome amqp1.Code
	}{{amqp1.Map{}, "204", amqp1.Released}, {amqp1.Map{{Key: "a", Value: 1}}, "409", amqp1.Accepted}} {
		binding := amqp1.Map{{Key: "source", Value: "amq.direct"}, {Key: "destination_queue", Value: t.Name()}, {Key: "binding_key", Value: ""}, {Key: "arguments", Value: c.args}}
		same(t, s.openAs(t, "admin").request("POST /bindings", binding), "204")
		same(t, s.openAs(t, "admin").request(unbind, nil), c.status)
		same(t, p.publish(routed, data("m")).Code, c.outcome)
	}
}
