# The lab could not save the report of a run with a power cut

Status: fixed

## How it showed

In the project's own run of `scenarios/dense-power-cut.yaml`, `drover-lab run --json` printed its report, and then failed with `json: unsupported value: +Inf`.

## Cause

Unanswered publishes make `p99_over_steady` infinite. Only the summary wrote such a figure as null.

## Fix

All figures are written that way, and are infinite again when they are loaded.

## Test

`test/lab/report`: `TestAReportWithAnInfiniteFigureIsSaved`.
