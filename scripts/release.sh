#!/bin/sh
# Builds release archives and their checksums into dist/.
# Usage: scripts/release.sh VERSION [OS/ARCH...]
set -eu
version=${1:?usage: scripts/release.sh VERSION [OS/ARCH...]}
shift
[ $# -gt 0 ] || set -- linux/amd64 linux/arm64 darwin/arm64
cd "$(dirname "$0")/.."

for target; do
	os=${target%/*} arch=${target#*/}
	name=shardline-$version-$os-$arch
	rm -rf "dist/$name"
	mkdir -p "dist/$name"
	CGO_ENABLED=0 GOOS=$os GOARCH=$arch go build -trimpath -o "dist/$name/" \
		-ldflags "-s -w -X github.com/shardline/shardline/internal/cli.release=$version" ./cmd/shardline ./cmd/shardline-peer
	# The manual links to examples, tests, the journal and the source, which together add 4 MB.
	git ls-files -z | tar -cf - --null -T - | tar -C "dist/$name" -xf -
	tar -C dist -czf "dist/$name.tar.gz" "$name"
	rm -r "dist/$name"
	echo "dist/$name.tar.gz"
done
cd dist
sha256sum "shardline-$version-"*.tar.gz >"shardline-$version.sha256"
