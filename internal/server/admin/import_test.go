package admin_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/server/admin/admintest"
)

// The catalog grows with the memory limit, and so does its export.
func TestANodeWithEnoughMemoryImportsAFileOfAnySize(t *testing.T) {
	c := admintest.New(t, 3, 1, 0)
	file := `{"vhosts": [{"name": "big"}], "padding": "` + strings.Repeat(".", 129<<20) + `"}`
	answer := c.Call(admintest.Administrator, http.MethodPost, "/api/definitions", file)
	if answer.Code != http.StatusRequestEntityTooLarge || !strings.Contains(answer.Body.String(), "--memory-limit") {
		t.Errorf("with 1 GiB the answer is %d: %s", answer.Code, answer.Body)
	}
	c.SetMemory(8 << 30)
	if answer = c.Call(admintest.Administrator, http.MethodPost, "/api/definitions", file); answer.Code != http.StatusOK {
		t.Errorf("with 8 GiB the answer is %d: %s", answer.Code, answer.Body)
	}
}
