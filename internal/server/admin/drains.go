package admin

import (
	"net/http"
	"slices"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

// Drains is the document of GET /v1/drains. The latest come first.
type Drains struct {
	Drains []meta.DrainRecord `json:"drains"`
}

func (s *server) drains(r *http.Request) (any, error) {
	records, err := s.metadata.Drains(r.Context())
	doc := Drains{[]meta.DrainRecord{}}
	for _, record := range slices.Backward(records) {
		record.Waits, record.Samples = web.List(record.Waits), web.List(record.Samples)
		doc.Drains = append(doc.Drains, record)
	}
	return doc, err
}
