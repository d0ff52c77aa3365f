# Sourced by bin/lockstep. Maintains the JDK's ahead-of-time class cache, which shortens the start of
# the change commands. It holds no cluster data, and commands work without it.

# Arguments: the cache file, and the command line that names the cluster.
# Trains on the read-only history command, and keeps the three newest caches.
create_aot_cache() {
  local cache_file=$1
  while shift && [ $# -gt 0 ]; do
    case $1 in
      --cluster) export LOCKSTEP_CLUSTER=${2:-} ;;
      --cluster=*) export LOCKSTEP_CLUSTER=${1#*=} ;;
    esac
  done
  (umask 077 && mkdir -p "${cache_file%/*}")
  exec 9<"${cache_file%/*}"
  flock -n 9
  export CLASSPATH="$library_directory/*"
  local java=(nice "$JAVA_HOME/bin/java" "${options[@]}" "-XX:AOTConfiguration=$cache_file.config")
  if "${java[@]}" -XX:AOTMode=record dev.lockstep.cli.Main history --limit 1 &&
    "${java[@]}" -XX:AOTMode=create "-XX:AOTCache=$cache_file.tmp" && sync "$cache_file.tmp"; then
    mv "$cache_file.tmp" "$cache_file"
  fi
  cd "${cache_file%/*}"
  rm -f ./*.config ./*.tmp
  ls -t ./*.aot | tail -n +4 | xargs -r rm
}

# Adds the cache to the JVM options, or starts creating it in the background for later commands.
# A cache is valid for one machine, one JDK and one set of jars.
use_aot_cache() {
  local key cache_file
  [ -n "${XDG_CACHE_HOME:-${HOME:-}}" ] || return 0
  key=$(stat -L -c "$HOSTNAME %n %s %Y" "$JAVA_HOME/lib/modules" "$library_directory"/* | sha256sum)
  cache_file=${XDG_CACHE_HOME:-$HOME/.cache}/lockstep-aot/${key:0:32}.aot
  if [ -f "$cache_file" ]; then
    # The JVM ignores a cache that it cannot use, but would report that on standard output.
    options+=("-XX:AOTCache=$cache_file" "-Xlog:aot*=off,cds*=off")
  else
    create_aot_cache "$cache_file" "$@" </dev/null >/dev/null 2>&1 &
  fi
}
