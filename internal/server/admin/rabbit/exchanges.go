package rabbit

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/server/admin/ask"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

func (a *API) exchangeRoutes() []web.Route {
	const between = "/api/bindings/{vhost}/e/{source}/{kind}/{destination}"
	return []web.Route{
		a.look("/api/exchanges", a.fromCatalog(listExchanges)),
		a.look("/api/exchanges/{vhost}", a.fromCatalog(listExchanges)),
		a.look("/api/exchanges/{vhost}/{name}", a.fromCatalog(getExchange)),
		a.manage("PUT /api/exchanges/{vhost}/{name}", a.putExchange),
		a.manage("DELETE /api/exchanges/{vhost}/{name}", a.fromCatalog(a.deleteExchange)),

		a.look("/api/bindings", a.allBindings),
		a.look("/api/bindings/{vhost}", a.allBindings),
		a.look("/api/queues/{vhost}/{name}/bindings", a.fromCatalog(a.queueBindings)),
		a.look("/api/exchanges/{vhost}/{name}/bindings/source", a.bindings(func(r *http.Request, b meta.Binding) bool {
			return b.Source == part(r, "name")
		})),
		a.look("/api/exchanges/{vhost}/{name}/bindings/destination", a.bindings(func(r *http.Request, b meta.Binding) bool {
			return b.ToExchange && b.Destination == part(r, "name")
		})),
		a.look(between, a.bindings(joins)),
		a.manage("POST "+between, a.postBinding),
		a.look(between+"/{name}", a.fromCatalog(func(r *http.Request, d *meta.Definitions) (any, error) {
			b, err := pathBinding(r, d)
			return newBinding(b), err
		})),
		a.manage("DELETE "+between+"/{name}", a.fromCatalog(func(r *http.Request, d *meta.Definitions) (any, error) {
			b, err := pathBinding(r, d)
			if err != nil {
				return nil, err
			}
			return web.Empty(http.StatusNoContent), a.changeBinding(r, b, meta.Unbind{Binding: b}, (*broker.Channel).Unbind)
		})),
	}
}

type exchange struct {
	Name       string     `json:"name"`
	VHost      string     `json:"vhost"`
	Type       string     `json:"type"`
	Durable    *bool      `json:"durable"` // absent means true
	AutoDelete bool       `json:"auto_delete"`
	Internal   bool       `json:"internal"`
	Arguments  amqp.Table `json:"arguments"`
}

func newExchange(x meta.Exchange) exchange {
	return exchange{x.Name, x.VHost, x.Type, new(x.Durable), x.AutoDelete, x.Internal, x.Args}
}

func (x exchange) record() meta.Exchange {
	return meta.Exchange{VHost: x.VHost, Name: x.Name, Type: x.Type, Durable: x.Durable == nil || *x.Durable,
		AutoDelete: x.AutoDelete, Internal: x.Internal, Args: x.Arguments}
}

func exchangeName(x exchange) string { return x.Name }

// defaultExchange has no record, but RabbitMQ lists it.
func defaultExchange(vhost string) exchange {
	return exchange{VHost: vhost, Type: "direct", Durable: new(true)}
}

func listExchanges(r *http.Request, d *meta.Definitions) (any, error) {
	return listing(r, slices.Concat(each(d.VHosts, defaultExchange), each(d.Exchanges, newExchange)), exchangeName)
}

func getExchange(r *http.Request, d *meta.Definitions) (any, error) {
	if part(r, "name") == "amq.default" {
		return defaultExchange(part(r, "vhost")), nil
	}
	return one(r, "exchange", each(d.Exchanges, newExchange), exchangeName)
}

func (a *API) putExchange(r *http.Request) (any, error) {
	var x exchange
	if err := read(r, &x); err != nil {
		return nil, err
	}
	x.VHost, x.Name = part(r, "vhost"), part(r, "name")
	if err := checkName(x.Name); err != nil {
		return nil, err
	}
	if !isAdministrator(r) {
		return a.putOwnExchange(r, x.record())
	}
	result, err := a.Metadata.Do(r.Context(), meta.DeclareExchange{Exchange: x.record()})
	if err != nil {
		return nil, err
	}
	declaration := func(x meta.Exchange) policy.Exchange {
		return policy.Exchange{VHost: x.VHost, Name: x.Name, Type: x.Type, Durable: x.Durable, AutoDelete: x.AutoDelete, Internal: x.Internal, Args: x.Args}
	}
	if differs := declaration(x.record()).Equivalent(declaration(*result.Exchange)); differs != nil {
		return nil, badRequest("%s", differs.Text)
	}
	return created(result.Changed), nil
}

// putOwnExchange is putExchange under a user's permissions.
func (a *API) putOwnExchange(r *http.Request, x meta.Exchange) (any, error) {
	d, err := a.catalog(r)
	if err != nil {
		return nil, err
	}
	_, missing := getExchange(r, d)
	return created(missing != nil), a.perform(r, func(ch *broker.Channel, done func(*amqp.Error)) {
		ch.DeclareExchange(broker.ExchangeDeclare{
			Name: x.Name, Type: x.Type, Durable: x.Durable, AutoDelete: x.AutoDelete, Internal: x.Internal, Args: x.Args,
		}, done)
	})
}

// perform is onChannel for one operation that has no result.
func (a *API) perform(r *http.Request, operation func(*broker.Channel, func(*amqp.Error))) error {
	return a.onChannel(r, func(ch *ask.Channel) error { return ch.Do(operation) })
}

