# The Debian package. release/build.sh sets the variables, and paths are relative to release/.
name: drover
version: ${VERSION}
arch: ${ARCH}
section: net
maintainer: The Drover authors <drover-mq@users.noreply.github.com>
homepage: https://github.com/drover-mq/drover
license: Apache-2.0
description: |
  replicated AMQP 0-9-1 message broker
  Each queue is a Raft group, and thousands of them move to other machines in seconds.
contents:
  - src: ${BINARY}
    dst: /usr/bin/drover
    expand: true
    file_info: {mode: 0755}
  - src: ../deploy/systemd/drover.service
    dst: /usr/lib/systemd/system/drover.service
    file_info: {mode: 0644}
  - src: ../deploy/systemd/drover.yaml
    dst: /etc/drover/drover.yaml
    type: config
    file_info: {mode: 0644}
  - src: ../LICENSE
    dst: /usr/share/doc/drover/copyright
    file_info: {mode: 0644}
  - src: ../CHANGELOG.md
    dst: /usr/share/doc/drover/CHANGELOG.md
    file_info: {mode: 0644}
scripts:
  postinstall: deb/reload.sh
  preremove: deb/stop.sh
  postremove: deb/reload.sh
