package gateway_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
)

func TestAPolicymakerKeepsToItsPermissions(t *testing.T) {
	s := startServer(t)
	s.ask(t, "PUT", "/api/users/lead", `{"password": "a-password", "tags": "policymaker"}`)
	s.ask(t, "PUT", "/api/permissions/%2F/lead", `{"configure": "^(team|blind)-.*$", "write": "^team-|^amq.topic$", "read": "^team-"}`)
	s.ask(t, "PUT", "/api/policies/%2F/theirs", `{"pattern": ".*", "definition": {"dead-letter-exchange": "amq.fanout"}}`)
	want := func(status int, method, name, pattern, definition string) {
		t.Helper()
		body := fmt.Sprintf(`{"pattern": %q, "definition": {%s}}`, pattern, definition)
		request, err := http.NewRequest(method, "http://lead:a-password@"+s.http+"/api/policies/%2F/"+name, strings.NewReader(body))
		check(t, err)
		request.Header.Set("Content-Type", "application/json")
		response, err := (&http.Client{Timeout: patience}).Do(request)
		check(t, err)
		if response.Body.Close(); response.StatusCode != status {
			t.Errorf("%s %s %s: %s", method, name, body, response.Status)
		}
	}
	const drops, keyed = `"max-length": 0`, `"dead-letter-exchange": "team-dead", "dead-letter-routing-key": "us.1"`
	for _, pattern := range []string{".*", "^orders$", "team-", "^team", "^team-|^orders"} {
		want(401, "PUT", "p", pattern, drops)
	}
	want(401, "PUT", "theirs", "^team-", drops)
	want(401, "DELETE", "theirs", "", "")
	want(401, "PUT", "p", "^blind-", `"dead-letter-exchange": "team-dead"`)
	want(401, "PUT", "p", "^team-", `"dead-letter-exchange": ""`)
	want(401, "PUT", "p", "^team-", `"alternate-exchange": "amq.fanout"`)
	want(400, "PUT", "p", "(", drops)
	want(404, "DELETE", "p", "", "")
	want(201, "PUT", "p", "^blind-", drops)
	want(204, "PUT", "p", `^team-\d+$`, keyed)

	s.ask(t, "PUT", "/api/topic-permissions/%2F/lead", `{"exchange": "amq.topic", "write": "^eu", "read": ""}`)
	want(401, "PUT", "p", "^team-", keyed)
	want(401, "PUT", "p", "^team-", `"dead-letter-exchange": "amq.topic"`)
	want(204, "PUT", "p", "^team-", `"dead-letter-exchange": "team-dead"`)
	want(204, "DELETE", "p", "", "")
}
