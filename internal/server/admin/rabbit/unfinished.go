package rabbit

import (
	"cmp"
	"encoding/json"
	"math"
	"net/http"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin/imports"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

// An export from the middle of an import says so in these sections. Each is absent if it would be empty.
const (
	// heldSection lists the vhosts that an import holds.
	heldSection = "held_vhosts"
	// unboundSection lists the exchanges that an import has yet to bind in full.
	unboundSection = "unfinished_exchanges"
	// interimSection lists the interim policies that an import of the first release has left.
	interimSection = "unfinished_import"
)

// unfinishedReasons say why an import lists the items of those sections.
var unfinishedReasons = map[string]string{
	heldSection:    "the file was exported in the middle of an import, and may lack some of that import's items",
	unboundSection: "the file was exported in the middle of an import, and lacks some bindings of this exchange",
	interimSection: "the file was exported in the middle of an import, and may lack the policy that this one stood for",
}

type heldNote struct {
	Name string `json:"name"`
	File string `json:"file"`
}

type interimNote struct {
	VHost    string `json:"vhost"`
	Name     string `json:"name"`
	Pattern  string `json:"pattern"`
	ApplyTo  string `json:"apply-to"`
	Operator bool   `json:"operator"`
}

func newInterimNote(p meta.Policy) interimNote {
	return interimNote{p.VHost, p.Name, p.Pattern, p.ApplyTo, p.Operator}
}

// interimsIn returns the interim policies that an export lists, without their terms.
func interimsIn(sections map[string]json.RawMessage) []meta.Policy {
	var notes []interimNote
	_ = json.Unmarshal(sections[interimSection], &notes) // An import's skipRest lists each.
	return each(notes, func(n interimNote) meta.Policy {
		return meta.Policy{VHost: n.VHost, Name: n.Name, Pattern: n.Pattern, ApplyTo: n.ApplyTo, Operator: n.Operator}
	})
}

// noteUnfinished adds those sections to an export.
func noteUnfinished(doc object, d *meta.Definitions) {
	if len(d.Held) > 0 {
		doc[heldSection] = each(d.Held, func(c meta.Claim) heldNote { return heldNote{c.VHost, c.File} })
	}
	if unfinished := where(d.Exchanges, func(x meta.Exchange) bool { return x.Unfinished }); len(unfinished) > 0 {
		doc[unboundSection] = each(unfinished, func(x meta.Exchange) object { return object{"vhost": x.VHost, "name": x.Name} })
	}
	if interims := where(d.Policies, imports.IsInterim); len(interims) > 0 {
		doc[interimSection] = each(interims, newInterimNote)
	}
}

// UnfinishedIn names a vhost in which an import had not finished when a file was exported, and says what follows. Both are empty if there is none.
func UnfinishedIn(sections map[string]json.RawMessage) (vhost, effect string) {
	first := func(section string) (item struct{ VHost, Name string }, found bool) {
		var items []struct{ VHost, Name string }
		if json.Unmarshal(sections[section], &items) != nil || len(items) == 0 {
			return item, false
		}
		return items[0], true
	}
	if p, found := first(interimSection); found {
		return p.VHost, "its policies are half changed"
	}
	if x, found := first(unboundSection); found {
		return x.VHost, "exchange '" + x.Name + "' lacks some bindings"
	}
	if held, found := first(heldSection); found {
		return held.Name, "it has only a part of that import's file"
	}
	return "", ""
}

// Released is the answer to DELETE /api/definitions/{vhost}/hold.
type Released struct {
	// WasHeld is false if no import was unfinished.
	WasHeld bool `json:"was_held"`
	// Opened names the first 100 exchanges that now take messages, though they lack some of their file's bindings.
	Opened []string `json:"opened"`
}

// release gives up an import that has not finished.
func (a *API) release(r *http.Request) (any, error) {
	vhost, err := a.vhost(r)
	if err != nil {
		return nil, err
	}
	result, err := a.Metadata.Do(r.Context(), meta.ReleaseHold{VHosts: []string{vhost}, By: by(r)})
	return Released{result.Changed, web.List(result.Opened)}, err
}

// findUnreadPolicies takes each policy that is malformed to be meant for every queue of its vhost, ahead of all others, and to save messages.
// It takes the interim policies that an export lists for what they are: signs of a policy that the file may lack.
func (in *importer) findUnreadPolicies() {
	for _, p := range interimsIn(in.sections) {
		in.unread = append(in.unread, meta.Policy{VHost: cmp.Or(in.vhost, p.VHost), Name: p.Name, Pattern: p.Pattern, ApplyTo: p.ApplyTo, Priority: math.MaxInt32,
			Operator: p.Operator, Definition: amqp.Table{"overflow": "reject-publish"}})
	}
	for _, name := range []string{"policies", "parameters"} {
		var items []json.RawMessage
		_ = json.Unmarshal(in.sections[name], &items) // The section's own turn reports that, and each item.
		for _, raw := range items {
			var p parameter
			_ = json.Unmarshal(raw, &p)
			isOperators := p.Component == operatorPolicyComponent
			if isOperators {
				raw = unpairedPolicy(p.Value)
			}
			if (isOperators || name == "policies") && readItem(raw, new(Policy)) != nil {
				in.unread = append(in.unread, meta.Policy{VHost: cmp.Or(in.vhost, p.VHost), Name: p.Name, Priority: math.MaxInt32, Operator: isOperators,
					Definition: amqp.Table{"overflow": "reject-publish"}})
			}
		}
	}
}
