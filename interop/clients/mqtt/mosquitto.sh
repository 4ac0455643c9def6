#!/usr/bin/env bash
# mosquitto's tools leave one node, and find their commands at another. MQTT_URLS has three nodes.
set -euo pipefail
read -r -a nodes <<<"$MQTT_URLS"
PATH=$PATH:$MQTT_LIB/debs/usr/bin
LD_LIBRARY_PATH=$(echo "$MQTT_LIB"/debs/usr/lib/*-linux-gnu)
export LD_LIBRARY_PATH

expect() {
	[ "$1" = "$2" ] || { echo "got '$1', want '$2'" && exit 1; }
}

mosquitto_sub -L "${nodes[0]}/tools/cmd" -i tools -c -q 1 -E
mosquitto_pub -L "${nodes[1]}/tools/cmd" -q 1 -m a
mosquitto_pub -L "${nodes[1]}/tools/cmd" -q 2 -m b
mosquitto_pub -L "${nodes[1]}/tools/state" -q 1 -r -m kept
expect "$(mosquitto_sub -L "${nodes[2]}/tools/cmd" -i tools -c -q 1 -C 2 -W 60 | xargs)" "a b"
expect "$(mosquitto_sub -L "${nodes[0]}/tools/+" -C 1 -W 60 -F '%t %r %p')" "tools/state 1 kept"
if mosquitto_pub -L "${nodes[1]}/tools/cmd" -V 5 -m five; then
	exit 1
fi
echo passed
