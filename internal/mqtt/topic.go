package mqtt

import (
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/drover-mq/drover/internal/amqp"
)

// A topic's levels are the words of a routing key. Slashes and dots change places, so nothing is lost either way.

const (
	// Exchange is where all of MQTT's messages go.
	Exchange = "amq.topic"
	// TopicBytesMax is the length of a routing key.
	TopicBytesMax = amqp.ShortStringMax
	// qosHeader has the name that RabbitMQ 3 gave it.
	qosHeader = "x-mqtt-publish-qos"
	// qosArgument marks the binding of a subscription with QoS 0. One without it has QoS 1, as those of RabbitMQ's persistent sessions do.
	qosArgument = "x-mqtt-qos"
)

var headers = [...]amqp.Header{
	amqp.Properties{DeliveryMode: 1, Headers: amqp.Table{qosHeader: int8(0)}}.Encode(),
	amqp.Properties{DeliveryMode: 2, Headers: amqp.Table{qosHeader: int8(1)}}.Encode(),
}

// NewMessage returns what a client has published, as AMQP's consumers see it.
func NewMessage(topic string, qos byte, payload []byte) (amqp.Message, error) {
	switch {
	case qos > 2:
		return nil, errors.New("its QoS is 3")
	case topic == "" || strings.ContainsAny(topic, "+#"):
		return nil, errors.New("its topic is empty, or has a wildcard")
	case len(topic) > TopicBytesMax:
		return nil, fmt.Errorf("its topic has %d bytes, and may have %d", len(topic), TopicBytesMax)
	}
	return amqp.NewMessage(Exchange, KeyOf(topic), headers[min(qos, 1)], payload), nil
}

// QoSOf is 1 unless a message was published over MQTT with QoS 0. Drover saves AMQP's messages whatever their delivery mode.
func QoSOf(m amqp.Message) byte {
	value, _ := m.Header().Field(qosHeader)
	if qos, isNumber := amqp.Int(value); isNumber && qos == 0 {
		return 0
	}
	return 1
}

// KeyOf spells a topic, or any part of one, as a routing key has it.
func KeyOf(topic string) string { return strings.Map(swapSeparators, topic) }

func swapSeparators(r rune) rune {
	switch r {
	case '/':
		return '.'
	case '.':
		return '/'
	}
	return r
}

// appendTopic appends the topic of a routing key, which is no longer, unless that is empty.
// An underscore replaces whatever would make a client close its connection, and get the same message again.
func appendTopic(b, key []byte) []byte {
	if len(key) == 0 {
		return append(b, '_')
	}
	for len(key) > 0 {
		r, size := utf8.DecodeRune(key)
		isNonCharacter := r >= 0xfdd0 && unicode.Is(unicode.Noncharacter_Code_Point, r)
		if r == utf8.RuneError && size == 1 || r == '+' || r == '#' || unicode.IsControl(r) || isNonCharacter {
			r = '_'
		}
		b, key = utf8.AppendRune(b, swapSeparators(r)), key[size:]
	}
	return b
}

// BindingKey returns the key of a filter's binding, if the filter is valid and has one.
func BindingKey(filter string) (string, error) {
	if filter == "" || len(filter) > TopicBytesMax {
		return "", fmt.Errorf("a filter has from 1 to %d bytes", TopicBytesMax)
	}
	levels := strings.Split(filter, "/")
	for i, level := range levels {
		switch {
		case level == "+":
			levels[i] = "*"
		case level == "#" && i == len(levels)-1:
		case level == "*":
			return "", errors.New("a filter cannot have a level that is only *, since that is a wildcard in a binding")
		case strings.ContainsAny(level, "+#"):
			return "", errors.New("a wildcard must be a whole level of its filter, and # must be the last")
		}
	}
	return KeyOf(strings.Join(levels, "/")), nil
}

// BindingArguments are those of a subscription's binding.
func BindingArguments(qos byte) amqp.Table {
	if qos == 0 {
		return amqp.Table{qosArgument: int64(0)}
	}
	return nil
}

// QoSOfBinding undoes BindingArguments.
func QoSOfBinding(arguments amqp.Table) byte {
	if _, isMarked := arguments[qosArgument]; isMarked {
		return 0
	}
	return 1
}

// IsHidden reports whether a routing key is one that no filter matches by a wildcard at its first level.
func IsHidden(key string) bool { return strings.HasPrefix(key, "$") }

// Matches reports whether a filter, given as its binding key, matches a topic, given as its routing key.
func Matches(bindingKey, key string) bool {
	return (!IsHidden(key) || IsHidden(bindingKey)) && Routes(bindingKey, key)
}

// Routes is Matches as an exchange has it, for which no key is hidden.
func Routes(bindingKey, key string) bool {
	hasWord := true
	for wanted := range strings.SplitSeq(bindingKey, ".") {
		if wanted == "#" {
			return true
		}
		if !hasWord {
			return false
		}
		var word string
		if word, key, hasWord = strings.Cut(key, "."); word != wanted && wanted != "*" {
			return false
		}
	}
	return !hasWord
}

// LiteralPrefix returns what every routing key begins with that a binding key matches, and whether it is the only such key.
func LiteralPrefix(bindingKey string) (prefix string, isExact bool) {
	length := 0
	for word := range strings.SplitSeq(bindingKey, ".") {
		switch word {
		case "*":
			return bindingKey[:length], false
		case "#": // It matches no word too.
			return bindingKey[:max(length-1, 0)], false
		}
		length += len(word) + 1
	}
	return bindingKey, true
}

// NextCandidate takes a routing key that a binding key does not match. It returns a greater one, such that none between the two matches.
// That passes over all keys that share a level which cannot match. It fails if no greater key matches.
func NextCandidate(bindingKey, key string) (_ string, exists bool) {
	shared := 0 // the length of the levels of key that match, with their dots
	for wanted := range strings.SplitSeq(bindingKey, ".") {
		if wanted == "#" || shared > len(key) {
			return key + "\x00", true
		}
		word, _, _ := strings.Cut(key[shared:], ".")
		switch least := key[:shared] + wanted; {
		case wanted == "*" || wanted == word:
			shared += len(word) + 1
		case key < least:
			return least, true
		case key < least+".":
			return least + ".", true
		default:
			return afterAllUnder(key[:shared])
		}
	}
	if shared > len(key) {
		return key + "\x00", true // It is hidden.
	}
	return afterAllUnder(key[:shared])
}

// afterAllUnder returns the least key that is greater than all which begin with some whole levels.
func afterAllUnder(levels string) (_ string, exists bool) {
	stem, hasLevel := strings.CutSuffix(levels, ".")
	return stem + string(rune('.'+1)), hasLevel
}
