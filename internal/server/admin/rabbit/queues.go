package rabbit

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/server/admin/ask"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

func (a *API) queueRoutes() []web.Route {
	return []web.Route{
		a.look("/api/queues", a.listQueues),
		a.look("/api/queues/detailed", a.listDetailed),
		a.look("/api/queues/{vhost}", a.listQueues),
		a.look("/api/queues/{vhost}/{name}", a.getQueue),
		a.manage("PUT /api/queues/{vhost}/{name}", a.putQueue),
		a.manage("DELETE /api/queues/{vhost}/{name}", a.deleteQueue),
		a.manage("DELETE /api/queues/{vhost}/{name}/contents", a.purgeQueue),
	}
}

// declaredQueue is a queue in a definitions file or a PUT.
type declaredQueue struct {
	Name       string     `json:"name" request:"-"`
	VHost      string     `json:"vhost" request:"-"`
	Type       string     `json:"type,omitempty"`
	Durable    *bool      `json:"durable"` // absent means true
	AutoDelete bool       `json:"auto_delete"`
	Arguments  amqp.Table `json:"arguments"`
}

func newDeclaredQueue(q *meta.Queue) declaredQueue {
	return declaredQueue{q.Name, q.VHost, q.Governed().Type(), new(q.Durable), q.AutoDelete, q.Args}
}

// record puts the type among the arguments, unless the queue has it anyway. So a classic
// queue keeps the policies for classic queues, and a stream is refused and does not quietly become a queue.
func (d declaredQueue) record() *meta.Queue {
	q := &meta.Queue{VHost: d.VHost, Name: d.Name, Durable: d.Durable == nil || *d.Durable, AutoDelete: d.AutoDelete, Args: d.Arguments}
	if _, given := q.Args["x-queue-type"]; !given && !slices.Contains([]string{"", "quorum", q.Governed().Type()}, d.Type) {
		q.Args = amqp.Table{"x-queue-type": d.Type}
		maps.Copy(q.Args, d.Arguments)
	}
	return q
}

func (d declaredQueue) overruledKeys() []string {
	if typed, given := d.Arguments["x-queue-type"]; given && d.Type != "" && typed != d.Type {
		return []string{"type"}
	}
	return nil
}

// Queue is a queue's declaration and what it holds.
type Queue struct {
	declaredQueue
	Exclusive bool     `json:"exclusive"`
	State     string   `json:"state"`
	Node      string   `json:"node"`
	Leader    string   `json:"leader"`
	Members   []string `json:"members"`
	Policy    string   `json:"policy,omitempty"`

	OperatorPolicy string     `json:"operator_policy,omitempty"`
	Definition     amqp.Table `json:"effective_policy_definition"`
	DeliveryLimit  any        `json:"delivery_limit"`

	flow
	*Figures // left out if they are not known

	ConsumerDetails []Consumer `json:"consumer_details,omitzero"` // only when one queue is asked for
}

// Figures are a queue's, besides its Lengths.
type Figures struct {
	Consumers     int   `json:"consumers"`
	MessageBytes  int64 `json:"message_bytes"`
	OldestSeconds int64 `json:"oldest_message_seconds"`
	// Dedup is left out unless the queue has de-duplication.
	Dedup *Dedup `json:"deduplication,omitempty"`
	// Waiting is left out unless the queue has delayed retry or order by key.
	Waiting *Waiting `json:"waiting,omitempty"`
}

func figuresOf(q meta.QueueStatus) *Figures {
	if q.Uncounted {
		return nil
	}
	return &Figures{q.Stats.Consumers, q.Stats.Bytes, OldestSeconds(q), DedupOf(q), WaitingOf(q)}
}

func newQueue(q meta.QueueStatus) Queue {
	state := "running"
	if q.Leader == "" {
		state = "down"
	}
	var deliveryLimit any = "unlimited"
	if limit := q.Record.Settings.DeliveryLimit; limit.Set {
		deliveryLimit = limit.N
	}
	return Queue{
		declaredQueue: newDeclaredQueue(q.Record), Exclusive: q.Record.Exclusive(), Policy: q.Record.Policy,
		State: state, Node: q.Leader, Leader: q.Leader, Members: web.List(q.Voters),
		OperatorPolicy: q.Policies.OperatorPolicy, Definition: q.Policies.Definition, DeliveryLimit: deliveryLimit,
		flow: newFlow(sumOf(q), nil, nil), Figures: figuresOf(q),
	}
}

// OldestSeconds is about how long ago a queue's oldest ready message was published, or zero.
func OldestSeconds(q meta.QueueStatus) int64 {
	if q.Stats.OldestUnixMillis == 0 {
		return 0
	}
	return max(time.Now().UnixMilli()-q.Stats.OldestUnixMillis, 0) / 1000
}

// restrict narrows a query to the vhosts that the user may see, and reports whether there are any.
func (a *API) restrict(r *http.Request, query *meta.QueueQuery) bool {
	if seesAll(r) {
		return true
	}
	query.VHosts = a.ownVHosts(r)
	return len(query.VHosts) > 0
}

