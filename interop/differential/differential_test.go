package differential

import (
	"os"
	"slices"
	"strings"
	"testing"
)

func TestASeedsScriptSurvivesBeingPrinted(t *testing.T) {
	for seed := range uint64(100) {
		text := Generate(seed).String()
		if parsed, err := Parse(text); err != nil || parsed.String() != text || Generate(seed).String() != text {
			t.Fatalf("seed %d gave %v, and\n%s\nfor\n%s", seed, err, parsed, text)
		}
	}
}

func TestEachDeliberateDifferenceIsDocumented(t *testing.T) {
	page, err := os.ReadFile("../../docs/compatibility.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, k := range Deliberate {
		if !strings.Contains(string(page), "\n| "+k.Name) {
			t.Errorf("no row begins with %q", k.Name)
		}
	}
}

func TestShrinkingKeepsOnlyWhatMatters(t *testing.T) {
	needed, _ := Parse("c9 declare z {\"x-own\":1}\nc9 purge z\nc9 get z\n")
	padded, _ := Parse(`c9 declare z {"x-own":1,"x-other":2}`)
	script := slices.Concat(Generate(1), padded, Generate(2), needed[1:2], Generate(3), needed[2:], Generate(4))
	play := func(s Script) Outcome {
		found := 0
		for i, step := range s {
			if step.Channel == "c9" && step.Verb == needed[found].Verb && (found > 0 || step.Table["x-own"] != nil) {
				if found++; found == len(needed) {
					return Outcome{Difference: &Difference{Step: i}}
				}
			}
		}
		return Outcome{}
	}
	if short, _ := shrink(script, play(script), play); short.String() != needed.String() {
		t.Errorf("got\n%s", short)
	}
}
