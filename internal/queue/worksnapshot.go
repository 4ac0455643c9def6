package queue

import "github.com/drover-mq/drover/internal/base/wire"

// hasNewKey stands beside a tag's marks. It says that a key follows, since the message before had another.
const hasNewKey = byte(tagMarks + 1)

func (w *messageWriter) tag(m *Message) {
	if key, marks := m.tag.key(), byte(m.tag&tagMarks); key == w.last.tag.key() {
		w.b = append(w.b, marks)
	} else {
		w.b = wire.Fixed(append(w.b, marks|hasNewKey), key)
	}
	if m.tag&isPaused != 0 {
		w.b = wire.Int(w.b, m.place-w.last.place)
	}
}

func (r *messageReader) tag(m *Message) {
	marks, key := r.Byte(), r.last.tag
	if marks&hasNewKey != 0 {
		key = tag(r.Fixed())
	}
	m.tag = key.key() | tag(marks)&tagMarks
	if m.tag&isPaused != 0 {
		m.place = r.last.place + r.Int()
	}
	r.require(m.HasKey() || m.tag&ownsKey == 0)
	r.require(r.q == nil || r.q.store.ready.work != nil)
}

// freeze returns a state that later changes leave alone. It has only what snapshots and cursors read.
func (w *work) freeze() *work {
	if w == nil {
		return nil
	}
	frozen := &work{pauses{lineSet: w.pauses.freeze()}, w.keys}
	frozen.keys.table, frozen.keys.lineSet, frozen.keys.lineKeys = w.keys.table.freeze(), w.keys.freeze(), nil
	return frozen
}

func (w *work) roughBytes() int {
	const laneBytes = 10
	if w == nil {
		return 0
	}
	return roughMessageBytes*(w.pauses.atHand+w.keys.atHand+w.keys.table.listed) + laneBytes*w.keys.table.lanes.Len()
}

func (w *messageWriter) work(frozen *work) {
	k := &frozen.keys
	w.furtherLines(frozen.pauses.lines)
	w.furtherLines(k.lines)
	if w.isFourth {
		w.b = wire.Count(w.b, k.allowance)
	}
	w.b = wire.Count(wire.Bool(wire.Int(w.b, k.sweepMillis), k.mayHaveOrphans), k.table.blocked)
	for i := range k.table.blocked {
		l := k.table.lanes.At(i)
		w.b = wire.Count(wire.Bool(wire.Uint(l.append(w.b), l.line), l.awaitsLoad), int(l.count))
		for m := range k.table.list(l) {
			w.delivered(&m)
		}
	}
	w.b = wire.Count(w.b, k.table.lanes.Len()-k.table.blocked)
	for i := k.table.blocked; i < k.table.lanes.Len(); i++ {
		w.b = k.table.lanes.At(i).append(w.b)
	}
}

func (r *messageReader) work() {
	w := r.q.store.ready.work
	k := &w.keys
	w.pauses.lines = r.fallingLines(firstPauseLine, firstKeyLine)
	r.each(func() {
		l := r.furtherLine()
		r.require(l.id == firstKeyLine+LineID(len(k.lines)) && l.id < ResultLine)
		k.lines, k.lineKeys = append(k.lines, l), append(k.lineKeys, 0)
	})
	if r.q.isFourth {
		r.q.store.ready.confine(r.Uint())
	}
	k.sweepMillis, k.mayHaveOrphans = r.Int(), r.Bool()
	r.each(r.blockedLane)
	r.each(func() { r.lane() })
	for i, l := range k.lines {
		r.require((l.len() > 0) == (k.lineKeys[i] != 0))
	}
}

// append encodes what every lane has, blocked or not.
func (l *lane) append(b []byte) []byte {
	b = wire.Uint(wire.Fixed(b, l.key), l.inRun)
	if l.inRun > 0 {
		b = wire.Uint(b, l.pausesAfter)
	}
	return b
}

func (r *messageReader) lane() (position int) {
	t, l := &r.q.store.ready.work.keys.table, lane{key: tag(r.Fixed()), inRun: uint16(r.Uint())}
	if l.inRun > 0 {
		l.pausesAfter = uint32(r.Uint())
	}
	_, isBusy := t.find(l.key)
	r.require(!isBusy && l.key != 0 && l.key == l.key.key())
	return t.add(l)
}

func (r *messageReader) blockedLane() {
	k := &r.q.store.ready.work.keys
	i := k.table.block(r.lane())
	l := k.table.lanes.Edit(i)
	l.line, l.awaitsLoad = LineID(r.Uint()), r.Bool()
	r.each(func() {
		m := r.delivered()
		r.q.store.ready.bodyBytes += int64(m.bodyBytes)
		k.table.push(i, m)
	})
	hasList, at := l.count > 0, int(l.line)-int(firstKeyLine)
	switch {
	case l.line == 0:
		r.require(hasList && !l.awaitsLoad)
	case at < 0 || at >= len(k.lineKeys) || k.lineKeys[at] != 0:
		r.Fail()
	default:
		k.lineKeys[at] = l.key
	}
}
