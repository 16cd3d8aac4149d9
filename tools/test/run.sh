#!/usr/bin/env bash
# Builds the project, and runs each STAGE in turn, with the modules side by side. See docs/internals/testing.md.
#
# Usage: tools/test/run.sh [STAGE...]   (default: build simulated gate)
#   build          compiles and packages, without the static checks; the other stages need it
#   simulated      the tests in virtual time
#   nights         three ordinary and three crisis nights, with wide limits; needs Python 3.11
#   gate           the real-time tests that run for every change
#   release        the other real-time tests
#   failure-rates  prints on how many seeds each known issue shows
set -euo pipefail
cd "$(dirname "$0")/../.."
# shellcheck source=tools/test/jobs.sh
source tools/test/jobs.sh

CORE_COUNT=$(nproc 2>/dev/null || sysctl -n hw.ncpu)
readonly CORE_COUNT
# On a smaller machine, the real-time tests of one module would starve those of another.
readonly MIN_CONCURRENT_CORE_COUNT=16

# Usage: start_tests STAGE MODULE TAG_EXPRESSION [MAVEN_OPTION...]
start_tests() {
  local package=org/guardmesh/${2%-tests} includes
  includes="$package/**/*Test.java,$package/**/*IT.java"
  start_job "$1-$2" run_maven -Dquick -Pprebuilt -pl "$2" -am test \
    -Dsurefire.includes="$includes" -Dgroups="$3" -DtempDir="surefire-$1-$2" "${@:4}"
}

start_real_time_tests() {
  start_tests "$@"
  ((CORE_COUNT >= MIN_CONCURRENT_CORE_COUNT)) || wait_for_jobs
}

# The launcher's build must not run later, beside the tests that read its output.
build_project() {
  run_maven -Dquick -DskipTests -T 1C package
  ./guardmesh --version
}

run_build() {
  start_job build build_project
  wait_for_jobs
  report_failures
}

run_simulated() {
  local module
  for module in emulator node gateway cli core lab; do
    start_tests simulated "$module" '!real-time'
  done
  start_job simulated-fuzz-corpus run_maven -Dquick -pl core surefire:test@fuzz
}

# Usage: check_nights NAME [OPTION...], with the options of score_nights.py run
check_nights() {
  local directory=target/nights/$1
  rm -rf "$directory"
  tools/nights/score_nights.py run "$directory" --count 3 \
    --workers $((CORE_COUNT < 6 ? (CORE_COUNT + 1) / 2 : 3)) "${@:2}"
  tools/nights/score_nights.py report "$directory"
  tools/nights/check_regression.py "$directory"
}

run_nights() {
  start_job nights-ordinary check_nights ordinary
  start_job nights-crisis check_nights crisis --crisis
}

run_gate() {
  local module
  for module in node gateway lab cli system-tests; do
    start_real_time_tests gate "$module" gate
  done
  start_real_time_tests gate dist '!real-time'
}

run_release() {
  local module
  for module in node gateway lab cli; do
    start_real_time_tests release "$module" 'real-time & !gate'
  done
  wait_for_jobs # These start dozens of node processes, which would starve the browsers.
  start_tests release system-tests '!gate'
}

run_failure_rates() {
  start_tests failure-rates lab seed-search -DexcludedGroups=real-time
  wait_for_jobs >/dev/null
  grep '^failure rate' "$LOG_DIRECTORY/failure-rates-lab.log" | sort -V || true
}

(($# > 0)) || set -- build simulated gate
for stage in "$@"; do
  if ! [[ $stage =~ ^(build|simulated|nights|gate|release|failure-rates)$ ]]; then
    echo "unknown stage: $stage" >&2
    sed -n '4,10s/^# //p' tools/test/run.sh >&2
    exit 2
  fi
done
for stage in "$@"; do
  "run_${stage//-/_}"
  wait_for_jobs
done
report_failures
echo "Passed in $SECONDS s: $*"
