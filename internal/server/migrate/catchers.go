package migrate

import (
	"slices"
)

// A source that counts the mover's deliveries takes an attempt from all that a killed mover held, and nothing can prevent that.
// So such a queue is moved only if another catches each message that has none left. See journal/bugs/killed-mover-drops-a-last-attempt.md.

const errUncaught hindrance = "the source would drop a message on its last delivery attempt if the mover were killed, since not all of the queue's dead letters are sure to reach another queue. " +
	`Declare one there, and add {"dead-letter-exchange": "", "dead-letter-routing-key": "ITS NAME"} to this queue's policy. If an argument names another exchange, bind it to that with that key`

// catchers has the addresses at the source from which every dead letter reaches some queues.
type catchers map[letterAddress][]string

// A letterAddress with isAnyKey stands for all keys of its exchange.
type letterAddress struct {
	vhost, exchange, key string
	isAnyKey             bool
}

// catchersOf follows only the routes that need no look at a message: by name, and by one binding that matches exactly or matches all.
func catchersOf(source definitions) catchers {
	c, kinds, lasting := catchers{}, map[[2]string]string{}, map[[2]string]bool{}
	for _, x := range source.items("exchanges") {
		kinds[[2]string{x.text("vhost"), x.text("name")}] = x.text("type")
	}
	for _, q := range source.items("queues") {
		if vhost, name := q.text("vhost"), q.text("name"); string(q["durable"]) == "true" && string(q["auto_delete"]) != "true" {
			lasting[[2]string{vhost, name}], c[letterAddress{vhost: vhost, key: name}] = true, []string{name}
		}
	}
	for _, b := range source.items("bindings") {
		at, to := letterAddress{vhost: b.text("vhost"), exchange: b.text("source"), key: b.text("routing_key")}, b.text("destination")
		if b.text("destination_type") != "queue" || !lasting[[2]string{at.vhost, to}] {
			continue
		}
		kind, isListed := kinds[[2]string{at.vhost, at.exchange}]
		if !isListed {
			kind = builtInKinds[at.exchange]
		}
		if kind == "fanout" || kind == "topic" && at.key == "#" {
			at.key, at.isAnyKey = "", true
		} else if kind != "direct" && kind != "topic" {
			continue
		}
		c[at] = append(c[at], to)
	}
	return c
}

var builtInKinds = map[string]string{"amq.direct": "direct", "amq.topic": "topic", "amq.fanout": "fanout"}

// catch does not count the queue itself, since RabbitMQ drops a letter that goes round.
func (c catchers) catch(l listed) bool {
	exchange, hasExchange := l.sureText("dead-letter-exchange")
	reached := c[letterAddress{vhost: l.VHost, exchange: exchange, isAnyKey: true}]
	if key, hasKey := l.sureText("dead-letter-routing-key"); hasKey {
		reached = slices.Concat(reached, c[letterAddress{vhost: l.VHost, exchange: exchange, key: key}])
	}
	return hasExchange && slices.ContainsFunc(reached, func(name string) bool { return name != l.Name })
}

// sureText returns a setting in which an argument outranks a policy, unless that is in doubt because policies tie.
func (l listed) sureText(setting string) (_ string, isSure bool) {
	values := l.values(setting)
	if len(values) == 0 {
		return "", false
	}
	text, isText := values[0].(string)
	if name, _ := l.PolicyName.(string); name != "" || l.Arguments["x-"+setting] != nil {
		return text, isText
	}
	return text, isText && len(values) >= len(l.inferred) && !slices.ContainsFunc(values, func(v any) bool { return v != any(text) })
}
