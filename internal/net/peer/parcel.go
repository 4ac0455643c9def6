package peer

import (
	"runtime"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/wire"
)

// A very large message would hold up a link's heartbeats, and every other group, for as long as it
// takes to cross. So it is sent ahead as a parcel, on the bulk connection. The receiver only keeps
// it, and says so. The sender then puts a release in the message's place among its numbered frames.
// Meanwhile the later messages of the same group wait behind it, and all others pass.
//
// A receiver answers for one parcel at a time, and only once it has logged the one before. So a small
// write waits behind one large one at most. A parcel to the node itself is put together off the loop.
//
// So the numbered frames alone decide what is delivered, and in what order. On any trouble the
// sender stops waiting, and sends the message itself in place of the release.

const (
	// parcelBytes is more than the largest message that a node takes by default.
	parcelBytes = 17 << 20
	// parcelPatience is how long a parcel may take, since its loss may go unreported.
	parcelPatience = 10 * time.Second
	// releasePatience is how long other parcels wait for one whose sender does not release it.
	releasePatience = time.Second
)

// Each message of the kind parcelStep begins with one of these, and the parcel's number.
const (
	parcelContents = iota // followed by the message's kind, and the message
	parcelArrived
	parcelRelease
)

// parcels are those between this node and one other.
type parcels struct {
	outgoing []*parcel // oldest first. Only the first is on its way.
	number   uint64    // of that one
	timer    *loop.Timer
	// arrived is indexed by number. There are two, since a parcel may overtake the release of the one before.
	arrived [2]arrivedParcel
}

// parcel is a large message, and the messages of its group that wait behind it.
type parcel struct {
	group    uint64
	messages []waitingMessage
}

type waitingMessage struct {
	kind       Kind
	head, body []byte
}

type arrivedParcel struct {
	number   uint64
	contents []byte
}

// parcelLine sends and takes parcels. Those from all nodes that have arrived wait in it for their answers.
type parcelLine struct {
	mesh    *Mesh
	answers []func()
	// openAt is the earliest time for the next answer.
	openAt time.Duration
	timer  *loop.Timer
}

// groupOf reads the group from a message of a kind that has one. That is always after its first byte.
func groupOf(kind Kind, parts [][]byte) (group uint64, ok bool) {
	if kind != Raft && kind != ToQueue && kind != ToGateway || len(parts) == 0 {
		return 0, false
	}
	r := wire.NewReader(parts[0])
	r.Byte()
	return r.Uint(), true
}

// takes keeps a message if it is very large, or must wait behind one that is.
func (line *parcelLine) takes(k *link, kind Kind, body []byte, parts [][]byte) bool {
	p, large := &k.parcels, len(body) >= parcelBytes
	if !large && len(p.outgoing) == 0 {
		return false
	}
	group, ok := groupOf(kind, parts)
	if !ok {
		return false
	}
	if large {
		p.outgoing = append(p.outgoing, &parcel{group: group})
	}
	for _, ahead := range slices.Backward(p.outgoing) {
		if ahead.group == group {
			ahead.messages = append(ahead.messages, waitingMessage{kind, slices.Concat(parts...), body})
			line.ship(k)
			return true
		}
	}
	return false
}

// ship sends the first parcel on its way, unless it is already.
func (line *parcelLine) ship(k *link) {
	p := &k.parcels
	if len(p.outgoing) == 0 || p.timer.Pending() {
		return
	}
	p.number++
	p.timer = line.mesh.loop.After(parcelPatience, func() { line.giveUp(k) })
	first := p.outgoing[0].messages[0]
	parts := [][]byte{wire.Uint(wire.Uint([]byte{parcelContents}, p.number), first.kind), first.head}
	if k == &line.mesh.self {
		var msg []byte
		line.mesh.loop.Go(func() { msg = joinInSteps(slices.Concat(parts...), first.body) }, func() { line.receiveStep(line.mesh.Self(), msg) })
		return
	}
	line.mesh.transmitBulk(k, parcelStep, first.body, parts)
}

// joinInSteps copies a little at a time. One copy cannot be interrupted, and the collector would stop the loop to wait for it.
func joinInSteps(head, body []byte) []byte {
	msg := append(make([]byte, 0, len(head)+len(body)), head...)
	for part := range slices.Chunk(body, LargeBytes) {
		msg = append(msg, part...)
		runtime.Gosched()
	}
	return msg
}

// giveUp sends all that waits in the ordinary way.
func (line *parcelLine) giveUp(k *link) {
	k.parcels.timer.Stop()
	for _, p := range k.parcels.outgoing {
		line.enqueueAll(k, p.messages)
	}
	k.parcels.outgoing = nil
}

func (line *parcelLine) enqueueAll(k *link, messages []waitingMessage) {
	for _, w := range messages {
		line.mesh.enqueue(k, w.kind, w.body, w.head)
	}
}

func (line *parcelLine) receiveStep(from ident.Node, msg []byte) {
	k, r := line.mesh.linkOrSelf(from), wire.NewReader(msg)
	p, step, number := &k.parcels, r.Byte(), r.Uint()
	slot := &p.arrived[number%2]
	switch {
	case r.Err() != nil:
	case step == parcelContents && r.Len() > 0 && number > slot.number:
		*slot = arrivedParcel{number, r.Take(r.Len())}
		line.answers = append(line.answers, func() { line.mesh.enqueue(k, parcelStep, nil, wire.Uint([]byte{parcelArrived}, number)) })
		line.answerFirst()
		line.mesh.loop.After(parcelPatience, func() { slot.take(number) }) // The sender may have given up.
	case step == parcelArrived && number == p.number && len(p.outgoing) > 0:
		p.timer.Stop()
		line.mesh.enqueue(k, parcelStep, nil, wire.Uint([]byte{parcelRelease}, number))
		line.enqueueAll(k, p.outgoing[0].messages[1:])
		p.outgoing = slices.Delete(p.outgoing, 0, 1)
		line.ship(k)
	case step == parcelRelease:
		line.openAt = line.mesh.loop.Now() + loop.Grain // By then the log has been given the message.
		if contents := slot.take(number); contents != nil && Kind(contents[0]) < parcelStep {
			line.mesh.deliver(from, Kind(contents[0]), contents[1:])
		} else {
			line.mesh.reportGap(k)
		}
	}
}

// answerFirst answers the first parcel in line, if the node is ready for it.
func (line *parcelLine) answerFirst() {
	now := line.mesh.loop.Now()
	logIsBusy := line.mesh.opts.UnsyncedBytes != nil && line.mesh.opts.UnsyncedBytes() >= parcelBytes
	if now >= line.openAt && !logIsBusy {
		line.answers[0]()
		line.answers, line.openAt = slices.Delete(line.answers, 0, 1), now+releasePatience
	}
	if line.timer.Stop(); len(line.answers) > 0 {
		line.timer = line.mesh.loop.After(loop.Grain, line.answerFirst)
	}
}

// take empties the slot and returns its contents, if those are the parcel with that number.
func (a *arrivedParcel) take(number uint64) (contents []byte) {
	if a.number == number {
		contents, a.contents = a.contents, nil
	}
	return contents
}
