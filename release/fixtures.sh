#!/bin/sh
# Has the newest release in CHANGELOG.md write the data directories that later builds must open, to test/release/testdata.
# It needs the repository's history, and user namespaces or root.
set -eu
cd "$(dirname "$0")/.."

release=$(sed -n 's/^## \(v[0-9][^ ]*\) (.*)$/\1/p' CHANGELOG.md | head -n 1)
dir=$PWD/test/release/testdata/${release:?CHANGELOG.md has no heading that names the commit of a release}
release/previous.sh
test -x bin/drover-previous
mkdir "$dir" # A fixture that has been released never changes.

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
go test -c -o "$work/writer" ./test/release

# A node times an outage by its machine's uptime, unless that machine has rebooted. So the nodes get a boot ID
# that no machine has, and the fixtures open in the same way here as anywhere else.
cat /proc/sys/kernel/random/uuid >"$work/boot_id"
# shellcheck disable=SC2016
unshare --map-root-user --mount sh -ec 'mount --bind "$1" /proc/sys/kernel/random/boot_id; shift; exec "$@"' sh "$work/boot_id" \
	"$work/writer" -test.run '^TestWriteFixtures$' -fixtures.of "$PWD/bin/drover-previous" -fixtures.dir "$dir"
