package wal

import (
	"fmt"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/backoff"
	"github.com/drover-mq/drover/internal/base/wire"
)

// Damage can leave sound records that no stream can use. They may be the only copy of some messages, so they are set aside.
//
// Invariant: until that is durable, their segments stay in use, and the log lists their places. So a failure or a restart only delays it.

// rescueKey holds the reason, and then those places.
const rescueKey = "wal/rescue"

var rescuePauses = backoff.Policy{First: time.Second, Most: 30 * time.Second}

// rescuer is the part of a Log that sets such records aside.
type rescuer struct {
	log    *Log
	reason string
	places []place

	isBusy    bool
	failures  int
	notBefore time.Duration
}

// add must precede the writing of whatever lets the records go.
func (rs *rescuer) add(places []place, reason string) {
	if len(rs.places) == 0 {
		rs.reason = reason
	}
	isListed := map[place]bool{}
	for _, at := range rs.places {
		isListed[at] = true
	}
	for _, at := range places {
		if !isListed[at] {
			rs.keep(at)
		}
	}
	rs.save()
}

// keep skips a place whose segment is gone, as after a run of a release that did not read the list.
func (rs *rescuer) keep(at place) {
	if s := rs.log.segment(at.segment); s != nil && at.size > 0 {
		s.unrescued++
		rs.places = append(rs.places, at)
	}
}

func (rs *rescuer) save() {
	var b []byte
	if len(rs.places) > 0 {
		b = wire.Bytes(b, []byte(rs.reason))
	}
	for _, at := range rs.places {
		b = wire.Uint(wire.Uint(wire.Uint(b, at.segment), at.offset), at.size)
	}
	rs.log.Put(rescueKey, b)
}

// resume takes up what an earlier run has left.
func (rs *rescuer) resume() {
	r := wire.NewReader(rs.log.Get(rescueKey))
	if r.Len() > 0 {
		rs.reason = string(r.Bytes())
	}
	for r.Len() > 0 {
		rs.keep(place{uint32(r.Uint()), uint32(r.Uint()), uint32(r.Uint())})
	}
}

// try begins an export, unless that could only take the last room from the log for a moment.
func (rs *rescuer) try() {
	l := rs.log
	if rs.isBusy || len(rs.places) == 0 || l.loop.Now() < rs.notBefore {
		return
	}
	taken, bytes := slices.Clone(rs.places), int64(0)
	for _, at := range taken {
		bytes += int64(at.size)
	}
	if bytes > l.space.freeBytes() {
		return
	}
	rs.isBusy = true
	l.setAside(taken, rs.reason, func(_ string, err error) {
		rs.isBusy = false
		if err != nil {
			l.writeFault(fmt.Errorf("setting entries aside: %w", err))
			rs.notBefore = l.loop.Now() + rescuePauses.Pause(rs.failures)
			rs.failures++
			return
		}
		for _, at := range taken {
			l.segment(at.segment).unrescued--
		}
		rs.places, rs.failures = slices.Clone(rs.places[len(taken):]), 0
		rs.save()
		l.reclaimer.reviewDue = true
		l.flushSoon()
		rs.try()
	})
}

// Abandon is Forget for a stream that cannot be used. What it retains is set aside, however long that takes.
func (s *Stream) Abandon(reason string) {
	rs := &s.log.rescuer
	rs.add(s.places(), reason)
	s.log.loop.Defer(rs.try)
	s.Forget()
}

// soundEntries returns the entries that are intact in part of a segment's file, although their batch is lost.
func soundEntries(file []byte, from, to int) (found []int) {
	for at := from; at < to; at++ {
		raw := splitRecord(file[at:to])
		if raw == nil || !identityIntact(raw) || !recordIntact(raw) {
			continue
		}
		if r, _ := decodeRecord(raw); r.isBulk() {
			found = append(found, at)
		}
		at += len(raw) - 1
	}
	return found
}
