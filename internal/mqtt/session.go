package mqtt

import "strings"

// IsSessionQueue reports whether a queue has the name that RabbitMQ, or Drover, gives to a part of a lasting session.
func IsSessionQueue(name string) bool {
	isSubscriptions := MayNameASession(name) && (strings.HasSuffix(name, "qos0") || strings.HasSuffix(name, "qos1"))
	return isSubscriptions || strings.HasPrefix(name, "mqtt-will-")
}
