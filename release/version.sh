#!/bin/sh
# Prints the version of the tree in the current directory or, given "ldflags", the linker
# flags that put it into a binary. It reads CHANGELOG.md and no tag, since a copy may have none.
#
#   v0.4.0                        the commit that added the heading "## v0.4.0", unmodified
#   v0.4.0+dev.13720bc            a later commit; v0.0.0 stands for no release yet
#   v0.4.0+dev.13720bc.modified   with changes or files that are not committed
#   v0.4.0+dev.unknown            a copy without its .git
set -eu

heading=$(grep -m 1 '^## v[0-9]' CHANGELOG.md || echo '## v0.0.0 (none)')
release=$(echo "$heading" | cut -d ' ' -f 2 | tr -d ,)
commit=unknown
version=$release+dev.unknown

# Without the first test, git would describe some repository around this directory.
if [ -e .git ] && head=$(git rev-parse HEAD) && changes=$(git status --porcelain --untracked-files=normal); then
	commit=$head
	version=$release+dev.$(echo "$commit" | cut -c 1-7)
	# A commit cannot name itself, so the heading of a release gets its "(COMMIT)" in the next one.
	if [ -n "$changes" ]; then
		version=$version.modified
	elif [ "$heading" = "## $release" ] && git show --no-color --format= HEAD -- CHANGELOG.md | grep -qxF "+$heading"; then
		version=$release
	fi
fi

if [ "${1-}" = ldflags ]; then
	package=github.com/drover-mq/drover/internal/server/admin
	echo "-X $package.version=$version -X $package.commit=$commit"
else
	echo "$version"
fi
