package gateway

import (
	"math"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/amqp1"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// incomingWindow is how many frames a client may send on a session. Link credit and the budget are what slow it down.
const incomingWindow = 1 << 30

// session is a session of AMQP 1.0, on the loop. Its channel keeps its events in order and sees to its end.
// It answers on the client's own channel number, and its links with the client's own handles.
type session struct {
	*channel
	// work is the channel's broker. It stays set after a close, and then refuses all.
	work  *broker.Channel
	said  said
	links map[uint32]*link
	// admittedLinks includes those that were attached after the session had failed, which only the reader keeps.
	admittedLinks int

	// The client's frames are counted from firstIncomingID. It has been told of toldTransfers of them.
	firstIncomingID, transfers, toldTransfers uint32

	incoming
	held
	outgoing
	// replyLinks has the links on which management requests are answered, by name.
	replyLinks map[string]*link
}

func (c *conn) beginSession(id uint16, begin *amqp1.Begin) {
	s := &session{channel: &channel{conn: c, id: id, confirmMode: true}, links: map[uint32]*link{}, firstIncomingID: begin.NextOutgoingID}
	s.window = begin.IncomingWindow
	s.session, s.work = s, c.broker.OpenSession(s)
	if c.terms.isQpidJMS {
		s.work.WorksSerially()
	}
	c.addChannel(s.channel, s.work)
	r := s.begin(idChannelOpen, false)
	s.work.Admit(func(err *amqp.Error) {
		if r.finish(err) {
			s.sayBegin()
		}
	})
}

func (s *session) sayBegin() {
	if s.said.advance(saidFirst) {
		s.say(&amqp1.Begin{RemoteChannel: amqp1.Some(s.id), IncomingWindow: incomingWindow, OutgoingWindow: math.MaxInt32, HandleMax: handleMax})
	}
}

func (s *session) sayEnd(err *amqp.Error) {
	s.sayBegin()
	s.say(&amqp1.End{Error: conditionOf(err)})
	s.said = saidLast
}

// maySpeak reports whether the session's frames can still be sent.
func (s *session) maySpeak() bool { return s.said == saidFirst && s.state != channelEnded }

func (s *session) say(p amqp1.Performative) {
	if s.maySpeak() {
		s.conn.sendFrame(s.id, p)
	}
}

// flow returns the session's part of a flow.
func (s *session) flow() *amqp1.Flow {
	s.toldTransfers = s.transfers
	window := uint32(incomingWindow)
	if s.isShut {
		window = 0
	}
	return &amqp1.Flow{
		NextIncomingID: amqp1.Some(s.firstIncomingID + s.transfers), IncomingWindow: window,
		NextOutgoingID: s.nextOutgoingID, OutgoingWindow: math.MaxInt32,
	}
}

// serve carries out any event of an open session but its end.
func (s *session) serve(e *event) {
	switch e.id {
	case idTransferStart:
		s.links[e.delivery.handle].ticket = s.work.AnnounceTransfer()
		return
	case idTransfer:
		s.transfer(e)
		return
	}
	switch p := e.performative.(type) {
	case *senderAttach:
		s.attach(p.Attach, p.destination, e.costBytes)
		return
	case *amqp1.Attach:
		if s.attach(p, destination{}, e.costBytes); s.isShut {
			s.reviewWindow()
		}
		return
	case *amqp1.Flow:
		s.takeFlow(p)
		s.resumeCredit()
	case *amqp1.Detach:
		s.takeDetach(p)
	default:
		s.takeDisposition(e)
	}
	s.conn.free(e.costBytes)
}

// ignore takes an event that the client sent before it saw the session fail.
func (s *session) ignore(e *event) {
	if _, isKeptByReader := e.performative.(*senderAttach); isKeptByReader {
		if err := s.admitLink(); err != nil {
			s.conn.fail(err, 0)
		}
	}
}

func (s *session) admitLink() *amqp.Error {
	err := s.conn.broker.AdmitLink()
	if err == nil {
		s.admittedLinks++
	}
	return err
}

func (s *session) releaseLinks(count int) {
	if s.admittedLinks -= count; s.conn.broker != nil {
		s.conn.broker.ReleaseLinks(count)
	}
}

func (s *session) takeFlow(f *amqp1.Flow) {
	unseen := max(int32(s.nextOutgoingID-f.NextIncomingID.Value), 0)
	s.window = f.IncomingWindow - min(uint32(unseen), f.IncomingWindow)
	s.sendWaiting()
	switch l := s.links[f.Handle.Value]; {
	case !f.Handle.Set:
		if f.Echo {
			s.say(s.flow())
		}
	case l == nil:
		s.fail(errUnattached(f.Handle.Value), 0)
	case l.state > linkAttached:
	case !l.isIncoming:
		l.takeCredit(f)
	case f.Echo:
		l.sayFlow()
	}
}

// dropped gives back all that the session was charged for.
func (s *session) dropped() {
	s.releaseLinks(s.admittedLinks)
	for _, l := range s.links {
		l.orphaned.Stop()
		l.dropReplies()
		l.discardDynamicQueue()
	}
	for i := range s.parked {
		s.conn.free(s.parked[i].costBytes)
	}
	for i := range s.waiting {
		s.refund(&s.waiting[i])
		s.conn.awaitingWindowBytes -= s.waiting[i].pinnedBytes
	}
	s.windowWatch.Stop()
	s.links, s.replyLinks, s.outgoing, s.held = nil, nil, outgoing{}, held{}
}
