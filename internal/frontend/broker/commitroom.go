package broker

import (
	"github.com/drover-mq/drover/internal/base/fair"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/queue"
)

// The letters of an atomic commit are stored together, so the limits that pace other letters one by one must judge it whole.
// Its rehearsal measures it, and it is refused at once if it could never fit.

// commitSize is what a transaction's letters take by their routes.
type commitSize struct {
	letters int64
	// messageBytes counts each letter once, and stored counts it in each of its queues.
	messageBytes, addressBytes int64
	stored                     storedSize
}

func (s *commitSize) add(l *letter, route *letterRoute) {
	queues := len(route.Queues)
	for _, t := range route.Queues {
		s.addressBytes += queue.Addressee{Name: t.Name}.Bytes()
	}
	if route.ByName {
		queues += len(route.moreKeys) - countReplyAddresses(route.moreKeys)
		if !isReplyAddress(route.key) {
			queues++
		}
		for _, name := range route.moreKeys {
			s.addressBytes += queue.Addressee{Name: name}.Bytes()
		}
	}
	s.letters, s.messageBytes, s.stored = s.letters+1, s.messageBytes+int64(len(l.message)), s.stored.plus(l.sizeIn(queues))
}

// commitRoom is what an atomic commit holds until it ends.
type commitRoom struct {
	commitSize
	// addresses has what they take beyond the letterBytes for which the client's connection has paid.
	addresses fair.Holder
	// isAdmitted says that the vhost has let the first letter in, and so all. charged is what they count for there.
	isAdmitted bool
	charged    storedSize
}

func (a *atomicCommit) exceedsVHost(need commitSize) bool {
	vhost := a.ch.conn.vhostTenant
	return vhost.bounded && need.stored.bytes > vhost.limitBytes
}

func (a *atomicCommit) refuseForVHost(need commitSize) {
	a.end(hadNoEffect("its messages would take %d bytes, which is more than vhost '%s' may store (%w)", need.stored.bytes, a.ch.conn.vhost, health.MaxStoredBytes))
}

// takeRoom calls goOn once there is memory for the addresses.
func (a *atomicCommit) takeRoom(need commitSize, goOn func()) {
	b, room := a.ch.b, &a.room
	room.commitSize, room.addresses = need, b.brakes.addresses.Holder(a.ch.conn.vhost)
	unpaidBytes := need.addressBytes - need.letters*letterBytes
	if need.messageBytes+need.addressBytes > b.atomicBytesMax() {
		a.wide, unpaidBytes = &wideAddresses{routes: make([]int, len(a.letters))}, min(unpaidBytes, b.bookBytesMax())
	}
	if unpaidBytes <= 0 || room.addresses.Take(unpaidBytes) {
		goOn()
		return
	}
	room.addresses.Wait(unpaidBytes, func() { b.loop.Defer(goOn) })
}

// admit follows the dispatch of each letter.
func (a *atomicCommit) admit() {
	if !a.room.isAdmitted {
		a.room.isAdmitted, a.room.charged = true, a.ch.publisher.chargeStorage(a.room.stored)
	}
}

func (a *atomicCommit) giveRoomBack(mayBeStored bool) {
	if a.room.addresses.Held() > 0 {
		a.room.addresses.Reset()
	}
	switch vhost, charged := a.ch.conn.vhostTenant, a.room.charged; {
	case charged.bytes == 0:
	case mayBeStored:
		vhost.noteStored(charged)
	default:
		vhost.published.sendingBytes -= charged.bytes
		vhost.reserved.sendingBytes -= charged.reservedBytes
		vhost.advance.usedBytes = max(vhost.advance.usedBytes-charged.bytes, 0)
		a.ch.b.tenants.reviewStorage(vhost)
	}
}
