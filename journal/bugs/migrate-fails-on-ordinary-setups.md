# `migrate` failed on a property named `CC`, under a rule for passwords, and with `--ca-file`

Status: fixed

## How it showed

Independent checks moved 10 of 50 messages when one had the AMQP 1.0 property `CC`, none to a RabbitMQ that wants a small letter in passwords, and none from a source that wants a client certificate.

## Cause

The target checked `CC` before it knew that it would not route by it. The mover's password had only capitals and digits. A given TLS configuration replaced the URL's parameters.

## Fix

A moved message takes its own short path through `accept`. The mover tries passwords of several shapes, since RabbitMQ does not show its rule. The URL's parameters are added to the configuration.

## Test

`interop`: `TestRepublishDropsNoRepeatEvictsNothingAndAltersNothing`. `migrate`: `TestTheMoversPasswordMeetsTheUsualRules`. `verbatim`: `TestTheURLsCertificateIsAddedToAGivenConfiguration`.

## Cost

None. A rule that demands a fixed prefix still refuses the mover, with RabbitMQ's own words.
