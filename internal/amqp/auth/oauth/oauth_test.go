package oauth

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-jose/go-jose/v4"

	"github.com/drover-mq/drover/internal/amqp/auth"
)

const usual = "auth_oauth2.resource_server_id = mq\nauth_oauth2.issuer = https://idp.test\n"

type claims = map[string]any

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func file(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "file")
	return must(path, os.WriteFile(path, []byte(text), 0o600))
}

func wantError(t *testing.T, what string, err error, words string) {
	t.Helper()
	if (err == nil) != (words == "") || !strings.Contains(fmt.Sprint(err), words) {
		t.Errorf("%s: got %v, want %q", what, err, words)
	}
}

func newKey(id string) jose.JSONWebKey {
	_, key, err := ed25519.GenerateKey(nil)
	return must(jose.JSONWebKey{Key: key, KeyID: id}, err)
}

// sign makes a token that is valid for an hour, but for some changes. A nil value removes a claim.
func sign(key jose.JSONWebKey, changes claims) string {
	all := claims{"iss": "https://idp.test", "aud": "mq", "sub": "ann", "exp": time.Now().Add(time.Hour).Unix()}
	maps.Copy(all, changes)
	maps.DeleteFunc(all, func(_ string, v any) bool { return v == nil })
	algorithm := jose.EdDSA
	if _, isSecret := key.Key.([]byte); isSecret {
		algorithm = jose.HS256
	}
	signer := must(jose.NewSigner(jose.SigningKey{Algorithm: algorithm, Key: key}, nil))
	return must(must(signer.Sign(must(json.Marshal(all)))).CompactSerialize())
}

// rig is a Provider on simulated time, and the service behind it.
type rig struct {
	*Provider
	key          jose.JSONWebKey
	listed       atomic.Value
	hangs, warns atomic.Bool
	fetches      atomic.Int64
}

func newRig(t *testing.T, settings string) *rig {
	r := &rig{Provider: New(must(ReadSettings(file(t, settings)))), key: newKey("first")}
	r.list(r.key)
	r.http.Transport = r
	go r.Run(t.Context(), func(err error, _ map[string]string) { r.warns.Store(err != nil) })
	synctest.Wait()
	return r
}

func (r *rig) list(keys ...jose.JSONWebKey) {
	public := []any{claims{"kty": "of the future"}}
	for _, key := range keys {
		public = append(public, key.Public())
	}
	r.listed.Store(claims{"keys": public})
}

func (r *rig) RoundTrip(request *http.Request) (*http.Response, error) {
	if r.hangs.Load() {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	var doc any
	switch request.URL.String() {
	case "https://idp.test/.well-known/openid-configuration":
		doc = claims{"jwks_uri": "https://idp.test/keys"}
	case "https://idp.test/keys":
		r.fetches.Add(1)
		doc = r.listed.Load()
	}
	w := httptest.NewRecorder()
	err := json.NewEncoder(w).Encode(doc)
	return w.Result(), err
}

func errorOf[T any](_ T, err error) error { return err }

func TestBadTokensAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, usual+"auth_oauth2.resource_servers.1.id = second")
		good, other := strings.Split(sign(r.key, nil), "."), strings.Split(sign(r.key, claims{"sub": "root"}), ".")
		unsigned := base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none"}`))
		publicAsSecret := jose.JSONWebKey{KeyID: "first", Key: []byte(r.key.Public().Key.(ed25519.PublicKey))}
		for i, c := range [][2]string{
			{sign(r.key, claims{"aud": []string{"other", "mq"}, "nbf": time.Now().Unix() + 30}), ""},
			{"", "not a JWT"},
			{unsigned + "." + good[1] + ".", "not a JWT"},
			{sign(publicAsSecret, nil), "not a JWT"},
			{good[0] + "." + other[1] + "." + good[2], "not signed with any"},
			{sign(newKey("first"), nil), "not signed with any"},
			{sign(newKey(""), nil), "not signed with any"},
			{sign(r.key, claims{"iss": "https://idp.test/other"}), "another issuer"},
			{sign(r.key, claims{"iss": nil}), "another issuer"},
			{sign(r.key, claims{"aud": "mq2"}), "another audience"},
			{sign(r.key, claims{"aud": nil}), "another audience"},
			{sign(r.key, claims{"aud": []string{"mq", "second"}}), "more than one"},
			{sign(r.key, claims{"exp": nil, "EXP": time.Now().Unix() + 60}), "no time of expiry"},
			{sign(r.key, claims{"exp": "never"}), "malformed"},
			{sign(r.key, claims{"exp": time.Now().Unix()}), "expired"},
			{sign(r.key, claims{"nbf": time.Now().Unix() + 600}), "not valid yet"},
			{sign(r.key, claims{"sub": nil}), "needs a user's name"},
			{sign(r.key, claims{"sub": "ann\nroot"}), "needs a user's name"},
			{sign(r.key, claims{"sub": strings.Repeat("a", 250)}), "needs a user's name"},
			{sign(r.key, claims{"more": strings.Repeat("a", auth.TokenBytesMax)}), "longer than"},
		} {
			wantError(t, fmt.Sprint("case ", i), errorOf(r.Check(t.Context(), c[0])), c[1])
		}
	})
}

