#!/usr/bin/env bash
# Runs commands concurrently, each with its own log. Other scripts source this file.

readonly LOG_DIRECTORY=$PWD/target/test-logs
mkdir -p "$LOG_DIRECTORY"
job_names=()
job_pids=()
failed_job_names=()

# Usage: run_timed NAME COMMAND [ARGUMENT...], in a subshell
run_timed() {
  # shellcheck disable=SC2064 # The name and the start time are expanded now.
  trap "echo \"$1: exit code \$? after \$((SECONDS - $SECONDS)) s\"" EXIT
  "${@:2}"
}

# Usage: start_job NAME COMMAND [ARGUMENT...]
start_job() {
  local name=$1
  set -m # The job gets its own process group, which stop_jobs ends.
  run_timed "$@" </dev/null >"$LOG_DIRECTORY/$name.log" 2>&1 &
  set +m
  job_names+=("$name")
  job_pids+=($!)
}

# Usage: wait_for_jobs [SKIPPED_NAME...]
# Waits for the other running jobs, and prints their logs. report_failures sets the exit code.
# shellcheck disable=SC2120 # Most callers skip no job.
wait_for_jobs() {
  local index
  for index in "${!job_pids[@]}"; do
    [[ " $* " != *" ${job_names[index]} "* ]] || continue
    wait "${job_pids[index]}" || failed_job_names+=("${job_names[index]}")
    cat "$LOG_DIRECTORY/${job_names[index]}.log"
    unset 'job_pids[index]' 'job_names[index]'
  done
}

# Repeats the end of each failed job's log, and fails if there is one.
report_failures() {
  local index
  for index in "${!failed_job_names[@]}"; do
    echo "FAILED: $LOG_DIRECTORY/${failed_job_names[index]}.log ends with:"
    tail -n 60 "$LOG_DIRECTORY/${failed_job_names[index]}.log"
  done
  ((${#failed_job_names[@]} == 0))
}

stop_jobs() {
  local index
  for index in "${!job_pids[@]}"; do
    kill -- "-${job_pids[index]}" 2>/dev/null || true
  done
}
trap stop_jobs EXIT

run_maven() {
  mvn --batch-mode --no-transfer-progress "$@"
}
