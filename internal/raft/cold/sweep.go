package cold

import (
	"errors"
	"maps"
	"slices"
)

// Sweep compares the files with the manifests, in the background. It frees what a crash left behind, and notices files
// that are missing. Call it once, after the replicas have been opened. isHeld reports whether the node has a replica that has no Space.
func (st *Store) Sweep(isHeld func(Name) bool) {
	// Whatever is stored later has just been written, perhaps after the listing.
	expected := map[Name]Set{}
	for _, s := range st.spaces {
		expected[s.name] = s.stored
	}
	var found map[Name]Set
	var strays map[Name]unnamed
	var err error
	isSurveying := st.isSurveying
	st.loop.Go(func() {
		if found, err = st.files.list(); isSurveying {
			strays = st.files.survey(found, expected)
		}
	}, func() {
		if err != nil {
			st.writeFailed(err)
			st.loop.After(retryAfter, func() { st.Sweep(isHeld) })
			return
		}
		for _, n := range slices.SortedFunc(maps.Keys(found), Name.compare) {
			st.reviewFiles(n, found[n], strays[n], isHeld(n))
		}
		st.swept, st.isSurveying = true, false
		st.acceptLossIfSafe()
		for _, s := range inOrder(st.spaces, func(*Space) bool { return true }) {
			s.markDamaged(expected[s.name].Minus(found[s.name]), errors.New("a file is missing"))
			s.work()
		}
	})
}

// reviewFiles has all that is dead in a space's files freed. If the log has lost its record of the
// replica, or perhaps its last checkpoint, they may be the last copy of something, and are first set aside.
func (st *Store) reviewFiles(n Name, files Set, strays unnamed, isHeld bool) {
	s, isKnown := st.find(n)
	isErased := n.Replica <= st.log.Erased(n.Group)
	if !isKnown && !isHeld && !isErased {
		s.setUnnamedAside(unnamed{files: files})
		return
	}
	s.untidy = s.untidy.Union(files.Minus(s.stored))
	if !isErased && len(strays.files)+len(strays.blocks) > 0 {
		s.setUnnamedAside(strays)
	}
}

func (st *Store) acceptLossIfSafe() {
	if st.settingAside == 0 {
		st.log.AcceptLostCheckpoints()
	}
}

// unnamed is what a space's files have, and no manifest names.
type unnamed struct {
	files  Set // whole ones
	blocks Set // sound ones, in files that are still in use
}

// survey finds all that lies beside what is expected.
func (f *files) survey(found, expected map[Name]Set) map[Name]unnamed {
	strays := map[Name]unnamed{}
	for _, n := range slices.SortedFunc(maps.Keys(found), Name.compare) {
		var u unnamed
		for rest := found[n]; len(rest) > 0; {
			file := f.file(rest[0].From)
			if expected[n].overlaps(file) {
				u.blocks = u.blocks.Union(f.soundAmong(n, Set{file}.Minus(expected[n])))
			} else {
				u.files = u.files.Union(Set{file})
			}
			rest = rest.Minus(Set{file})
		}
		strays[n] = u
	}
	return strays
}

// soundAmong returns those of some blocks in one file that are there, and intact.
func (f *files) soundAmong(n Name, blocks Set) (sound Set) {
	if len(blocks) == 0 {
		return nil
	}
	for _, e := range blocks.Intersect(f.written(n, blocks[0].From)) {
		sound = sound.Union(Set{e}.Minus(f.read(n, e, anywhere).damaged))
	}
	return sound
}

// written returns the addresses of a file up to its end, or all of them if its size is not known.
func (f *files) written(n Name, address uint64) Set {
	whole := f.file(address)
	file, err := f.fs.OpenRead(f.path(n, address))
	if err != nil {
		return Set{whole}
	}
	defer file.Close()
	if size, err := file.Size(); err == nil {
		whole.To = min(whole.To, whole.From+uint64(size/diskBlockBytes)*BlockBytes)
	}
	return SetOf(whole)
}
