package transaction

import (
	"github.com/drover-mq/drover/internal/base/fair"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/frontend/publisher"
	"github.com/drover-mq/drover/internal/frontend/quota"
	"github.com/drover-mq/drover/internal/frontend/router"
	"github.com/drover-mq/drover/internal/queue"
)

// The messages of an atomic commit are stored together, so the limits that pace other messages one by one must judge it whole.
// Its preflight measures it, and it is refused at once if it could never fit.

// commitSize is what a transaction's messages take by their routes.
type commitSize struct {
	messages int64
	// messageBytes counts each message once, and stored counts it in each of its queues.
	messageBytes, addressBytes int64
	stored                     quota.Size
}

func (s *commitSize) add(msg *publisher.Message, route *router.Route) {
	queues := len(route.Queues)
	for _, t := range route.Queues {
		s.addressBytes += queue.Addressee{Name: t.Name}.Bytes()
	}
	if route.ByName {
		queues += len(route.MoreKeys) - publisher.CountReplyAddresses(route.MoreKeys)
		if !publisher.IsReplyAddress(route.Key) {
			queues++
		}
		for _, name := range route.MoreKeys {
			s.addressBytes += queue.Addressee{Name: name}.Bytes()
		}
	}
	s.messages, s.messageBytes, s.stored = s.messages+1, s.messageBytes+int64(len(msg.Payload)), s.stored.Plus(quota.SizeOf(len(msg.Payload), queues))
}

// commitRoom is what an atomic commit has until it ends.
type commitRoom struct {
	commitSize
	// addresses has what they take beyond the messageBytes for which the client's connection has paid.
	addresses fair.Holder
	// isAdmitted says that the vhost has let the first message in, and so all. charged is what they count for there.
	isAdmitted bool
	charged    quota.Size
}

// Needs implements publisher.Commit.
func (a *atomicCommit) Needs(isOnlyReply bool) (bytes int64, needsNoRoom bool) {
	room := &a.room
	return min(room.messageBytes, room.stored.Bytes), room.isAdmitted || room.stored.Bytes == 0 && isOnlyReply
}

func (a *atomicCommit) refuseForVHost(need commitSize) {
	a.end(hadNoEffect("its messages would take %d bytes, which is more than vhost '%s' may store (%w)", need.stored.Bytes, a.tx.vhost, health.MaxStoredBytes))
}

// takeRoom calls goOn once there is memory for the addresses.
func (a *atomicCommit) takeRoom(need commitSize, goOn func()) {
	b, room := a.tx.b, &a.room
	room.commitSize, room.addresses = need, b.Brakes.Addresses.Holder(a.tx.vhost)
	unpaidBytes := need.addressBytes - need.messages*messageBytes
	if need.messageBytes+need.addressBytes > b.AtomicBytesMax {
		a.wide, unpaidBytes = &wideAddresses{routes: make([]int, len(a.messages))}, min(unpaidBytes, b.bookBytesMax())
	}
	isPaid := unpaidBytes <= 0 || room.addresses.Take(unpaidBytes)
	if isPaid {
		goOn()
		return
	}
	room.addresses.Wait(unpaidBytes, func() { b.Loop.Defer(goOn) })
}

// Admit implements publisher.Commit.
func (a *atomicCommit) Admit() {
	if !a.room.isAdmitted {
		a.room.isAdmitted, a.room.charged = true, a.tx.publisher.ChargeStorage(a.room.stored)
	}
}

func (a *atomicCommit) giveRoomBack(mayBeStored bool) {
	if a.room.addresses.Held() > 0 {
		a.room.addresses.Reset()
	}
	a.tx.publisher.ReleaseStorage(a.room.charged, mayBeStored)
}
