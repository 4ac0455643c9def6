version: "2"

linters:
  default: standard
  enable:
    - copyloopvar
    - misspell
  settings:
    errcheck:
      exclude-functions:
        - (*github.com/drover-mq/drover/internal/raft/wal.Log).closeFiles # on the way out with another error
        - (net.Conn).SetWriteDeadline # the write reports a closed socket
    staticcheck:
      checks: [all, -QF*, -ST1000, -ST1003, -ST1016, -ST1020, -ST1021, -ST1022]
  exclusions:
    presets:
      - std-error-handling
    rules:
      # The checks kill processes and drop connections without caring whether they were alive.
      - path: ^(test|interop|cmd/drover-lab)/|_test\.go$
        linters: [errcheck]
      # A go statement cannot check a result.
      - source: '^\s*go '
        linters: [errcheck]
      # staticcheck's own directives, which `make lint` obeys, excuse these.
      - path: ^test/model/|_test\.go$
        text: ^(ST1001|SA1019)

formatters:
  enable:
    - gofmt

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
