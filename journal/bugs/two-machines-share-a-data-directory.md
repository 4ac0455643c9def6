# Two nodes could run on one data directory of a shared file system

Status: fixed

## How it showed

An independent check of outside services started two nodes through two mounts of one folder. They confirmed 200 messages, and after a restart none was delivered.

## Cause

The node locked the directory itself. NFS and FUSE keep such a lock on the machine that took it.

## Fix

It also locks an empty file in it. `drover inspect` shares that lock, and does not make the file, so it still works on a read-only disk.

## Test

`disk`: `TestADirectoryThatAnotherMachineHasLockedIsRefused`.

## Cost

None.
