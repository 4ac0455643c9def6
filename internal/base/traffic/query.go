package traffic

import (
	"cmp"
	"slices"

	"github.com/drover-mq/drover/internal/base/text"
)

// A Subject is what a Query lists.
type Subject uint8

// The subjects. Only a gateway can list connections and channels.
const (
	OfExits Subject = iota
	OfVHosts
	OfUsers
	OfExchanges
	OfConnections
	OfChannels
)

// A Measure is what rows are ranked by: the sum of the rates of some counts.
type Measure []Count

// bytesPerEvent is about how many bytes take a node as long as one small message does.
const bytesPerEvent = 4 << 10

// Of returns the measure of some figures.
func (m Measure) Of(f *Figures) (rate float64) {
	for _, c := range m {
		switch {
		case c == PublishedBytes || c == DeliveredBytes:
			rate += f.Rates[c] / bytesPerEvent
		case c < Counts:
			rate += f.Rates[c]
		}
	}
	return rate
}

// A Query asks one cell for its part of a list.
type Query struct {
	Subject Subject
	// VHosts, if not empty, selects those. It is sorted.
	VHosts []string
	// User, if not empty, selects that user, or its connections and channels.
	User string
	// Name, if not nil, selects the exits or the meter of that name.
	Name *string
	// Search selects the exits with that text in their name, reason, last routing key or last client, in any case.
	Search string
	// Outlets and Names, if not empty, select exactly those.
	Outlets []Outlet
	Names   []Name
	// Limit, unless it is zero, leaves the latest and the largest exits, or the rows with the greatest Measure.
	Limit   int
	Measure Measure
}

// Covers reports whether the query selects a vhost.
func (q *Query) Covers(vhost string) bool {
	_, isListed := slices.BinarySearch(q.VHosts, vhost)
	return isListed || len(q.VHosts) == 0
}

// A Row has the figures of a vhost, a user, an exchange, a connection or a channel.
type Row struct {
	Name
	Figures
	// Client is that connection, or the latest one of that user or to that exchange.
	Client *Client
	// These are set for connections and channels.
	Node, Protocol string
	Channel        uint16
}

// An Answer is one cell's part of a list, or the sum of several.
type Answer struct {
	Exits []Exit
	Rows  []Row
	// IsCut says that the Limit has left some out.
	IsCut bool
	// SinceUnixMillis is the time from which nothing is missing from the counts. They may include earlier events.
	SinceUnixMillis int64
}

// Answer answers a query for anything but connections and channels.
func (b *Book) Answer(q Query) (a Answer) {
	a.SinceUnixMillis = b.lostThrough.UnixMilli()
	switch q.Subject {
	case OfExits:
		a.Exits, a.SinceUnixMillis = b.Exits.list(&q), max(a.SinceUnixMillis, b.Exits.forgottenUnixMillis)
	case OfVHosts:
		b.vhosts.list(b, &q, &a)
	case OfUsers:
		b.users.list(b, &q, &a)
	case OfExchanges:
		b.exchanges.list(b, &q, &a)
	}
	a.Cut(q)
	return a
}

func setOf[T comparable](items []T) map[T]bool {
	set := make(map[T]bool, len(items))
	for _, item := range items {
		set[item] = true
	}
	return set
}

func (e *Exits) list(q *Query) (found []Exit) {
	wanted := setOf(q.Outlets)
	for _, o := range e.recent.Keys() {
		isNamed := (q.Name == nil || o.Name == *q.Name) && (len(wanted) == 0 || wanted[o])
		if x, _ := e.recent.Peek(o); isNamed && q.Covers(o.VHost) && q.finds(x) {
			found = append(found, *x)
		}
	}
	return found
}

// finds reports whether an exit has the text that is searched for. A query for one user does not look at another's key or client.
func (q *Query) finds(x *Exit) bool {
	shown := []string{x.Name, x.Reason.String()}
	if c := x.Client; c != nil && (q.User == "" || c.User == q.User) {
		shown = append(shown, x.RoutingKey, c.User, c.GivenName)
	}
	return slices.ContainsFunc(shown, func(s string) bool { return text.ContainsFold(s, q.Search) })
}

func (t *table) list(b *Book, q *Query, a *Answer) {
	if !t.forgotAt.IsZero() {
		a.SinceUnixMillis = max(a.SinceUnixMillis, t.forgotAt.UnixMilli())
	}
	wanted, now := setOf(q.Names), b.clock.Now()
	for name, m := range t.meters {
		isNamed := (q.Name == nil || name.Name == *q.Name) && (len(wanted) == 0 || wanted[name]) && (q.User == "" || q.Subject != OfUsers || name.Name == q.User)
		if isNamed && q.Covers(name.VHost) {
			a.Rows = append(a.Rows, Row{Name: name, Figures: m.read(&b.windows, now), Client: m.client})
		}
	}
}

