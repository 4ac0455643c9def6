package imports_test

import (
	"fmt"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/policy"
)

func TestAnImportedPolicyDropsNothingFromALaterQueueThatRabbitMQWouldSpare(t *testing.T) {
	const rabbitMQ, drover = `'rabbit_version': '4.2.5'`, `'rabbit_version': '4.3.0', 'product_name': 'Drover'`
	for _, scene := range []struct {
		origin, keys              string
		takesClassic, takesQuorum bool
	}{
		{rabbitMQ, `'delivery-limit': 3`, false, true},
		{rabbitMQ, `'queue-mode': 'lazy'`, true, false},
		{rabbitMQ, `'message-ttl': 1000`, true, true},
		{drover, `'delivery-limit': 3`, true, true},
	} {
		r := newRig(t, "")
		r.mustLoad(fmt.Sprintf(`%s, 'policies': [{'name': 'p', 'pattern': '', 'definition': {'max-length': 1, %s}}]`, scene.origin, scene.keys))
		for kind, want := range map[string]bool{"classic": scene.takesClassic, "quorum": scene.takesQuorum} {
			m, _ := r.VHosts.Policies("/").MatchQueue(policy.Queue{VHost: "/", Name: "later", Durable: true, Args: amqp.Table{"x-queue-type": kind}})
			if (m.Policy == "p") != want {
				t.Errorf("%+v: a %s queue has the policy %q", scene, kind, m.Policy)
			}
		}
	}
}
