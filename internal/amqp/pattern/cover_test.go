package pattern

import "testing"

func TestCoversAgreesWithEveryShortName(t *testing.T) {
	texts := []string{"", ".*", ".+", "^$", "a", "^a", "^a$", "^a.*$", `^a\.`, "^a.", `^(a|b)\..*`, "^a|b", "(?i)^a", "b$", `\ba`, "^[^b]*$", "^[a-b]+$", "(?m)^a", `^a\.b`}
	names := []string{""}
	for i := 0; len(names[i]) < 4; i++ {
		for _, r := range "abA.-x" {
			names = append(names, names[i]+string(r))
		}
	}
	for _, wide := range texts {
		for _, narrow := range texts {
			w, _ := Compile(wide)
			n, _ := Compile(narrow)
			want := true
			for _, name := range names[1:] {
				want = want && (w.Matches(name) || !n.Matches(name))
			}
			if Covers(wide, narrow) != want {
				t.Errorf("Covers(%q, %q) is not %v", wide, narrow, want)
			}
		}
	}
}

func TestCoversSaysNoWhereItCannotTell(t *testing.T) {
	for texts, want := range map[[2]string]bool{
		{`^(?!amq\.)`, `^(?!amq\.)`}: true, {"^a", "^a(?!b)"}: true, {"^a(?!b)", "^a"}: false, {"^(?!b)|^a", "^ab"}: true,
		{".*", "("}: false, {"a.{40}$", "a[^b]{40}$"}: false,
	} {
		if Covers(texts[0], texts[1]) != want {
			t.Errorf("Covers of %q is not %v", texts, want)
		}
	}
}
