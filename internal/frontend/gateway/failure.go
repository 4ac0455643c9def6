package gateway

import (
	"strings"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/amqp1"
)

// A client that closes with an error has not chosen to give up its jobs or its auto-delete queues. Its library has given up, as after a timeout.
// So such a close counts as a broken connection would, although all that came before it is carried out.

const replySuccess = 200

// javaConsumerException begins the text with which RabbitMQ's Java client closes the channel of a consumer that has thrown. Its code is replySuccess.
const javaConsumerException = "Closed due to exception"

// isFailure reports whether a client's close gives an error. Several libraries close in order with the code zero.
func isFailure(code uint16, text string) bool {
	return code != 0 && code != replySuccess || strings.HasPrefix(text, javaConsumerException)
}

// codeOf returns the code of a close that means the same as an end or a close of AMQP 1.0.
func codeOf(err *amqp1.Error) uint16 {
	if err != nil {
		return amqp.InternalError
	}
	return replySuccess
}

// HasFailed implements broker.Sink.
func (ch *channel) HasFailed() bool {
	return ch.hasFailed || ch.clientHasFailed || ch.conn.clientHasFailed
}

// noteClose looks at each event as it arrives, since a close may wait behind others until its connection has ended.
func (c *conn) noteClose(e *event) {
	switch m := e.method.(type) {
	case *amqp.ConnectionClose:
		c.clientHasFailed = c.clientHasFailed || isFailure(m.Code, m.Text)
	case *amqp.ChannelClose:
		if ch := c.channels[e.channel]; ch != nil && isFailure(m.Code, m.Text) {
			ch.clientHasFailed = true
		}
	}
}
