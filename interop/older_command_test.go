package interop

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/server/admin"
	"github.com/drover-mq/drover/internal/server/backup"
)

func TestARestoreOfAnotherReleaseIsToldWhichCommandToUse(t *testing.T) {
	t.Parallel()
	var batch bytes.Buffer
	must(t, backup.Encode(&batch, map[string]any{"VHost": "/", "Messages": [][]any{{[]byte("fewer fields than today")}}}))
	answer, err := http.Post(startCluster(t, 1).node(0).API().URL+admin.RestorePath, backup.ContentType, &batch)
	must(t, err)
	defer answer.Body.Close()
	text, err := io.ReadAll(answer.Body)
	must(t, err)
	if answer.StatusCode != http.StatusBadRequest || !strings.Contains(string(text), "command of the node's own release") {
		t.Errorf("got %d %s", answer.StatusCode, text)
	}
}
