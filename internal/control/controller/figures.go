package controller

import (
	"time"

	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/control/meta"
)

// figuresForm says how the figures of a row are encoded.
type figuresForm uint8

const (
	// uncounted has no bytes.
	uncounted figuresForm = iota
	// newborn has none either: all figures are known to be zero.
	newborn
	// atRest is what meta.AppendFigures gave, as it came in the report of a shelf.
	atRest
	// inTransit is the same, from a shelf whose new member still lacks bodies.
	inTransit
	// inUse has the demand and the meters before that.
	inUse
)

// figuresBytesMax is room for the figures of nearly any queue.
const figuresBytesMax = 192

func appendFigures(b []byte, f *figures) (figuresForm, []byte) {
	if !f.counted {
		return uncounted, b
	}
	b = wire.Int(wire.Int(wire.Int(wire.Int(b, f.bytesLeft), f.growthBytes), f.load), f.sampled)
	for _, m := range f.meters {
		b = m.append(b)
	}
	b = f.depth.append(b)
	return inUse, meta.AppendFigures(b, f.bytes, &f.stats)
}

func (form figuresForm) read(b []byte) (f figures) {
	if form.readCounts(&f, b); form == atRest || form == inTransit {
		f.sample(time.Nanosecond) // So the first report after a wake has a rate.
	}
	return f
}

// readCounts is read for a caller that needs no meter. It takes zero figures.
func (form figuresForm) readCounts(f *figures, b []byte) {
	switch form {
	case newborn:
		f.counted = true
	case atRest, inTransit:
		f.counted = true
		if f.bytes, f.stats = meta.ReadFigures(b); form == inTransit {
			f.bytesLeft = f.bytes
		}
	case inUse:
		r := wire.NewReader(b)
		f.counted, f.bytesLeft, f.growthBytes, f.load, f.sampled = true, r.Int(), r.Int(), r.Int(), time.Duration(r.Int())
		for i := range f.meters {
			f.meters[i] = readMeter(r)
		}
		f.depth = readMeter(r)
		f.bytes, f.stats = meta.ReadFigures(r.Take(r.Len()))
	}
}

// demand is read for that part alone.
func (form figuresForm) demand(b []byte) demand {
	if form == atRest {
		return demand{bytes: wire.NewReader(b).Int()}
	}
	var f figures
	form.readCounts(&f, b)
	return f.demand
}
