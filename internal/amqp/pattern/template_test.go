package pattern

import (
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
)

func TestATemplateMatchesWhatItsTextWithTheValuesWould(t *testing.T) {
	pieces := []string{"{id}", "{id}", "{user}", "a", "b", `\.`, ".", ".*", "^", "$", "[ab]+", "(a|{id})", "({user}|{id})?", "(?i:{id})", "(?!{id})", "(?={user}b)", "(?<={id})", "({id}){2}", "{other}"}
	values := []string{"a", "ab", "aB", "a.", "b*", "é", "(", "{user}"}
	r, matched := rand.New(rand.NewPCG(1, 1)), 0
	pick := func(from []string, most int) (text string) {
		for range 1 + r.IntN(most) {
			text += from[r.IntN(len(from))]
		}
		return text
	}
	for range 3000 {
		text, id, user := pick(pieces, 4), pick(values, 1), pick(values, 1)
		template, err := CompileTemplate(text, "{id}", "{user}")
		if err != nil {
			t.Fatal(text, err)
		}
		instance := template.With(id, user)
		for _, spelled := range []string{strings.NewReplacer("{id}", regexp.QuoteMeta(id), "{user}", regexp.QuoteMeta(user)).Replace(text), instance.String()} {
			plain, err := Compile(spelled)
			if err != nil {
				t.Fatal(spelled, err)
			}
			for range 10 {
				name := pick([]string{id, user, strings.ToUpper(id), "a", "b", "."}, 4)
				if got := instance.Matches(name); got != plain.Matches(name) {
					t.Fatalf("%s with %q and %q gives %v for %q, unlike %s", text, id, user, got, name, spelled)
				} else if got {
					matched++
				}
			}
		}
	}
	if matched < 10_000 {
		t.Errorf("only %d names matched", matched)
	}
}

func TestAVariableStandsForItsWholeValue(t *testing.T) {
	for text, names := range map[string][2]string{ // One that matches, and one that does not.
		`^x{id}?$`:     {"x", "xa."},
		`^\Qx.{id}\E$`: {"x.a.b", "x.a-b"},
		`^\{id}$`:      {"{id}", "a.b"},
		`^[{id}]$`:     {"d", "a"},
	} {
		template, err := CompileTemplate(text, "{id}")
		if err != nil {
			t.Fatal(text, err)
		}
		if instance := template.With("a.b"); !instance.Matches(names[0]) || instance.Matches(names[1]) {
			t.Errorf("%s does not tell %q from %q", text, names[0], names[1])
		}
	}
}
