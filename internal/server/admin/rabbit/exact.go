package rabbit

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strconv"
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

const noSuchProperty = `AMQP has no property %.100s. Put your own fields under "headers"`

// checkProperties refuses a message's properties if publishing them would change or drop any.
func checkProperties(text []byte) error {
	if err := amqp.CheckJSON(text); err != nil {
		return err
	}
	var given map[string]json.RawMessage
	_ = json.Unmarshal(text, &given) // The decoder below reports it.
	for name := range given {
		if strings.ContainsFunc(name, func(c rune) bool { return c != '_' && (c < 'a' || c > 'z') }) { // That decoder would ignore the case.
			return fmt.Errorf(noSuchProperty, strconv.Quote(name))
		}
	}
	d := json.NewDecoder(bytes.NewReader(text))
	d.DisallowUnknownFields()
	err := d.Decode(new(properties))
	if name, unknown := strings.CutPrefix(fmt.Sprint(err), "json: unknown field "); unknown {
		return fmt.Errorf(noSuchProperty, name)
	}
	return err
}
