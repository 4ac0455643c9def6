package rabbit

import (
	"cmp"
	"encoding/json"
	"net/http"

	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

func (a *API) deleteVHost(r *http.Request) (_ any, err error) {
	cmd := meta.DeleteVHost{Name: part(r, "vhost"), By: by(r)}
	if cmd.ID, err = a.expectedVHost(r); err != nil {
		return nil, err
	}
	var result meta.Result
	if a.Broker.Broker == nil {
		result, err = a.Metadata.Do(r.Context(), cmd)
	} else {
		result, err = a.Broker.DeleteVHost(r.Context(), cmd)
	}
	warnOfUnaware(r, result)
	if meta.KindOf(err) == meta.Precondition { // It is protected, and RabbitMQ answers so.
		err = web.Errorf(http.StatusPreconditionFailed, "%w", err)
	}
	return web.Empty(http.StatusNoContent), err
}

// VHost is a virtual host.
type VHost struct {
	Name string `json:"name" request:"-"`
	vhostLabel
	// Metadata repeats the label. An older file of definitions has only this.
	Metadata vhostLabel  `json:"metadata"`
	Tracing  bool        `json:"tracing" lacks:"tracing of messages"`
	Limits   limitValues `json:"limits,omitempty" request:"-"` // only in a file of definitions
}

type vhostLabel struct {
	Description      string `json:"description"`
	Tags             Tags   `json:"tags"`
	DefaultQueueType string `json:"default_queue_type,omitempty"`
	// RabbitMQ has no such fields as these two. The timeout is in milliseconds, and -1 is none.
	DefaultDeliveryLimit   *int64 `json:"default_delivery_limit,omitempty"`
	DefaultConsumerTimeout *int64 `json:"default_consumer_timeout,omitempty"`
	Protected              *bool  `json:"protected_from_deletion,omitempty" request:"-"`
}

func (l vhostLabel) defaults() policy.Defaults {
	return policy.Defaults{DeliveryLimit: l.DefaultDeliveryLimit, ConsumerTimeoutMillis: l.DefaultConsumerTimeout}
}

func vhostsOf(d *meta.Definitions) []VHost {
	return each(d.VHosts, func(name string) VHost {
		l := d.LabelOf(name)
		label := vhostLabel{l.Description, web.List(l.Tags), l.DefaultQueueType, l.Defaults.DeliveryLimit, l.Defaults.ConsumerTimeoutMillis, l.Protected}
		return VHost{Name: name, vhostLabel: label, Metadata: label}
	})
}

// shownVHost is a VHost with what a file of definitions leaves out.
type shownVHost struct {
	VHost
	flow
	// ClusterState says of each node whether it serves the vhost.
	ClusterState map[string]string `json:"cluster_state"`
}

func (a *API) showVHost(v VHost, t flow) shownVHost {
	v.DefaultQueueType = cmp.Or(v.DefaultQueueType, "undefined") // as in RabbitMQ
	v.Protected = cmp.Or(v.Protected, new(false))
	doc := shownVHost{v, t, map[string]string{}}
	for _, n := range a.Metadata.Cluster().Nodes {
		switch {
		case n.Hidden(), !n.IsFirst():
		case n.Down:
			doc.ClusterState[n.Name] = "nodedown"
		default:
			doc.ClusterState[n.Name] = "running"
		}
	}
	return doc
}

func (a *API) getVHost(r *http.Request, d *meta.Definitions) (any, error) {
	v := vhostsOf(d)[0]
	sums, err := a.sums(r, v.Name)
	if err != nil {
		return nil, err
	}
	meters, err := a.Counter().ofVHosts(r)
	if err != nil {
		return nil, err
	}
	t, err := a.sampled(r, meters.subject(v.Name), meters.recount(sums[v.Name], v.Name))
	return tagged(columns[shownVHost](r)(a.showVHost(v, meters.addTo(t, v.Name))), d.FingerprintOf(v.Name)), err
}

func (v VHost) label() meta.VHostLabel {
	l := meta.VHostLabel{
		Name: v.Name, Description: cmp.Or(v.Description, v.Metadata.Description), Tags: v.Tags,
		DefaultQueueType: cmp.Or(v.DefaultQueueType, v.Metadata.DefaultQueueType),
		Defaults:         v.defaults().Or(v.Metadata.defaults()), Protected: cmp.Or(v.Protected, v.Metadata.Protected),
	}
	if len(l.Tags) == 0 {
		l.Tags = v.Metadata.Tags
	}
	if l.DefaultQueueType == "undefined" { // as RabbitMQ 3.13 exports none
		l.DefaultQueueType = ""
	}
	return l
}

// vhostChange is the body of a PUT.
type vhostChange struct {
	VHost
	Description *string `json:"description"`
	isGiven     bool
}

// UnmarshalJSON notes that the request has a body.
func (c *vhostChange) UnmarshalJSON(text []byte) error {
	type plain vhostChange
	c.isGiven = true
	return json.Unmarshal(text, (*plain)(c))
}

// setsOnlyDefaults reports whether the request has a default, and says nothing of the description and the tags.
func (c *vhostChange) setsOnlyDefaults(l meta.VHostLabel) bool {
	return c.Description == nil && l.Description == "" && l.Tags == nil && (l.NeedsThird() || l.DefaultQueueType != "")
}

// putVHost leaves the label as it is if the request has no body. As in RabbitMQ, it cannot change protected_from_deletion.
func (a *API) putVHost(r *http.Request) (any, error) {
	var change vhostChange
	if err := read(r, &change); err != nil {
		return nil, err
	}
	add := meta.PutVHost{Name: part(r, "vhost"), By: by(r)}
	if !change.isGiven {
		return a.put(r, add, false)
	}
	change.Name, change.VHost.Description = add.Name, *cmp.Or(change.Description, new(""))
	l := change.label()
	l.Protected = nil
	if err := l.Check(); err != nil {
		return nil, err
	}
	if change.setsOnlyDefaults(l) {
		d, err := a.Metadata.Definitions(r.Context(), false)
		if err != nil {
			return nil, err
		}
		l.Description, l.Tags = d.LabelOf(l.Name).Description, d.LabelOf(l.Name).Tags
	}
	answer, err := a.put(r, add, false)
	if expected, _ := conditionOf(r); err == nil && (expected != meta.Absent || answer == created(true)) {
		_, err = a.Metadata.Do(r.Context(), meta.LabelVHost{Label: l, By: by(r)})
	}
	return answer, err
}

// protectVHost begins the protection from deletion for a POST, and ends it for a DELETE.
func (a *API) protectVHost(r *http.Request, d *meta.Definitions) (any, error) {
	present := d.LabelOf(part(r, "vhost"))
	l := meta.VHostLabel{Name: present.Name, Description: present.Description, Tags: present.Tags, Protected: new(r.Method == http.MethodPost)}
	if err := l.Check(); err != nil {
		return nil, err
	}
	_, err := a.Metadata.Do(r.Context(), meta.LabelVHost{Label: l, By: by(r)})
	return web.Empty(http.StatusNoContent), err
}
