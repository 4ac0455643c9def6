package rabbit_test

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/server/admin/admintest"
	"github.com/drover-mq/drover/internal/server/admin/rabbit"
)

func TestAVHostsDefaultsAndProtection(t *testing.T) {
	play(t, admintest.New(t, 3, 1, 0),
		step{"PUT /api/vhosts/v", `{"default_delivery_limit": -2}`, 400, "delivery limit"},
		step{"PUT /api/vhosts/v", `{"default_consumer_timeout": 0}`, 400, "consumer timeout"},
		step{"PUT /api/vhosts/v", `{"default_consumer_timeout": "1m"}`, 400, "default_consumer_timeout"},
		step{"POST /api/vhosts/v/deletion/protection", "", 404, "no vhost"},
		step{"PUT /api/vhosts/v", `{"description": "d", "tags": "a", "protected_from_deletion": true}`, 201, ""},
		step{"GET /api/vhosts/v", "", 200, `"protected_from_deletion":false`},
		step{"PUT /api/queues/v/q", "", 201, ""},
		step{"PUT /api/vhosts/v", `{"default_delivery_limit": 5, "default_consumer_timeout": 1000}`, 204, ""},
		step{"POST /api/vhosts/v/deletion/protection", "", 204, ""},
		step{"GET /api/queues/v/q", "", 200, `"delivery_limit":5`},
		step{"GET /api/vhosts/v", "", 200, `"description":"d","tags":["a"],"default_queue_type":"undefined","default_delivery_limit":5,"default_consumer_timeout":1000,"protected_from_deletion":true`},
		step{"PUT /api/vhosts/v", `{"description": "", "default_delivery_limit": -1, "protected_from_deletion": false}`, 204, ""},
		step{"GET /api/definitions/v", "", 200, `"metadata":{"description":"","tags":[],"default_delivery_limit":-1,"default_consumer_timeout":1000,"protected_from_deletion":true}`},
		step{"GET /api/queues/v/q", "", 200, `"delivery_limit":"unlimited"`},
		step{"DELETE /api/vhosts/v", "", 412, "protected from deletion"},
		step{"DELETE /api/vhosts/v/deletion/protection", "", 204, ""},
		step{"DELETE /api/vhosts/v", "", 204, ""},
	)
}

const fromRabbitMQ4 = `{"rabbit_version": "4.2.5", "vhosts": [{"name": "/"}, {"name": "shop", "metadata": {"default_queue_type": "quorum", "protected_from_deletion": true}}],
	"queues": [{"vhost": "shop", "name": "orders"}, {"vhost": "shop", "name": "plain", "type": "classic"}, {"vhost": "/", "name": "jobs", "type": "quorum"}]}`

func wantNotes(t *testing.T, notes []string, want ...string) {
	t.Helper()
	if !slices.EqualFunc(notes, want, strings.Contains) {
		t.Errorf("the notes are %q, and not %q", notes, want)
	}
}

func TestAnImportTakesOverTheDefaultsThatRabbitMQImplies(t *testing.T) {
	c, restored := admintest.New(t, 3, 1, 0), admintest.New(t, 3, 1, 0)
	wantNotes(t, importFile(t, c, fromRabbitMQ4).Notes, "vhost 'shop': protected from deletion",
		"vhosts '/', 'shop': queues have, by default, a delivery limit of 20 and a consumer timeout of 1800000 ms", "vhost '/': the default queue type is classic")
	importFile(t, restored, c.Call(admintest.Administrator, "GET", "/api/definitions", "").Body.String())
	for _, c := range []*admintest.Cluster{c, restored} {
		play(t, c,
			step{"GET /api/queues/shop/orders?columns=arguments,delivery_limit", "", 200, `{"arguments":{"x-queue-type":"quorum"},"delivery_limit":20}`},
			step{"GET /api/queues/shop/plain", "", 200, `"delivery_limit":"unlimited"`},
			step{"GET /api/vhosts/%2F", "", 200, `"default_queue_type":"classic","default_delivery_limit":20,"default_consumer_timeout":1800000`},
			step{"DELETE /api/vhosts/shop", "", 412, "protected"},
		)
	}
	play(t, c, step{"PUT /api/vhosts/shop", `{"default_delivery_limit": -1}`, 204, ""})
	wantNotes(t, importFile(t, c, strings.Replace(fromRabbitMQ4, `deletion": true`, `deletion": false`, 1)).Notes,
		"vhost '/': queues have, by default, a delivery limit of 20", "vhost 'shop': queues have, by default, no delivery limit", "is classic")
	play(t, c, step{"GET /api/queues/shop/orders", "", 200, `"delivery_limit":"unlimited"`}, step{"DELETE /api/vhosts/shop", "", 412, "protected"})
}

func TestAnImportImpliesNoLimitForQueuesThatItsFileLacks(t *testing.T) {
	c := admintest.New(t, 3, 1, 1)
	wantNotes(t, importFile(t, c, fromRabbitMQ4).Notes, "vhost '/': at RabbitMQ the default queue type was classic. That was not taken over",
		"vhost '/': at RabbitMQ the queues had, by default, a delivery limit of 20", "vhost 'shop': protected", "vhost 'shop': queues have")
	play(t, c, step{"GET /api/queues/%2F/q0000", "", 200, `"delivery_limit":"unlimited"`})
}

func TestWhatOtherFilesImply(t *testing.T) {
	c := admintest.New(t, 3, 1, 0)
	wantNotes(t, importFile(t, c, `{"rabbit_version": "3.13.7", "vhosts": [{"name": "old"}]}`).Notes, "by default, a consumer timeout of 1800000 ms", "is classic")
	wantNotes(t, importFile(t, c, `{"vhosts": [{"name": "new"}], "queues": [{"vhost": "old", "name": "q"}, {"vhost": "new", "name": "q"}]}`).Notes)
	wantNotes(t, importFile(t, c, `{"product_name": "Drover", "rabbit_version": "4.0.0", "queues": [{"vhost": "old", "name": "untyped", "type": "quorum"}]}`).Notes)
	play(t, c,
		step{"GET /api/queues/old/q", "", 200, `"type":"classic"`},
		step{"GET /api/queues/old/untyped?columns=arguments,type", "", 200, `{"arguments":{},"type":"quorum"}`},
		step{"GET /api/queues/new/q?columns=arguments,type", "", 200, `{"arguments":{},"type":"quorum"}`},
		step{"PUT /api/vhosts/one", `{"description": "mine"}`, 201, ""},
		step{"POST /api/definitions/one", `{"rabbit_version": "4.2.5", "metadata": {"default_queue_type": "quorum"}, "queues": [{"name": "q"}]}`, 200, "delivery limit of 20"},
		step{"GET /api/vhosts/one", "", 200, `"description":"mine","tags":[],"default_queue_type":"quorum","default_delivery_limit":20`},
	)
}

func TestARehearsalNamesTheDefaults(t *testing.T) {
	var existing, file map[string]json.RawMessage
	c := admintest.New(t, 3, 1, 1)
	if json.Unmarshal(c.Call(admintest.Administrator, "GET", "/api/definitions", "").Body.Bytes(), &existing) != nil || json.Unmarshal([]byte(fromRabbitMQ4), &file) != nil {
		t.Fatal("a file is not JSON")
	}
	wantNotes(t, rabbit.RehearseDefaults(existing, file, version.OldestServed), importFile(t, c, fromRabbitMQ4).Notes...)
}
