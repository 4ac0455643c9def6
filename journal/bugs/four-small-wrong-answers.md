# A health check, a rejected root, the body of a DELETE and a closed copy's name

Status: fixed

[Independent checks of v0.6.0](../checks-of-v0.6.0.md) found these four.

| what was wrong | cause | fix | test |
|---|---|---|---|
| The check for queues without leaders failed 92 of 300 calls while queues were declared. | A new queue is listed before its first leader has reported. | It fails only if five looks in 0.8 s find such a queue. Later looks leave out newer queues, or a stream of declares would fail it for ever. | `TestTheCheckOfLeadersPassesWhileQueuesAreDeclared` |
| A root that a bundle rejects was trusted if the bundle also had a plain copy. | Each block was judged alone. | A rejection covers every copy. | the test of trust settings in `pemfile` |
| `if-empty` in the body of a `DELETE` was ignored, and the queue deleted. RabbitMQ does that too. | No `DELETE` read its body. | That is refused. Other keys get the usual warning, since RabbitMQ's own console sends some. | `TestAConditionInTheBodyOfADeleteIsRefused` |
| `/v1/replicas` showed a closed copy under a name that another queue may have taken. | A copy's label never changes. | The list takes the record's name. `drover inspect` has no records, and shows the first name. | `closed_test.go` in `core` |
