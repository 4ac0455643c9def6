package interop

import (
	"math"
	"net/http"
	"strings"
	"testing"

	amqp "github.com/rabbitmq/amqp091-go"
)

func TestOperatorsToolsKeepValuesExactOrRefuseThem(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 1)
	c, admin := dial(t, h.node(0).AMQPURL()), apiOf(h.node(0))
	says := func(want string, args ...string) {
		t.Helper()
		if got, _ := h.Command(t.Context(), h.node(0), args...).CombinedOutput(); !strings.Contains(string(got), want) {
			t.Errorf("drover %q printed, without %q:\n%s", args, want, got)
		}
	}
	c.queue("q", table{"x-max-length": int64(1234567890123456789)})

	for _, fields := range []string{
		`"payload": "", "properties": {"colour": "red"}`, `"payload": "", "properties": {"headers": {"n": 1e999}}`,
		`"payload": "", "properties": {"headers": {"n": 18446744073709551616}}`, `"properties": {}`, `"payload": null`,
		`"payload": "\ud83d"`, "\"payload\": \"\xff\"",
	} {
		body := `{"routing_key": "q", "payload_encoding": "string", ` + fields + `}`
		wantEqual(t, fields, admin.try(t, "POST /api/exchanges/%2F/amq.default/publish", body, nil), http.StatusBadRequest)
	}
	says("64-bit integer", "publish", "q", "m", "--properties", `{"headers": {"n": 18446744073709551616}}`)
	says("given twice", "policy", "set", "p", "^q$", `{"max-length": 1, "max-length": 2}`)
	says("not UTF-8", "publish", "q\xff", "m")

	const headers = `{"id":1234567890123456789,"ratio":1.0}`
	says("Published", "publish", "q", "m", "--properties", `{"headers": `+headers+`}`)
	says(headers, "peek", "q")
	got := c.expect("q", "m").Headers
	wantEqual(t, "the headers", [2]any{got["id"], got["ratio"]}, [2]any{int64(1234567890123456789), 1.0})
	c.sendMessage("", "q", amqp.Publishing{Headers: table{"n": math.Inf(-1)}})
	says(`{"n":"-Inf"}`, "peek", "q")

	var listed []struct{ Arguments map[string]int64 }
	admin.do(t, "GET /api/queues?columns=arguments.x-max-length", "", &listed)
	wantEqual(t, "a column", listed[0].Arguments["x-max-length"], 1234567890123456789)

	says("left 1 message untouched", "move-back", "q")
	wantEqual(t, "the flag", c.take("q").Redelivered, false)
}
