package quota

import (
	"math"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue/deadletter"
)

// LetterRoomFactor says how far dead letters may take a vhost.
// They add to what a vhost stores, although nobody publishes: each gains a record of its death, and may be
// copied to many queues. So they wait before they would take the vhost past twice its max-stored-bytes. They count
// where they wait, and nobody can consume them there. If they stopped at the limit itself, those that had filled it would stay for ever.
const LetterRoomFactor = 2

// LaterDeathParts divides the limit.
// First deaths can take all of that room, and leave none for the next step of the same messages. So each further record of
// a death lets a letter go one part of the limit further. No step can then take the room of those that follow it.
// A client can forge records, so no letter gets more than all the parts.
const LaterDeathParts = 8

// furtherBytes is at most the limit. In a retry loop, the last job dies for the first time when all others have two records.
// So a letter that a client has given up gets half of the limit at once, and its parts are half as large.
func furtherBytes(m *deadletter.Message, limitBytes int64) int64 {
	bytes := int64(min(max(m.Deaths-1, 0), LaterDeathParts)) * (limitBytes / LaterDeathParts)
	if m.WasGivenUp {
		return limitBytes/2 + bytes/2
	}
	return bytes
}

// A small message grows many times over, so its publisher is charged as if it took meta.MortalBytesMin. That leaves room for its
// deaths. A limit under smallLimitBytes would then admit very few, so the difference is added to it for this purpose alone.
const smallLimitBytes = 1 << 20

func allowanceBytes(limitBytes int64) int64 { return max(smallLimitBytes-limitBytes, 0) }

// reservedForDeaths is the part of a vhost's limit that is kept for the records of deaths. A node
// does not know which of its latest publishes may die, so in a vhost where any may it counts them all.
func (t *Tenant) reservedForDeaths() int64 {
	if t.others.Stored.MortalQueues == 0 {
		return 0
	}
	return max(t.others.Stored.ReservedBytes+t.reserved.total()-allowanceBytes(t.limitBytes), 0)
}

// LetterRoom applies that rule to one vhost.
type LetterRoom struct {
	ts    *Tenants
	vhost string
}

// RoomForLetters returns that of a vhost.
func (ts *Tenants) RoomForLetters(vhost string) LetterRoom { return LetterRoom{ts, vhost} }

// Await calls resume after the answer to a claim, whether that is enough or not.
func (r LetterRoom) Await(c meta.RoomClaim, resume func(isAnswered bool)) {
	r.ts.grantIn(r.vhost).await(c, resume)
}

// WasRefused reports whether the last claim got less than it needed.
func (r LetterRoom) WasRefused() bool { return r.ts.grantIn(r.vhost).wasRefused }

// StorageLimit is the vhost's max-stored-bytes.
func (r LetterRoom) StorageLimit() (bytes int64, limited bool) {
	return r.ts.access.Limit(meta.Tenant{VHost: r.vhost}, meta.MaxStoredBytes)
}

func (r LetterRoom) tenant() *Tenant { return r.ts.get(meta.Tenant{VHost: r.vhost}) }

// ClaimFor returns the claim for the first of some letters, unless the node has a grant for it or the vhost has no room.
func (r LetterRoom) ClaimFor(m *deadletter.Message, aheadBytes, growthBytes int64, letters int) (isGranted bool, _ meta.RoomClaim) {
	g := r.ts.grantIn(r.vhost)
	stored := r.tenant().others.Stored
	if r.ts.b.Loop.Now() < g.until {
		stored = g.Stored
	}
	switch room := r.roomFor(m, stored); {
	case g.covers(room, aheadBytes, growthBytes):
		return true, meta.RoomClaim{}
	case growthBytes <= room.FreeBytes(growthBytes):
		return false, meta.RoomClaim{NeededBytes: growthBytes, WantedBytes: aheadBytes + growthBytes*int64(letters), EndBytes: room.EndBytes}
	}
	return false, meta.RoomClaim{}
}

// roomFor says how far a letter may take its vhost. The allowance is for messages that have further to go,
// so it cannot be used while the vhost's limit is taken by those that have arrived, which only consumers can free.
func (r LetterRoom) roomFor(m *deadletter.Message, stored meta.Stored) meta.LetterRoom {
	limit, _ := r.StorageLimit()
	limit = min(limit, math.MaxInt64/8)
	end := LetterRoomFactor*limit + furtherBytes(m, limit)
	end = max(end, min(end+LetterRoomFactor*allowanceBytes(limit), limit+stored.MortalBytes))
	return meta.LetterRoom{EndBytes: end, LimitBytes: limit, StoredBytes: stored.Bytes}
}

// HasRoom reports whether letters up to m may add so many bytes, if no other node's do.
func (r LetterRoom) HasRoom(m *deadletter.Message, bytes int64) bool {
	room := r.roomFor(m, r.tenant().others.Stored)
	return room.StoredBytes+r.ts.grants[r.vhost].spentBytes()+bytes <= room.EndBytes
}

// NoteGrowth changes what this node's letters are about to add to the vhost, and adds to what they have lately added.
func (r LetterRoom) NoteGrowth(sendingBytes, savedBytes int64) {
	if sendingBytes != 0 {
		r.ts.grantIn(r.vhost).sendingBytes += sendingBytes
	}
	if savedBytes != 0 {
		r.ts.grantIn(r.vhost).noteSaved(savedBytes)
	}
}
