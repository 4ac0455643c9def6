package interop

import (
	"encoding/json"
	"net/url"
	"testing"

	"github.com/drover-mq/drover/internal/control/meta"
)

func TestAnImportedRouteKeepsToItsDeclarersTopicPermission(t *testing.T) {
	from, to := startLoneDrover(t), startLoneDrover(t)
	for _, s := range []side{from, to} {
		s.api.do(t, "PUT /api/users/ann", `{"password": "anns-password", "tags": ""}`, nil)
		s.api.do(t, "PUT /api/permissions/%2F/ann", `{"configure": ".*", "write": ".*", "read": ".*"}`, nil)
	}
	anns, err := url.Parse(from.urls[0])
	must(t, err)
	anns.User = url.UserPassword("ann", "anns-password")
	dial(t, anns.String()).queue("relay", table{"x-message-ttl": 0, "x-dead-letter-exchange": "amq.topic", "x-dead-letter-routing-key": "us.1"})
	dial(t, from.urls[0]).bound("q", "amq.topic", "#", nil)

	var file json.RawMessage
	from.api.do(t, "GET /api/definitions/%2F", "", &file)
	to.api.do(t, "POST /api/definitions/%2F", string(file), nil)
	for _, s := range []side{from, to} {
		s.api.do(t, "PUT /api/topic-permissions/%2F/ann", `{"exchange": "amq.topic", "write": "^eu", "read": ".*"}`, nil)
		c := dial(t, s.urls[0])
		c.send("", "relay", "letter")
		eventually(t, "a letter in quarantine", func() bool {
			state, err := c.inspect(meta.QuarantineQueue)
			return err == nil && state.Messages == 1
		})
		wantReady(c, "q", 0)
	}
}
