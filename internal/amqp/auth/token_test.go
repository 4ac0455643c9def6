package auth

import (
	"testing"
	"time"
)

func TestAPublisherTokenHasTheKeysOfItsOriginal(t *testing.T) {
	original := NewToken("van", []string{"write:v/amq.topic/*", "write:v/control/doors.a%2Fb", "write:v/control/lights.*"}, time.Now().Add(time.Hour), nil)
	scopes := original.KeyScopes("v")
	for _, key := range []string{"doors.a/b", "doors.c", "lights.1"} {
		for _, text := range []string{scopes.Text(), scopes.TextFor(key)} {
			heir := PublisherToken(original.User(), text)
			for _, exchange := range []string{"amq.topic", "control", "other"} {
				got, want := heir.TopicPermission("v", exchange), original.TopicPermission("v", exchange)
				if got.Allows(Write, key) != want.Allows(Write, key) || got.HasPattern(Write) != want.HasPattern(Write) {
					t.Errorf("with %q, its verdict on %s at %s differs", text, key, exchange)
				}
			}
			if !heir.LimitsKeys || heir.User() != original.User() || heir.Lapsed(time.Now()) != nil || heir.Permission("v").Allows(Read, "q") {
				t.Errorf("with %q it is %+v", text, heir)
			}
		}
	}
}
