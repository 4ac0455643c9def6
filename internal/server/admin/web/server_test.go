package web

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
)

func TestUsersWhoKeepEveryTurnDoNotKeepOutAnAdministrator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := NewTurns(4)
		getsTurn := func(name, tag string) bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, ok := turns.take(ctx, meta.User{Name: name, Tags: []string{tag}})
			return ok
		}
		for _, name := range []string{"a", "a", "b", "b"} {
			getsTurn(name, "management")
		}
		if getsTurn("c", "management") {
			t.Error("a fifth user's request runs")
		}
		if !getsTurn("root", "administrator") {
			t.Error("the administrator waits")
		}
	})
}
