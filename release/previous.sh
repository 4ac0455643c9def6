#!/bin/sh
# Builds what this tree upgrades from, as bin/drover-previous. That is the commit given, or else the newest
# release in CHANGELOG.md that names its commit. While there is none, it is this tree, held to the cluster version before its own.
set -eu

commit=${1:-$(sed -n 's/^## v[0-9].*(\(.*\))$/\1/p' CHANGELOG.md | head -n 1)}
out=$PWD/bin/drover-previous
tags=previous
if [ -n "$commit" ]; then
	tree=$(mktemp -d)
	trap 'rm -rf "$tree"' EXIT
	git archive "$commit" | tar -x -C "$tree"
	cd "$tree"
	tags=
fi
CGO_ENABLED=0 go build -trimpath -buildvcs=false -tags "$tags" -ldflags "$(release/version.sh ldflags)" -o "$out" ./cmd/drover
