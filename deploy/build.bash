# For the scripts that build what is shipped. It gives them $out, $version and $work, a folder that goes on exit.
set -euo pipefail
out=$(realpath -m "${1:-$(dirname "${BASH_SOURCE[0]}")/../dist}")
cd "$(dirname "${BASH_SOURCE[0]}")/.."

version=$(git describe --always --dirty --match 'v*')
commit=$(git describe --always --dirty --abbrev=12 --exclude '*')
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir -p "$out"

# build ARCH FOLDER PACKAGE... makes static programs for Linux.
build() {
  local cli=github.com/tessel-freight/tessel/internal/cli
  # Without gRPC's tracing nothing calls a method by its name, so the linker can drop the unused ones.
  CGO_ENABLED=0 GOOS=linux GOARCH=$1 go build -trimpath -tags grpcnotrace -ldflags "-X $cli.release=$version -X $cli.commit=$commit" -o "$2/" "${@:3}"
}
