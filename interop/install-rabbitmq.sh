#!/usr/bin/env bash
# Installs RabbitMQ 4 from conda-forge into out/rabbitmq4, with micromamba.
# If RABBIT_PREFIX is set, the tests use that directory instead, and it is filled only if it lacks this version.
set -euo pipefail
version=4.2.5
prefix=${RABBIT_PREFIX:-$(cd "$(dirname "$0")/.." && pwd)/out/rabbitmq4}

if [ ! -d "$prefix/lib/rabbitmq/plugins/rabbit-$version" ]; then
	micromamba create --quiet --yes --prefix "$prefix" --override-channels --channel conda-forge "rabbitmq-server=$version"
fi
