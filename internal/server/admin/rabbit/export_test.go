package rabbit

import (
	"encoding/json"

	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/server/admin/imports"
)

func Rehearse(existing, file map[string]json.RawMessage, active version.Number) ([]string, error) {
	answer, _, err := Predict(existing, file, active)
	return answer.Skipped, err
}

func RehearseDefaults(existing, file map[string]json.RawMessage, active version.Number) []string {
	answer, _, _ := Predict(existing, file, active)
	return answer.Notes
}

func Endangered(source, target map[string]json.RawMessage) map[[2]string]string {
	return imports.Endangered(ReadFile(source), ReadFile(target))
}
