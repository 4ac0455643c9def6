package web

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/control/meta"
)

func TestALoginIsJudgedByWhatTheMetadataKnows(t *testing.T) {
	hash, err := auth.HashPassword("secret")
	if err != nil {
		t.Fatal(err)
	}
	ann := meta.User{Name: "ann", PasswordHash: hash, Tags: []string{"administrator"}}
	for name, scene := range map[string]struct {
		known     meta.User
		password  string
		status    int
		questions int
	}{
		"nothing is new":   {ann, "secret", http.StatusOK, 0},
		"a new user":       {meta.User{Name: "bob"}, "secret", http.StatusOK, 1},
		"a new tag":        {meta.User{Name: ann.Name, PasswordHash: ann.PasswordHash}, "secret", http.StatusOK, 1},
		"a wrong password": {ann, "wrong", http.StatusUnauthorized, 1},
	} {
		known, questions := scene.known, 0
		gate := Gate{
			Cluster: func() *meta.Cluster {
				return &meta.Cluster{Access: meta.ListedAccess{Users: []meta.User{known}}.Access()}
			},
			CatchUp:  func(context.Context) { known, questions = ann, questions+1 },
			Verifier: auth.NewVerifier(), Turns: NewTurns(4),
		}
		request, response := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
		request.SetBasicAuth(ann.Name, scene.password)
		gate.Require(auth.Administrator, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})).ServeHTTP(response, request)
		if response.Code != scene.status || questions != scene.questions {
			t.Errorf("%s: got %d after %d questions", name, response.Code, questions)
		}
	}
}

func TestANodeThatMayLackARevocationAsksBeforeItAcceptsALogin(t *testing.T) {
	hash, err := auth.HashPassword("secret")
	if err != nil {
		t.Fatal(err)
	}
	known := meta.User{Name: "ann", PasswordHash: hash, Tags: []string{"administrator"}}
	gate := Gate{
		Cluster: func() *meta.Cluster {
			return &meta.Cluster{Access: meta.ListedAccess{Users: []meta.User{known}}.Access()}
		},
		MayLackRevocation: func() bool { return true },
		CatchUp:           func(context.Context) { known = meta.User{Name: "bob"} },
		Verifier:          auth.NewVerifier(), Turns: NewTurns(4),
	}
	request, response := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
	request.SetBasicAuth("ann", "secret")
	gate.Require(auth.Administrator, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})).ServeHTTP(response, request)
	if response.Code != http.StatusUnauthorized {
		t.Errorf("the deleted user got %d", response.Code)
	}
}