// Cut puts the answer in order, and applies the query's Limit. A ranking leaves out what is idle.
func (a *Answer) Cut(q Query) {
	if len(q.Measure) > 0 {
		a.Rows = slices.DeleteFunc(a.Rows, func(r Row) bool { return q.Measure.Of(&r.Figures) == 0 })
	}
	a.cutExits(q.Limit)
	a.Rows = first(a, a.Rows, q.Limit, func(x, y *Row) int {
		return cmp.Or(cmp.Compare(q.Measure.Of(&y.Figures), q.Measure.Of(&x.Figures)),
			cmp.Compare(x.VHost, y.VHost), cmp.Compare(x.Name.Name, y.Name.Name), cmp.Compare(x.Channel, y.Channel), cmp.Compare(x.Node, y.Node))
	})
}

// largestShare says that one in so many rows of a list that is cut go to the largest losses, however old.
const largestShare = 4

func (a *Answer) cutExits(limit int) {
	all := first(a, a.Exits, 0, latestFirst)
	if limit == 0 || len(all) <= limit {
		a.Exits = all
		return
	}
	latest := limit - limit/largestShare
	a.Exits, a.IsCut = all[:latest], true
	if latest < limit {
		largest := first(a, all[latest:], limit-latest, func(x, y *Exit) int {
			return cmp.Or(cmp.Compare(y.Messages[Dropped], x.Messages[Dropped]), latestFirst(x, y))
		})
		a.Exits = append(a.Exits, first(a, largest, 0, latestFirst)...)
	}
}

func latestFirst(x, y *Exit) int {
	return cmp.Or(cmp.Compare(max(y.LastUnixMillis, y.ClientUnixMillis), max(x.LastUnixMillis, x.ClientUnixMillis)),
		cmp.Compare(x.VHost, y.VHost), cmp.Compare(x.Name, y.Name), cmp.Compare(x.Reason, y.Reason), cmp.Compare(x.User, y.User))
}

// first sorts pointers, since the items are large.
func first[T any](a *Answer, items []T, limit int, compare func(x, y *T) int) (sorted []T) {
	order := make([]*T, len(items))
	for i := range items {
		order[i] = &items[i]
	}
	slices.SortFunc(order, compare)
	if limit > 0 && len(order) > limit {
		order, a.IsCut = order[:limit], true
	}
	for _, item := range order {
		sorted = append(sorted, *item)
	}
	return sorted
}

// Gather adds up the answers of all cells, which ask gives for a query.
//
// A cell that cuts its list, or whose last key does not match a search, may leave out its part of what another lists. All are then asked again for exactly
// what was listed. So each figure is whole, and only something that no cell ranks high can be missing from the list.
func Gather(q Query, ask func(Query) ([]Answer, error)) (Answer, error) {
	const perCellMin = 200
	wide := q
	if q.Limit > 0 {
		wide.Limit = max(q.Limit, perCellMin)
	}
	parts, err := ask(wide)
	all := sum(q.Subject, parts)
	if isPartial := all.IsCut || q.Search != "" && len(all.Exits) > 0; err == nil && isPartial && q.Subject < OfConnections {
		all.Cut(wide)
		isCut := all.IsCut
		exact := Query{Subject: q.Subject}
		for i := range all.Exits {
			exact.Outlets = append(exact.Outlets, all.Exits[i].Outlet)
		}
		for i := range all.Rows {
			exact.Names = append(exact.Names, all.Rows[i].Name)
		}
		parts, err = ask(exact)
		all = sum(q.Subject, parts)
		all.IsCut = isCut
	}
	// A client may have asked for what then had no effect, such as the purge of an empty queue.
	all.Exits = slices.DeleteFunc(all.Exits, func(x Exit) bool { return x.LastUnixMillis == 0 })
	all.Cut(q)
	return all, err
}

func sum(subject Subject, parts []Answer) (all Answer) {
	exits, rows := map[Outlet]int{}, map[Name]int{}
	for _, part := range parts {
		all.IsCut, all.SinceUnixMillis = all.IsCut || part.IsCut, max(all.SinceUnixMillis, part.SinceUnixMillis)
		for _, x := range part.Exits {
			if i, isKnown := exits[x.Outlet]; isKnown {
				all.Exits[i].Merge(&x)
			} else if x.Reason < Reasons { // A newer node may know more.
				exits[x.Outlet], all.Exits = len(all.Exits), append(all.Exits, x)
			}
		}
		for _, r := range part.Rows {
			if i, isKnown := rows[r.Name]; isKnown && subject < OfConnections {
				all.Rows[i].merge(&r)
			} else {
				rows[r.Name], all.Rows = len(all.Rows), append(all.Rows, r)
			}
		}
	}
	return all
}

// merge keeps the client of the busier part.
func (r *Row) merge(other *Row) {
	if Everything.Of(&other.Figures) > Everything.Of(&r.Figures) {
		r.Client = other.Client
	}
	r.Add(&other.Figures)
}

// Everything measures all that a client asks for or is sent, apart from acknowledgements.
var Everything = Measure{Publishes, Deliveries, Gets, QueueDeclares, QueueDeletes, RoutingChanges, ChannelsOpened, ConnectionsOpened, PublishedBytes, DeliveredBytes}
