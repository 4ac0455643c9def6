package meta

import (
	"cmp"

	iradix "github.com/hashicorp/go-immutable-radix/v2"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/mqtt"
)

const (
	// retainedPayloadBytesMax bounds one retained message, so that it fits a command. Before version.Seventh the bound is the second.
	retainedPayloadBytesMax      = 2 << 20
	sixthRetainedPayloadBytesMax = 128 << 10
	// retainedBytesMax bounds the memory of a vhost's retained messages, so that they leave most of the catalog to its queues.
	retainedBytesMax = 128 << 20
	// retainedItemBytes is the memory of one beside the message and its key.
	retainedItemBytes = 400
)

// retained has a vhost's retained messages of MQTT, by routing key.
type retained struct {
	messages *iradix.Tree[amqp.Message]
	bytes    int64
}

func newRetained() retained { return retained{messages: iradix.New[amqp.Message]()} }

func retainedWeight(m amqp.Message) weight {
	if len(m.Body()) == 0 {
		return weight{}
	}
	return weight{recordBytes: retainedItemBytes + int64(len(m)+len(m.RoutingKey())), encodedBytes: encodedItemBytes + int64(len(m))}
}

// retain replaces the message of m's key. An empty body only removes that.
func retain(s *State, v *vhost, m amqp.Message) {
	var old amqp.Message
	r, key := &v.retained, []byte(string(m.RoutingKey())) // The tree keeps parts of keys for longer than their messages.
	if len(m.Body()) == 0 {
		r.messages, old, _ = r.messages.Delete(key)
	} else {
		r.messages, old, _ = r.messages.Insert(key, m)
	}
	change := retainedWeight(m)
	change.add(retainedWeight(old), -1)
	r.bytes += change.recordBytes
	s.VHosts.weigh(v, change, +1)
}

// PutRetained makes each message the retained one of its routing key, or with an empty body removes that.
// It stops at the first that has no room. It needs version.Sixth.
type PutRetained struct {
	VHost    string
	Messages []amqp.Message
	// Holder is as in DeclareQueue.
	Holder Owner `cbor:",omitzero"`
	// KeepsExisting passes over each key that has a message.
	KeepsExisting bool `cbor:",omitempty"`
}

func (c PutRetained) subjects() (subjects []Subject) {
	for _, m := range c.Messages {
		subjects = append(subjects, Subject{aRetainedMessage, c.VHost, string(m.RoutingKey())})
	}
	return subjects
}

func (c PutRetained) apply(s *State) (Result, *Error) {
	v, err := s.VHosts.vhost(c.VHost)
	if err = cmp.Or(CheckDevices(s.Upgrade.Active), err); err != nil {
		return Result{}, err
	}
	for _, m := range c.Messages {
		old, exists := v.retained.messages.Get(m.RoutingKey())
		if exists && c.KeepsExisting {
			continue
		}
		if len(m.Body()) > len(old.Body()) {
			if err := checkRoomToRetain(s, v, c.VHost, m); err != nil {
				return Result{}, err
			}
		}
		retain(s, v, m)
	}
	return Result{Changed: true}, nil
}

// retainWill cannot refuse. Without room a will still ends its topic's message, which would say that its client is there.
// It takes that one's place only if it is small, so the excess is bounded.
func retainWill(s *State, vhost string, will amqp.Message) {
	v := s.VHosts.vhosts[vhost]
	_, exists := v.retained.messages.Get(will.RoutingKey())
	if fits := exists && len(will) <= smallWillBytes || checkRoomToRetain(s, v, vhost, will) == nil; !fits {
		will = amqp.NewMessage(mqtt.Exchange, string(will.RoutingKey()), will.Header(), nil)
	}
	retain(s, v, will)
}

// CheckRetainedSize refuses a message that is too large to be retained.
func CheckRetainedSize(m amqp.Message, active version.Number) *Error {
	bytesMax := retainedPayloadBytesMax
	if active < version.Seventh {
		bytesMax = sixthRetainedPayloadBytesMax
	}
	if len(m.Body()) > bytesMax {
		return Errorf(Precondition, "a retained message has %d bytes, and may have %d (%w)", len(m.Body()), bytesMax, health.MessageBytes)
	}
	return nil
}

func checkRoomToRetain(s *State, v *vhost, vhost string, m amqp.Message) *Error {
	if v.retained.bytes >= retainedBytesMax {
		return Errorf(Precondition, "the retained messages of vhost '%s' take %d MiB, which is all that they may. Clear some (%w)", vhost, v.retained.bytes>>20, health.CatalogMemory)
	}
	return cmp.Or(CheckRetainedSize(m, s.Upgrade.Active), s.checkRoom(v, vhost))
}
