package verbatim

import (
	"github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/internal/amqp"
)

// Returns counts the messages that a broker has returned, by the reason: see amqp.Refusal.
type Returns struct{ Full, Unroutable int }

// Take counts those that have arrived, and waits for none.
func (r *Returns) Take(returned <-chan amqp091.Return) {
	for range len(returned) {
		header, _ := Content((<-returned).Body)
		if header.HasField(amqp.EnvelopeField) {
			r.Full++
		} else {
			r.Unroutable++
		}
	}
}