// Queues runs a query among the vhosts that the user may see.
func (a *API) Queues(r *http.Request, query meta.QueueQuery) (*meta.QueueList, error) {
	if !a.restrict(r, &query) {
		return new(meta.QueueList), nil
	}
	return a.Metadata.Queues(r.Context(), query)
}

// EachQueue is ask.Metadata's, among the vhosts that the user may see.
func (a *API) EachQueue(r *http.Request, query meta.QueueQuery) iter.Seq2[meta.QueueStatus, error] {
	if !a.restrict(r, &query) {
		return listOf[meta.QueueStatus](nil)
	}
	return a.Metadata.EachQueue(r.Context(), query)
}

// queueSorts are the fields that the metadata can sort by, so that only a page need be fetched.
var queueSorts = map[string]string{
	"messages": "messages", "messages_ready": "ready", "messages_unacknowledged": "unacked", "message_bytes": "bytes",
	"consumers": "consumers", "oldest_message_seconds": "age", "messages_details.rate": "growth",
	"message_stats.publish_details.rate": "publish-rate", "message_stats.deliver_get_details.rate": "deliver-rate",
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
	present, err := a.sampledOnce(r)
	if err != nil {
		return nil, err
	}
	describe := func(q meta.QueueStatus) Queue {
		doc := newQueue(q)
		doc.flow = present(sumOf(q))
		return doc
	}
	// The metadata can search, sort and page, but must not run a client's pattern on its loop.
	field := r.URL.Query().Get("sort")
	query := meta.QueueQuery{VHost: vhost, Search: p.text, Sort: queueSorts[field]}
	query.Reverse = query.Sort != "" && !web.Flag(r, "sort_reverse")
	sortedThere := field == "" || query.Sort != ""
	own, operators := r.URL.Query().Get("policy"), r.URL.Query().Get("operator_policy")
	if p.page == 0 || p.pattern != nil || !sortedThere || own != "" || operators != "" {
		follows := func(q Queue) bool {
			return (own == "" || q.Policy == own) && (operators == "" || q.OperatorPolicy == operators)
		}
		selection := meta.QueueQuery{VHost: vhost}
		if own == "" && operators == "" && !strings.HasPrefix(p.text, meta.ClosedPrefix) {
			selection.Search = p.text
		}
		answer, err := streaming(r, filtered(converted(a.EachQueue(r, selection), describe), follows), func(q Queue) string { return q.Name })
		if whole, isPage := answer.(page[any]); isPage && selection.Search != "" {
			whole.TotalCount, err = a.countQueues(r, vhost)
			answer = whole
		}
		return answer, err
	}
	query.Offset, query.Limit = p.offset(), p.size
	list, err := a.Queues(r, query)
	if err != nil {
		return nil, err
	}
	found, filtered := make([]json.RawMessage, len(list.Queues)), list.Total
	shape, room := columns[Queue](r), allowanceFor(r, pageCopies)
	for i, q := range list.Queues {
		if found[i], err = room.hold(shape(describe(q))); err != nil {
			return nil, err
		}
	}
	total := filtered
	if p.text != "" {
		total, err = a.countQueues(r, vhost)
	}
	return newPage(p, found, filtered, total), err
}

// countQueues returns the total that a search hides.
func (a *API) countQueues(r *http.Request, vhost string) (int, error) {
	list, err := a.Queues(r, meta.QueueQuery{VHost: vhost, Limit: 1})
	if err != nil {
		return 0, err
	}
	return list.Total, nil
}

// listDetailed is listQueues, which leaves out no details. The path of a vhost with that name keeps its meaning.
func (a *API) listDetailed(r *http.Request) (any, error) {
	const name = "detailed"
	if a.Metadata.Cluster().HasVHost(name) && a.Sees(r, name) {
		r.SetPathValue("vhost", name)
	}
	return a.listQueues(r)
}

func (a *API) pathQueue(r *http.Request) (*meta.QueueStatus, error) {
	return a.Metadata.Queue(r.Context(), part(r, "vhost"), part(r, "name"))
}

func (a *API) getQueue(r *http.Request) (any, error) {
	q, err := a.pathQueue(r)
	if err != nil {
		return nil, err
	}
	doc, asked := newQueue(*q), r.URL.Query().Get("columns")
	if doc.flow, err = a.sampled(r, q.Record.Group, sumOf(*q)); err != nil {
		return nil, err
	}
	doc.ConsumerDetails = []Consumer{}
	wantsConsumers := !web.Flag(r, "disable_stats") && (asked == "" || strings.Contains(asked, "consumer_details"))
	if wantsConsumers && (q.Uncounted || q.Stats.Consumers > 0) {
		doc.ConsumerDetails, err = a.consumers(r, q.VHost, q.Name)
	}
	if errors.Is(err, errTooManyDetails) { // The queue's own figures must not depend on them.
		doc.ConsumerDetails, err = nil, nil
	}
	return tagged(columns[Queue](r)(doc), q.Record.Fingerprint()), err
}

