package interop

import (
	"net/url"
	"strings"
	"testing"

	amqp "github.com/rabbitmq/amqp091-go"
)

func TestClosingAUsersConnectionsReachesANodeThatIsPaused(t *testing.T) {
	h := startCluster(t, 3)
	here, away := h.node(0), h.node(2)
	apiOf(here).do(t, "PUT /api/users/ann", `{"password": "a-password", "tags": ""}`, nil)
	apiOf(here).do(t, "PUT /api/permissions/%2F/ann", `{"configure": ".*", "write": ".*", "read": ".*"}`, nil)
	address, err := url.Parse(away.AMQPURL() + "?heartbeat=0")
	must(t, err)
	address.User = url.UserPassword("ann", "a-password")
	closed := dial(t, address.String()).conn.NotifyClose(make(chan *amqp.Error, 1))
	away.Pause()
	eventually(t, "the close succeeds", func() bool {
		return h.Command(t.Context(), here, "connection", "close", "--user", "ann").Run() == nil
	})
	away.Resume()
	if err := receive(t, closed); err == nil || !strings.Contains(err.Reason, "closed by an operator") {
		t.Errorf("the connection was closed with %v", err)
	}
	eventually(t, "the user can connect again", func() bool {
		conn, err := amqp.Dial(address.String())
		return err == nil && conn.Close() == nil
	})
}
