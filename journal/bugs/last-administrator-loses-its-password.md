# The last administrator could lose its password, which locked everybody out for good

Status: fixed

## How it showed

An independent check of operators' tools imported a RabbitMQ whose administrator logs in by LDAP. No node took an administrator's login afterwards. `user set --no-password` did the same.

## Cause

The guard looked only at the tags, and so also counted other administrators who had no password.

## Fix

Under cluster version 4, only an administrator with a password counts. The hash of an empty password is none.

## Test

`meta`: `TestAnAdministratorWhoCanLogInStays`.

## Cost

A cluster whose operators all use single sign-on must keep one local administrator with a password.
