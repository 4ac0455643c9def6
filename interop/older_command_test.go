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
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, startCluster(t, 1).node(0).API().URL+admin.RestorePath, &batch)
	must(t, err)
	request.Header.Set("Content-Type", backup.ContentType)
	request.Header.Set(admin.KnownVersionHeader, "99") // Without it the node would not read the body.
	answer, err := http.DefaultClient.Do(request)
	must(t, err)
	defer answer.Body.Close()
	text, err := io.ReadAll(answer.Body)
	must(t, err)
	if answer.StatusCode != http.StatusBadRequest || !strings.Contains(string(text), "command of the node's own release") {
		t.Errorf("got %d %s", answer.StatusCode, text)
	}
}