func (a *API) putQueue(r *http.Request) (any, error) {
	var d struct {
		declaredQueue
		Exclusive bool `json:"exclusive" lacks:"exclusive queues without an AMQP connection"`
	}
	if err := read(r, &d); err != nil {
		return nil, err
	}
	d.VHost, d.Name = part(r, "vhost"), part(r, "name")
	if err := checkName(d.Name); err != nil {
		return nil, err
	}
	q := d.record()
	if !isAdministrator(r) {
		return a.declareOnChannel(r, q)
	}
	result, err := a.Metadata.Do(r.Context(), q.Declaration())
	if err != nil {
		return nil, err
	}
	if differs := q.Governed().Equivalent(result.Queue.Governed(), a.clusterVersion()); differs != nil {
		return nil, badRequest("%s", differs.Text)
	}
	// Only the queue knows whether it has ended, and it must hear that it is in use.
	if old := result.Queue; !result.Changed && (old.MayHaveEnded() || old.AutoDelete || old.Settings.Expires > 0) && a.Broker.Broker != nil {
		return a.declareOnChannel(r, q)
	}
	return created(result.Changed), nil
}

func (a *API) declareOnChannel(r *http.Request, q *meta.Queue) (any, error) {
	var info broker.QueueInfo
	err := a.onChannel(r, func(ch *ask.Channel) (err error) {
		info, err = declareQueue(ch, broker.QueueDeclare{Name: q.Name, Durable: q.Durable, AutoDelete: q.AutoDelete, Args: q.Args, IgnoresCounts: true})
		return err
	})
	return created(info.Created), err
}

func declareQueue(ch *ask.Channel, d broker.QueueDeclare) (broker.QueueInfo, error) {
	return ask.Call(ch, func(ch *broker.Channel, done func(broker.QueueInfo, *amqp.Error)) { ch.DeclareQueue(d, done) })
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

// clusterVersion is the active one, as far as this node has heard.
func (a *API) clusterVersion() version.Number {
	if cluster := a.Metadata.Cluster(); cluster != nil {
		return cluster.Upgrade.Active
	}
	return version.OldestServed
}

func (a *API) deleteQueue(r *http.Request) (any, error) {
	q, err := findToDelete(a, r, func() (*meta.QueueStatus, error) { return a.pathQueue(r) }, meta.Forestall{Queue: pathName(r)})
	if err != nil {
		return nil, err
	}
	if err := checkFound(r, "queue", q.Name, q.Record.Fingerprint()); err != nil {
		return nil, err
	}
	return a.dropMessages(r, "delete", func(ch *broker.Channel, done func(int, *amqp.Error)) {
		ch.DeleteQueueWithCare(q.Name, q.Record.Group, web.Flag(r, "if-unused"), web.Flag(r, "if-empty"), done)
	})
}

func (a *API) purgeQueue(r *http.Request) (any, error) {
	only, err := a.expectedQueue(r)
	if err != nil {
		return nil, err
	}
	answer, err := a.dropMessages(r, "purge", func(ch *broker.Channel, done func(int, *amqp.Error)) {
		ch.PurgeQueueWithCare(part(r, "name"), only, done)
	})
	if isMissing(err) { // Another queue may have taken the name since the check.
		_, unmet := a.expectedQueue(r)
		err = cmp.Or(unmet, err)
	}
	return answer, err
}

// DelayQueuePrefix begins the name of a queue that is listed, but belongs to a delayed exchange.
const DelayQueuePrefix = meta.DelayQueuePrefix

// ClosedPrefix begins the name of a closed queue, which only a search for it lists.
const ClosedPrefix = meta.ClosedPrefix

// checkNotDelayed says why the queue of a delayed exchange is out of reach. A channel would deny that it exists, though it is listed.
func checkNotDelayed(r *http.Request) error {
	if exchange, is := strings.CutPrefix(part(r, "name"), DelayQueuePrefix); is {
		return badRequest("the messages that wait in exchange '%s' cannot be read until they are due, and are dropped only with that exchange", exchange)
	}
	return nil
}

// dropMessages audits the operation afterwards, since only the queue knows whether the user may do
// it, and how many messages it drops. If the user hangs up, the operation is withdrawn, but is audited if it was carried out.
func (a *API) dropMessages(r *http.Request, verb string, operation func(*broker.Channel, func(int, *amqp.Error))) (any, error) {
	if err := checkNotDelayed(r); err != nil {
		return nil, err
	}
	return web.Empty(http.StatusNoContent), a.onChannel(r, func(ch *ask.Channel) error {
		dropped, err := ask.Call(ch, operation)
		if err != nil {
			return err
		}
		action := fmt.Sprintf("%s queue %q in vhost %q; ready messages dropped: %d", verb, part(r, "name"), part(r, "vhost"), dropped)
		_, err = a.Metadata.Do(web.Regardless(r.Context()), meta.Note{By: by(r), Action: action})
		return err
	})
}
