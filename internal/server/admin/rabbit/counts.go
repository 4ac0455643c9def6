package rabbit

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/base/traffic"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

// countedSinceHeader says from when an answer's counts lack nothing.
const countedSinceHeader = "Drover-Counted-Since"

// listedMetersMax bounds the exchanges, or the vhosts, whose counts a list shows.
const listedMetersMax = 2000

// Counter adds up what the nodes have counted: see package traffic.
type Counter struct{ api *API }

// Counter returns that part of the API.
func (a *API) Counter() Counter { return Counter{a} }

// Counted is the sum of the nodes' answers, and the names of those that gave none.
type Counted struct {
	traffic.Answer
	LeftOut []string
}

// Gather runs a query among the vhosts that the user may see. Without the tag monitoring, a user learns of no other user.
func (c Counter) Gather(r *http.Request, q traffic.Query) (found Counted, err error) {
	if !seesAll(r) {
		if q.VHosts = slices.DeleteFunc(c.api.ownVHosts(r), func(vhost string) bool { return !q.Covers(vhost) }); len(q.VHosts) == 0 {
			return found, nil
		}
		if q.User != "" && q.User != by(r) {
			return found, notAuthorised("User not authorised to access object")
		}
		q.User = by(r)
	}
	found.Answer, err = traffic.Gather(q, func(q traffic.Query) ([]traffic.Answer, error) {
		parts, leftOut, err := c.api.Local.Traffic(r.Context(), q)
		found.LeftOut = slices.Compact(slices.Sorted(slices.Values(append(found.LeftOut, leftOut...))))
		return parts, err
	})
	if !seesAll(r) {
		hideOthers(&found.Answer, by(r))
	}
	return found, err
}

func hideOthers(a *traffic.Answer, user string) {
	for i := range a.Exits {
		if x := &a.Exits[i]; x.Client != nil && x.Client.User != user {
			x.User, x.Client, x.RoutingKey = "", nil, ""
		}
	}
	for i := range a.Rows {
		if row := &a.Rows[i]; row.Client != nil && row.Client.User != user {
			row.Client = nil
		}
	}
}

// meters returns the figures of vhosts or exchanges for one of RabbitMQ's documents, or nil if the request wants none.
// The answer's headers say what they lack.
func (c Counter) meters(r *http.Request, subject traffic.Subject, name *string) (map[traffic.Name]*traffic.Figures, error) {
	asked := r.URL.Query().Get("columns")
	if web.Flag(r, "disable_stats") || asked != "" && !strings.Contains(asked, "message_stats") && !strings.Contains(asked, "churn_rates") {
		return nil, nil
	}
	q := traffic.Query{Subject: subject, Name: name}
	if subject == traffic.OfExchanges {
		q.Limit = listedMetersMax
	}
	if vhost := part(r, "vhost"); vhost != "" {
		q.VHosts = []string{vhost}
	}
	found, err := c.Gather(r, q)
	if header, ok := r.Context().Value(answerHeaderKey{}).(http.Header); ok && err == nil {
		header.Set(countedSinceHeader, time.UnixMilli(found.SinceUnixMillis).UTC().Format(time.RFC3339))
		if len(found.LeftOut) > 0 {
			header.Set(leftOutHeader, strings.Join(found.LeftOut, ", "))
		}
		if found.IsCut {
			warn(r, "too many exchanges are in use for all to have their message_stats here: ask for one vhost or exchange")
		}
	}
	meters := make(map[traffic.Name]*traffic.Figures, len(found.Rows))
	for i := range found.Rows {
		meters[found.Rows[i].Name] = &found.Rows[i].Figures
	}
	return meters, err
}

// statsOf gives some counts the form of RabbitMQ's message_stats. As there, it is nil if nothing has happened.
func statsOf(f *traffic.Figures, counts ...traffic.Count) object {
	if f == nil || !slices.ContainsFunc(counts, func(c traffic.Count) bool { return f.Totals[c] > 0 }) {
		return nil
	}
	stats := make(object, 2*len(counts))
	for _, c := range counts {
		stats[c.String()], stats[c.String()+"_details"] = f.Totals[c], rate{Rate: f.Rates[c]}
	}
	return stats
}

