# For the scripts that run the docs' examples. It gives them $repo, and $work, a folder that goes on exit with all that they started.
set -euo pipefail
repo=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
work=$(mktemp -d)
started=()
export GOBIN=$work/bin PATH=$work/bin:$PATH

# stop ends what was started. Every such process inherits a share of one lock, which is free once the last is gone.
stop() {
  for group in "${started[@]}"; do
    kill -- "-$group" 2>/dev/null || true
  done
  started=()
  flock --timeout 300 "$work/running" true
}
trap 'stop; rm -rf "$work"' EXIT

# example PAGE TEXT prints the first shell block of a page that holds the text.
example() {
  awk -v text="$2" '
    /^```sh$/ { inside = 1; block = ""; next }
    /^```$/ && inside { inside = 0; if (index(block, text)) { printf "%s", block; found = 1; exit } }
    inside { block = block $0 "\n" }
    END { if (!found) print "echo \"an example is missing from " FILENAME "\" >&2; exit 1" }' "$repo/$1"
}

# save PAGE NAME writes the block that follows "In `NAME`:".
save() { sed -n "/In \`$2\`:\$/,/^\`\`\`\$/p" "$repo/$1" | sed '1,3d;$d' >"$2"; }

# run PAGE TEXT runs an example.
run() { bash -e -c "$(example "$@")"; }

# start LOG COMMAND... runs a command in the background, in a process group of its own.
start() {
  set -m
  { flock --shared 9 && "${@:2}"; } 9>"$work/running" >"$work/$1" 2>&1 </dev/null &
  started=("$!" "${started[@]}")
  set +m
}

# expect LOG PATTERN... waits until a log has each pattern.
expect() {
  local pattern giveUp=$((SECONDS + 600))
  for pattern in "${@:2}"; do
    until grep -Eqs -- "$pattern" "$work/$1"; do
      if ((SECONDS > giveUp)) || ! kill -0 "${started[0]}" 2>/dev/null; then
        tail -n 50 "$work/$1" >&2
        echo "$1 lacks $pattern" >&2
        exit 1
      fi
      sleep 0.1
    done
  done
}

# check PAGE TEXT PATTERN... runs an example, whose output must have each pattern.
check() {
  local pattern output
  output=$(run "$1" "$2" 2>&1) || { echo "$output"; echo "the example '$2' of $1 failed" >&2; exit 1; }
  for pattern in "${@:3}"; do
    grep -Eq -- "$pattern" <<<"$output" || { echo "$output"; echo "the example '$2' of $1 lacks $pattern" >&2; exit 1; }
  done
  echo "ok $1: $2"
}

# await PAGE TEXT PATTERN... runs an example that only reads, until its output has each pattern.
await() {
  local giveUp=$((SECONDS + 600))
  while ((SECONDS < giveUp)); do
    (check "$@") >"$work/awaited" 2>&1 && cat "$work/awaited" && return
    sleep 0.2
  done
  cat "$work/awaited" >&2
  exit 1
}
