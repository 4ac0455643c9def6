# `migrate` could take a vhost's last connections from its applications

Status: fixed

## How it showed

Found by reading, as the rest of [the same bug for a login](migrate-crowds-applications.md). Under a limit of 100, the mover allowed itself ten workers although applications held 96 connections.

## Cause

Its share was of the whole limit.

## Fix

It lists the connections of both brokers, and takes its share of what they leave. It refuses to start if that would be more than half.

## Test

`migrate`: `TestTheMoverCountsAVHostsApplicationsAtEitherBroker`.

## Cost

Each run lists both brokers' connections once. Applications that connect later are not counted.
