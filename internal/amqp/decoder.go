package amqp

import (
	"encoding/binary"
	"errors"
)

// ShortStringMax is the longest name, routing key or table key, in bytes.
const ShortStringMax = 255

var (
	errShort    = errors.New("amqp: a field runs past the end")
	errTrailing = errors.New("amqp: bytes follow the last field")
)

// decoder reads big-endian fields. After the first error it yields zeros, so
// callers check once, at the end.
// It advances an index, for the reason that wire.Reader does.
type decoder struct {
	data []byte
	at   int
	err  error
}

func (d *decoder) rest() []byte { return d.data[d.at:] }
func (d *decoder) left() int    { return len(d.data) - d.at }

func (d *decoder) fail(err error) {
	if d.err == nil {
		d.err = err
	}
	d.data, d.at = nil, 0
}

func (d *decoder) finish() error {
	if d.left() > 0 {
		d.fail(errTrailing)
	}
	return d.err
}

func (d *decoder) take(n uint32) []byte {
	if uint64(n) > uint64(d.left()) {
		d.fail(errShort)
		return nil
	}
	d.at += int(n)
	return d.data[d.at-int(n) : d.at : d.at]
}

func (d *decoder) u8() uint8 {
	if b := d.take(1); b != nil {
		return b[0]
	}
	return 0
}

func (d *decoder) u16() uint16 {
	if b := d.take(2); b != nil {
		return binary.BigEndian.Uint16(b)
	}
	return 0
}

func (d *decoder) u32() uint32 {
	if b := d.take(4); b != nil {
		return binary.BigEndian.Uint32(b)
	}
	return 0
}

func (d *decoder) u64() uint64 {
	if b := d.take(8); b != nil {
		return binary.BigEndian.Uint64(b)
	}
	return 0
}

func (d *decoder) short() []byte { return d.take(uint32(d.u8())) }
func (d *decoder) long() []byte  { return d.take(d.u32()) }

var be = binary.BigEndian

// appendShort cuts what is too long. Only error texts ever are: names have all
// arrived in a short string.
func appendShort[S string | []byte](b []byte, s S) []byte {
	s = s[:min(len(s), ShortStringMax)]
	return append(append(b, byte(len(s))), s...)
}

func appendLong[S string | []byte](b []byte, s S) []byte {
	return append(be.AppendUint32(b, uint32(len(s))), s...)
}

// setLength fills in the four bytes before start with the length of b[start:].
func setLength(b []byte, start int) []byte {
	be.PutUint32(b[start-4:], uint32(len(b)-start))
	return b
}
