package routing

import (
	"bytes"
	"strconv"

	"github.com/drover-mq/drover/internal/amqp"
)

// The names that RabbitMQ's plugin for delayed messages uses.
const (
	// Delayed is the type of an exchange that routes a message only when its DelayHeader has passed,
	// and then as the type in its argument DelayedType would.
	Delayed     = "x-delayed-message"
	DelayedType = "x-delayed-type"
	// DelayHeader is in milliseconds. It is negative once the message has waited.
	DelayHeader = "x-delay"
)

// DelayMillis returns how long a message asks to wait, or zero. As in RabbitMQ, the header may be an
// integer, its digits or a floating-point number, and anything else is no delay.
func DelayMillis(h amqp.Header) int64 {
	if !bytes.Contains(h, []byte(DelayHeader)) {
		return 0
	}
	v, _ := h.Field(DelayHeader)
	millis, _ := amqp.Int(v)
	switch v := v.(type) {
	case string:
		millis, _ = strconv.ParseInt(v, 10, 64)
	case float32:
		millis = int64(min(v, 1<<62))
	case float64:
		millis = int64(min(v, 1<<62))
	}
	return max(millis, 0)
}
