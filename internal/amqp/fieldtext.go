package amqp

import "strconv"

// FieldText returns bytes that identify the value of a header, or nothing if it is absent, void or empty. A string or a byte array
// gives its bytes, which are not copied. An integer of any width gives its decimal digits, and any other value its encoding.
//
// Queues call it as they apply entries from before version.Fourth, so its result must not change.
func (h Header) FieldText(key string) []byte {
	for d := (decoder{data: h.get(propHeaders)}); d.left() > 0; d.value(0, false) {
		if string(d.short()) == key && d.left() > 0 {
			return d.valueText()
		}
	}
	return nil
}

func (d *decoder) valueText() []byte {
	start := d.rest()
	switch start[0] {
	case 'V':
		return nil
	case 'S', 'x':
		d.u8()
		return d.long()
	}
	isScalar := start[0] != 'A' && start[0] != 'F'
	if n, ok := Int(d.value(0, isScalar)); ok {
		return strconv.AppendInt(nil, n, 10)
	}
	return start[:len(start)-d.left()]
}
