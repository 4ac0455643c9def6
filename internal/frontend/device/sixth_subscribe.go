package device

import (
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
)

// Under version.Sixth a command names one binding with its arguments, so the connection's own list says which there are.

func (s *session) bindThenUnbind(b meta.Subscription, done func(*amqp.Error)) {
	s.conn.channel.Bind(s.binding(b), func(err *amqp.Error) {
		if err != nil {
			done(err)
		} else {
			s.unbindEach(b.Key, []byte{1 - b.QoS}, done)
		}
	})
}

// unbindEach removes the bindings that a key has with each QoS.
func (s *session) unbindEach(key string, qoss []byte, done func(*amqp.Error)) {
	i := slices.IndexFunc(qoss, func(qos byte) bool { return s.has(key, qos) })
	if i < 0 {
		done(nil)
		return
	}
	s.conn.channel.Unbind(s.binding(meta.Subscription{Key: key, QoS: qoss[i]}), func(err *amqp.Error) {
		if err != nil {
			done(err)
		} else {
			s.unbindEach(key, qoss[i+1:], done)
		}
	})
}
