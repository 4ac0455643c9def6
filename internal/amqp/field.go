package amqp

import "fmt"

// Methods and Properties describe their layout as a list of pointers to their
// fields, which serves for both directions. Beside pointers to integers, tables
// and (short) strings, a list may hold these.
type (
	bits     []*bool // packed into one byte, the first lowest
	longText struct{ *string }
	reserved int      // so many bytes, which are sent as zeros
	unused   struct{} // a short string that means nothing any more
)

func (d *decoder) field(field any) {
	switch f := field.(type) {
	case *uint8:
		*f = d.u8()
	case **uint8:
		*f = new(d.u8())
	case *uint16:
		*f = d.u16()
	case *uint32:
		*f = d.u32()
	case *uint64:
		*f = d.u64()
	case *string:
		*f = string(d.short())
	case *Table:
		*f = d.table()
	case longText:
		*f.string = string(d.long())
	case bits:
		packed := d.u8()
		for i, flag := range f {
			*flag = packed>>i&1 != 0
		}
	case reserved:
		d.take(uint32(f))
	case unused:
		d.short()
	default:
		panic(fmt.Sprintf("amqp: no layout for a %T", field))
	}
}

func appendField(b []byte, field any) []byte {
	switch f := field.(type) {
	case *uint8:
		return append(b, *f)
	case **uint8:
		return append(b, **f)
	case *uint16:
		return be.AppendUint16(b, *f)
	case *uint32:
		return be.AppendUint32(b, *f)
	case *uint64:
		return be.AppendUint64(b, *f)
	case *string:
		return appendShort(b, *f)
	case *Table:
		return appendTable(b, *f)
	case longText:
		return appendLong(b, *f.string)
	case bits:
		var packed byte
		for i, flag := range f {
			packed |= bit(*flag) << i
		}
		return append(b, packed)
	case reserved:
		return append(b, make([]byte, f)...)
	case unused:
		return append(b, 0)
	}
	panic(fmt.Sprintf("amqp: no layout for a %T", field))
}
