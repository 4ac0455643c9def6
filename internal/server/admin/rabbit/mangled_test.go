package rabbit

import (
	"bytes"
	"encoding/json"
	"math"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// The arguments are as RabbitMQ 3.10.8 exports them.
func TestABindingFromRabbitMQHasTheArgumentsThatItsClientGaveIt(t *testing.T) {
	const rabbitMQ, drover = `'rabbit_version': '3.10.8'`, `'rabbit_version': '3.10.8', 'product_name': 'Drover'`
	for _, scene := range []struct {
		origin, exported string
		want             any
		listed           int
	}{
		{rabbitMQ, `null`, nil, 0},
		{rabbitMQ, `'Not UTF-8, base64 is: /wE='`, []byte{0xff, 1}, 0},
		{rabbitMQ, `{'a': null}`, amqp.Table{"a": nil}, 0},
		{rabbitMQ, `'text'`, "text", 0},
		{rabbitMQ, `1.15`, 1.15, 1},
		{drover, `'undefined'`, "undefined", 0},
	} {
		file := scene.origin + `, 'bindings': [{'source': 'amq.headers', 'destination': 'q', 'destination_type': 'queue', 'arguments': {'k': ` + scene.exported + `}}]`
		in := importer{sections: sectionsOf(t, file), version: version.Supported.Newest, Imported: Imported{Read: map[string]int{}}}
		if args := in.definitions().Bindings[0].Args; !args.Equal(amqp.Table{"k": scene.want}) || len(in.Skipped) != scene.listed {
			t.Errorf("%s became %#v, and listed are %q", scene.exported, args, in.Skipped)
		}
	}
}

func TestABindingComesThroughDroversOwnExportUnchanged(t *testing.T) {
	args := amqp.Table{"bytes": []byte{0xff, 1}, "list": []any{amqp.Decimal{Scale: 2, Value: 150}}, "void": nil, "float": 0.5, "text": "undefined"}
	bindings, err := json.Marshal([]Binding{{VHost: "/", Source: "amq.headers", Destination: "q", DestinationType: "queue", Arguments: spelledOut(args)}})
	in := importer{sections: map[string]json.RawMessage{"bindings": bindings}, Imported: Imported{Read: map[string]int{}}}
	if got := in.definitions().Bindings[0].Args; err != nil || !got.Equal(args) || len(in.Skipped) > 0 {
		t.Errorf("they became %#v, %v, and listed are %q", got, err, in.Skipped)
	}
}

func TestAnExportKeepsTheTypesOfABindingsArguments(t *testing.T) {
	imported := func(doc exportedBinding) (amqp.Table, map[int]Binding) {
		bindings, err := json.Marshal([]exportedBinding{doc})
		if err != nil {
			t.Fatal(err)
		}
		in := importer{sections: map[string]json.RawMessage{"bindings": bindings}, Imported: Imported{Read: map[string]int{}}}
		aside := ExactBindings(in.sections)
		return in.definitions().Bindings[0].Args, aside
	}
	for _, v := range []any{float32(0.1), 2.0, math.NaN(), int8(5), time.Unix(7, 0), []byte("abc"), "\xff", []any{2.0}, nil, notUTF8Prefix + "/w==", "text", int64(5)} {
		args := amqp.Table{"k": v}
		doc := newExportedBinding(meta.Binding{VHost: "/", Source: "amq.headers", Destination: "q", Args: args})
		got, aside := imported(doc)
		if !bytes.Equal(wireOf(got), wireOf(args)) {
			t.Errorf("%#v became %#v", v, got["k"])
		}
		if isPlain := v == "text" || v == int64(5) || v == notUTF8Prefix+"/w=="; isPlain != (len(aside) == 0) || !isPlain && !bytes.Equal(wireOf(aside[0].Arguments), wireOf(args)) {
			t.Errorf("for %#v, RabbitMQ is given over AMQP %v", v, aside)
		}
		doc.Arguments = amqp.Table{"k": "edited"}
		if got, _ := imported(doc); got["k"] != "edited" {
			t.Errorf("an edit of %#v gives %#v", v, got["k"])
		}
	}
}

func TestAnExportKeepsARoutingKeyThatIsNotUTF8(t *testing.T) {
	for _, key := range []string{"\xff\x01k", "\xe2\x82", strings.Repeat("\xff", nameBytesMax), "\ufffd"} {
		bindings, err := json.Marshal([]exportedBinding{newExportedBinding(meta.Binding{VHost: "/", Source: "amq.direct", Destination: "q", Key: key})})
		in := importer{sections: map[string]json.RawMessage{"bindings": bindings}, Imported: Imported{Read: map[string]int{}}}
		if aside := ExactBindings(in.sections); !utf8.ValidString(key) && aside[0].RoutingKey != key {
			t.Errorf("for %q, RabbitMQ is given over AMQP %v", key, aside)
		}
		if got := in.definitions().Bindings; err != nil || len(got) != 1 || got[0].Key != key {
			t.Errorf("%q became %v: %v", key, got, err)
		}
	}
}

func TestAnExportKeepsNamesThatAreNotUTF8(t *testing.T) {
	name := strings.Repeat("\xff", nameBytesMax)
	in := importer{sections: map[string]json.RawMessage{}, Imported: Imported{Read: map[string]int{}}}
	in.sections["queues"], _ = json.Marshal([]any{newExportedQueue(&meta.Queue{VHost: "/", Name: name})})
	in.sections["exchanges"], _ = json.Marshal([]any{newExportedExchange(meta.Exchange{VHost: "/", Name: name})})
	in.sections["bindings"], _ = json.Marshal([]any{newExportedBinding(meta.Binding{VHost: "/", Source: name, Destination: name})})
	if d := in.definitions(); len(in.Skipped) > 0 || d.Queues[0].Name != name || d.Exchanges[0].Name != name || d.Bindings[0].Source != name || d.Bindings[0].Destination != name {
		t.Errorf("the import has %+v, and skips %q", d, in.Skipped)
	}
}

func TestAGetShowsTheBytesOfBinaryProperties(t *testing.T) {
	p := amqp.Properties{CorrelationID: "\xfe\x01", MessageID: "plain", Headers: amqp.Table{"k": []any{[]byte{0xff, 1}}, "text": "é", "\xfc": 1}}
	m := shown{Delivery: broker.Delivery{Message: amqp.NewMessage("", "\xfd", p.Encode(), nil)}}
	text, err := json.Marshal(json.RawMessage(m.withoutPayload("string")))
	for _, want := range []string{notUTF8Prefix + "/gE=", notUTF8Prefix + "/wE=", notUTF8Prefix + "/Q==", notUTF8Prefix + "/A==", `"plain"`, `"é"`} {
		if err != nil || !strings.Contains(string(text), want) {
			t.Errorf("%s lacks %s: %v", text, want, err)
		}
	}
}

func TestUndefinedIsRefusedAtAnyDepthUnlessItsExchangeIgnoresIt(t *testing.T) {
	for _, value := range []string{`"undefined"`, `{"a": "undefined"}`, `["undefined"]`} {
		for source, isRefused := range map[string]bool{"amq.headers": true, "amq.direct": false} {
			binding := `[{"vhost": "/", "source": "` + source + `", "destination": "q", "destination_type": "queue", "arguments": {"k": ` + value + `}}]`
			if err := CheckUndefined(map[string]json.RawMessage{"rabbit_version": []byte(`"4.2.5"`), "bindings": []byte(binding)}); (err != nil) != isRefused {
				t.Errorf("%s from %s: %v", value, source, err)
			}
		}
	}
}
