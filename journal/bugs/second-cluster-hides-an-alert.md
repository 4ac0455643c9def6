# A second cluster in one Prometheus silenced the alert for a lost metadata leader

Status: fixed

## How it showed

An independent check of outside services gave the chart's rules real scrapes of two releases, one without a majority. `DroverNoMetadataLeader` stayed silent.

## Cause

The rules aggregate by job, and the chart gave every release the same one.

## Fix

The job is `drover/NAMESPACE/RELEASE`.

## Test

`test/deploy/chart`: `TestEachReleaseHasAJobOfItsOwn`.

## Cost

Operators' own queries that name the job must change.
