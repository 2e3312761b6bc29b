# docker build --build-arg VERSION=0.11.2 --tag shardline .
FROM --platform=$BUILDPLATFORM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG TARGETARCH
ARG VERSION=development
RUN CGO_ENABLED=0 GOARCH=$TARGETARCH go build -trimpath -o /image/bin/ \
    -ldflags "-s -w -X github.com/shardline/shardline/internal/cli.release=$VERSION" ./cmd/shardline ./cmd/shardline-peer
RUN mkdir -p /volumes/data /volumes/notes

FROM scratch
COPY --from=build /image/ /
# network check needs these to judge certificates.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
# A new named volume takes the owner of the folder that it is mounted on.
COPY --from=build --chown=65532:65532 /volumes/ /
ENV PATH=/bin
USER 65532:65532
EXPOSE 7400 7401 7402
ENTRYPOINT ["shardline"]
CMD ["--help"]