func TestClaimsBecomeRights(t *testing.T) {
	for _, c := range []struct {
		settings string
		claims   claims
		want     string // the name, the tags and the queues that it may read in the vhost "/"
	}{
		{"", claims{"scope": "mq.read:*/a* other.read:*/* read:*/* mq.tag:monitoring mq.write:*/*"}, "ann [monitoring] [a abab ann]"},
		{"", claims{"scope": []string{"mq.read:%2F/*ab", "mq.read:other/*", "mq.read:*/a*a"}, "sub": nil, "client_id": "app"}, "app [] [abab]"},
		{"", claims{"scope": "mq.read:* mq.read:*/*/*/* mq.read:*/%zz* mq.read:*/%2A mq.READ:*/*"}, "ann [] [*]"},
		{"", claims{"scope": "mq.read:{vhost}/{sub} mq.read:*/{missing}* mq.read:*/x{vhost}"}, "ann [] [ann x/]"},
		{"", claims{"scope": "mq.read:*/{sub} mq.tag:{role}", "sub": "*", "role": "administrator"}, "* [{role}] [*]"},
		{"", claims{"authorization": claims{"permissions": []any{claims{"scopes": []string{"mq.read:*/a"}}}}}, "ann [] [a]"},
		{"scope_prefix = ''", claims{"scope": "read:*/a mq.read:*/*"}, "ann [] [a]"},
		{"scope_prefix = api://mq/ # a comment", claims{"scope": "api://mq/read:*/a"}, "ann [] [a]"},
		{"verify_aud = false", claims{"aud": "other", "scope": "mq.read:*/a"}, "ann [] [a]"},
		{"preferred_username_claims.10 = upn\npreferred_username_claims.2 = mail\npreferred_username_claims.1 = absent", claims{"upn": "u", "mail": "m"}, "m [] []"},
		{"additional_scopes_key = realm.roles https://x.test/roles by_id", claims{
			"realm": claims{"roles": []string{"mq.read:*/a"}}, "https://x.test/roles": "mq.read:*/ann", "by_id": claims{"mq": "tag:management", "other": "read:*/*"},
			"unlisted": "mq.read:*/*",
		}, "ann [management] [a ann]"},
		{"scope_aliases.ops = mq.tag:administrator\nscope_aliases.1.alias = x.y z\nscope_aliases.1.scope = mq.read:*/a ops", claims{"scope": []string{"not ops", "x.y z"}}, "ann [] [a]"},
		{"resource_servers.two.additional_scopes_key = roles", claims{"aud": "two", "roles": "two.read:*/a mq.read:*/*"}, "ann [] [a]"},
	} {
		synctest.Test(t, func(t *testing.T) {
			settings := usual
			for line := range strings.Lines(c.settings) {
				settings += "auth_oauth2." + line
			}
			r := newRig(t, settings)
			token := must(r.Check(t.Context(), sign(r.key, c.claims)))
			var readable []string
			for _, name := range []string{"a", "abab", "ann", "*", "x/"} {
				if token.Permission("/").Allows(auth.Read, name) {
					readable = append(readable, name)
				}
			}
			if got := fmt.Sprint(token.Name, " ", token.Tags, " ", readable); got != c.want {
				t.Errorf("%q and %v: got %s, want %s", c.settings, c.claims, got, c.want)
			}
		})
	}
}

func TestBadTokensNeitherFloodTheProviderNorKeepANewKeyOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, usual)
		var flood sync.WaitGroup
		for i := range 1000 {
			key, want := newKey(fmt.Sprint(i)), "not signed with any"
			if i == 500 {
				r.list(r.key, key)
				want = ""
			}
			flood.Go(func() { wantError(t, key.KeyID, errorOf(r.Check(t.Context(), sign(key, nil))), want) })
			time.Sleep(30 * time.Millisecond)
		}
		if flood.Wait(); r.fetches.Load() > 11 {
			t.Errorf("%d fetches in 30 s", r.fetches.Load())
		}
	})
}

