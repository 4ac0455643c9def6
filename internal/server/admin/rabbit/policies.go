package rabbit

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin/imports"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

func (a *API) policyRoutes() []web.Route {
	own, operators := policies{a, false}, policies{a, true}
	return []web.Route{
		a.look("/api/policies", a.fromCatalog(own.list)),
		a.look("/api/policies/{vhost}", a.fromCatalog(own.list)),
		a.look("/api/policies/{vhost}/{name}", a.fromCatalog(own.get)),
		a.change("PUT /api/policies/{vhost}/{name}", auth.MayMakePolicies, own.put),
		a.change("DELETE /api/policies/{vhost}/{name}", auth.MayMakePolicies, own.delete),

		a.look("/api/operator-policies", a.fromCatalog(operators.list)),
		a.look("/api/operator-policies/{vhost}", a.fromCatalog(operators.list)),
		a.look("/api/operator-policies/{vhost}/{name}", a.fromCatalog(operators.get)),
		web.Admin("PUT /api/operator-policies/{vhost}/{name}", operators.put),
		web.Admin("DELETE /api/operator-policies/{vhost}/{name}", operators.delete),

		a.look("/api/parameters", a.withOperatorPolicies(listParameters)),
		a.look("/api/parameters/{component}", a.withOperatorPolicies(listParameters)),
		a.look("/api/parameters/{component}/{vhost}", a.withOperatorPolicies(listParameters)),
		a.look("/api/parameters/{component}/{vhost}/{name}", a.withOperatorPolicies(func(r *http.Request, d *meta.Definitions) (any, error) {
			return one(r, "parameter", parametersIn(r, d), func(p parameter) string { return p.Name })
		})),
		web.Admin("PUT /api/parameters/{component}/{vhost}/{name}", func(r *http.Request) (any, error) {
			return nil, badRequest("%s", cmp.Or(leftOut(part(r, "component")),
				"no parameter can be set. Set limits under /api/vhost-limits, and operator policies under /api/operator-policies"))
		}),

		web.Get("/api/global-parameters", a.fromCatalog(func(_ *http.Request, d *meta.Definitions) (any, error) {
			return each(d.GlobalParameters, newGlobalParameter), nil
		})),
		web.Get("/api/global-parameters/{name}", a.fromCatalog(getGlobalParameter)),
		web.Admin("PUT /api/global-parameters/{name}", a.fromCatalog(a.putGlobalParameter)),
		web.Admin("DELETE /api/global-parameters/{name}", func(r *http.Request) (any, error) {
			return a.delete(r, meta.SetGlobalParameter{Parameter: meta.GlobalParameter{Name: part(r, "name")}, By: by(r)})
		}),
	}
}

// Policy gives settings to the queues or exchanges whose names match Pattern.
type Policy struct {
	VHost      string     `json:"vhost,omitempty" request:"-"`
	Name       string     `json:"name,omitempty" request:"-"`
	Pattern    string     `json:"pattern"`
	ApplyTo    string     `json:"apply-to"`
	Priority   int        `json:"priority"`
	Definition amqp.Table `json:"definition"`
	Operator   bool       `json:"-"`
}

// UnmarshalJSON insists on a pattern, since the empty one matches every name.
func (p *Policy) UnmarshalJSON(text []byte) error {
	type plain Policy
	var given struct{ Pattern *string }
	if err := cmp.Or(json.Unmarshal(text, (*plain)(p)), json.Unmarshal(text, &given)); err != nil || given.Pattern != nil {
		return err
	}
	return errNoPattern
}

var errNoPattern = errors.New("a policy needs a pattern")

func newPolicy(p meta.Policy) Policy {
	p.ApplyTo = cmp.Or(p.ApplyTo, "all")
	return Policy(p)
}

func policiesIn(d *meta.Definitions, operator bool) []Policy {
	return each(where(d.Policies, func(p meta.Policy) bool { return p.Operator == operator }), newPolicy)
}

// policies serves either the ordinary policies or the operator policies.
type policies struct {
	api      *API
	operator bool
}

func (ps policies) list(r *http.Request, d *meta.Definitions) (any, error) {
	return streaming(r, converted(ps.each(r, d.VHosts), newPolicy), func(p Policy) string { return p.Name })
}

func (ps policies) get(r *http.Request, d *meta.Definitions) (any, error) {
	p, err := first(ps.each(r, d.VHosts), notFound("policy", part(r, "name")))
	return tagged(newPolicy(p), p.Fingerprint()), err
}

// each lists those of some vhosts that have the name in the path, if there is one.
func (ps policies) each(r *http.Request, vhosts []string) list[meta.Policy] {
	if len(vhosts) == 0 {
		return listOf[meta.Policy](nil)
	}
	all := ps.api.Metadata.EachPolicy(r.Context(), meta.RoutingQuery{VHosts: vhosts, Policy: part(r, "name")})
	return filtered(all, func(p meta.Policy) bool { return p.Operator == ps.operator })
}

