package rabbit

import (
	"encoding/json"
	"errors"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
)

// JSON changes a name that is not UTF-8. An export then has its bytes in RawName too, which RabbitMQ ignores.
// Likewise it has the arguments as they are on the wire, if JSON changes the value of any.

// exactArguments returns nil for arguments that JSON keeps. Those may be narrower on the wire, which matters only to a large table's bound.
func exactArguments(args amqp.Table) []byte {
	if len(args) == 0 {
		return nil
	}
	if read := throughJSON(args); read.Equal(args) && amqp.CheckArguments(read) == nil {
		return nil
	}
	return wireOf(args)
}

// argumentsFrom prefers what exactArguments gave, unless somebody has edited the other form since.
func argumentsFrom(wire []byte, shown amqp.Table) amqp.Table {
	var exact amqp.Table
	if len(wire) > 0 && exact.UnmarshalBinary(wire) == nil && throughJSON(exact).Equal(throughJSON(shown)) {
		return exact
	}
	return shown
}

// exportedQueue is a queue in a definitions file.
type exportedQueue struct {
	declaredQueue
	RawName []byte `json:"amqp_name,omitempty"`
	Wire    []byte `json:"amqp_arguments,omitempty"`
	// Declarer is as in meta.Queue. Without it, the queue's dead letters would pass that user's topic permissions.
	Declarer string `json:"declarer,omitempty"`
}

// declarerBytesMax is far more than a user's name and scopes take.
const declarerBytesMax = 64 << 10

// check accepts a name that a server has given only in a file of Drover's, since only a backup has such queues.
func (q exportedQueue) check(isDroversFile bool) error {
	if len(q.Declarer) > declarerBytesMax {
		return errors.New("its declarer is too long")
	}
	record := meta.Queue{Name: q.exact().Name, Durable: true}
	if isDroversFile && record.IsServerNamedAndLasts() && len(record.Name) <= nameBytesMax {
		return nil
	}
	return checkName(q.exact().Name)
}

func newExportedQueue(q *meta.Queue) exportedQueue {
	return exportedQueue{newDeclaredQueue(q), amqp.BytesIfNotUTF8(q.Name), exactArguments(q.Args), q.Declarer}
}

// ExportQueue returns a queue's item in a definitions file.
func ExportQueue(q *meta.Queue) (json.RawMessage, error) { return json.Marshal(newExportedQueue(q)) }

func (q exportedQueue) exact() declaredQueue {
	q.Name, q.Arguments = amqp.ExactText(q.Name, q.RawName), argumentsFrom(q.Wire, q.Arguments)
	return q.declaredQueue
}

// exportedExchange is an exchange in a definitions file.
type exportedExchange struct {
	Exchange
	RawName []byte `json:"amqp_name,omitempty"`
	Wire    []byte `json:"amqp_arguments,omitempty"`
}

func newExportedExchange(x meta.Exchange) exportedExchange {
	return exportedExchange{newExchange(x), amqp.BytesIfNotUTF8(x.Name), exactArguments(x.Args)}
}

func (x exportedExchange) exact() Exchange {
	x.Name, x.Arguments = amqp.ExactText(x.Name, x.RawName), argumentsFrom(x.Wire, x.Arguments)
	return x.Exchange
}
