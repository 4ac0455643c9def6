package interop

import (
	"testing"
)

func TestABodyThatADecoderWouldChangeIsRefused(t *testing.T) {
	t.Parallel()
	admin := apiOf(startCluster(t, 1).node(0))
	for body, want := range map[string]int{
		"{\"queues\": [{\"vhost\": \"/\", \"name\": \"z\xfcrich\"}]}":                                       400,
		`{"queues": [{"vhost": "/", "name": "half\ud800"}]}`:                                                400,
		`{"queues": [{"vhost": "/", "name": "first"}], "queues": []}`:                                       400,
		`{"queues": []} {"queues": [{"vhost": "/", "name": "second"}]}`:                                     400,
		`{"queues": [{"vhost": "/", "name": "q", "arguments": {"x-max-length": 1000, "x-max-length": 1}}]}`: 400,
		"\ufeff" + `{"queues": [{"vhost": "/", "name": "zürich"}]}` + "\r\n":                                200,
	} {
		wantEqual(t, "the answer to "+body, admin.try(t, "POST /api/definitions", body, nil), want)
	}
}

func TestAPolicyThatRabbitMQWouldSkipDropsNoMessage(t *testing.T) {
	t.Parallel()
	s := startLoneDrover(t)
	c := dial(t, s.urls[0])
	put := func(name string) int {
		return s.api.try(t, "PUT /api/policies/%2F/"+name, `{"pattern": "`+name+`", "definition": {"max-length": 1, "delivery-limit": 3}}`, nil)
	}
	wantEqual(t, "the answer before the declare", put("later"), 201)
	for _, name := range []string{"earlier", "later"} {
		c.queue(name, table{"x-queue-type": "classic"})
		c.send("", name, "a", "b")
	}
	wantEqual(t, "the answer after the declare", put("earlier"), 400)
	c.expect("earlier", "a", "b")
	c.expect("later", "a", "b")
}
