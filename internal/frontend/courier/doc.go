// Package courier is the side of dead-lettering that knows AMQP. It records a message's death in its headers, routes it, and sends it
// to its queues, when package deadletter asks. Delayed messages, the results of transactions and the messages of a backup go the same way.
// It needs no connection.
package courier
