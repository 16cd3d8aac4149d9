#!/usr/bin/env bash
# Writes a scenario in which TALKER_COUNT of 128 guards talk at once, each on its own talkgroup.
set -euo pipefail
if (($# != 3)) || ! [[ $1 =~ ^[1-9][0-9]*$ ]] || (($1 > 64)); then
  echo "usage: $0 TALKER_COUNT(1-64) ideal|field OUTPUT_DIRECTORY" >&2
  exit 2
fi
readonly talker_count=$1 name=talkers-$1-$2 output_directory=$3
mkdir -p "$output_directory"
awk -F, -v OFS=, -v count="$talker_count" 'NR > 1 { $7 = "group-" ($1 - 1) % count + 1 } 1' \
  "$(dirname "$0")/../../scenarios/regressions/talkgroup-overload.csv" >"$output_directory/$name.csv"
{
  printf '%s\n' "name: $name" "profile: $2" "warmup_s: 15" "duration_s: 20" "devices: $name.csv" "events:"
  for ((id = 1; id <= talker_count; id++)); do
    echo "  - {at_s: $((1 + id / 10)).$((id % 10)), action: talk, devices: $id, talkgroup: group-$id, duration_s: 12}"
  done
} >"$output_directory/$name.yaml"
