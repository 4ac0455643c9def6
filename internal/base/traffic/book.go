package traffic

import (
	"iter"
	"log/slog"
	"strings"
	"time"
)

// A Clock is that of a loop.
type Clock interface {
	Now() time.Duration
	Wall() time.Time
}

// A Book has the counts of one cell.
type Book struct {
	Exits Exits

	clock                    Clock
	windows                  windows
	totals                   [Counts]uint64
	vhosts, users, exchanges table
	// lostThrough is when the cell started, or last saw another leave the cluster with its counts.
	lostThrough time.Time
}

// NewBook returns an empty book. Tick must be called at least once a second.
func NewBook(clock Clock, log *slog.Logger) *Book {
	b := &Book{clock: clock, lostThrough: clock.Wall(), windows: windows{start: clock.Now(), previousStart: clock.Now()}}
	b.Exits = newExits(clock, log)
	return b
}

// Tick moves the rates' windows on.
func (b *Book) Tick() {
	before := b.windows.number
	b.windows.advance(b.clock.Now())
	if b.windows.number != before {
		b.Exits.logLeftOut()
	}
}

// NoteLoss says that sums may lack what was counted until now, for example since a node has left the cluster.
func (b *Book) NoteLoss() { b.lostThrough = b.clock.Wall() }

// KeepVHosts forgets the counts of all other vhosts, so that a tenant who is given one's name does not see them. The totals stay.
func (b *Book) KeepVHosts(isKept func(vhost string) bool) {
	for _, t := range [...]*table{&b.vhosts, &b.users, &b.exchanges} {
		for name, m := range t.meters {
			if !isKept(name.VHost) {
				m.isGone, m.window = true, b.windows.number-1 // An account that still has it then finds a new one.
				delete(t.meters, name)
			}
		}
	}
	for _, o := range b.Exits.recent.Keys() {
		if !isKept(o.VHost) {
			b.Exits.recent.Remove(o)
		}
	}
}

// Totals are a cell's counts since it started. They never fall, whatever its tables forget.
type Totals struct {
	Clients [Counts]uint64
	Exits   [Reasons][Fates]uint64
}

// Add adds those of another cell.
func (t *Totals) Add(other *Totals) {
	for c := range Counts {
		t.Clients[c] += other.Clients[c]
	}
	for why := range Reasons {
		for f := range Fates {
			t.Exits[why][f] += other.Exits[why][f]
		}
	}
}

// Totals returns those of the cell.
func (b *Book) Totals() Totals { return Totals{b.totals, b.Exits.totals} }

func (b *Book) newMeter() Meter { return Meter{window: b.windows.number, bornAt: b.clock.Now()} }

// A Name is that of a user or an exchange in a vhost. A vhost's own has no Name.
type Name struct{ VHost, Name string }

// tableSize is how many meters a table may have before it forgets the idle ones.
const tableSize = 4096

// A table has the meters of vhosts, of users or of exchanges.
type table struct {
	meters     map[Name]*namedMeter
	sweepAbove int
	// forgotAt is when it last dropped some meters.
	forgotAt time.Time
}

type namedMeter struct {
	// client is the latest to have used it.
	client *Client
	Meter
	name Name
}

// find may be given strings that are valid only during the call.
func (t *table) find(b *Book, name Name) *namedMeter {
	if m := t.meters[name]; m != nil {
		return m
	}
	if len(t.meters) >= max(t.sweepAbove, tableSize) {
		t.sweep(b)
	}
	if t.meters == nil {
		t.meters = map[Name]*namedMeter{}
	}
	m := &namedMeter{Meter: b.newMeter(), name: Name{name.VHost, strings.Clone(name.Name)}}
	t.meters[m.name] = m
	return m
}

func (t *table) sweep(b *Book) {
	for name, m := range t.meters {
		if m.isIdle(&b.windows) {
			m.isGone, t.forgotAt = true, b.clock.Wall()
			delete(t.meters, name)
		}
	}
	t.sweepAbove = 2 * len(t.meters)
}

// A Client says who a connection is. It is not changed once the connection has done something.
type Client struct {
	User string `json:"user"`
	// Connection is its name in the API, which has its address. It is empty for the HTTP API and for Drover's own work.
	Connection string `json:"connection,omitempty"`
	// GivenName is its connection_name, container ID or client ID.
	GivenName string `json:"user_provided_name,omitempty"`
}

// An Account counts for one connection or one channel, and for its user and its vhost.
//
// A message touches only its channel's account, and the fields that it needs come first. So with thousands
// of connections it costs few cache misses. A connection's figures are added up when they are read.
type Account struct {
	book                  *Book
	user, vhost, exchange *namedMeter // That exchange is the last to which it has published. Most channels use one.
	Client                *Client
	meter                 Meter
}

// Open starts the account of a new connection.
func (a *Account) Open(b *Book, vhost, user string) {
	*a = Account{book: b, user: b.users.find(b, Name{vhost, user}), vhost: b.vhosts.find(b, Name{VHost: vhost}), Client: &Client{User: user}, meter: b.newMeter()}
}

// OpenChannel starts that of one of its channels.
func (a *Account) OpenChannel(channel *Account) {
	*channel = Account{book: a.book, user: a.user, vhost: a.vhost, Client: a.Client, meter: a.book.newMeter()}
}

// CloseChannel takes over what a channel has counted.
func (a *Account) CloseChannel(channel *Account) {
	a.meter.absorb(&a.book.windows, channel.meter)
	channel.meter = a.book.newMeter()
}

// Read returns the figures of a channel, or those of a connection together with its open channels.
func (a *Account) Read(channels iter.Seq[*Account]) Figures {
	sum := a.meter
	if channels != nil {
		for channel := range channels {
			sum.absorb(&a.book.windows, channel.meter)
		}
	}
	return sum.read(&a.book.windows, a.book.clock.Now())
}

// Add counts one event.
func (a *Account) Add(c Count) {
	a.prepare()
	a.add(c, 1)
}

// AddMessage counts one of Publishes or Deliveries, with its size.
func (a *Account) AddMessage(c Count, sizeBytes int) {
	a.prepare()
	a.add(c, 1)
	a.add(c+1, uint64(sizeBytes))
}

func (a *Account) add(c Count, n uint64) {
	a.meter.totals[c] += n
	a.user.totals[c] += n
	a.vhost.totals[c] += n
	a.book.totals[c] += n
}

// prepare brings the meters into the present window. A table forgets no meter that is in that.
func (a *Account) prepare() {
	b := a.book
	if window := b.windows.number; a.meter.window != window || a.user.window != window || a.vhost.window != window {
		if a.user.isGone || a.vhost.isGone {
			a.user, a.vhost = b.users.find(b, a.user.name), b.vhosts.find(b, a.vhost.name)
		}
		a.meter.enter(window)
		a.user.enter(window)
		a.vhost.enter(window)
	}
	if a.user.client != a.Client {
		a.user.client = a.Client
	}
}

// AddForExchange counts a message that an exchange has taken, and what became of it.
func (a *Account) AddForExchange(exchange string, sizeBytes int, outcome Count) {
	b, x := a.book, a.exchange
	if x == nil || x.isGone || x.name.Name != exchange {
		x = b.exchanges.find(b, Name{a.vhost.name.VHost, exchange})
		a.exchange = x
	}
	x.enter(b.windows.number)
	x.totals[Publishes]++
	x.totals[PublishedBytes] += uint64(sizeBytes)
	x.totals[outcome]++
	if x.client != a.Client {
		x.client = a.Client
	}
}
