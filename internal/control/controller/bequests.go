package controller

import (
	"math"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/drover-mq/drover/internal/control/meta"
)

// bequestBytesMax is room for about 30,000 clients that each leave a few receipts.
const bequestBytesMax = 16 << 20

// bequests passes the receipts of an MQTT connection to the next with its client ID.
//
// To lose one only repeats a message, so they are not replicated, and the oldest make room. To hand one to any later connection could
// drop a new message. So only the holder of a client ID can leave any, and every claim to that ID takes them away.
type bequests struct {
	byClient *simplelru.LRU[meta.Name, []meta.Receipt] // nil until the first
	bytes    int
}

func bytesOfBequest(client meta.Name, receipts []meta.Receipt) int {
	return 256 + len(client.VHost) + len(client.Name) + 8*len(receipts)
}

// keep needs a state that is current.
func (bs *bequests) keep(s *meta.State, b *meta.Bequest) (isKept bool) {
	if b == nil || len(b.Receipts) > meta.ReceiptsMax {
		return false
	}
	client, isHolder := b.Client(s)
	if !isHolder {
		return false
	}
	if bs.byClient == nil {
		forgotten := func(client meta.Name, receipts []meta.Receipt) { bs.bytes -= bytesOfBequest(client, receipts) }
		bs.byClient, _ = simplelru.NewLRU(math.MaxInt, forgotten) // Only a size of zero fails.
	}
	bs.byClient.Remove(client)
	bs.byClient.Add(client, b.Receipts)
	for bs.bytes += bytesOfBequest(client, b.Receipts); bs.bytes > bequestBytesMax; {
		bs.byClient.RemoveOldest()
	}
	return true
}

// handOver follows each command at once. It leaves the stored outcome as it is.
func (bs *bequests) handOver(cmd meta.Command, r meta.Result) meta.Result {
	claim, isClaim := cmd.(meta.AttachDevice)
	if !isClaim || bs.byClient == nil || r.Attachment == nil || r.Attachment.Holder != nil {
		return r
	}
	if receipts, isLeft := bs.byClient.Peek(claim.Client); isLeft {
		bs.byClient.Remove(claim.Client)
		r.Attachment = new(*r.Attachment)
		r.Attachment.Receipts = receipts
	}
	return r
}
