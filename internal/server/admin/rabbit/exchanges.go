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
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

func (a *API) exchangeRoutes() []web.Route {
	const between = "/api/bindings/{vhost}/e/{source}/{kind}/{destination}"
	return []web.Route{
		web.Get("/api/exchanges", a.fromCatalog(listExchanges)),
		web.Get("/api/exchanges/{vhost}", a.fromCatalog(listExchanges)),
		web.Get("/api/exchanges/{vhost}/{name}", a.fromCatalog(getExchange)),
		web.Admin("PUT /api/exchanges/{vhost}/{name}", a.putExchange),
		web.Admin("DELETE /api/exchanges/{vhost}/{name}", a.fromCatalog(a.deleteExchange)),

		web.Get("/api/bindings", a.bindings(func(*http.Request, meta.Binding) bool { return true })),
		web.Get("/api/bindings/{vhost}", a.bindings(func(*http.Request, meta.Binding) bool { return true })),
		web.Get("/api/queues/{vhost}/{name}/bindings", a.bindings(func(r *http.Request, b meta.Binding) bool {
			return !b.ToExchange && b.Destination == part(r, "name")
		})),
		web.Get("/api/exchanges/{vhost}/{name}/bindings/source", a.bindings(func(r *http.Request, b meta.Binding) bool {
			return b.Source == part(r, "name")
		})),
		web.Get("/api/exchanges/{vhost}/{name}/bindings/destination", a.bindings(func(r *http.Request, b meta.Binding) bool {
			return b.ToExchange && b.Destination == part(r, "name")
		})),
		web.Get(between, a.bindings(joins)),
		{Pattern: "POST " + between, Role: auth.Administrator, Handler: http.HandlerFunc(a.postBinding)},
		web.Get(between+"/{name}", a.fromCatalog(func(r *http.Request, d *meta.Definitions) (any, error) {
			b, err := pathBinding(r, d)
			return newBinding(b), err
		})),
		web.Admin("DELETE "+between+"/{name}", a.fromCatalog(func(r *http.Request, d *meta.Definitions) (any, error) {
			b, err := pathBinding(r, d)
			if err != nil {
				return nil, err
			}
			return a.delete(r, meta.Unbind{Binding: b})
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
	if err := web.Read(r, web.BodyBytesMax, &x); err != nil {
		return nil, err
	}
	x.VHost, x.Name = part(r, "vhost"), part(r, "name")
	if err := checkName(x.Name); err != nil {
		return nil, err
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

func (a *API) deleteExchange(r *http.Request, d *meta.Definitions) (any, error) {
	x, err := one(r, "exchange", d.Exchanges, func(x meta.Exchange) string { return x.Name })
	if err != nil {
		return nil, err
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

// bindings lists those that match. Unlike RabbitMQ, it leaves out the default
// exchange's, which only repeat the list of queues.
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

func (a *API) postBinding(w http.ResponseWriter, r *http.Request) {
	web.Func(func(r *http.Request) (any, error) {
		var b binding
		if err := web.Read(r, web.BodyBytesMax, &b); err != nil {
			return nil, err
		}
		b.VHost, b.Source, b.Destination, b.DestinationType = part(r, "vhost"), part(r, "source"), part(r, "destination"), pathDestinationType(r)
		record, err := b.record()
		if err != nil {
			return nil, err
		}
		if _, err := a.Metadata.Do(r.Context(), meta.Bind{Binding: record}); err != nil {
			return nil, err
		}
		w.Header().Set("Location", url.PathEscape(b.Destination)+"/"+url.PathEscape(propertiesKey(record)))
		return web.Empty(http.StatusCreated), nil
	}).ServeHTTP(w, r)
}
