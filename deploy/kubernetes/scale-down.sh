#!/bin/sh
# Shrinks the StatefulSet in drover.yaml to REPLICAS pods without losing a message.
#
#   DROVER_URL=http://admin:PASSWORD@127.0.0.1:15672 scale-down.sh REPLICAS
#
# The URL must lead to a pod that stays: kubectl port-forward drover-0 15672.
# If it stops at any step, run it again.
set -eu

replicas=${1:?usage: scale-down.sh REPLICAS}
case $replicas in
'' | *[!0-9]* | 0*) echo "REPLICAS must be a number from 1 up" >&2; exit 2 ;;
esac

if [ "$replicas" -lt 5 ]; then
	echo "Warning: with fewer than five pods, one that is killed beside a dead one can stop every queue until you act." >&2
fi

# Ask Drover and not Kubernetes who is surplus, so that a second run finds what a first one left.
status=$(drover status --json)
leaving=$(printf '%s' "$status" | jq -r --argjson keep "$replicas" \
	'.nodes[].name | select(test("^drover-[0-9]+$") and (ltrimstr("drover-") | tonumber) >= $keep)')
if [ -z "$leaving" ]; then
	echo "The cluster has no node beyond the first $replicas."
	exit 0
fi

# shellcheck disable=SC2086 # $leaving is a list of names.
drover drain $leaving

# A volume may hold set-aside files, which can be the only copy of some messages. Only a running node can say that it has none.
status=$(drover status --json)
clean=
for node in $leaving; do
	files=$(printf '%s' "$status" | jq -r --arg node "$node" \
		'.nodes[] | select(.name == $node) | if .live then .set_aside_total // 0 else "unknown" end')
	case $files in
	0) clean="$clean $node " ;;
	unknown) ;;
	*)
		echo "$node has set-aside files. See \`drover set-aside list\`, save or delete them, and run this again." >&2
		exit 3
		;;
	esac
done

kubectl scale statefulset drover --replicas "$replicas"
for node in $leaving; do
	kubectl wait --for=delete "pod/$node" --timeout 5m
	case $clean in
	# A pod that came back to this volume would come back as a removed node.
	*" $node "*) kubectl delete pvc "data-$node" --ignore-not-found ;;
	*) echo "$node was not running, so data-$node is kept. Look for set-aside-* in it before you delete it." >&2 ;;
	esac
done
# shellcheck disable=SC2086
drover remove $leaving