func TestKeysOutlastAnOutageButNotTheirWithdrawal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, usual)
		text, next := sign(r.key, nil), newKey("first")
		r.hangs.Store(true)
		time.Sleep(10 * time.Minute)
		began := time.Now()
		token := must(r.Check(t.Context(), text))
		if time.Since(began) > 0 || !r.warns.Load() {
			t.Errorf("a known key took %v, and the warning is %v", time.Since(began), r.warns.Load())
		}
		if _, err := r.Check(t.Context(), sign(newKey("second"), nil)); !errors.Is(err, auth.ErrNoKeys) {
			t.Error("an unknown key got a verdict:", err)
		}

		r.listed.Store(claims{"error": "maintenance"})
		r.hangs.Store(false)
		time.Sleep(fetchPeriod)
		wantError(t, "after an answer that is no list", token.Lapsed(time.Now()), "")
		r.list(r.key)
		time.Sleep(fetchPeriod)
		if r.warns.Load() {
			t.Error("the warning stays")
		}

		r.list(next)
		time.Sleep(fetchPeriod + time.Second)
		wantError(t, "a token in use", token.Lapsed(time.Now()), "withdrawn")
		wantError(t, "the old key", errorOf(r.Check(t.Context(), text)), "not signed with any")
		wantError(t, "the new key", errorOf(r.Check(t.Context(), sign(next, nil))), "")
	})
}

func TestKeysInFilesNeedNoProvider(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key := newKey("")
		public := pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: must(x509.MarshalPKIXPublicKey(key.Public().Key))})
		settings := "auth_oauth2.resource_server_id = mq\nauth_oauth2.default_key = k\nauth_oauth2.signing_keys.k = " + file(t, string(public))
		r := newRig(t, settings)
		wantError(t, "the default key", errorOf(r.Check(t.Context(), sign(key, nil))), "")
		wantError(t, "another key", errorOf(r.Check(t.Context(), sign(newKey("x"), nil))), "not signed with any")
		r = newRig(t, settings+"\nauth_oauth2.algorithms.1 = RS256")
		wantError(t, "another algorithm", errorOf(r.Check(t.Context(), sign(key, nil))), "one of [RS256]")
	})
}

func TestKeysComeOnlyOverVerifiedTLS(t *testing.T) {
	key := newKey("k")
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(jose.JSONWebKeySet{Keys: []jose.JSONWebKey{key.Public()}})
	}))
	defer server.Close()
	authority := file(t, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})))
	for more, want := range map[string]string{"": "unknown authority", "auth_oauth2.https.cacertfile = " + authority: ""} {
		p := New(must(ReadSettings(file(t, "auth_oauth2.resource_server_id = mq\nauth_oauth2.jwks_uri = "+server.URL+"\n"+more))))
		wantError(t, more, p.fetch(t.Context(), new(knowledge)), want)
	}
	// With no transport behind it, the guard cannot send anything.
	wantError(t, "plain HTTP", errorOf(secureOnly{}.RoundTrip(httptest.NewRequest("GET", "http://idp.test/keys", nil))), "must be an https:// URL")
}

func TestBadSettingsAreRefused(t *testing.T) {
	for settings, want := range map[string]string{
		usual + "listeners.tcp.default = 5672\n# auth_oauth2.x = y\nauth_backends.1 = oauth2": "",

		"auth_oauth2.issuer = https://idp.test":               "set auth_oauth2.resource_server_id",
		"auth_oauth2.resource_server_id = mq":                 "set auth_oauth2.issuer",
		usual + "auth_oauth2.verify_aud":                      "line 3",
		usual + "auth_oauth2.verify_aud = no":                 "true or false",
		usual + "auth_oauth2.isuer = https://idp.test":        `isuer" is not a setting`,
		usual + "auth_oauth2.oauth_providers.b.issuer = x":    "is not a setting",
		usual + "auth_oauth2.jwks_uri = http://idp.test":      "must be an https:// URL",
		usual + "auth_oauth2.algorithms.1 = HS256":            "is not one of",
		usual + "auth_oauth2.https.verify = verify_none":      "always verifies",
		usual + "auth_oauth2.scope_aliases.1.alias = a":       "N.alias and N.scope",
		usual + "auth_oauth2.signing_keys.k = " + file(t, ""): "no PEM certificate or key",
		usual + "management.oauth_enabled = true":             "needs management.oauth_client_id",
		usual + "management.oauth_client_secret = s":          "Register a public client",
	} {
		wantError(t, settings, errorOf(ReadSettings(file(t, settings))), want)
	}
}

func TestAClaimIsNoTopicWildcard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, usual)
		for name, isAllowed := range map[string]bool{"ann": true, "a#b": true, "#": false, "*": false, "ann.#": false} {
			token := must(r.Check(t.Context(), sign(r.key, claims{"name": name, "scope": "mq.read:*/events/orders.{name} mq.read:*/events/sites.{vhost}"})))
			for _, key := range []string{"orders." + name, "sites." + name} {
				if token.TopicPermission(name, "events").Allows(auth.Read, key) != isAllowed {
					t.Errorf("a binding with the key %q is allowed: %v", key, !isAllowed)
				}
			}
		}
	})
}
