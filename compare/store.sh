#!/usr/bin/env bash
# Runs scenarios with one build of the broker, and prints a line of figures for each.
# The machine must be otherwise idle: written_mb is all that its disks wrote.
#
#   make build && go build -tags pebble -o bin/drover-pebble ./cmd/drover
#   compare/store.sh bin/drover-pebble saturate-1-queue saturate-1000-queues steady drain-rack-backlog
set -u
drover=$1
shift
written_kib() { sync; awk '$1 == "pgpgout" { print $2 }' /proc/vmstat; }
wanted='before_(rate|p50_ms|p99_ms)|during_staying_(worst5s_p99_ms|stall_ms)|done_s|(fill|empty)_rate|msgs_per_cpu_s'
wanted+='|(idle|steady|move)_(cores|rss_mib)|sync_ms|confirmed|violations'
for scenario; do
	shorter=(--set steady=8s --set idle=0s --set settle=0s)
	if [ "$scenario" = drain-rack-backlog ]; then
		shorter=(--set steady=4s --set settle=0s --set 'backlog={bytes: 3GB, queues: 300, largest: 500MB}')
	fi
	before=$(written_kib)
	output=$(bin/drover-lab run "scenarios/$scenario.yaml" --drover "$drover" --set timeout=60s "${shorter[@]}" 2>&1) ||
		echo "FAILED: $(grep -iE -m3 'violat|error|panic' <<<"$output" | cut -c-200)"
	echo "$scenario" $(grep -oE "\b($wanted)=\S+" <<<"$output") "written_mb=$((($(written_kib) - before) * 1024 / 1000000))"
done
