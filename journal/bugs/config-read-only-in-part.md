# A `--config` file was read only up to the end of its first YAML document

Status: fixed

## How it showed

An independent check of files put one space before the first key. The node started without `tls-require-client-cert`, and let in a client that had no certificate. A `---` between two parts did the same.
`zone: null` made a zone of that name, and `data: ~` a directory.

## Cause

`yaml.Unmarshal` stops after one document, and an indented first line ends it. `readConfig` also took a scalar's text without its tag.

## Fix

The decoder reads to the end of the file, and further settings are an error. `null` means the same as no value.
Two relatives are refused too: a key that is given with both `-` and `_`, and a key that no command takes from a file, such as `force`.

## Test

`cli`: `TestAConfigFileIsReadWholeOrRefused`.

## Cost

None.
