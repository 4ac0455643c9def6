#!/bin/sh
# Builds the release that this tree upgrades from, as bin/drover-previous. That is the commit given, or else the newest
# release in CHANGELOG.md that names its commit. A copy of the repository that lacks that release builds nothing, and says so.
set -eu

commit=${1:-$(sed -n 's/^## v[0-9].*(\(.*\))$/\1/p' CHANGELOG.md | head -n 1)}
: "${commit:?CHANGELOG.md has no heading that names the commit of a release}"
out=$PWD/bin/drover-previous
rm -f "$out"

if [ $# = 0 ] && ! { [ -e .git ] && git cat-file -e "$commit^{commit}" 2>/dev/null; }; then
	echo "cannot build the previous release: this copy of the repository has no history with the commit $commit" >&2
	exit 0
fi

commit=$(git rev-parse --verify "$commit^{commit}")
tree=$(mktemp -d)
trap 'rm -rf "$tree"' EXIT
git clone -q --shared --no-checkout . "$tree"
cd "$tree"
git checkout -q --detach "$commit"
CGO_ENABLED=0 go build -trimpath -buildvcs=false -ldflags "$(sh release/version.sh ldflags)" -o "$out" ./cmd/drover
"$out" version
