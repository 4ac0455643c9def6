package rabbit

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestALimitOfNullIsNotTakenForZero(t *testing.T) {
	const limits = `{"max-connections": null}`
	for section, item := range map[string]string{
		"vhosts":     `{"name": "shop", "limits": ` + limits + `}`,
		"users":      `{"name": "till", "password_hash": "", "tags": [], "limits": ` + limits + `}`,
		"parameters": `{"vhost": "/", "component": "vhost-limits", "name": "limits", "value": ` + limits + `}`,
	} {
		f := ReadFile(map[string]json.RawMessage{section: []byte("[" + item + "]")})
		if len(f.Limits) > 0 || !strings.Contains(strings.Join(f.Skipped, ""), "is null") {
			t.Errorf("among the %s it takes %v, and skips %q", section, f.Limits, f.Skipped)
		}
	}
}
