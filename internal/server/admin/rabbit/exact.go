package rabbit

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/drover-mq/drover/internal/amqp"
)

// checkExact refuses a request whose text or tables would be changed on their way in.
func checkExact(fields map[string]json.RawMessage) error {
	for key, value := range fields {
		check := amqp.CheckJSONText
		switch strings.ToLower(key) { // as the decoder matches keys
		case "arguments", "definition":
			check = amqp.CheckJSON
		case "properties":
			check = checkProperties
		}
		if err := check(value); err != nil {
			return badRequest("%.100s: %v", key, err)
		}
	}
	return nil
}

// checkProperties refuses a message's properties if publishing them would change or drop any.
func checkProperties(text []byte) error {
	if err := amqp.CheckJSON(text); err != nil {
		return err
	}
	d := json.NewDecoder(bytes.NewReader(text))
	d.DisallowUnknownFields()
	err := d.Decode(new(properties))
	if name, unknown := strings.CutPrefix(fmt.Sprint(err), "json: unknown field "); unknown {
		return fmt.Errorf(`AMQP has no property %.100s. Put your own fields under "headers"`, name)
	}
	return err
}
