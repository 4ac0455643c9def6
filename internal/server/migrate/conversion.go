package migrate

import (
	"errors"
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
)

// The mover speaks AMQP 0-9-1, and a message of AMQP 1.0 stays whole only between two Drovers that know movers.
// Such a source shows which messages those are. Any other converts them without a sign, so there the mover goes by the clients.
// See journal/bugs/migrate-from-rabbitmq-strips-amqp-1-0.md.

const conversionAdvice = "would lose fields such as the subject. Consume the queue at the source, or give --allow-conversion if its readers need only what AMQP 0-9-1 has"

const errMayConvert hindrance = "its vhost has clients of AMQP 1.0, whose messages " + conversionAdvice

// errConverts is no hindrance, since each further try would give the message back.
var errConverts = errors.New("the next message was published over AMQP 1.0, and " + conversionAdvice)

// convertingVHosts also counts the clients that have moved to the target.
func (j *Job) convertingVHosts() map[string]bool {
	vhosts := map[string]bool{}
	keepsSections := j.fromProduct.isDrover || j.fromProduct.atLeast(4, 0) // RabbitMQ 3 has converted them on arrival.
	for _, c := range slices.Concat(j.fromClients, j.toClients) {
		if c.Protocol == protocolV1 && keepsSections && !j.fromProduct.knowsMovers() {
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

// cutConversionMark takes the source's mark off a delivery.
func cutConversionMark(h amqp.Header) (_ amqp.Header, isConverted bool) {
	if mark, _ := h.Field(amqp.MovingSectionsField); mark == true {
		return h.WithoutField(amqp.MovingSectionsField).WithoutEmptyTable(), true
	}
	return h, false
}
