#!/bin/sh
# Builds the release that this tree upgrades from, as bin/drover-previous. That is the commit given, or
# else the release before the newest in CHANGELOG.md, or the newest if it is the only one. With --name, it only prints that commit.
set -eu

previous=$(grep '^## v[0-9]' CHANGELOG.md | head -n 2 | sed -n 's/.*(\(.*\))$/\1/p' | tail -n 1)
commit=${1:-$previous}
[ "$commit" != --name ] || exec echo "$previous"
tree=$(mktemp -d)
trap 'rm -rf "$tree"' EXIT
git archive "${commit:?CHANGELOG.md names no release}" | tar -x -C "$tree"
out=$PWD/bin/drover-previous
cd "$tree"
CGO_ENABLED=0 go build -trimpath -ldflags "$(release/version.sh ldflags)" -o "$out" ./cmd/drover
