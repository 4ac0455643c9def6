package rabbit

import (
	"encoding/base64"
	"fmt"
	"math"
	"strings"
	"unicode/utf8"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
)

// RabbitMQ's export writes an argument without a value as "undefined", and bytes that are not UTF-8 in words.
// It writes a decimal as a number with other digits, which cannot be told from a floating-point one.
// Drover's export writes such bytes as RabbitMQ's does, and a decimal in words too.

const (
	notUTF8Prefix = "Not UTF-8, base64 is: "
	decimalFormat = "Decimal, value %d and scale %d"
)

// mapValues returns a copy of a field's value, in which change has replaced whatever is not a table or a list.
func mapValues(v any, change func(any) any) any {
	switch v := v.(type) {
	case amqp.Table:
		table := make(amqp.Table, len(v))
		for key, item := range v {
			table[key] = mapValues(item, change)
		}
		return table
	case []any:
		return each(v, func(item any) any { return mapValues(item, change) })
	}
	return change(v)
}

// spelledOut returns a binding's arguments with words for the values that JSON would change.
func spelledOut(args amqp.Table) amqp.Table {
	return mapValues(args, func(v any) any {
		var text string
		switch v := v.(type) {
		case amqp.Decimal:
			return fmt.Sprintf(decimalFormat, v.Value, v.Scale)
		case []byte:
			text = string(v)
		case string:
			text = v
		}
		if !utf8.ValidString(text) {
			return notUTF8Prefix + base64.StdEncoding.EncodeToString([]byte(text))
		}
		return v
	}).(amqp.Table)
}

// unmangle gives a binding the arguments that its client gave it, or lists the binding if it cannot be sure.
func (in *importer) unmangle(b *meta.Binding) {
	if len(b.Args) == 0 {
		return
	}
	hasFraction := false
	b.Args = mapValues(b.Args, func(v any) any {
		switch v := v.(type) {
		case float64:
			hasFraction = hasFraction || v != math.Trunc(v)
		case string:
			return in.unmangledText(v)
		}
		return v
	}).(amqp.Table)
	if hasFraction && in.origin.isRabbitMQ {
		in.skip("binding from '%s' to '%s' in vhost '%s': an argument with a fraction was taken as a floating-point number. If it is a decimal, bind again over AMQP",
			b.Source, b.Destination, b.VHost)
	}
}

func (in *importer) unmangledText(text string) any {
	if text == "undefined" && in.origin.isRabbitMQ {
		return nil
	}
	if encoded, found := strings.CutPrefix(text, notUTF8Prefix); found {
		if raw, err := base64.StdEncoding.DecodeString(encoded); err == nil {
			return raw
		}
	}
	var d amqp.Decimal
	if _, err := fmt.Sscanf(text, decimalFormat, &d.Value, &d.Scale); err == nil {
		return d
	}
	return text
}