// withOperatorPolicies is fromCatalog for a handler that needs those too.
func (a *API) withOperatorPolicies(f func(*http.Request, *meta.Definitions) (any, error)) web.Func {
	return a.fromCatalog(func(r *http.Request, catalog *meta.Definitions) (any, error) {
		d := *catalog
		for p, err := range (policies{a, true}).each(r, d.VHosts) {
			if err != nil {
				return nil, err
			}
			d.Policies = append(d.Policies, p)
		}
		return f(r, &d)
	})
}

func (ps policies) put(r *http.Request) (any, error) {
	var p Policy
	if err := read(r, &p); err != nil {
		return nil, err
	}
	p.VHost, p.Name, p.Operator = part(r, "vhost"), part(r, "name"), ps.operator
	if imports.IsInterim(meta.Policy(p)) {
		return nil, badRequest("names that begin with '%s' are reserved for the interim policies of the first release's imports", meta.InterimPrefix)
	}
	expected, err := ps.permit(r, new(meta.Policy(p)))
	if err != nil {
		return nil, err
	}
	admitted, err := ps.admit(r, meta.Policy(p))
	if err != nil {
		return nil, err
	}
	result, err := ps.api.Metadata.Do(r.Context(), meta.PutPolicy{Policy: admitted, By: by(r), If: expected})
	if err == nil && admitted.ApplyTo != p.ApplyTo {
		warn(r, "the policy applies only to quorum queues, as it would in RabbitMQ. A classic queue needs one with the apply-to classic_queues")
	}
	return created(!result.Replaced), err
}

// admit reads the catalog only for a policy that RabbitMQ would skip for some queues.
func (ps policies) admit(r *http.Request, p meta.Policy) (meta.Policy, error) {
	if !imports.MayDropOnlyHere(p) {
		return p, nil
	}
	existing, err := ps.api.Metadata.Definitions(r.Context(), true)
	if err != nil {
		return p, err
	}
	if p, err = imports.Admit(p, existing, ps.api.clusterVersion()); err != nil {
		return p, badRequest("%v", err)
	}
	return p, nil
}

func (ps policies) delete(r *http.Request) (any, error) {
	expected, err := ps.permit(r, nil)
	if err != nil {
		return nil, err
	}
	return ps.api.delete(r, meta.DeletePolicy{VHost: part(r, "vhost"), Name: part(r, "name"), Operator: ps.operator, By: by(r), If: expected})
}

// parameter is how RabbitMQ holds a vhost's limits and its operator policies.
type parameter struct {
	Component string          `json:"component"`
	VHost     string          `json:"vhost"`
	Name      string          `json:"name"`
	Value     json.RawMessage `json:"value"`
}

const operatorPolicyComponent = "operator_policy"

func parametersOf(d *meta.Definitions) []parameter {
	all := limitParameters(d.Limits)
	for _, p := range policiesIn(d, true) {
		doc := parameter{Component: operatorPolicyComponent, VHost: p.VHost, Name: p.Name}
		p.VHost, p.Name = "", ""
		doc.Value, _ = json.Marshal(p) // A stored table always encodes.
		all = append(all, doc)
	}
	return all
}

func parametersIn(r *http.Request, d *meta.Definitions) []parameter {
	component := part(r, "component")
	return web.List(where(parametersOf(d), func(p parameter) bool { return component == "" || p.Component == component }))
}

func listParameters(r *http.Request, d *meta.Definitions) (any, error) {
	return parametersIn(r, d), nil
}

// addTo adds what a parameter stands for to some definitions.
func (p parameter) addTo(d *meta.Definitions) error {
	switch p.Component {
	case vhostLimitsComponent:
		var values limitValues
		err := json.Unmarshal(p.Value, &values)
		d.Limits = append(d.Limits, values.records(meta.Tenant{VHost: p.VHost})...)
		return err
	case operatorPolicyComponent:
		var doc Policy
		err := readItem(unpairedPolicy(p.Value), &doc)
		doc.VHost, doc.Name, doc.Operator = p.VHost, p.Name, true
		return keep(&d.Policies, meta.Policy(doc), err)
	}
	return fmt.Errorf("the component %q is not supported", p.Component)
}

type globalParameter struct {
	Name  string          `json:"name" request:"-"`
	Value json.RawMessage `json:"value"`
}

func newGlobalParameter(p meta.GlobalParameter) globalParameter {
	return globalParameter{p.Name, json.RawMessage(p.Value)}
}

func (p globalParameter) record() (meta.GlobalParameter, error) {
	if len(p.Value) == 0 {
		return meta.GlobalParameter{}, badRequest("a parameter needs a value")
	}
	return meta.GlobalParameter{Name: p.Name, Value: string(p.Value)}, nil
}

func getGlobalParameter(r *http.Request, d *meta.Definitions) (any, error) {
	return one(r, "global parameter", each(d.GlobalParameters, newGlobalParameter), func(p globalParameter) string { return p.Name })
}

func (a *API) putGlobalParameter(r *http.Request, d *meta.Definitions) (any, error) {
	var p globalParameter
	if err := read(r, &p); err != nil {
		return nil, err
	}
	p.Name = part(r, "name")
	record, err := p.record()
	if err != nil {
		return nil, err
	}
	_, missing := getGlobalParameter(r, d)
	return a.put(r, meta.SetGlobalParameter{Parameter: record, By: by(r)}, missing == nil)
}
