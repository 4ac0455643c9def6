package rabbit

import (
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

func (a *API) queueRoutes() []web.Route {
	return []web.Route{
		web.Get("/api/queues", a.listQueues),
		web.Get("/api/queues/{vhost}", a.listQueues),
		web.Get("/api/queues/{vhost}/{name}", a.getQueue),
		web.Admin("PUT /api/queues/{vhost}/{name}", a.putQueue),
		web.Admin("DELETE /api/queues/{vhost}/{name}", a.deleteQueue),
		web.Admin("DELETE /api/queues/{vhost}/{name}/contents", a.purgeQueue),
	}
}

// declaredQueue is a queue in a definitions file or a PUT.
type declaredQueue struct {
	Name       string     `json:"name"`
	VHost      string     `json:"vhost"`
	Type       string     `json:"type,omitempty"`
	Durable    *bool      `json:"durable"` // absent means true
	AutoDelete bool       `json:"auto_delete"`
	Arguments  amqp.Table `json:"arguments"`
}

func declarationOf(q *meta.Queue) policy.Queue {
	return policy.Queue{VHost: q.VHost, Name: q.Name, Durable: q.Durable, Exclusive: q.Exclusive(), AutoDelete: q.AutoDelete, Args: q.Args}
}

func newDeclaredQueue(q *meta.Queue) declaredQueue {
	return declaredQueue{q.Name, q.VHost, declarationOf(q).Type(), new(q.Durable), q.AutoDelete, q.Args}
}

// record treats an unknown type beside the arguments as one among them, so that a stream
// is refused and does not quietly become a queue.
func (d declaredQueue) record() *meta.Queue {
	args := d.Arguments
	if _, given := args["x-queue-type"]; !given && !slices.Contains([]string{"", "classic", "quorum"}, d.Type) {
		args = amqp.Table{"x-queue-type": d.Type}
		maps.Copy(args, d.Arguments)
	}
	return &meta.Queue{VHost: d.VHost, Name: d.Name, Durable: d.Durable == nil || *d.Durable, AutoDelete: d.AutoDelete, Args: args}
}

type queue struct {
	declaredQueue
	Exclusive bool     `json:"exclusive"`
	State     string   `json:"state"`
	Node      string   `json:"node"`
	Leader    string   `json:"leader"`
	Members   []string `json:"members"`
	Policy    string   `json:"policy,omitempty"`

	Consumers    int          `json:"consumers"`
	Messages     int          `json:"messages"`
	Ready        int          `json:"messages_ready"`
	Unacked      int          `json:"messages_unacknowledged"`
	Dead         int          `json:"messages_dlx"`
	MessageBytes int64        `json:"message_bytes"`
	Stats        messageStats `json:"message_stats"`
}

type messageStats struct {
	Publish           uint64 `json:"publish"`
	PublishDetails    rate   `json:"publish_details"`
	DeliverGet        uint64 `json:"deliver_get"`
	DeliverGetDetails rate   `json:"deliver_get_details"`
}

type rate struct {
	Rate float64 `json:"rate"`
}

func newQueue(q meta.QueueStatus) queue {
	state, s := "running", q.Stats
	if q.Leader == "" {
		state = "down"
	}
	return queue{
		declaredQueue: newDeclaredQueue(q.Record), Exclusive: q.Record.Exclusive(), Policy: q.Record.Policy,
		State: state, Node: q.Leader, Leader: q.Leader, Members: web.List(q.Voters),
		Consumers: s.Consumers, Messages: s.Ready + s.Unacked, Ready: s.Ready, Unacked: s.Unacked, Dead: s.Dead, MessageBytes: s.Bytes,
		Stats: messageStats{s.Published, rate{q.PublishRate}, s.Delivered, rate{q.DeliverRate}},
	}
}

func (a *API) listQueues(r *http.Request) (any, error) {
	vhost, err := a.vhost(r)
	if err != nil {
		return nil, err
	}
	p, err := readPaging(r)
	if err != nil {
		return nil, err
	}
	// The metadata can search and page, but must not run a client's pattern on its loop.
	query := meta.QueueQuery{VHost: vhost, Search: p.text}
	if p.page > 0 && p.pattern == nil {
		query.Offset, query.Limit = p.offset(), p.size
	}
	list, err := a.Metadata.Queues(r.Context(), query)
	if err != nil {
		return nil, err
	}
	found, filtered := list.Queues, list.Total
	if p.pattern != nil {
		found = where(found, func(q meta.QueueStatus) bool { return p.matches(q.Name) })
		if filtered = len(found); p.page > 0 {
			found = cut(p, found)
		}
	}
	if p.page == 0 {
		return each(found, newQueue), nil
	}
	if p.text != "" { // for the total, which the search hid
		if list, err = a.Metadata.Queues(r.Context(), meta.QueueQuery{VHost: vhost, Limit: 1}); err != nil {
			return nil, err
		}
	}
	return newPage(p, each(found, newQueue), filtered, list.Total), nil
}

func (a *API) pathQueue(r *http.Request) (*meta.QueueStatus, error) {
	return a.Metadata.Queue(r.Context(), part(r, "vhost"), part(r, "name"))
}

func (a *API) getQueue(r *http.Request) (any, error) {
	q, err := a.pathQueue(r)
	if err != nil {
		return nil, err
	}
	return newQueue(*q), nil
}

func (a *API) putQueue(r *http.Request) (any, error) {
	var d declaredQueue
	if err := web.Read(r, web.BodyBytesMax, &d); err != nil {
		return nil, err
	}
	d.VHost, d.Name = part(r, "vhost"), part(r, "name")
	if err := checkName(d.Name); err != nil {
		return nil, err
	}
	q := d.record()
	result, err := a.Metadata.Do(r.Context(), q.Declaration())
	if err != nil {
		return nil, err
	}
	if differs := declarationOf(q).Equivalent(declarationOf(result.Queue)); differs != nil {
		return nil, badRequest("%s", differs.Text)
	}
	return created(result.Changed), nil
}

// nameBytesMax is the longest name or routing key that AMQP can carry.
const nameBytesMax = 255

// checkName refuses the names that an AMQP client could not declare.
func checkName(name string) error {
	if len(name) > nameBytesMax {
		return badRequest("a name may have at most %d bytes", nameBytesMax)
	}
	if strings.HasPrefix(name, "amq.") {
		return badRequest("names that begin with 'amq.' are reserved")
	}
	return nil
}

func (a *API) deleteQueue(r *http.Request) (any, error) {
	q, err := a.pathQueue(r)
	if err != nil {
		return nil, err
	}
	err = a.Queues.DeleteQueue(r.Context(), q.VHost, q.Name, web.Flag(r, "if-unused"), web.Flag(r, "if-empty"))
	if meta.KindOf(err) == meta.Precondition {
		return nil, badRequest("%v", err) // RabbitMQ's status, where /v1/ would say 409
	}
	return web.Empty(http.StatusNoContent), err
}

func (a *API) purgeQueue(r *http.Request) (any, error) {
	return web.Empty(http.StatusNoContent), a.Queues.PurgeQueue(r.Context(), part(r, "vhost"), part(r, "name"))
}
