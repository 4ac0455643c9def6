package migrate

import (
	"errors"
	"slices"
)

// The mover speaks AMQP 0-9-1, and a message of AMQP 1.0 stays whole only between two Drovers that know movers.
// Such a source shows which messages those are. Any other converts them without a sign, so there the mover goes by the clients.
// See journal/bugs/migrate-from-rabbitmq-strips-amqp-1-0.md.

const conversionAdvice = "would lose fields such as the subject. Consume the queue at the source, or give --allow-conversion if its readers need only what AMQP 0-9-1 has"

const errMayConvert hindrance = "its vhost has clients of AMQP 1.0, whose messages " + conversionAdvice

// errConverts is no hindrance, since each further try would give the message back.
var errConverts = errors.New("the next message was published over AMQP 1.0, and " + conversionAdvice)

// convertsUnseen reports whether the source converts such messages without a sign. RabbitMQ 3 has converted them on arrival.
func (p product) convertsUnseen() bool { return p.atLeast(4, 0) || p.isDrover && !p.knowsMovers() }

// noteConversion says so in every such move.
func (j *Job) noteConversion() {
	if j.fromProduct.convertsUnseen() {
		j.note("Messages that were published over AMQP 1.0 move in their form for AMQP 0-9-1, without fields such as the subject, " +
			"and the source does not show which they are. If a queue's readers need those fields, give it to --skip until it has run empty.")
	}
}

// convertingVHosts also counts the clients that have moved to the target.
func (j *Job) convertingVHosts() map[string]bool {
	vhosts := map[string]bool{}
	for _, c := range slices.Concat(j.fromClients, j.toClients) {
		if c.Protocol == protocolV1 && j.fromProduct.convertsUnseen() {
			vhosts[c.VHost] = true
		}
	}
	return vhosts
}

// wholeAfter returns how many of a batch's first messages may move, or errConverts if none may.
func (j *Job) wholeAfter(batch []message) (int, error) {
	switch n := slices.IndexFunc(batch, func(m message) bool { return m.isConverted }); {
	case n < 0 || j.AllowConversion:
		return len(batch), nil
	case n == 0:
		return 0, errConverts
	default:
		return n, nil
	}
}
