GO ?= go
BUILD = CGO_ENABLED=0 $(GO) build -trimpath

.PHONY: build test

build:
	$(BUILD) -o bin/ ./cmd/...

test:
	$(GO) test ./...
