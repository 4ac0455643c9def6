package rabbit

import (
	"encoding/json"

	"github.com/drover-mq/drover/internal/base/version"
)

func Rehearse(existing, file map[string]json.RawMessage, active version.Number) ([]string, error) {
	answer, _, err := Predict(existing, file, active)
	return answer.Skipped, err
}

func RehearseDefaults(existing, file map[string]json.RawMessage, active version.Number) []string {
	answer, _, _ := Predict(existing, file, active)
	return answer.Notes
}
