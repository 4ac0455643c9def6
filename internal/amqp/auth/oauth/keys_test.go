package oauth

import (
	"encoding/json"
	"fmt"
	"maps"
	"testing"
	"testing/synctest"
	"time"
)

func TestWithdrawingTheLastKeyRevokesItsTokens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, usual)
		token := must(r.Check(t.Context(), sign(r.key, nil)))
		r.listed.Store(claims{"keys": []any{}})
		time.Sleep(fetchPeriod + time.Second)
		wantError(t, "a token in use", token.Lapsed(time.Now()), "withdrawn")
		wantError(t, "a new token", errorOf(r.Check(t.Context(), sign(r.key, nil))), "not signed with any")
	})
}

func TestEachListedKeyIsUsedOrHasAReason(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, usual)
		var plain claims
		must(0, json.Unmarshal(must(json.Marshal(r.key.Public())), &plain))
		for _, c := range []struct {
			members claims
			want    string
		}{
			{claims{"x5t": "00ff", "x5c": []string{"AAAA"}, "x5u": "::"}, ""},
			{claims{"x": fmt.Sprint(plain["x"], "="), "key_ops": []string{"verify"}}, ""},
			{claims{"key_ops": []string{"encrypt"}}, "not meant for signatures"},
			{claims{"use": "enc"}, "not meant for signatures"},
			{claims{"d": "AAAA"}, "private part is published"},
			{claims{"x": "!"}, "names a key of the provider that cannot be used"},
		} {
			listed := maps.Clone(plain)
			maps.Copy(listed, c.members)
			r.listed.Store(claims{"keys": []any{listed}})
			time.Sleep(fetchPeriod + time.Second)
			wantError(t, fmt.Sprint(c.members), errorOf(r.Check(t.Context(), sign(r.key, nil))), c.want)
		}
	})
}
