package admin

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/drover-mq/drover/internal/base/traffic"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin/rabbit"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

// countedRowsMax bounds a list of drops or of the busiest.
const countedRowsMax = 1000

// Coverage says what a sum of the nodes' counts lacks.
type Coverage struct {
	// CompleteSince is when a node last started, left or forgot some counts. What happened before may be counted only in part.
	CompleteSince time.Time `json:"complete_since,omitzero"`
	// LeftOut names the nodes whose counts are missing: they are down, did not answer, or run an older release.
	LeftOut []string `json:"left_out"`
	// HasMore says that the limit has cut the list.
	HasMore bool `json:"has_more"`
}

func coverageOf(found rabbit.Counted) Coverage {
	c := Coverage{LeftOut: web.List(found.LeftOut), HasMore: found.IsCut}
	if found.SinceUnixMillis != 0 {
		c.CompleteSince = time.UnixMilli(found.SinceUnixMillis).UTC()
	}
	return c
}

// Drops is the document of GET /v1/drops. The latest come first.
type Drops struct {
	Drops []Drop `json:"drops"`
	// Waiting has the queues with the most dead letters that are yet to be passed on. It is left out if one name was asked for.
	Waiting []WaitingLetters `json:"waiting,omitempty"`
	Coverage
}

// A Drop counts the messages that left one queue or exchange, for one reason, without an acknowledgement.
type Drop struct {
	VHost string `json:"vhost"`
	// Kind is "queue" or "exchange".
	Kind         string    `json:"kind"`
	Name         string    `json:"name"`
	Reason       string    `json:"reason"`
	Explanation  string    `json:"explanation"`
	Dropped      uint64    `json:"dropped"`
	DeadLettered uint64    `json:"dead_lettered"`
	Refused      uint64    `json:"refused"`
	First        time.Time `json:"first"`
	Last         time.Time `json:"last"`
	// Client is the last that published, rejected, purged or deleted, and RoutingKey that of the last publish.
	Client     *traffic.Client `json:"client,omitempty"`
	RoutingKey *string         `json:"routing_key,omitempty"`
}

func newDrops(found rabbit.Counted) Drops {
	doc := Drops{Drops: make([]Drop, len(found.Exits)), Coverage: coverageOf(found)}
	for i, x := range found.Exits {
		doc.Drops[i] = Drop{
			VHost: x.VHost, Kind: "queue", Name: x.Name, Reason: x.Reason.String(), Explanation: x.Reason.Explain(),
			Dropped: x.Messages[traffic.Dropped], DeadLettered: x.Messages[traffic.DeadLettered], Refused: x.Messages[traffic.Refused],
			First: time.UnixMilli(x.FirstUnixMillis).UTC(), Last: time.UnixMilli(x.LastUnixMillis).UTC(), Client: x.Client,
		}
		if x.Reason.IsOfExchange() {
			doc.Drops[i].Kind = "exchange"
		}
		if x.Reason.IsOfExchange() && x.Client != nil {
			doc.Drops[i].RoutingKey = &x.RoutingKey
		}
	}
	return doc
}

// readCountQuery reads the vhost and the limit.
func (s *server) readCountQuery(r *http.Request, subject traffic.Subject, usualLimit int) (q traffic.Query, err error) {
	q.Subject = subject
	if q.Limit, err = web.Count(r, "limit", usualLimit); err != nil || q.Limit < 1 || q.Limit > countedRowsMax {
		return q, web.Errorf(http.StatusBadRequest, "limit must be from 1 to %d", countedRowsMax)
	}
	vhost := r.URL.Query().Get("vhost")
	if vhost != "" {
		q.VHosts = []string{vhost}
	}
	return q, s.checkFilters(r, vhost, "")
}

func (s *server) drops(r *http.Request) (any, error) {
	q, err := s.readCountQuery(r, traffic.OfExits, 100)
	if err != nil {
		return nil, err
	}
	query := r.URL.Query()
	if q.Search = query.Get("search"); query.Has("name") {
		q.Name = new(query.Get("name"))
	}
	found, err := s.api.Counter().Gather(r, q)
	doc := newDrops(found)
	if err == nil && q.Name == nil {
		doc.Waiting = s.waitingLetters(r, meta.QueueQuery{VHost: query.Get("vhost"), Search: q.Search})
	}
	return doc, err
}

// WaitingLetters counts those of one queue.
type WaitingLetters struct {
	QueueName
	Dead int `json:"messages_dlx"`
}

// waitingLetters gives up if the metadata is slow, since the counts do not need that. It makes no pass over the queues unless there are some.
func (s *server) waitingLetters(r *http.Request, query meta.QueueQuery) (waiting []WaitingLetters) {
	const patience, queuesMax = 3 * time.Second, 10
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	if status, err := s.metadata.Status(ctx); err != nil || status.Totals.Dead == 0 {
		return nil
	}
	query.Sort, query.Limit, query.Brief, query.WithClosed = "dead-letters", queuesMax, true, true
	list, err := s.api.Queues(r.WithContext(ctx), query)
	if err != nil {
		return nil
	}
	for _, q := range list.Queues {
		if q.Stats.Dead > 0 {
			waiting = append(waiting, WaitingLetters{QueueName{q.VHost, q.Name}, q.Stats.Dead})
		}
	}
	return waiting
}

