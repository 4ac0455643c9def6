package meta

import (
	"os"
	"reflect"
	"strings"
	"testing"
)

// Backup, restore, migrate, export and import each copy what they know of. A new field must say what becomes of it in each.
func TestEveryStoredFieldIsListed(t *testing.T) {
	const list = "../../../docs/internals/stored.md"
	page := string(must(os.ReadFile(list)))
	isOpened := map[string]bool{"Counters": true, "Catalog": true, "Devices": true}
	var visit func(reflect.Type)
	visit = func(part reflect.Type) {
		if part.Kind() == reflect.Pointer {
			part = part.Elem()
		}
		for i := range part.NumField() {
			switch field := part.Field(i); {
			case field.Anonymous || isOpened[field.Name]:
				visit(field.Type)
			case field.IsExported() && !strings.Contains(page, "`"+field.Name+"`"):
				t.Errorf("add `%s`, of %v, to %s", field.Name, part, list)
			}
		}
	}
	visit(reflect.TypeFor[snapshotHead]())
}
