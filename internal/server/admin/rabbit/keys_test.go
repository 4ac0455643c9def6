package rabbit_test

import (
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/server/admin/admintest"
	"github.com/drover-mq/drover/internal/server/admin/rabbit"
)

func TestAKeyWithoutEffectIsRefusedOrNamed(t *testing.T) {
	c := admintest.New(t, 3, 1, 1)
	play(t, c,
		step{"PUT /api/vhosts/v", `{"tracing": true}`, 400, "no tracing"},
		step{"PUT /api/vhosts/v", `{"Tracing": true}`, 400, "no tracing"},
		step{"GET /api/vhosts/v", "", 404, ""},
		step{"PUT /api/queues/%2F/q", `{"exclusive": true}`, 400, "no exclusive"},
		step{"PUT /api/policies/%2F/p", `{"pattern": "", "apply_to": "exchanges", "definition": {"expires": 1}}`, 400, "apply_to"},
	)
	for _, scene := range []struct{ request, body, named string }{
		{"PUT /api/vhosts/v", `{"name": "v", "description": "", "tags": "", "tracing": "false"}`, ""},
		{"PUT /api/vhosts/v", `{"name": "w", "limits": {"max-queues": 1}, "metadata": {"protected_from_deletion": true}}`, `"limits", "protected_from_deletion", "name"`},
		{"PUT /api/queues/v/q", `{"vhost": "v", "type": "", "exclusive": false, "Durable": true}`, ""},
		{"PUT /api/queues/v/q", `{"node": "n1", "durabel": false, "é\n": 1}`, `"durabel", "node", "\u00e9\n"`},
		{"PUT /api/queues/v/typed", `{"type": "classic", "arguments": {"x-queue-type": "quorum"}}`, `"type"`},
		{"PUT /api/users/u", `{"name": "", "password": "p", "hashing_algorithm": "rabbit_password_hashing_sha512", "limits": {"max-channels": 1}}`, `"limits", "hashing_algorithm"`},
		{"PUT /api/permissions/v/u", `{"user": "u", "vhost": "/", "configure": "", "write": "", "read": ""}`, `"vhost"`},
		{"PUT /api/vhost-limits/v/max-queues", `{"vhost": "v", "name": "max-queues", "value": 9}`, ""},
		{"PUT /api/policies/v/p", `{"vhost": "", "name": "", "pattern": "none", "definition": {"expires": 1}, "comment": "a test"}`, `"comment"`},
		{"POST /api/bindings/v/e/amq.direct/q/q", `{"source": "amq.direct", "destination": "q", "destination_type": "queue", "key": "k"}`, `"key"`},
	} {
		method, path, _ := strings.Cut(scene.request, " ")
		w := c.Call(admintest.Administrator, method, path, scene.body)
		if named := strings.TrimPrefix(w.Header().Get(rabbit.WarningHeader), "these keys had no effect: "); w.Code >= 300 || named != scene.named {
			t.Errorf("%+v: %d %s, and it names %s", scene, w.Code, w.Body, named)
		}
	}
}

func TestAnObjectThatWasReadCanBeSentBack(t *testing.T) {
	c := admintest.New(t, 3, 1, 0)
	for _, made := range [][2]string{
		{"vhosts/v", `{"description": "a test"}`}, {"users/u", `{"password": "p"}`}, {"permissions/v/u", `{"read": ".*"}`},
		{"queues/v/q", `{}`}, {"exchanges/v/x", `{"type": "topic"}`}, {"global-parameters/g", `{"value": 1}`}, {"cluster-name", `{"name": "c"}`},
		{"policies/v/p", `{"pattern": "none", "definition": {"expires": 1}}`}, {"operator-policies/v/p", `{"pattern": "none", "apply-to": "queues", "definition": {"expires": 1}}`},
	} {
		path := "/api/" + made[0]
		c.Call(admintest.Administrator, "PUT", path, made[1])
		play(t, c, step{"PUT " + path, c.Call(admintest.Administrator, "GET", path, "").Body.String(), 204, ""})
	}
}

func TestAnUnbindTakesEverySpellingOfItsKey(t *testing.T) {
	c := admintest.New(t, 3, 1, 1)
	for _, between := range []string{"/api/bindings/%2F/e/amq.direct/q/q0000", "/api/bindings/%2F/e/amq.direct/e/amq.fanout"} {
		bind := func(key string) { play(t, c, step{"POST " + between, `{"routing_key": "` + key + `"}`, 201, ""}) }
		for key, spellings := range map[string]string{
			"a:b@c=*": "a:b@c=* a%3Ab%40c%3D%2A a%3ab@c=* a%253Ab@c=%252A a:b@c=*~", "a b": "a%20b a+b a%2Bb a%2520b", "a+b": "a%252Bb",
			"": "~ %7E", "~": "%257E", "50%": "50%25 50%2525", "a/é": "a%2F%C3%A9 a%252F%25C3%25A9",
		} {
			for spelling := range strings.FieldsSeq(spellings) {
				bind(key)
				play(t, c, step{"DELETE " + between + "/" + spelling, "", 204, ""}, step{"GET " + between, "", 200, "[]"})
			}
		}
		bind("a+b")
		bind("a b")
		play(t, c,
			step{"DELETE " + between + "/a%2Bb", "", 204, ""},
			step{"DELETE " + between + "/a%2Bb", "", 400, "end the path with a%252Bb"},
			step{"DELETE " + between + "/a+b", "", 400, "end the path with a%252Bb"},
			step{"GET " + between + "/a%252Bb", "", 200, `"routing_key":"a+b"`},
			step{"DELETE " + between + "/other", "", 404, ""},
		)
	}
}

func TestANameThatIsAlsoAPathKeepsItsMeaning(t *testing.T) {
	play(t, admintest.New(t, 3, 1, 1),
		step{"GET /api/queues/detailed", "", 200, "q0000"},
		step{"PUT /api/vhosts/detailed", "", 201, ""},
		step{"GET /api/queues/detailed", "", 200, "[]"},
		step{"PUT /api/users/without-permissions", `{"password": "p"}`, 201, ""},
		step{"GET /api/users/without-permissions/permissions", "", 200, "[]"},
		step{"GET /api/users/without-permissions?columns=tags", "", 200, `"name":"without-permissions"`},
	)
}
