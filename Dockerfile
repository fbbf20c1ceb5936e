FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY cmd cmd
COPY internal internal
ARG VERSION=development
RUN CGO_ENABLED=0 go build -trimpath -ldflags "-X panedb/internal/buildinfo.Version=$VERSION" -o /panedb ./cmd/panedb && mkdir /data

FROM scratch
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /panedb /usr/local/bin/panedb
COPY --from=build --chown=65534:65534 /data /data
USER 65534:65534
VOLUME /data
EXPOSE 9090 9091
ENTRYPOINT ["/usr/local/bin/panedb"]
CMD ["serve", "--listen=0.0.0.0:9090"]
