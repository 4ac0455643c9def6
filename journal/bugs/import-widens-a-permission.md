# An import gave a user a permission without the topic permission that narrowed it

Status: fixed

## How it showed

Found by an independent reading of the import. A file had a topic permission that Drover refused, such as one with a backreference. The import listed it, and set the user's permission all the same.
A user who has no topic permission for an exchange may use every routing key, so that user could publish and bind more than the file allowed.

## Cause

Each item was taken or refused on its own.

## Fix

The import leaves out, and lists, the permission of a user in a vhost if one of that user's topic permissions there is refused or malformed (`confined` in `rabbit/definitions.go`).

## Test

`TestAnImportGivesNoPermissionWithoutTheTopicPermissionThatNarrowsIt`.

## Cost

That user cannot enter the vhost until the file is mended. A permission that the user had already stays as it was, and the list says so.

## Attack

By an independent tester, at `fdb59b4`. On three nodes, a user whose topic permission had a backreference, or a number for its pattern, was given no permission and could not connect, and the import listed that. Three valid topic permissions were enforced. One that is refused for an exchange name of more than 255 bytes still leaves the permission, which is harmless, since no exchange has such a name.