func (a *API) deleteExchange(r *http.Request, d *meta.Definitions) (any, error) {
	x, err := one(r, "exchange", d.Exchanges, func(x meta.Exchange) string { return x.Name })
	if err != nil {
		return nil, err
	}
	if !isAdministrator(r) {
		return web.Empty(http.StatusNoContent), a.perform(r, func(ch *broker.Channel, done func(*amqp.Error)) {
			ch.DeleteExchange(x.Name, web.Flag(r, "if-unused"), done)
		})
	}
	return a.delete(r, meta.DeleteExchange{VHost: x.VHost, Name: x.Name, IfUnused: web.Flag(r, "if-unused")})
}

type binding struct {
	VHost           string     `json:"vhost"`
	Source          string     `json:"source"`
	Destination     string     `json:"destination"`
	DestinationType string     `json:"destination_type"`
	RoutingKey      string     `json:"routing_key"`
	Arguments       amqp.Table `json:"arguments"`
	PropertiesKey   string     `json:"properties_key,omitempty"`
}

func newBinding(b meta.Binding) binding {
	kind := "queue"
	if b.ToExchange {
		kind = "exchange"
	}
	return binding{b.VHost, b.Source, b.Destination, kind, b.Key, b.Args, propertiesKey(b)}
}

func (b binding) record() (meta.Binding, error) {
	record := meta.Binding{VHost: b.VHost, Source: b.Source, Destination: b.Destination,
		ToExchange: b.DestinationType == "exchange", Key: b.RoutingKey, Args: b.Arguments}
	if !record.ToExchange && b.DestinationType != "queue" {
		return record, badRequest("a binding leads to a queue or an exchange, not to %q", b.DestinationType)
	}
	if len(b.RoutingKey) > nameBytesMax {
		return record, badRequest("a routing key may have at most %d bytes", nameBytesMax)
	}
	return record, nil
}

// propertiesKey tells apart the bindings between one pair. It has RabbitMQ's
// form, "key~digest", but not its digest.
func propertiesKey(b meta.Binding) string {
	key := strings.ReplaceAll(url.QueryEscape(b.Key), "~", "%7E")
	if len(b.Args) > 0 {
		text, _ := json.Marshal(b.Args) // A stored table always encodes, with sorted keys.
		digest := sha256.Sum256(text)
		return key + "~" + base64.RawURLEncoding.EncodeToString(digest[:9])
	}
	if key == "" {
		return "~"
	}
	return key
}

// defaultBinding has no record, but RabbitMQ lists it.
func defaultBinding(q *meta.Queue) binding {
	return newBinding(meta.Binding{VHost: q.VHost, Destination: q.Name, Key: q.Name})
}

func (a *API) allBindings(r *http.Request) (any, error) {
	d, err := a.definitionsIn(r, true)
	if err != nil {
		return nil, err
	}
	return listing(r, slices.Concat(each(d.Queues, defaultBinding), each(d.Bindings, newBinding)), func(b binding) string { return b.Destination })
}

func (a *API) queueBindings(r *http.Request, d *meta.Definitions) (any, error) {
	q, err := a.pathQueue(r)
	if err != nil {
		return nil, err
	}
	made := where(d.Bindings, func(b meta.Binding) bool { return !b.ToExchange && b.Destination == q.Name })
	return append([]binding{defaultBinding(q.Record)}, each(made, newBinding)...), nil
}

// bindings lists those that match, among those that have a record.
func (a *API) bindings(match func(*http.Request, meta.Binding) bool) web.Func {
	return a.fromCatalog(func(r *http.Request, d *meta.Definitions) (any, error) {
		return each(where(d.Bindings, func(b meta.Binding) bool { return match(r, b) }), newBinding), nil
	})
}

func pathDestinationType(r *http.Request) string {
	return map[string]string{"q": "queue", "e": "exchange"}[part(r, "kind")]
}

// joins reports whether b leads from the path's source to its destination.
func joins(r *http.Request, b meta.Binding) bool {
	return b.Source == part(r, "source") && b.Destination == part(r, "destination") && newBinding(b).DestinationType == pathDestinationType(r)
}

func pathBinding(r *http.Request, d *meta.Definitions) (meta.Binding, error) {
	for _, b := range d.Bindings {
		// Clients differ on whether to escape the key, which is escaped already, once more.
		if joins(r, b) && (propertiesKey(b) == part(r, "name") || propertiesKey(b) == r.PathValue("name")) {
			return b, nil
		}
	}
	return meta.Binding{}, notFound("binding", part(r, "name"))
}

func (a *API) postBinding(r *http.Request) (any, error) {
	var b binding
	if err := read(r, &b); err != nil {
		return nil, err
	}
	b.VHost, b.Source, b.Destination, b.DestinationType = part(r, "vhost"), part(r, "source"), part(r, "destination"), pathDestinationType(r)
	record, err := b.record()
	if err != nil {
		return nil, err
	}
	location := url.PathEscape(b.Destination) + "/" + url.PathEscape(propertiesKey(record))
	answer := web.Answer{Status: http.StatusCreated, Header: map[string]string{"Location": location}}
	return answer, a.changeBinding(r, record, meta.Bind{Binding: record}, (*broker.Channel).Bind)
}

// changeBinding applies a command for an administrator, and for others the same as an operation.
func (a *API) changeBinding(r *http.Request, b meta.Binding, cmd meta.Command, operation func(*broker.Channel, broker.Binding, func(*amqp.Error))) error {
	if isAdministrator(r) {
		_, err := a.Metadata.Do(r.Context(), cmd)
		return err
	}
	return a.perform(r, func(ch *broker.Channel, done func(*amqp.Error)) {
		operation(ch, broker.Binding{Source: b.Source, Destination: b.Destination, ToExchange: b.ToExchange, Key: b.Key, Args: b.Args}, done)
	})
}
