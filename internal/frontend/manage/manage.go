// Package manage serves the requests of RabbitMQ's management link for AMQP 1.0.
//
// A request is a message that imitates HTTP: its subject is the method, its property "to" the path, and its amqp-value the body.
// The response has the status code as its subject, and the request's message ID as its correlation ID.
package manage

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/amqp1"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// RequestBytesMax is the size of the largest request, as in RabbitMQ.
const RequestBytesMax = 128 << 10

// Request is a request that has been read. It keeps nothing of its payload.
type Request struct {
	id  amqp1.Raw
	run operation
}

// An operation carries out a request, and answers it once.
type operation func(*call)

// Parse reads a request. It fails only for a message that cannot be answered. A bad path or body is answered with status 400.
func Parse(payload []byte) (*Request, *amqp.Error) {
	if len(payload) > RequestBytesMax {
		return nil, amqp.Errorf(amqp.ContentTooLarge, "a management request may have at most %d bytes (%w)", RequestBytesMax, health.ArgumentBytes)
	}
	var s amqp1.Sections
	if err := s.Parse(amqp1.SortSections(payload)); err != nil { // RabbitMQ's Python client puts the body first.
		return nil, amqp.Errorf(amqp.SyntaxError, "%s", err.Description)
	}
	run, err := parseOperation(&s)
	if err != nil {
		run = func(c *call) { c.explain(http.StatusBadRequest, err.Error()) }
	}
	return &Request{id: bytes.Clone(s.MessageID), run: run}, nil
}

func parseOperation(s *amqp1.Sections) (operation, error) {
	body, failure := s.Value()
	if failure != nil {
		return nil, errors.New(failure.Description)
	}
	path, query, _ := strings.Cut(string(s.To), "?")
	segments, segment := strings.SplitN(path, "/", 4), ""
	if len(segments) > 2 && path != "/auth/tokens" {
		segment, segments[2] = segments[2], "*"
	}
	read := requests[string(s.Subject)+" "+strings.Join(segments, "/")]
	if read == nil {
		return nil, fmt.Errorf("unknown request '%.20s %.200s'", s.Subject, s.To)
	}
	in := new(input)
	run := read(in, parts{segment, query, body})
	return run, in.err
}

// parts are what a request has beyond its pattern. The segment stands for the pattern's asterisk.
type parts struct {
	segment, query string
	body           any
}

// requests has the reader of each request, by its pattern.
var requests = map[string]func(*input, parts) operation{
	"GET /queues/*": func(in *input, r parts) operation {
		return describeQueue(broker.QueueDeclare{Name: in.name(in.unescape(r.segment)), Passive: true})
	},
	"PUT /queues/*":             func(in *input, r parts) operation { return describeQueue(in.queue(r.segment, r.body)) },
	"DELETE /queues/*":          func(in *input, r parts) operation { return deleteQueue(in.name(in.unescape(r.segment))) },
	"DELETE /queues/*/messages": func(in *input, r parts) operation { return purgeQueue(in.name(in.unescape(r.segment))) },
	"PUT /exchanges/*":          func(in *input, r parts) operation { return declareExchange(in.exchange(r.segment, r.body)) },
	"DELETE /exchanges/*":       func(in *input, r parts) operation { return deleteExchange(in.exchangeName(in.unescape(r.segment))) },
	"POST /bindings":            func(in *input, r parts) operation { return bind(in.binding(r.body)) },
	"GET /bindings": func(in *input, r parts) operation {
		return listBindings(in.bindingOfPairs(r.query, "&", url.QueryUnescape))
	},
	"DELETE /bindings/*": func(in *input, r parts) operation { return unbind(in.bindingOfPairs(r.segment, ";", url.PathUnescape)) },
	"PUT /auth/tokens":   func(in *input, r parts) operation { return renewToken(string(as[[]byte](in, "token", r.body))) },
}

// Patterns lists the method and the path of each request.
func Patterns() []string { return slices.Sorted(maps.Keys(requests)) }

// Serve carries out the request, on the loop, and calls done once. ch must come from OpenSession.
//
// done gets either the encoded response, or a refusal that must end the session, or the connection if it is hard.
// As in RabbitMQ, a missing permission is such a refusal.
func (r *Request) Serve(ch *broker.Channel, renewToken func(token string, done func(*amqp.Error)), done func(response []byte, fatal *amqp.Error)) {
	r.run(&call{ch: ch, id: r.id, renewToken: renewToken, done: done})
}

// call is a request that is being served.
type call struct {
	ch         *broker.Channel
	id         amqp1.Raw
	renewToken func(token string, done func(*amqp.Error))
	done       func(response []byte, fatal *amqp.Error)
	// declares says that a failed precondition is a conflict, and namesReserved that a refusal of access is due to a name.
	declares, namesReserved bool
}

func (c *call) respond(status int, body any) {
	b := (&amqp1.Properties{Subject: []byte(strconv.Itoa(status)), CorrelationID: c.id}).Append(nil)
	b = amqp1.AppendSection(b, amqp1.CodeApplicationProperties, object("http:response", "1.1"))
	c.done(amqp1.AppendSection(b, amqp1.CodeValue, body), nil)
}

func (c *call) explain(status int, reason string) {
	c.respond(status, strings.ToValidUTF8(reason, "?"))
}

// finish answers a request that has no result.
func (c *call) finish(err *amqp.Error) {
	if err != nil {
		c.refuse(err)
	} else {
		c.respond(http.StatusNoContent, nil)
	}
}

func (c *call) refuse(err *amqp.Error) {
	status := http.StatusBadRequest
	switch {
	case err.Code == amqp.AccessRefused && c.namesReserved, err.Code == amqp.PreconditionFailed && err.Limit != "":
		status = http.StatusForbidden
	case err.Code == amqp.NotFound:
		status = http.StatusNotFound
	case err.Code == amqp.PreconditionFailed && c.declares:
		status = http.StatusConflict
	case err.Code == amqp.InternalError:
		status = http.StatusServiceUnavailable
	case err.Code == amqp.AccessRefused, err.Hard():
		c.done(nil, err)
		return
	}
	c.explain(status, err.Reason())
}

func renewToken(token string) operation {
	return func(c *call) {
		c.renewToken(token, func(err *amqp.Error) {
			if err != nil {
				c.done(nil, err)
			} else {
				c.finish(nil)
			}
		})
	}
}

// object makes a map of alternating keys and values.
func object(keysAndValues ...any) amqp1.Map {
	m := make(amqp1.Map, len(keysAndValues)/2)
	for i := range m {
		m[i] = amqp1.Pair{Key: keysAndValues[2*i], Value: keysAndValues[2*i+1]}
	}
	return m
}
