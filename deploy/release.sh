#!/usr/bin/env bash
# Builds the release files into OUTPUT_DIRECTORY. Run it through `make release`.
# Usage: deploy/release.sh VERSION OUTPUT_DIRECTORY [LINK PAGE_HOSTS]
set -euo pipefail
version=$1 output_directory=$2 link=${3:-} page_hosts=${4:-}
if [ -n "$link" ] && [ -z "$page_hosts" ]; then
  echo "With LINK, set PAGE_HOSTS to the host names of your volunteer pages, joined by commas." >&2
  exit 2
fi
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
mkdir -p "$output_directory"

build_package() {
  local architecture=$1 binary=$2 root=$work_directory/$1
  install -D -m 755 "$binary" "$root/usr/bin/pathfrost"
  install -D -m 644 -t "$root/lib/systemd/system" deploy/systemd/*
  install -D -m 644 -t "$root/usr/lib/sysctl.d" deploy/sysctl/*
  install -D -m 644 -t "$root/usr/lib/modules-load.d" deploy/modules-load/*
  install -D -m 644 LICENSE "$root/usr/share/doc/pathfrost/copyright"
  cp -r README.md CHANGELOG.md docs "$root/usr/share/doc/pathfrost/"
  mkdir -p "$root/usr/share/pathfrost" "$root/DEBIAN"
  cp -r deploy/deployment.toml deploy/monitoring deploy/nginx "$root/usr/share/pathfrost/"
  ln -s ../../pathfrost "$root/usr/share/doc/pathfrost/deploy" # The documents link to ../deploy.
  install -m 755 deploy/debian/* "$root/DEBIAN/"
  cat > "$root/DEBIAN/control" <<CONTROL
Package: pathfrost
Version: $version
Architecture: $architecture
Maintainer: The Pathfrost Authors <maintainers@pathfrost.invalid>
Section: net
Priority: optional
Depends: ca-certificates
Recommends: nftables
Description: Censorship circumvention through volunteer relays
 The client, relay, broker, bridge, front and probe of Pathfrost.
CONTROL
  dpkg-deb --root-owner-group -Zgzip --build "$root" "$output_directory/pathfrost_${version}_$architecture.deb"
}

# Sets binary to the output's path. Many routers have no floating-point unit.
build_program() {
  local program=$1 system=${2%/*} architecture=${2#*/}
  binary=$output_directory/$program-$version-$system-$architecture$(GOOS=$system go env GOEXE)
  CGO_ENABLED=0 GOOS=$system GOARCH=$architecture GOARM=7,softfloat GOMIPS=softfloat \
    go build -trimpath -ldflags "-s -w -X main.version=$version" -o "$binary" "./cmd/$program"
}

for platform in ${PLATFORMS:-linux/amd64 linux/arm64 linux/arm darwin/amd64 darwin/arm64 windows/amd64}; do
  build_program pathfrost "$platform"
  if [[ $platform == linux/*64 ]]; then
    build_package "${platform#*/}" "$binary"
  fi
done
for platform in ${ROUTER_PLATFORMS-linux/arm64 linux/arm linux/mips linux/mipsle}; do
  build_program pathfrost-relay "$platform"
done

go run ./cmd/pathfrost web --export "$work_directory/pathfrost-site" ${link:+"$link"}
tar -czf "$output_directory/pathfrost-site-$version.tar.gz" -C "$work_directory" pathfrost-site
if [ -n "$link" ]; then # A store signs an extension with its link inside, and accepts only a numeric version.
  go run ./cmd/pathfrost web --export-extensions "$work_directory" --extension-version "${version%%[!0-9.]*}" --extension-page-hosts "$page_hosts" "$link"
  for browser in chromium firefox; do
    mv "$work_directory/pathfrost-$browser-"*.zip "$output_directory/pathfrost-$browser-$version.zip"
  done
fi
(cd "$output_directory" && sha256sum pathfrost*"$version"* > SHA256SUMS)
