#!/usr/bin/env bash
# Fetches the pinned client libraries into out/interop, and touches nothing else.
# It needs Python 3.10 with pip, Node 18, Java 17 and Maven, or later versions.
set -euo pipefail
cd "$(dirname "$0")/clients"
out=$(cd ../.. && pwd)/out/interop

wanted=$(cat ../install.sh requirements.txt amqplib/package.json ./*/pom.xml | cksum)
if [ "$(cat "$out/installed" 2>/dev/null)" = "$wanted" ]; then
	exit 0
fi
rm -rf "$out"
mkdir -p "$out/node"

PIP_ROOT_USER_ACTION=ignore python3 -m pip install --quiet --disable-pip-version-check --target "$out/python" -r requirements.txt

cp amqplib/package.json "$out/node"
npm install --silent --no-audit --no-fund --ignore-scripts --prefix "$out/node"

for project in spring perftest; do
	mvn --quiet --batch-mode --file $project/pom.xml -DoutputDirectory="$out/$project" \
		org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy-dependencies
done

echo "$wanted" >"$out/installed"
