package gateway

import (
	"cmp"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/mqtt"
)

// requestBytesMax bounds a packet that is no PUBLISH.
const requestBytesMax = 64 << 10

var unreadMQTTPublish any = unreadPublish{mqtt.Exchange, unknownName}

// mqttParser turns the packets of MQTT into events.
type mqttParser struct {
	*reader
	// large is the part that has come of a packet which is too large for the input's buffers. Its capacity has been paid for.
	large []byte
}

func (p *mqttParser) parse() (needBytes int, _ *amqp.Error) {
	for in := p.in; ; {
		if p.large != nil {
			n := min(len(in.unread), cap(p.large)-len(p.large))
			p.large, in.unread = append(p.large, in.unread[:n]...), in.unread[n:]
			if len(p.large) < cap(p.large) {
				return 1, nil
			}
			if err := p.takeLarge(); err != nil {
				return 0, err
			}
		}
		size, err := p.measure()
		switch {
		case err != nil || size == 0:
			return len(in.unread) + 1, err
		case size > frameBytesMax:
			if !p.pay(int64(size)) {
				return 0, errEnded
			}
			p.large, p.contents.heldBytes = make([]byte, 0, size), int64(size)
			continue
		case size > len(in.unread):
			return size, nil
		}
		packet := in.unread[:size]
		if in.unread = in.unread[size:]; !p.pay(costOfPacket(packet)) {
			return 0, errEnded
		}
		if err := p.take(packet); err != nil {
			return 0, err
		}
	}
}

// measure refuses a packet that is too large as soon as it has begun.
func (p *mqttParser) measure() (sizeBytes int, _ *amqp.Error) {
	kind, size, err := mqtt.Measure(p.in.unread)
	switch p.refused = nil; {
	case err != nil:
		return 0, amqp.Errorf(amqp.FrameError, "%v", err).AsMistake()
	case kind == mqtt.Publish:
		p.refused = unreadMQTTPublish
		return size, broker.CheckBodySize(uint64(max(0, size-mqtt.PublishOverheadMax)), p.contents.bodyBytesMax)
	case size > requestBytesMax:
		return 0, amqp.Errorf(amqp.FrameError, "a %v has %d bytes, and may have %d", kind, size, requestBytesMax).AsMistake()
	}
	return size, nil
}

func costOfPacket(packet []byte) int64 {
	if kind, _, _ := mqtt.Measure(packet); kind == mqtt.Subscribe || kind == mqtt.Unsubscribe {
		return itemBytes + decodedBytesPerByte*int64(len(packet))
	}
	return itemBytes + int64(len(packet))
}

func (p *mqttParser) takeLarge() *amqp.Error {
	packet := p.large
	p.large, p.contents.heldBytes = nil, 0
	p.creditBytes -= itemBytes // It must not wait for memory while it holds so much.
	return p.take(packet)
}

// take is given a whole packet that has been paid for.
func (p *mqttParser) take(packet []byte) (err *amqp.Error) {
	e := event{costBytes: costOfPacket(packet)}
	parsed, malformed := mqtt.Parse(packet, p.conn.device.isOlder)
	if malformed != nil {
		err = amqp.Errorf(amqp.SyntaxError, "%v", malformed).AsMistake()
	} else {
		e.performative, e.message = parsed, parsed.Message
	}
	if err = cmp.Or(err, broker.CheckBodySize(uint64(len(e.message.Body())), p.contents.bodyBytesMax)); err != nil {
		p.creditBytes += e.costBytes
		return err
	}
	p.emit(e)
	return nil
}

func (p *mqttParser) abandonAll() {
	p.creditBytes += p.contents.heldBytes
	p.large, p.contents.heldBytes = nil, 0
}
