# Building a release, and naming a build

**The problem.** There was no way to ship Drover, and a build did not know what it was. Go records a release only from a tag, which a copy
may lack, and it records nothing in a git worktree, where `drover version` said `(devel)`. `/v1/status` had no version at all.

**The name comes from the changelog.** `release/version.sh` reads it and asks git for the commit and for changes. A commit cannot contain its own hash,
so the release is the commit that adds a bare heading, and the next one adds the hash ([CONTRIBUTING.md](../CONTRIBUTING.md#making-a-release)).
Go's own record is switched off, since a tag would change the bytes. It still serves after a plain `go build`.

**A node's version is in its record, beside its run.** Its periodic report would have been less code. But a new metadata leader would then not know a dead
node's version, and a roll could see the new run beside the old version.

**The tools.** nfpm makes the packages, and go-containerregistry the image. They are in a module of their own, `release/`. We did not try goreleaser, which is
built around tags, or ko, which starts from a base image in a registry. The image replaces a Dockerfile that had never been built.
The package never restarts a node, because an unattended upgrade would do that on every machine at once.

**What was checked.** `release/check.sh` built one commit in two clones. The second was shallow, and had no tags, a space in its path, another umask, another time zone and an empty
build cache. All eight files were equal. The script then installed the package, ran a node by the unit's command line, and purged it. It also unpacked the image
with skopeo and umoci, and ran a node in it under `chroot`, as the image's user. The Linux binary for arm64 founded a cluster under QEMU.

**What was not.** Both builds were on one machine. Nothing ran under systemd, in a container engine or on macOS. The package is not fit for Debian's own archive:
lintian objects to the static, unstripped binary, and to the forms of the copyright file and the changelog.
