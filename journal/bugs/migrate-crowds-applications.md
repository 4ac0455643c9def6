# `migrate` did not count the connections that applications held under its login

Status: fixed

## How it showed

[An earlier entry](migrate-renewals-crowd-the-login.md) admitted it. Near the login's limit the mover took the last connections, so an application could not reconnect.

## Cause

The mover took a tenth of the limit, and not of what was free.

## Fix

It lists the source's connections if its login has a limit, and shares what is left. It refuses to start if its lock and one worker would take more than half of that.

## Test

`migrate`: `TestTheMoverCountsTheConnectionsOfItsLoginsApplications`.

## Cost

The count is that of the start, and a vhost's limit is still shared by its size.
