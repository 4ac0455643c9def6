package queue

import (
	"reflect"
	"testing"

	"github.com/drover-mq/drover/internal/base/wire"
)

// eachSetting returns, by the name of each field of Settings and of WorkRules, settings in which only that field is set.
func eachSetting() map[string]Settings {
	var set func(reflect.Value)
	set = func(v reflect.Value) {
		switch {
		case v.Kind() == reflect.Struct:
			for i := range v.NumField() {
				set(v.Field(i))
			}
		case v.Kind() == reflect.Bool:
			v.SetBool(true)
		case v.Kind() == reflect.String:
			v.SetString("x")
		case v.CanInt():
			v.SetInt(1)
		default:
			v.SetUint(1)
		}
	}
	all := map[string]Settings{}
	for _, field := range reflect.VisibleFields(reflect.TypeFor[Settings]()) {
		if s := new(Settings); field.Name != "Work" {
			set(reflect.ValueOf(s).Elem().FieldByIndex(field.Index))
			all[field.Name] = *s
		}
	}
	for _, field := range reflect.VisibleFields(reflect.TypeFor[WorkRules]()) {
		var rules WorkRules
		set(reflect.ValueOf(&rules).Elem().FieldByIndex(field.Index))
		all["Work."+field.Name] = Settings{Work: WorkOf(rules)}
	}
	return all
}

func TestEverySettingHasOneAspect(t *testing.T) {
	for name, s := range eachSetting() {
		rows := 0
		for _, a := range aspects {
			var taken Settings
			if a.take(&taken, &s); taken == s {
				rows++
			}
		}
		if rows != 1 {
			t.Errorf("%s is in %d rows of aspects", name, rows)
		}
	}
	slots := map[int]bool{latestSlot: true}
	for _, a := range aspects {
		if a.followsPolicies() && slots[a.slot] {
			t.Errorf("slot %d is used twice", a.slot)
		}
		slots[a.slot] = slots[a.slot] || a.followsPolicies()
	}
}

func TestEverySettingOutlivesItsEncoding(t *testing.T) {
	for name, s := range eachSetting() {
		s.SingleActiveConsumer = s.SingleActiveConsumer || s.ActiveYields
		got := readSettings(wire.NewReader(appendSettings(nil, s)))
		if got.Order = s.Order; got != s { // The order is encoded apart.
			t.Errorf("%s came back as %+v", name, got)
		}
	}
}

func TestARuleThatTheMetadataHasLostStaysUntilItIsChanged(t *testing.T) {
	all := eachSetting()
	for _, name := range []string{"Dedup", "Work.Retry", "Work.BlamesOldest", "Work.KeyHeader", "ConsumerTimeout"} {
		const recordedAt, lostAt, laterAt = 2, 3, 9
		recorded, lost := all[name], Settings{}
		since := Since{}.After(recordedAt, lost, recorded)
		for _, since := range []Since{since, since.WithoutRules()} {
			if recorded.Over(lost, lostAt, since) != lost || recorded.Over(lost, recordedAt-1, since) != recorded {
				t.Errorf("%s goes back, or is not taken up", name)
			}
		}
		limited := recorded
		limited.MaxLength = LimitOf(5)
		if got := limited.Over(lost, lostAt, since.After(laterAt, recorded, limited)); got != (Settings{MaxLength: LimitOf(5)}) {
			t.Errorf("a change of another setting brings back %s", name)
		}
		if got := lost.Over(recorded, lostAt, since.After(laterAt, recorded, lost)); got != lost {
			t.Errorf("%s cannot be turned off", name)
		}
	}
}
