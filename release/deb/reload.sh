#!/bin/sh
# The package never starts or restarts the node. An upgrade that ran on all machines
# at once would otherwise stop the cluster. `drover roll` restarts them in turn.
set -e
if [ -d /run/systemd/system ]; then
	systemctl daemon-reload
fi
