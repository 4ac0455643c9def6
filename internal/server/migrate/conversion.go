package migrate

import (
	"errors"
	"slices"
)

// The mover speaks AMQP 0-9-1, and a message of AMQP 1.0 stays whole only between two Drovers that know movers.
// Such a source shows which messages those are. Any other converts them without a sign, so the mover needs a preview, or else consent.
// See journal/bugs/migrate-from-rabbitmq-strips-amqp-1-0.md.

const conversionAdvice = "would lose fields such as the subject. Consume the queue at the source, or give --allow-conversion if its readers need only what AMQP 0-9-1 has"

const (
	errMayConvert hindrance = "its vhost has clients of AMQP 1.0, whose messages " + conversionAdvice
	errCannotTell hindrance = "the mover cannot see whether it has messages of AMQP 1.0, since it has a delivery limit or the source is an old Drover. Such messages " + conversionAdvice
)

// errConverts is no hindrance, since each further try would give the message back.
var errConverts = errors.New("the next message was published over AMQP 1.0, and " + conversionAdvice)

// convertsUnseen reports whether the source converts such messages without a sign. RabbitMQ 3 has converted them on arrival.
func (p product) convertsUnseen() bool { return p.atLeast(4, 0) || p.isDrover && !p.knowsMovers() }

// previews is false under a delivery limit, since a preview costs an attempt.
func (j *Job) previews(q *queue) bool {
	return !j.AllowConversion && j.fromProduct.atLeast(4, 0) && q.mayJudgeMessages()
}

// noteConversion says what the dry run cannot know.
func (j *Job) noteConversion() {
	switch {
	case j.fromProduct.convertsUnseen() && j.AllowConversion:
		j.note("Messages that were published over AMQP 1.0 move in their form for AMQP 0-9-1, without fields such as the subject. " +
			"If a queue's readers need those fields, give it to --skip until it has run empty.")
	case j.fromProduct.atLeast(4, 0):
		j.note("Each message is first read over AMQP 1.0, and a queue stops at one that would lose fields such as the subject. " +
			"If no client has ever published over AMQP 1.0, --allow-conversion makes the move quicker.")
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
	switch n := slices.IndexFunc(batch, func(m message) bool { return m.isConverted || m.isUnseen }); {
	case n < 0 || j.AllowConversion:
		return len(batch), nil
	case n == 0 && batch[0].isUnseen:
		return 0, errUnseen
	case n == 0:
		return 0, errConverts
	default:
		return n, nil
	}
}
