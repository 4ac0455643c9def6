package rabbit

import (
	"encoding/json"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/version"
)

// The arguments are as RabbitMQ 3.10.8 exports them.
func TestABindingFromRabbitMQHasTheArgumentsThatItsClientGaveIt(t *testing.T) {
	const rabbitMQ, drover = `'rabbit_version': '3.10.8'`, `'rabbit_version': '3.10.8', 'product_name': 'Drover'`
	for _, scene := range []struct {
		origin, exported string
		want             any
		listed           int
	}{
		{rabbitMQ, `'undefined'`, nil, 0},
		{rabbitMQ, `'Not UTF-8, base64 is: /wE='`, []byte{0xff, 1}, 0},
		{rabbitMQ, `{'a': 'undefined'}`, amqp.Table{"a": nil}, 0},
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
