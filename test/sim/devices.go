package sim

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/device/devicetest"
	"github.com/drover-mq/drover/internal/mqtt"
)

// Devices is a storm with clients of MQTT, which keep moving between nodes, and often leave their last connection open.
// It checks the promises of docs/mqtt.md.
func Devices(seed uint64, w io.Writer) Result {
	c := newCellCluster(seed, w)
	storms := []func(*cluster){func(*cluster) {}, (*cluster).blackouts, (*cluster).sicken, (*cluster).ambush}
	return c.run(func(c *cluster) {
		c.startFleet()
		storms[seed%4](c)
	})
}

const (
	gadgets = 4
	// connectPatience is how long a client waits for its CONNACK.
	connectPatience = 8 * time.Second
)

type fleet struct {
	c       *cluster
	started map[*process]bool
	gadgets []*gadget
	// The centre sends the commands, and subscribes to the wills.
	centre   *gadget
	commands []*command
	// wills are those that the centre has had.
	wills map[string]bool
	// states are all the messages that it has had on a connection which it had not left.
	states map[string]bool
	sights int
}

// A gadget has one client ID, and believes in its latest connection.
type gadget struct {
	*fleet
	id, filter   string
	links        []*deviceLink
	isSubscribed bool
}

type deviceLink struct {
	*devicetest.Client
	process *process
	name    string
	began   time.Duration
	// isOnline says that its retained state has been acknowledged.
	hasGreeted, isOnline, isLeft, owesWill bool
	wish                                   *wish
	answers                                map[uint16]func()
}

// A wish is a link's latest request about its gadget's second subscription.
type wish struct{ isForIt, isAnswered bool }

type command struct {
	to               *gadget
	by               *deviceLink
	sentAt, ackedAt  time.Duration
	deliveries, seen int // seen is the fleet's count at its first sight
}

func (c *cluster) startFleet() {
	f := &fleet{c: c, started: map[*process]bool{}, wills: map[string]bool{}, states: map[string]bool{}}
	f.centre = &gadget{fleet: f, id: "centre", filter: "state/+"}
	for i := range gadgets {
		f.gadgets = append(f.gadgets, &gadget{fleet: f, id: strconv.Itoa(i), filter: fmt.Sprint("cmd/", i)})
	}
	f.tick()
	c.repeat(150*time.Millisecond, f.command)
	c.repeat(time.Second, func() { pick(c, f.gadgets...).move() })
	c.audits = append(c.audits, f.unfinished)
}

func (f *fleet) tick() {
	for _, n := range f.c.where((*node).running) {
		if p := n.process; !f.started[p] {
			f.started[p] = true
			p.loop.Post(func() { p.Devices.Start(0) })
		}
	}
	f.centre.tend()
	for _, g := range f.gadgets {
		if f.centre.isSubscribed {
			g.tend()
		}
	}
	f.c.After(50*time.Millisecond, f.tick)
}

func (l *deviceLink) isOpen() bool { return !l.IsClosed && !l.process.halted }

// current is nil unless the gadget believes that it has a connection.
func (g *gadget) current() *deviceLink {
	if n := len(g.links); n > 0 && g.links[n-1].isOpen() && !g.links[n-1].isLeft {
		return g.links[n-1]
	}
	return nil
}

func (g *gadget) tend() {
	switch l := g.current(); {
	case l == nil:
		g.connect()
	case l.IsAccepted && !l.hasGreeted:
		g.greet(l)
	case !l.IsAccepted && g.c.Now()-l.began > connectPatience:
		l.isLeft = true
		l.Drop()
	}
}

func (g *gadget) connect() {
	c := g.c
	n := c.any(func(n *node) bool { return c.serving(n) && g.started[n.process] && !c.departing(n) })
	if n == nil {
		return
	}
	l := &deviceLink{process: n.process, name: fmt.Sprint(g.id, ".", len(g.links)), began: c.Now(), answers: map[uint16]func(){}}
	hello := mqtt.Connect{ClientID: g.id, VHost: "/", User: "admin"}
	if g != g.centre {
		hello.Will, hello.RetainsWill = devicetest.NewMessage("state/"+g.id, 1, "offline "+l.name), true
	}
	c.tell("device %s connects to %s", l.name, n.name)
	l.Client = devicetest.Dial(n.loop, n.Broker, n.Devices, hello)
	l.OnMessage = func(m devicetest.Message) { g.receive(l, m) }
	l.OnAnswer = func(id uint16) {
		if !l.isLeft {
			l.answers[id]()
		}
	}
	g.links = append(g.links, l)
}

func (g *gadget) greet(l *deviceLink) {
	c := g.c
	c.tell("device %s is accepted", l.name)
	if l.hasGreeted = true; g.isSubscribed && !l.IsSessionPresent {
		c.failf("device %s has lost its session", l.name)
	}
	if !g.isSubscribed {
		id := l.Subscribe(g.filter, 1)
		l.answers[id] = func() { g.isSubscribed = l.Answers[id][0] == 1 }
	}
	if g != g.centre {
		l.owesWill = true
		g.changeItsMind(l)
		l.answers[l.Publish("state/"+g.id, 1, true, "online "+l.name)] = func() { l.isOnline = true }
	}
}

