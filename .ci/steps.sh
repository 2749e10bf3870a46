# shellcheck shell=bash
# Runs and reports the steps of .ci/run. A failed step does not stop the others. Sourcing this file creates work_directory.

work_directory=$(mktemp --directory)
trap 'rm -rf "$work_directory"' EXIT
mkdir "$work_directory/failures"

# Runs a command or function, and prints its output and duration.
run_step() {
	local start=$SECONDS log_path status result=passed
	log_path=$(mktemp --tmpdir="$work_directory")
	echo "== $*" | tee "$log_path"
	# In a condition, the function would ignore errexit.
	set +e
	(
		set -e
		"$@"
	) 2>&1 | tee --append "$log_path"
	status=$?
	set -e
	if ((status != 0)); then
		result=FAILED
		mv "$log_path" "$work_directory/failures"
	fi
	printf '== %s in %3d s, from %3d s: %.120s\n' "$result" $((SECONDS - start)) "$start" "$*" | tee --append "$work_directory/summary"
}

# Runs functions at the same time, or in turn below 16 cores. Prints the output of each when it ends.
run_concurrently() {
	local name
	for name; do
		{
			"$name" >"$work_directory/$name.log" 2>&1
			flock "$work_directory" cat "$work_directory/$name.log"
			touch "$work_directory/$name.finished"
		} &
		(($(nproc) >= 16)) || wait
	done
	wait
	for name; do
		[[ -f $work_directory/$name.finished ]] || run_step report_aborted_function "$name"
	done
}

report_aborted_function() {
	cat "$work_directory/$1.log"
	return 1
}

# Prints each duration, and then an excerpt of each failed step. Fails if there is one.
print_summary() {
	local log_path status=0
	echo "==== Summary after $SECONDS s"
	cat "$work_directory/summary"
	for log_path in "$work_directory"/failures/*; do
		[[ -f $log_path ]] || continue
		status=1
		echo "==== FAILED: $(head --lines 1 "$log_path" | cut --characters 4-200)"
		{
			grep --text --extended-regexp --after-context 8 --max-count 10 '^ *--- FAIL|^panic:|^fatal error:|^WARNING: DATA RACE' "$log_path" ||
				tail --lines +2 "$log_path" | tail --lines 30
			grep --text '^FAIL.' "$log_path" || true
		} | { grep --text --invert-match --extended-regexp '^(ok|\?) ' || true; } | uniq | cut --characters -400
	done
	return $status
}
