#!/bin/sh
# Removing the package stops the node, and an upgrade does not. Its data and its secret stay, even on a purge.
set -e
if [ "$1" = remove ] && [ -d /run/systemd/system ]; then
	systemctl disable --now drover.service
fi
