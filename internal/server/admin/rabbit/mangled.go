package rabbit

import (
	"encoding/base64"
	"math"
	"strings"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
)

// RabbitMQ's export writes an argument without a value as "undefined", and bytes that are not UTF-8 in words.
// It writes a decimal as a number with other digits, which cannot be told from a floating-point one.

const notUTF8Prefix = "Not UTF-8, base64 is: "

// unmangle gives a binding of RabbitMQ's the arguments that its client gave it, or lists the binding if it cannot be sure.
func (in *importer) unmangle(b meta.Binding) {
	if !in.origin.isRabbitMQ {
		return
	}
	hasFraction := false
	var restore func(v any) any
	restore = func(v any) any {
		switch v := v.(type) {
		case amqp.Table:
			for key, item := range v {
				v[key] = restore(item)
			}
		case []any:
			for i, item := range v {
				v[i] = restore(item)
			}
		case float64:
			hasFraction = hasFraction || v != math.Trunc(v)
		case string:
			return unmangledText(v)
		}
		return v
	}
	if restore(b.Args); hasFraction {
		in.skip("binding from '%s' to '%s' in vhost '%s': an argument with a fraction was taken as a floating-point number. If it is a decimal, bind again over AMQP",
			b.Source, b.Destination, b.VHost)
	}
}

func unmangledText(text string) any {
	if text == "undefined" {
		return nil
	}
	if encoded, found := strings.CutPrefix(text, notUTF8Prefix); found {
		if raw, err := base64.StdEncoding.DecodeString(encoded); err == nil {
			return raw
		}
	}
	return text
}
