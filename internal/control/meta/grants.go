package meta

import (
	"maps"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
)

// Dead letters grow, and the figure for what a vhost stores is seconds old. So a node's letters add to a vhost with MaxStoredBytes
// only what the metadata's leader has granted. A grant covers what the node has added and the figure may lack, and what it may yet add.
// Each answer also says what all other nodes have been granted, so no two nodes count on the same room. See journal/grants.md.

// GrantLasts is how long after it has asked a node may spend a grant.
const GrantLasts = 2 * time.Second

// RoomClaim renews a node's grant, and may ask for more.
type RoomClaim struct {
	VHost string
	// KeptBytes is the part of its grant that the node does not give back.
	KeptBytes int64
	// NeededBytes is what a waiting letter adds, and WantedBytes what all could use. EndBytes is how far that letter may take the vhost.
	NeededBytes, WantedBytes, EndBytes int64
}

// Grant answers a RoomClaim. The zero value says that the leader is too new to know.
type Grant struct {
	Bytes int64
	// OthersBytes is what other nodes hold, or have waited longer for.
	OthersBytes int64
	Stored      Stored
	// Stored includes all that was saved FigureAge ago.
	FigureAge time.Duration
}

// LetterRoom describes a vhost to a letter that may take it as far as EndBytes. TakenBytes are granted or spent, and not in StoredBytes.
type LetterRoom struct{ EndBytes, LimitBytes, StoredBytes, TakenBytes int64 }

// FreeBytes returns the room for letters, the first of which adds firstBytes. Publishers need no grant, so the room
// below the limit is theirs. Only a single letter that fits no other way may use it.
func (r LetterRoom) FreeBytes(firstBytes int64) int64 {
	free := r.EndBytes - max(r.StoredBytes, r.LimitBytes) - r.TakenBytes
	if r.TakenBytes == 0 && firstBytes <= r.EndBytes-r.StoredBytes {
		return max(free, firstBytes)
	}
	return free
}

// share is the part of the room that a claim gets: nothing, unless its letter fits.
func (c RoomClaim) share(limitBytes, storedBytes, takenBytes int64) int64 {
	free := LetterRoom{c.EndBytes, limitBytes, storedBytes, takenBytes}.FreeBytes(c.NeededBytes)
	if free < c.NeededBytes {
		return 0
	}
	return min(free, c.WantedBytes)
}

// Grants is the leader's table of them. It is soft state, and its zero value is empty.
type Grants struct {
	records  map[grantee]grantRecord
	peaks    map[string]peak // by vhost
	lastTurn uint64
}

// Queues do not report at the same instant, so a figure can lack all the letters that have moved between two reports.
// Grants therefore go by the highest figure of this peakPeriod and the last, which span at least one whole round of reports.
const peakPeriod = 1500 * time.Millisecond

type peak struct {
	latest, earlier Stored
	since           time.Duration
}

func higher(a, b Stored) Stored {
	if a.Bytes > b.Bytes {
		return a
	}
	return b
}

// notePeak returns the highest of a vhost's recent figures.
func (g *Grants) notePeak(vhost string, stored Stored, now time.Duration) Stored {
	p := g.peaks[vhost]
	if age := now - p.since; age >= 2*peakPeriod {
		p = peak{since: now}
	} else if age >= peakPeriod {
		p = peak{earlier: p.latest, since: now}
	}
	if g.peaks == nil {
		g.peaks = map[string]peak{}
	}
	p.latest = higher(p.latest, stored)
	g.peaks[vhost] = p
	return higher(p.earlier, p.latest)
}

type grantee struct {
	vhost string
	node  ident.Node
}

type grantRecord struct {
	claim RoomClaim
	bytes int64
	// turn orders the claims that have been refused, and is otherwise zero.
	turn uint64
	at   time.Duration
}

// Answer serves first the node that has waited longest, so that a busy one cannot take all room as it comes free.
func (g *Grants) Answer(from ident.Node, c RoomClaim, limitBytes int64, stored Stored, now time.Duration) Grant {
	stored = g.notePeak(c.VHost, stored, now)
	own := g.records[grantee{c.VHost, from}]
	var othersBytes int64
	for key, h := range g.records {
		if key.vhost != c.VHost || key.node == from {
			continue
		}
		othersBytes += h.bytes
		if isAhead := h.turn != 0 && (own.turn == 0 || h.turn < own.turn); isAhead {
			othersBytes += h.claim.share(limitBytes, stored.Bytes, 0)
		}
	}
	addedBytes := c.share(limitBytes, stored.Bytes, othersBytes+c.KeptBytes)
	g.put(from, c, addedBytes, now)
	return Grant{Bytes: c.KeptBytes + addedBytes, OthersBytes: othersBytes, Stored: stored}
}

// Note records a claim, and grants nothing.
func (g *Grants) Note(from ident.Node, c RoomClaim, now time.Duration) { g.put(from, c, 0, now) }

func (g *Grants) put(from ident.Node, c RoomClaim, addedBytes int64, now time.Duration) {
	key := grantee{c.VHost, from}
	h := grantRecord{claim: c, bytes: c.KeptBytes + addedBytes, at: now}
	if isRefused := c.NeededBytes > addedBytes; isRefused {
		if h.turn = g.records[key].turn; h.turn == 0 {
			g.lastTurn++
			h.turn = g.lastTurn
		}
	}
	if g.records == nil {
		g.records = map[grantee]grantRecord{}
	}
	g.records[key] = h
}

// Expire takes back the grants of the nodes that have not claimed since some time.
func (g *Grants) Expire(before time.Duration) {
	maps.DeleteFunc(g.records, func(_ grantee, h grantRecord) bool { return h.at < before })
	maps.DeleteFunc(g.peaks, func(_ string, p peak) bool { return p.since < before })
}
