#!/bin/sh
# Builds what this tree upgrades from, as bin/drover-previous. That is the commit given, or else the newest
# release in CHANGELOG.md that names its commit.
set -eu

commit=${1:-$(sed -n 's/^## v[0-9].*(\(.*\))$/\1/p' CHANGELOG.md | head -n 1)}
out=$PWD/bin/drover-previous
tree=$(mktemp -d)
trap 'rm -rf "$tree"' EXIT
git archive "${commit:-4debcfc}" | tar -x -C "$tree"
cd "$tree"
CGO_ENABLED=0 go build -trimpath -buildvcs=false -ldflags "$(release/version.sh ldflags)" -o "$out" ./cmd/drover