// clientStats are those of a connection or a channel.
func clientStats(f *traffic.Figures) object {
	return statsOf(f, traffic.Publishes, traffic.Confirms, traffic.Deliveries, traffic.Acks, traffic.Redeliveries, traffic.DroppedUnroutable, traffic.ReturnedUnroutable)
}

// Routing is what became of the publishes of a vhost, or of the cluster.
type Routing struct {
	Confirm         uint64 `json:"confirm"`
	ConfirmDetails  rate   `json:"confirm_details"`
	Dropped         uint64 `json:"drop_unroutable"`
	DroppedDetails  rate   `json:"drop_unroutable_details"`
	Returned        uint64 `json:"return_unroutable"`
	ReturnedDetails rate   `json:"return_unroutable_details"`
}

// vhostMeters has the figures of each vhost that has had a client. It is nil if they were not asked for.
type vhostMeters map[traffic.Name]*traffic.Figures

func (c Counter) ofVHosts(r *http.Request) (vhostMeters, error) {
	return c.meters(r, traffic.OfVHosts, nil)
}

// sum is of one vhost, or with "" of all.
func (m vhostMeters) sum(vhost string) (sum traffic.Figures) {
	if f := m[traffic.Name{VHost: vhost}]; f != nil {
		return *f
	}
	if vhost == "" {
		for _, f := range m {
			sum.Add(f)
		}
	}
	return sum
}

// recount puts what clients have done in place of a sum's counts of messages, as RabbitMQ has them for a vhost or the cluster.
// Queues count each copy of a message, and take their counts along when they end.
func (m vhostMeters) recount(s meta.Sum, vhost string) meta.Sum {
	f := m.sum(vhost)
	s.Stats.Published, s.PublishRate = f.Totals[traffic.Publishes], f.Rates[traffic.Publishes]
	s.Stats.Delivered, s.DeliverRate = f.Totals[traffic.Deliveries], f.Rates[traffic.Deliveries]
	s.Stats.Extra.Acks, s.TallyRates.Ack = f.Totals[traffic.Acks], f.Rates[traffic.Acks]
	s.Stats.Extra.Redeliveries, s.TallyRates.Redeliver = f.Totals[traffic.Redeliveries], f.Rates[traffic.Redeliveries]
	return s
}

// subject keeps the readings that were taken without meters in a history of their own.
func (m vhostMeters) subject(of any) any { return [2]any{of, m != nil} }

// addTo adds the Routing of one vhost, or with "" of all. If the meters were not asked for, it leaves all their keys out.
func (m vhostMeters) addTo(t flow, vhost string) flow {
	if m == nil {
		t.Stats = nil
	}
	if f := m.sum(vhost); t.Stats != nil {
		t.Stats.Routing = &Routing{
			f.Totals[traffic.Confirms], rate{Rate: f.Rates[traffic.Confirms]},
			f.Totals[traffic.DroppedUnroutable], rate{Rate: f.Rates[traffic.DroppedUnroutable]},
			f.Totals[traffic.ReturnedUnroutable], rate{Rate: f.Rates[traffic.ReturnedUnroutable]},
		}
	}
	return t
}

// churn is the overview's churn_rates.
func (m vhostMeters) churn() object {
	if stats := statsOf(new(m.sum("")), traffic.ConnectionsOpened, traffic.ChannelsOpened, traffic.QueueDeclares); stats != nil {
		return stats
	}
	return object{}
}

// shownExchange is an Exchange with what a file of definitions leaves out.
type shownExchange struct {
	Exchange
	Stats object `json:"message_stats,omitempty"`
}

// ofExchanges returns what adds its counts to an exchange: to any, or only to the one that is named.
func (c Counter) ofExchanges(r *http.Request, name *string) (func(Exchange) shownExchange, error) {
	meters, err := c.meters(r, traffic.OfExchanges, name)
	return func(x Exchange) shownExchange {
		f := meters[traffic.Name{VHost: x.VHost, Name: x.Name}]
		if f == nil {
			return shownExchange{Exchange: x}
		}
		stats := object{"publish_in": f.Totals[traffic.Publishes], "publish_in_details": rate{Rate: f.Rates[traffic.Publishes]}}
		for key, value := range statsOf(f, traffic.DroppedUnroutable, traffic.ReturnedUnroutable) {
			stats[key] = value
		}
		return shownExchange{x, stats}
	}, err
}
