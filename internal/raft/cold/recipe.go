package cold

import (
	"slices"
	"time"
)

// A recipe is a spill that has been written, and is remembered for the sake of a member that was away.
// That member has its entries, and would otherwise drop them for blocks that may be damaged everywhere.
// With the recipe it writes the page itself, as if it had applied the spill.
//
// Recipes only add to the copies that a majority has, so any of them may be forgotten.

const (
	// recipeLife is well above the time that it takes to notice that a member is away.
	recipeLife = 5 * time.Second
	// recipeBytesMax bounds the memory of a node's recipes.
	recipeBytesMax = 8 << 20
)

type recipe struct {
	*Spill
	firstEntry uint64
	writtenAt  time.Duration
}

// firstEntry returns the lowest entry among the pieces. It is zero if there are none, or if one is cold.
func (s *Spill) firstEntry() (first uint64) {
	for i, p := range s.Pieces {
		if i == 0 || p.Entry < first {
			first = p.Entry
		}
	}
	return first
}

func (s *Spill) memoryBytes() int { return 128 + cap(s.Head) + 24*cap(s.Pieces) }

func (s *Space) remember(spill *Spill) {
	st := s.store
	if first := spill.firstEntry(); first != 0 && st.recipeBytes+spill.memoryBytes() <= recipeBytesMax {
		s.recipes = append(s.recipes, recipe{spill, first, st.loop.Now()})
		st.recipeBytes += spill.memoryBytes()
	}
}

func (s *Space) forgetRecipes(unneeded func(recipe) bool) {
	s.recipes = slices.DeleteFunc(s.recipes, func(r recipe) bool {
		if !unneeded(r) {
			return false
		}
		s.store.recipeBytes -= r.memoryBytes()
		return true
	})
	if len(s.recipes) == 0 {
		s.recipes = nil
	}
}

// KeepRecipes has manifests carry the recipes that use an entry up to through, and forgets the others once they
// are old. It reports whether that changes the manifest.
func (s *Space) KeepRecipes(through uint64) (changed bool) {
	changed = slices.ContainsFunc(s.recipes, func(r recipe) bool { return r.firstEntry <= through != (r.firstEntry <= s.recipesThrough) })
	s.recipesThrough = through
	s.forgetRecipes(func(r recipe) bool {
		isOld := r.firstEntry > through && s.store.loop.Now()-r.writtenAt > recipeLife
		return isOld || !s.stored.overlaps(r.Blocks())
	})
	return changed
}

// Remake changes a manifest that Localize has returned. Blocks that are missing become pending, if one
// of its recipes or of the space's own spills makes them from at least one entry that the replica has.
func (s *Space) Remake(m Manifest, has func(entry uint64) bool) Manifest {
	known, needed := slices.Concat(m.Recipes, s.Manifest().Pending), m.Stored.Union(m.Missing)
	for _, spill := range m.Pending {
		needed = needed.Minus(Set{spill.Blocks()})
	}
	for _, spill := range known {
		for _, run := range needed.Intersect(Set{spill.Blocks()}) {
			part := &Spill{Address: run.From}
			part.Head, part.Pieces = spill.slice(run)
			isUseful := part.firstEntry() != 0 && slices.ContainsFunc(part.Pieces, func(p Piece) bool { return has(p.Entry) })
			if isUseful && m.Missing.overlaps(run) {
				m.Pending, m.Missing = append(m.Pending, part), m.Missing.Minus(Set{run})
			}
		}
	}
	return m
}

// soundBlocks returns those of a stuck spill that can be made all the same.
func (s *Space) soundBlocks(p *pendingSpill) Set {
	var lacking []Extent
	at := p.Address + uint64(len(p.Head))
	for _, piece := range p.Pieces {
		if piece.Entry == 0 || s.owner.IsHole(piece.Entry) {
			lacking = append(lacking, Extent{at, at + piece.Len()}.Blocks())
		}
		at += piece.Len()
	}
	return p.wanted().Minus(SetOf(lacking...))
}
