package admin

import (
	"cmp"
	"runtime/debug"
)

// The Makefile sets these to what release/version.sh finds. Go's own record is no substitute:
// it needs tags to name a release, and it is empty in a git worktree.
var version, commit string

// Version names this build. After a plain `go build` or `go install`, it is what Go recorded.
func Version() string {
	if info, ok := debug.ReadBuildInfo(); ok && version == "" && info.Main.Version != "(devel)" {
		return cmp.Or(info.Main.Version, "unknown")
	}
	return cmp.Or(version, "unknown")
}

// Commit is the commit that this build was made from, or "unknown".
func Commit() string {
	if info, ok := debug.ReadBuildInfo(); ok && commit == "" {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				return setting.Value
			}
		}
	}
	return cmp.Or(commit, "unknown")
}
