package rabbit

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin/imports"
)

// RabbitMQ's export writes an argument without a value as "undefined", and bytes that are not UTF-8 in words.
// It writes a decimal as a number with other digits, which cannot be told from a floating-point one.
// Drover's export writes such bytes as RabbitMQ's does, and a decimal in words too.
// Where JSON changes anything, it adds the arguments as they are on the wire, which RabbitMQ ignores.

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

// hasValue reports whether a table has a value that matches, at any depth.
func hasValue(args amqp.Table, matches func(any) bool) (found bool) {
	mapValues(args, func(v any) any {
		found = found || matches(v)
		return v
	})
	return found
}

func isVoid(v any) bool { return v == nil }

// isWholeFloat matches a number such as 2.0, which many JSON libraries turn into the integer 2.
func isWholeFloat(v any) bool {
	f, isFloat := v.(float64)
	return isFloat && f == math.Trunc(f)
}

// spelledOut returns a binding's arguments with words for the values that JSON would change.
func spelledOut(args amqp.Table) amqp.Table {
	return mapValues(args, func(v any) any {
		switch v := v.(type) {
		case amqp.Decimal:
			return fmt.Sprintf(decimalFormat, v.Value, v.Scale)
		case float32:
			return float64(v) // JSON would give it the shortest digits, which are another number.
		}
		return spelledIfBinary(v)
	}).(amqp.Table)
}

func spelledIfBinary(v any) any {
	var text string
	switch v := v.(type) {
	case []byte:
		text = string(v)
	case string:
		text = v
	}
	if !utf8.ValidString(text) {
		return notUTF8Prefix + base64.StdEncoding.EncodeToString([]byte(text))
	}
	return v
}

// exportedBinding is a binding in a definitions file.
type exportedBinding struct {
	Binding
	Wire []byte `json:"amqp_arguments,omitempty"`
	// Each of these is set if its text is not UTF-8.
	RawSource      []byte `json:"amqp_source,omitempty"`
	RawDestination []byte `json:"amqp_destination,omitempty"`
	RawKey         []byte `json:"amqp_routing_key,omitempty"`
	// UndefinedIsText is an operator's answer to refuseUndefined.
	UndefinedIsText bool `json:"undefined_is_text,omitempty"`
}

// exact is the binding with the names and the routing key that its client gave it.
func (b exportedBinding) exact() Binding {
	b.RoutingKey = amqp.ExactText(b.RoutingKey, b.RawKey)
	b.Source, b.Destination = amqp.ExactText(b.Source, b.RawSource), amqp.ExactText(b.Destination, b.RawDestination)
	return b.Binding
}

func newExportedBinding(b meta.Binding) exportedBinding {
	doc := exportedBinding{Binding: newBinding(b), RawKey: amqp.BytesIfNotUTF8(b.Key)}
	doc.RawSource, doc.RawDestination = amqp.BytesIfNotUTF8(b.Source), amqp.BytesIfNotUTF8(b.Destination)
	doc.PropertiesKey, doc.Arguments = "", spelledOut(b.Args)
	if len(b.Args) == 0 {
		return doc
	}
	wire, read := wireOf(b.Args), throughJSON(doc.Arguments)
	unspelled := mapValues(read, new(importer).unmangled).(amqp.Table)
	if !bytes.Equal(wire, wireOf(read)) || !bytes.Equal(wire, wireOf(unspelled)) {
		doc.Wire = wire
	}
	return doc
}

func wireOf(args amqp.Table) []byte {
	wire, _ := args.MarshalBinary() // A table that was decoded always encodes.
	return wire
}

// throughJSON returns what is left of a table once a tool has read and written it.
func throughJSON(args amqp.Table) (read amqp.Table) {
	text, _ := json.Marshal(args)
	_ = json.Unmarshal(text, &read) // If a key has grown too long, the result differs, which is what callers ask.
	return mapValues(read, func(v any) any {
		if f, isFloat := v.(float64); isFloat && f == float64(int64(f)) {
			return int64(f)
		}
		return v
	}).(amqp.Table)
}

// ExactBindings returns, by their places in a file, the bindings that RabbitMQ would not import with the key and arguments that their clients gave them.
func ExactBindings(sections map[string]json.RawMessage) map[int]Binding {
	var items []json.RawMessage
	_ = json.Unmarshal(sections["bindings"], &items) // What cannot be read is the target's to refuse.
	in, found := importer{origin: imports.OriginOf(sections)}, map[int]Binding{}
	for i, raw := range items {
		var b exportedBinding
		if json.Unmarshal(raw, &b) != nil {
			continue
		}
		exact := in.argumentsOf(b)
		if hasValue(exact, isVoid) || hasValue(exact, isWholeFloat) || b.RawKey != nil || !bytes.Equal(wireOf(exact), wireOf(b.Arguments)) {
			b.Arguments = exact
			found[i] = b.exact()
		}
	}
	return found
}

// HeldBindings returns the places in a file of the bindings with arguments that a broker has already, going by its export.
// That does not show the width of a number, by which RabbitMQ tells bindings apart. To bind again could thus make a second one, which outlives its client's unbind.
func HeldBindings(file, existing map[string]json.RawMessage) map[int]bool {
	type route struct{ vhost, source, destination, kind, key string }
	visit := func(sections map[string]json.RawMessage, take func(place int, r route, args amqp.Table)) {
		var items []json.RawMessage
		_ = json.Unmarshal(sections["bindings"], &items) // What cannot be read is not held.
		in := importer{origin: imports.OriginOf(sections)}
		for i, raw := range items {
			if b := new(exportedBinding); json.Unmarshal(raw, b) == nil && len(b.Arguments) > 0 {
				take(i, route{b.VHost, b.Source, b.Destination, b.DestinationType, b.exact().RoutingKey}, in.argumentsOf(*b))
			}
		}
	}
	has, held := map[route][]amqp.Table{}, map[int]bool{}
	visit(existing, func(_ int, r route, args amqp.Table) { has[r] = append(has[r], args) })
	visit(file, func(place int, r route, args amqp.Table) { held[place] = slices.ContainsFunc(has[r], args.Equal) })
	return held
}

// argumentsOf returns the arguments that a binding's client gave it, and lists the binding if it cannot be sure.
func (in *importer) argumentsOf(b exportedBinding) amqp.Table {
	if len(b.Arguments) == 0 {
		return b.Arguments
	}
	// The two forms differ if somebody has edited the file.
	var exact amqp.Table
	if exact.UnmarshalBinary(b.Wire) == nil && throughJSON(spelledOut(exact)).Equal(throughJSON(b.Arguments)) {
		return exact
	}
	hasFraction := false
	args := mapValues(b.Arguments, func(v any) any {
		if v, ok := v.(float64); ok && v != math.Trunc(v) {
			hasFraction = true
		}
		if v == undefined && b.UndefinedIsText {
			return v
		}
		return in.unmangled(v)
	}).(amqp.Table)
	if hasFraction && in.origin.IsRabbitMQ {
		in.skip("binding from '%s' to '%s' in vhost '%s': an argument with a fraction was taken as a floating-point number. If it is a decimal, bind again over AMQP",
			b.Source, b.Destination, b.VHost)
	}
	return args
}

func (in *importer) unmangled(v any) any {
	text, isText := v.(string)
	if !isText {
		return v
	}
	if text == undefined && in.origin.IsRabbitMQ {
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
