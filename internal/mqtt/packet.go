// Package mqtt has the packets and topics of MQTT 3.1.1, and their mapping to AMQP's messages and keys. It is pure.
//
// Eclipse Paho's package decodes the packets. This one finds where they end, so that a reader can pay for
// a packet before it is allocated, and checks what a server must check beyond that.
package mqtt

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/eclipse/paho.mqtt.golang/packets"

	"github.com/drover-mq/drover/internal/amqp"
)

// Type is the kind of a packet.
type Type byte

// The packets that a client may send, and the answers that have only a packet identifier.
const (
	TypeConnect Type = packets.Connect
	Publish     Type = packets.Publish
	PubAck      Type = packets.Puback
	PubRec      Type = packets.Pubrec
	PubRel      Type = packets.Pubrel
	PubComp     Type = packets.Pubcomp
	Subscribe   Type = packets.Subscribe
	Unsubscribe Type = packets.Unsubscribe
	UnsubAck    Type = packets.Unsuback
	PingReq     Type = packets.Pingreq
	Disconnect  Type = packets.Disconnect
)

func (t Type) String() string {
	if name, isKnown := packets.PacketNames[byte(t)]; isKnown {
		return name
	}
	return fmt.Sprintf("packet of type %d", byte(t))
}

const (
	// lengthBytesMax is the most that the remaining length of a packet takes.
	lengthBytesMax = 4
	// PublishOverheadMax is what a PUBLISH can have beside its payload.
	PublishOverheadMax = 1 + lengthBytesMax + 2 + TopicBytesMax + 2
	// DupBit, in the first byte of a PUBLISH, marks a repeat.
	DupBit = 1 << 3
	// PingResp is that packet.
	PingResp = "\xd0\x00"
	// Refused stands for the QoS of a subscription that was not made.
	Refused = 0x80
)

// Packet is anything that a client sends after its CONNECT.
type Packet struct {
	Type Type
	ID   uint16
	// These are for a PUBLISH.
	QoS     byte
	Retains bool
	IsDup   bool
	Message amqp.Message
	// Filters are those of a SUBSCRIBE or an UNSUBSCRIBE. The former has a QoS for each.
	Filters []string
	QoSs    []byte
}

// Measure returns the type and the size of the packet that b begins with. The size is zero if b ends within the fixed header.
func Measure(b []byte) (_ Type, sizeBytes int, _ error) {
	if len(b) == 0 {
		return 0, 0, nil
	}
	length, n := binary.Uvarint(b[1:min(len(b), 1+lengthBytesMax)])
	switch {
	case n > 0:
		return Type(b[0] >> 4), 1 + n + int(length), nil
	case len(b) > lengthBytesMax:
		return 0, 0, errors.New("a packet's length takes more than four bytes")
	}
	return 0, 0, nil
}

// split takes one whole packet.
func split(b []byte) (h packets.FixedHeader, body []byte) {
	_, n := binary.Uvarint(b[1:])
	body = b[1+n:]
	return packets.FixedHeader{MessageType: b[0] >> 4, Dup: b[0]&DupBit != 0, Qos: b[0] >> 1 & 3, Retain: b[0]&1 != 0, RemainingLength: len(body)}, body
}

func unpack(h packets.FixedHeader, body []byte) (packets.ControlPacket, error) {
	p, err := packets.NewControlPacketWithHeader(h)
	if err != nil {
		return nil, err
	}
	r := bytes.NewReader(body)
	if err := p.Unpack(r); err != nil {
		return nil, err
	}
	if r.Len() > 0 {
		return nil, packets.ErrUnexpectedBodyData
	}
	return p, nil
}

// Parse takes one whole packet, as Measure found it. The result does not refer to b. isOlder is as in Connect.
func Parse(b []byte, isOlder bool) (*Packet, error) {
	h, body := split(b)
	p := &Packet{Type: Type(h.MessageType)}
	err := checkFlags(p.Type, b[0]&0x0f, isOlder)
	if err == nil {
		err = p.fill(h, body)
	}
	if err != nil {
		return nil, fmt.Errorf("malformed %v: %w", p.Type, err)
	}
	return p, nil
}

func checkFlags(t Type, flags byte, isOlder bool) error {
	var want byte
	switch t {
	case Publish: // Some devices set DUP with QoS 0, which means nothing and does no harm.
		return nil
	case PubRel, Subscribe, Unsubscribe:
		want = 2
		if isOlder { // MQTT 3.1 marks their repeats too.
			flags &^= DupBit
		}
	case PubAck, PingReq, Disconnect:
	default: // Drover sends nothing with QoS 2, so it expects no PUBREC or PUBCOMP either.
		return errors.New("a connected client may not send that")
	}
	if flags != want {
		return fmt.Errorf("its flags are %#x, and must be %#x", flags, want)
	}
	return nil
}

func (p *Packet) fill(h packets.FixedHeader, body []byte) error {
	decoded, err := unpack(h, body)
	if err != nil {
		return err
	}
	p.ID = decoded.Details().MessageID
	needsID := p.Type != PingReq && p.Type != Disconnect && (p.Type != Publish || h.Qos > 0)
	if needsID && p.ID == 0 {
		return errors.New("its packet identifier is 0")
	}
	switch d := decoded.(type) {
	case *packets.PublishPacket:
		p.QoS, p.Retains, p.IsDup = h.Qos, h.Retain, h.Dup
		p.Message, err = NewMessage(d.TopicName, h.Qos, d.Payload)
	case *packets.SubscribePacket:
		p.Filters, p.QoSs = d.Topics, d.Qoss
		if len(d.Topics) == 0 || bytes.ContainsFunc(d.Qoss, func(qos rune) bool { return qos > 2 }) {
			err = errors.New("it needs at least one filter, each with a QoS of 0, 1 or 2")
		}
	case *packets.UnsubscribePacket:
		p.Filters = d.Topics
	}
	return err
}

func encode(p packets.ControlPacket) []byte {
	var b bytes.Buffer
	_ = p.Write(&b) // Neither a buffer nor these small packets can fail.
	return b.Bytes()
}

// Answer returns a packet that has only an identifier.
func Answer(t Type, id uint16) []byte { return []byte{byte(t) << 4, 2, byte(id >> 8), byte(id)} }

// SubAck returns that packet, with the QoS of each subscription, or Refused.
func SubAck(id uint16, granted []byte) []byte {
	return encode(&packets.SubackPacket{FixedHeader: packets.FixedHeader{MessageType: packets.Suback}, MessageID: id, ReturnCodes: granted})
}

// Label is what a PUBLISH to a client has beside its topic and payload.
type Label struct {
	// ID is zero for QoS 0. Otherwise the QoS is 1.
	ID         uint16
	IsRetained bool
}

// AppendPublish appends all of a PUBLISH but its payload, which is m's body. It is not Paho's, which would copy that twice.
func AppendPublish(b []byte, m amqp.Message, l Label, isRepeat bool) []byte {
	_, key, _, body := m.Parts()
	var scratch [TopicBytesMax]byte
	first, topic := byte(Publish)<<4, appendTopic(scratch[:0], key)
	length := 2 + len(topic) + len(body)
	if l.ID != 0 {
		first, length = first|1<<1, length+2
	}
	if l.ID != 0 && isRepeat {
		first |= DupBit
	}
	if l.IsRetained {
		first |= 1
	}
	b = binary.AppendUvarint(append(b, first), uint64(length))
	b = append(binary.BigEndian.AppendUint16(b, uint16(len(topic))), topic...)
	if l.ID != 0 {
		b = binary.BigEndian.AppendUint16(b, l.ID)
	}
	return b
}