func (g *gadget) changeItsMind(l *deviceLink) {
	w, request := &wish{isForIt: g.c.oneIn(2)}, &mqtt.Packet{Type: mqtt.Unsubscribe, Filters: []string{"news/" + g.id}, QoSs: []byte{pick[byte](g.c, 0, 1)}}
	if w.isForIt {
		request.Type = mqtt.Subscribe
	}
	l.wish = w
	l.answers[l.Ask(request)] = func() { w.isAnswered = true }
}

// move leaves the connection in good order, by closing it, or without its node's knowing.
func (g *gadget) move() {
	l := g.current()
	if l == nil || !l.hasGreeted {
		return
	}
	g.changeItsMind(l)
	l.isLeft = true
	switch how := pick(g.c, "disconnects", "drops", "vanishes", "vanishes"); how {
	case "disconnects":
		l.owesWill = false
		l.Disconnect()
	case "drops":
		l.Drop()
	default:
		g.c.counts["devices that vanish"]++
	}
}

func (f *fleet) command() {
	l, to := f.centre.current(), pick(f.c, f.gadgets...)
	if l == nil || !l.hasGreeted || !to.isSubscribed {
		return
	}
	cmd := &command{to: to, by: l, sentAt: f.c.Now()}
	l.answers[l.Publish(to.filter, 1, false, strconv.Itoa(len(f.commands)))] = func() {
		cmd.ackedAt = f.c.Now()
		f.c.counts["PUBACKs"]++
	}
	f.commands = append(f.commands, cmd)
}

func (g *gadget) receive(l *deviceLink, m devicetest.Message) {
	c := g.c
	c.tell("device %s gets %+v", l.name, m)
	if !l.isLeft {
		c.After(c.between(0, 100*time.Millisecond), func() {
			if !l.isLeft {
				l.Ack(m)
			}
		})
	}
	if g == g.centre {
		if strings.HasPrefix(m.Body, "offline") {
			g.wills[m.Body] = true
			c.counts["wills"]++
		}
		g.checkPresence(l, m.Body)
		return
	}
	number, _ := strconv.Atoi(m.Body)
	cmd := g.commands[number]
	if cmd.deliveries++; cmd.to != g || cmd.deliveries > 1 && !m.IsRepeat {
		c.failf("device %s gets command %d, which is for %s, and that is delivery %d: %+v", l.name, number, cmd.to.id, cmd.deliveries, m)
	}
	if cmd.seen == 0 && !l.isLeft {
		g.sights++
		cmd.seen = g.sights
	}
}

// checkPresence takes what the centre gets. No connection may be seen online for the first time after its will.
func (f *fleet) checkPresence(by *deviceLink, body string) {
	if by.isLeft {
		return
	}
	if name, isOnline := strings.CutPrefix(body, "online "); isOnline && !f.states[body] && f.states["offline "+name] {
		f.c.failf("device %s is seen online after its will", name)
	}
	f.states[body] = true
}

func (f *fleet) unfinished() string {
	for number, cmd := range f.commands {
		if cmd.ackedAt != 0 && cmd.seen == 0 {
			return fmt.Sprintf("device %s has not had command %d", cmd.to.id, number)
		}
	}
	for _, g := range f.gadgets {
		if why := g.unfinished(); why != "" {
			return why
		}
	}
	f.checkOrder()
	return ""
}

func (g *gadget) unfinished() string {
	last := g.current()
	if last == nil || !last.isOnline || !last.wish.isAnswered {
		return fmt.Sprintf("device %s is not online", g.id)
	}
	for _, l := range g.links[:len(g.links)-1] {
		if l.isOpen() || l.owesWill && !g.wills["offline "+l.name] {
			return fmt.Sprintf("the connection %s is still open, or its will has not come", l.name)
		}
	}
	bound := g.c.metadata.Routing(meta.RoutingQuery{Exchange: mqtt.Exchange, Bindings: true}).Bindings
	if has := slices.ContainsFunc(bound, func(b meta.Binding) bool { return b.Key == "news."+g.id }); has != last.wish.isForIt {
		g.c.failf("device %s has its second subscription: %t, against its last wish", last.name, has)
	}
	page := meta.RetainedQuery{VHost: "/", Filters: []meta.Subscription{{Key: "state." + g.id}}}.Answer(g.c.metadata)
	if want := "online " + last.name; !slices.ContainsFunc(page.Matches, func(m meta.RetainedMatch) bool { return string(m.Message.Body()) == want }) {
		g.c.failf("the retained state is %q, and not %q", page.Matches, want)
	}
	return ""
}

func (f *fleet) checkOrder() {
	for i, a := range f.commands {
		for j, b := range f.commands[i+1:] {
			isBefore := a.to == b.to && a.ackedAt != 0 && b.ackedAt != 0 && (a.by == b.by || a.ackedAt < b.sentAt)
			if isBefore && b.seen < a.seen {
				f.c.failf("device %s has had command %d before %d", a.to.id, i+1+j, i)
			}
		}
	}
}
