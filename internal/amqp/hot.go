package amqp

// The methods that every message costs, by hand and without allocation. A test
// holds them to the same bytes as the structs.

// Publish is a basic.publish whose names are parts of the frame.
type Publish struct {
	Exchange, RoutingKey []byte
	Mandatory, Immediate bool
}

// ParsePublish decodes the payload of a basic.publish.
func ParsePublish(payload []byte) (Publish, *Error) {
	d := decoder{data: payload}
	d.take(4 + 2) // the method's number, and a reserved field
	exchange, key, flags := d.short(), d.short(), d.u8()
	return Publish{exchange, key, flags&1 != 0, flags&2 != 0}, d.verdict(IDPublish)
}

// Settle is a basic.ack, basic.nack or basic.reject.
type Settle struct {
	DeliveryTag       uint64
	Multiple, Requeue bool
}

// ParseSettle decodes the payload of a basic.ack, basic.nack or basic.reject.
func ParseSettle(payload []byte) (Settle, *Error) {
	d := decoder{data: payload}
	id, tag, flags := MethodID(d.u32()), d.u64(), d.u8()
	s := Settle{DeliveryTag: tag}
	switch id {
	case IDAck:
		s.Multiple = flags&1 != 0
	case IDNack:
		s.Multiple, s.Requeue = flags&1 != 0, flags&2 != 0
	case IDReject:
		s.Requeue = flags&1 != 0
	}
	return s, d.verdict(id)
}

// AppendConfirm appends the basic.ack or basic.nack that answers a publish.
func AppendConfirm(b []byte, channel uint16, tag uint64, ack, multiple bool) []byte {
	id := IDNack
	if ack {
		id = IDAck
	}
	b, start := beginMethod(b, channel, id)
	return endFrame(append(be.AppendUint64(b, tag), bit(multiple)), start)
}

// AppendDeliver appends a basic.deliver. AppendContent must follow.
func AppendDeliver(b []byte, channel uint16, consumerTag string, tag uint64, redelivered bool, exchange, routingKey []byte) []byte {
	b, start := beginMethod(b, channel, IDDeliver)
	b = append(be.AppendUint64(appendShort(b, consumerTag), tag), bit(redelivered))
	return endFrame(appendShort(appendShort(b, exchange), routingKey), start)
}

// RedeliveredOffset returns where the byte with the redelivered flag lies in a
// frame of basic.deliver or basic.get-ok. It holds no other flag.
func RedeliveredOffset(frame []byte) int {
	const arguments, deliveryTagBytes = frameStartBytes + 4, 8
	if MethodID(be.Uint32(frame[frameStartBytes:])) == IDDeliver {
		return arguments + 1 + int(frame[arguments]) + deliveryTagBytes // after the consumer tag
	}
	return arguments + deliveryTagBytes
}
