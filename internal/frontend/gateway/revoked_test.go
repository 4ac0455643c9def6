package gateway

import (
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
)

func TestAPausedHandshakeDoesNotOutliveItsCredentials(t *testing.T) {
	for name, change := range map[string]func(*meta.User){
		"a new password":              func(u *meta.User) { u.PasswordHash = "another" },
		"a new user of the same name": func(u *meta.User) { u.Serial++ },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Options{})
			c := r.socket(r.addr).greet()
			c.send(0, plain("ann", "secret"))
			next[*amqp.ConnectionTune](c)

			ann, _ := r.users.Load().User("ann")
			change(&ann)
			r.users.Store(&meta.Cluster{Access: meta.ListedAccess{Users: []meta.User{ann}}.Access()})

			c.send(0, &amqp.ConnectionTuneOk{}, &amqp.ConnectionOpen{VirtualHost: "/"})
			same(t, next[*amqp.ConnectionClose](c).Code, uint16(amqp.ConnectionForced))
		})
	}
}
