#!/usr/bin/env bash
# Builds Drover, and puts the brokers that it is compared with under out/compare.
# Needs root and Debian's debootstrap. RabbitMQ comes from Debian 13, in a chroot.
set -euo pipefail
cd "$(dirname "$0")/.."
out=$PWD/out/compare
mkdir -p "$out"

{
	make build
	go build -C compare/nats -o "$out/nats-load" .
	go build -C compare/nats -o "$out/nats-server" github.com/nats-io/nats-server/v2
} &
building=$!

if [ ! -x "$out/debian/usr/sbin/rabbitmq-server" ]; then
	debootstrap --variant=minbase trixie "$out/debian"
	printf '#!/bin/sh\nexit 101\n' >"$out/debian/usr/sbin/policy-rc.d" # Start no service.
	chmod +x "$out/debian/usr/sbin/policy-rc.d"
	DEBIAN_FRONTEND=noninteractive chroot "$out/debian" apt-get install -y --no-install-recommends rabbitmq-server
fi
wait "$building"