// dropsOfQueue is for an explanation, which must not fail for want of them.
func (s *server) dropsOfQueue(r *http.Request, vhost, name string) *Drops {
	found, err := s.api.Counter().Gather(r, traffic.Query{Subject: traffic.OfExits, VHosts: []string{vhost}, Name: &name})
	if err != nil {
		return nil
	}
	found.Exits = slices.DeleteFunc(found.Exits, func(x traffic.Exit) bool { return x.Reason.IsOfExchange() })
	return new(newDrops(found))
}

// Top is the document of GET /v1/top. The busiest come first.
type Top struct {
	Of   string   `json:"of"`
	By   string   `json:"by"`
	Rows []TopRow `json:"rows"`
	Coverage
}

// A TopRow is a connection, a channel, a user in a vhost, an exchange or a vhost.
type TopRow struct {
	VHost string `json:"vhost"`
	Name  string `json:"name"`
	// These are set for connections and channels.
	Channel  uint16 `json:"channel,omitempty"`
	Node     string `json:"node,omitempty"`
	Protocol string `json:"protocol,omitempty"`
	// Client is that connection, or a recent one of that user or to that exchange.
	Client *traffic.Client `json:"client,omitempty"`
	// Rates are a second, over the last 5 to 10 s. Both have every key.
	Rates  map[string]float64 `json:"rates"`
	Totals map[string]uint64  `json:"totals"`
}

// TopSubjects has the values of /v1/top's "of".
var TopSubjects = map[string]traffic.Subject{
	"connections": traffic.OfConnections, "channels": traffic.OfChannels, "users": traffic.OfUsers, "exchanges": traffic.OfExchanges, "vhosts": traffic.OfVHosts,
}

// TopMeasures has the values of its "by".
var TopMeasures = map[string]traffic.Measure{
	"all":        traffic.Everything,
	"publishes":  {traffic.Publishes},
	"deliveries": {traffic.Deliveries},
	"bytes":      {traffic.PublishedBytes, traffic.DeliveredBytes},
	"gets":       {traffic.Gets},
	"requeues":   {traffic.Requeues},
	"rejects":    {traffic.Rejects},
	"unroutable": {traffic.DroppedUnroutable, traffic.ReturnedUnroutable},
	"declares":   {traffic.QueueDeclares, traffic.QueueDeletes, traffic.RoutingChanges},
	"opens":      {traffic.ConnectionsOpened, traffic.ChannelsOpened},
}

// Choices lists the keys of one of those.
func Choices[T any](m map[string]T) string { return strings.Join(slices.Sorted(maps.Keys(m)), ", ") }

func (s *server) top(r *http.Request) (any, error) {
	query := r.URL.Query()
	doc := Top{Of: cmp.Or(query.Get("of"), "connections"), By: cmp.Or(query.Get("by"), "all")}
	subject, isSubject := TopSubjects[doc.Of]
	measure, isMeasure := TopMeasures[doc.By]
	if !isSubject {
		return nil, web.Errorf(http.StatusBadRequest, "%q cannot be listed: choose one of %s", doc.Of, Choices(TopSubjects))
	} else if !isMeasure {
		return nil, web.Errorf(http.StatusBadRequest, "%q is no measure: choose one of %s", doc.By, Choices(TopMeasures))
	}
	q, err := s.readCountQuery(r, subject, 10)
	if err != nil {
		return nil, err
	}
	if q.Measure, q.User = measure, query.Get("user"); q.User != "" && (subject == traffic.OfExchanges || subject == traffic.OfVHosts) {
		return nil, web.Errorf(http.StatusBadRequest, "%s are not counted for each user", doc.Of)
	}
	found, err := s.api.Counter().Gather(r, q)
	doc.Rows, doc.Coverage = make([]TopRow, len(found.Rows)), coverageOf(found)
	for i, row := range found.Rows {
		shown := TopRow{row.VHost, row.Name.Name, row.Channel, row.Node, row.Protocol, row.Client, map[string]float64{}, map[string]uint64{}}
		for c := range traffic.Counts {
			shown.Rates[c.String()], shown.Totals[c.String()] = row.Rates[c], row.Totals[c]
		}
		doc.Rows[i] = shown
	}
	return doc, err
}

// addTraffic exports every series that can grow, so that it exists before it first matters.
func (r *reading) addTraffic(ctx context.Context, local Local) {
	cells, err := local.Totals(ctx)
	if err != nil {
		return // A sum without some cell would look like a reset.
	}
	var sum traffic.Totals
	for i := range cells {
		sum.Add(&cells[i])
	}
	help := [traffic.Fates]string{
		traffic.Dropped:      "Messages that a queue or an exchange has dropped without an acknowledgement.",
		traffic.DeadLettered: "Messages that a queue has kept for its dead-letter exchange, or for the quarantine.",
		traffic.Refused:      "Publishes that were returned, nacked or failed. One that a full queue refuses counts as queue_full and as not_saved.",
	}
	for why := range traffic.Reasons {
		for _, fate := range why.Fates() {
			r.add("messages_"+fate.String()+"_total", help[fate], float64(sum.Exits[why][fate]), prometheus.Labels{"reason": why.String()})
		}
	}
	for c := traffic.Gets; c < traffic.Counts; c++ {
		r.add("client_requests_total", "Requests of this node's clients, other than publishes and acknowledgements.", float64(sum.Clients[c]), prometheus.Labels{"request": c.String()})
	}
}
