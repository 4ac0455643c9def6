package migrate

import (
	"encoding/json"
	"testing"
)

func parse[T any](t *testing.T, text string) (v T) {
	t.Helper()
	if err := json.Unmarshal([]byte(text), &v); err != nil {
		t.Fatal(err)
	}
	return v
}

func TestAQueueOfRabbitMQThatCanDropTakesNothingWithoutConsent(t *testing.T) {
	for settings, want := range map[string]error{
		`"arguments": {}`:                                   nil,
		`"arguments": {"x-message-ttl": 1}`:                 errExpires,
		`"effective_policy_definition": {"message-ttl": 1}`: errExpires,
		`"effective_policy_definition": {"expires": 1}`:     errExpires,
		`"arguments": {"x-max-length": 1}`:                  errEvicts,
		`"effective_policy_definition": {"max-length": 1}`:  errEvicts,

		`"arguments": {"x-message-ttl": 1, "x-dead-letter-exchange": "amq.fanout"}`:                                                  errExpires,
		`"arguments": {"x-max-length": 1, "x-overflow": "reject-publish"}`:                                                           nil,
		`"arguments": {"x-max-length": 1, "x-overflow": "reject-publish-dlx"}`:                                                       nil,
		`"type": "quorum", "arguments": {"x-max-length": 1, "x-overflow": "reject-publish-dlx"}`:                                     errEvicts,
		`"arguments": {"x-max-length": 1, "x-overflow": "reject-publish"}, "effective_policy_definition": {"overflow": "drop-head"}`: errEvicts,
	} {
		hindrance := func(j *Job) error {
			q := &queue{Account: Account{VHost: "/", Name: "q"}, deliveryLimit: unlimited}
			j.queues = []*queue{q}
			j.learnTarget(definitions{}, map[[2]string]listed{q.key(): parse[listed](t, "{"+settings+"}")})
			return j.hindranceOf(q)
		}
		if err := hindrance(&Job{}); err != want {
			t.Errorf("with %s it says: %v", settings, err)
		}
		if err := hindrance(&Job{Config: Config{AllowNewTTL: want == errExpires, AllowEviction: want == errEvicts}}); err != nil {
			t.Errorf("with %s and consent it says: %v", settings, err)
		}
		if err := hindrance(&Job{toProduct: product{isDrover: true}}); err != nil {
			t.Errorf("with %s at Drover it says: %v", settings, err)
		}
	}
}

func TestALimitOnBytesAtRabbitMQMustRefuse(t *testing.T) {
	q := &queue{deliveryLimit: unlimited}
	q.drops.note(parse[listed](t, `{"arguments": {"x-max-length-bytes": 1}}`))
	if err := (&Job{Config: Config{AllowEviction: true}}).hindranceOf(q); err != errEvicts {
		t.Errorf("with consent it says: %v", err)
	}
}

func TestALimitThatComesAfterTheLastBatchFailsItsQueue(t *testing.T) {
	j := &Job{workers: make([]*worker, 1), queues: []*queue{
		{Account: Account{VHost: "/", Name: "limited", Moved: 9}}, {Account: Account{VHost: "/", Name: "plain", Moved: 9}},
	}}
	j.To = answering(map[string]string{
		"/api/queues/%2F/limited": `{"effective_policy_definition": {"max-length": 5}}`, "/api/queues/%2F/plain": `{"effective_policy_definition": {}}`,
	})
	if err := j.lookLast(t.Context()); err != nil || j.queues[0].Error != errTightened.Error() || j.queues[1].Error != "" {
		t.Errorf("the errors are %q, %q and %v", j.queues[0].Error, j.queues[1].Error, err)
	}
}
