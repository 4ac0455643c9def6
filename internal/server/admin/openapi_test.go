package admin

import (
	"maps"
	"path"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"go.yaml.in/yaml/v3"

	"github.com/drover-mq/drover/internal/server/admin/rabbit"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

type schema struct {
	Ref        string `yaml:"$ref"`
	Type       string
	Items      *schema
	Properties map[string]*schema
}

type description struct {
	Paths      map[string]map[string]any
	Components struct{ Schemas map[string]*schema }
}

func readDescription(t *testing.T) (d description) {
	if err := yaml.Unmarshal(openAPI, &d); err != nil {
		t.Fatal(err)
	}
	return d
}

func TestOpenAPIListsExactlyTheRoutes(t *testing.T) {
	var described, served []string
	for path, methods := range readDescription(t).Paths {
		for method := range methods {
			described = append(described, strings.ToUpper(method)+" "+path)
		}
	}
	for _, route := range new(server).v1() {
		served = append(served, route.Pattern)
	}
	// These are Drover's own too, although they are not under /v1.
	for _, route := range slices.Concat(new(server).routes(), new(rabbit.API).Routes()) {
		if regexp.MustCompile(`/(metrics/queues|peek|move-back)$`).MatchString(route.Pattern) {
			served = append(served, route.Pattern)
		}
	}
	slices.Sort(described)
	slices.Sort(served)
	if diff := cmp.Diff(served, described); diff != "" {
		t.Errorf("-served +described:\n%s", diff)
	}
}

func TestOpenAPIDescribesExactlyTheDocuments(t *testing.T) {
	d := readDescription(t)
	for _, doc := range []any{Status{}, Queues{}, Replicas{}, Explained{}, Audit{}, Drops{}, Top{}, Drains{}, Preview{}, StopVerdict{}, Selection{}, DrainRequest{}, MovesRequest{}, SetAsideRequest{}, Outcome{}, RecoverRequest{}, Recoveries{}, ProceedRequest{}, Proceeding{}, SalvageRequest{}, Salvage{}, rabbit.MoveBackRequest{}, rabbit.MovedBack{}, web.Error{}} {
		name := reflect.TypeOf(doc).Name()
		d.check(t, name, &schema{Ref: name}, reflect.TypeOf(doc))
	}
}

func (d description) check(t *testing.T, where string, s *schema, typ reflect.Type) {
	if s != nil && s.Ref != "" {
		s = d.Components.Schemas[path.Base(s.Ref)]
	}
	if typ.Kind() == reflect.Pointer {
		typ = typ.Elem()
	}
	want := map[reflect.Kind]string{reflect.Struct: "object", reflect.Slice: "array", reflect.String: "string", reflect.Bool: "boolean",
		reflect.Int: "integer", reflect.Int64: "integer", reflect.Uint8: "integer", reflect.Uint16: "integer", reflect.Map: "object", reflect.Uint64: "integer", reflect.Float64: "number"}[typ.Kind()]
	if typ == reflect.TypeFor[time.Time]() || typ == reflect.TypeFor[[]byte]() {
		want = "string"
	}
	switch {
	case s == nil || s.Type != want:
		t.Errorf("openapi.yaml should describe %s, of type %s", where, want)
	case want == "array":
		d.check(t, where+"[]", s.Items, typ.Elem())
	case typ.Kind() == reflect.Struct && want == "object":
		extra := maps.Clone(s.Properties)
		for _, f := range reflect.VisibleFields(typ) {
			if key, _, _ := strings.Cut(f.Tag.Get("json"), ","); !f.Anonymous && key != "-" && f.Name != "_" {
				d.check(t, where+"."+key, s.Properties[key], f.Type)
				delete(extra, key)
			}
		}
		for key := range extra {
			t.Errorf("openapi.yaml describes %s.%s, which does not exist", where, key)
		}
	}
}
