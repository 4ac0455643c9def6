#!/usr/bin/env bash
# Fetches the pinned MQTT clients into out/mqtt. It needs what install.sh does.
# If mosquitto's tools are not installed, they are unpacked from the distribution's packages, which needs apt.
set -euo pipefail
cd "$(dirname "$0")/clients/mqtt"
out=$(cd ../../.. && pwd)/out/mqtt

wanted=$(cat ../../install-mqtt.sh requirements.txt package.json pom.xml | cksum)
if [ "$(cat "$out/installed" 2>/dev/null)" = "$wanted" ]; then
	exit 0
fi
rm -rf "$out"
mkdir -p "$out/node" "$out/debs"

PIP_ROOT_USER_ACTION=ignore python3 -m pip install --quiet --disable-pip-version-check --target "$out/python" -r requirements.txt
cp package.json "$out/node"
npm install --silent --no-audit --no-fund --ignore-scripts --prefix "$out/node"
mvn --quiet --batch-mode -DoutputDirectory="$out/hivemq" org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy-dependencies

if ! command -v mosquitto_rr >/dev/null; then
	cd "$out/debs"
	apt-get --simulate --no-install-recommends install mosquitto-clients | awk '/^Inst/ {print $2}' | xargs apt-get -qq download
	for deb in *.deb; do dpkg-deb --extract "$deb" .; done
fi
echo "$wanted" >"$out/installed"
