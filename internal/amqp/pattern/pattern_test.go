package pattern

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestCostlyPatternsAreRefused(t *testing.T) {
	for _, text := range []string{
		`((a?){30}){30}(b*){500}`, `(?=((a?){30}){30}(b*){500})`, `(?:` + strings.Repeat("a", 100) + `){100}`,
		`(?i)[B-𞥂B-𞥂]`, `(?si:[B-\x{1e942}B-\x{1e942}])`, `(?i)[` + strings.Repeat(`B-ǿ`, 1000) + `]`,
		`^\pL{900}`, `[` + strings.Repeat(`\pL`, 2000) + `]`, strings.Repeat("a", 40_000),
	} {
		if _, err := Compile(text); err == nil || !strings.Contains(err.Error(), "too complex") {
			t.Errorf("%.40s: %v", text, err)
		}
	}
}

func listOf(names int) string {
	var list []string
	for i := range names {
		list = append(list, fmt.Sprintf(`%x\.billing-service\.events`, i*2654435761))
	}
	return "^(" + strings.Join(list, "|") + ")$"
}

func TestAListOfNamesIsNotCostly(t *testing.T) {
	for _, text := range []string{listOf(800), "(?i)" + listOf(100), `(?!amq\.)` + listOf(100)} {
		p, err := Compile(text)
		if err != nil || !p.Matches("9e3779b1.billing-service.events") || p.Matches("1.billing-service.events") {
			t.Errorf("%.40s: %v", text, err)
		}
	}
}

func TestLookaround(t *testing.T) {
	for _, c := range []struct{ text, matching, others string }{
		{`^(?!amq\.).*`, "orders amq xamq.", "amq.gen amq."},
		{`^(?!amq\.|tmp)(?=.*\d)\w+$`, "a1 am9", "tmp1 ab a.1"},
		{`^((?!dlq).)*$`, "work dl.q", "dlq a.dlq.b"},
		{`.*(?<!\.dlq)$`, "work dlq", "a.dlq"},
		{`(?<=^eu\.)orders`, "eu.orders", "us.orders xeu.orders"},
		{`^(?!a(?!b))`, "ab b", "a ac"},
		{`a(?=b(?<=ab))`, "ab", "a b"},
		{`^(?:(?=[ab]).){2}$`, "ab bb", "ac a"},
		{`(?i)^(?!AMQ\b)`, "amqp", "amq.x Amq"},
		{`^\(?!$|^[(?!]x|^\Q(?=\E`, "! (! ?x (?=", "x a"},
	} {
		p, err := Compile(c.text)
		if err != nil {
			t.Fatal(c.text, err)
		}
		for _, name := range strings.Fields(c.matching + " " + c.others) {
			if want := slices.Contains(strings.Fields(c.matching), name); p.Matches(name) != want {
				t.Errorf("%s on %q: want %v", c.text, name, want)
			}
		}
	}
}

// A matcher that backtracks would not finish this.
func TestLookaroundDoesNotBacktrack(t *testing.T) {
	p, err := Compile(`^(?=(?:(?!(a*)*b)a*)*c)`)
	if err != nil || p.Matches(strings.Repeat("a", 255)) {
		t.Error(err)
	}
}

// FuzzAgainstRegexp requires that a pattern means the same by itself and inside any lookaround.
func FuzzAgainstRegexp(f *testing.F) {
	for _, text := range []string{`^a.c$`, `^abc$`, `(a|bc)*d\b`, `(?i)ab{2,3}?`, `(?m)^b$`, `[^a]+(x)?`, `^\x{FFFD}$`, ``} {
		for _, name := range []string{"abc", "ABB", "a\nb", "bcad e", "\xff", ""} {
			f.Add(text, name)
		}
	}
	f.Fuzz(func(t *testing.T, text, name string) {
		re, err := regexp.Compile(text)
		if _, open := regexp.Compile("(?:" + text + ")"); err != nil || open != nil || strings.Contains(text, lookaroundPrefix) {
			t.Skip()
		}
		want := re.MatchString(name)
		for _, form := range []string{"%s", "(?=%s)", "(?<=%s)", "^(?!(?!(?s:.*)(?:%s)))"} {
			p, err := Compile(fmt.Sprintf(form, text))
			if err != nil {
				t.Skip()
			}
			lacking := slices.ContainsFunc(p.Literals(), func(s string) bool { return !strings.Contains(name, s) })
			if p.Matches(name) != want || want && lacking {
				t.Errorf("%q in %s on %q: want %v; literals %q", text, form, name, want, p.Literals())
			}
		}
	})
}

func BenchmarkMatch(b *testing.B) {
	for _, c := range [][3]string{
		{"not-amq", `^(?!amq\.).*`, "team07.billing.retry"}, {"list", listOf(100), "9e3779b1.billing-service.events"},
		{"worst-lookahead", `(?=z(?:x?){660})`, strings.Repeat("x", 255)},
	} {
		p, err := Compile(c[1])
		if err != nil {
			b.Fatal(err)
		}
		b.Run(c[0], func(b *testing.B) {
			for b.Loop() {
				p.Matches(c[2])
			}
		})
	}
}

func BenchmarkCompileLongestList(b *testing.B) {
	for text := listOf(800); b.Loop(); {
		_, _ = Compile(text)
	}
}
