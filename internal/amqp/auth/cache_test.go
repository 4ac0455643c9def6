package auth

import (
	"fmt"
	"testing"
)

func TestAClientsTopicPermissionCompilesNothing(t *testing.T) {
	const text = `^trucks\.{username}\.{client_id}(\.[\w-]{1,32}){1,6}$`
	var c Cache
	clients := 0
	allocations := testing.AllocsPerRun(100, func() {
		clients++
		_, _ = c.TopicPermission(text, text, Names{fmt.Sprint("u", clients), "/", fmt.Sprint("c", clients)})
	})
	if allocations > 15 || c.Len() != 1 {
		t.Errorf("a client takes %v allocations, and the cache has %d permissions", allocations, c.Len())
	}
}

func TestANameReachesOnlyItsOwnTopics(t *testing.T) {
	var c Cache
	for _, scene := range []struct {
		id, key     string
		write, read bool
	}{
		{"a", "t.a", true, true}, {"a", "t.b", false, false}, {".*", "t.a", false, false},
		{"#", "t.#", true, false}, {"\xff", "t.\xfe", false, false}, {"", "t.", false, false},
	} {
		p, err := c.TopicPermission(`^t\.{client_id}$`, `^t\.{client_id}$`, Names{"u", "/", scene.id})
		if err != nil || p.Allows(Write, scene.key) != scene.write || p.Allows(Read, scene.key) != scene.read {
			t.Errorf("%+v: %v", scene, err)
		}
	}
}
