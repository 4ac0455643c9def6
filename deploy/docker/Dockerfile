# From the root of the repository: docker build -f deploy/docker/Dockerfile -t drover .
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY cmd cmd
COPY internal internal
RUN CGO_ENABLED=0 go build -trimpath -o /out/drover ./cmd/drover && mkdir /out/data

FROM scratch
COPY --from=build /out/drover /usr/local/bin/drover
COPY --from=build --chown=65532:65532 /out/data /data
USER 65532:65532
ENV PATH=/usr/local/bin DROVER_DATA=/data
VOLUME /data
EXPOSE 5672 7672 15672
ENTRYPOINT ["drover"]
CMD ["serve"]
