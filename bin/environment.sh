# Sourced by the scripts in this directory. Exports JAVA_HOME (JDK 25) and LOCKSTEP_POSTGRES_BIN
# (PostgreSQL 15 to 18), and installs whichever is missing.
root_directory=$(cd "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/.." && pwd)

# Under root, PostgreSQL runs as another user, which cannot read root's home directory.
if [ "$(id -u)" = 0 ]; then
  tools_directory=${LOCKSTEP_TOOLS:-/opt/lockstep-tools}
else
  tools_directory=${LOCKSTEP_TOOLS:-${XDG_CACHE_HOME:-$HOME/.cache}/lockstep}
fi

# In the POSIX locale, Java replaces each non-ASCII character of an argument, such as one in SQL.
if [ "$(locale charmap 2>/dev/null)" = ANSI_X3.4-1968 ]; then
  export LC_ALL=C.UTF-8
fi

exit_with_error() {
  echo "lockstep: $1" >&2
  exit 2
}

install_debian_packages() {
  command -v apt-get >/dev/null || return 1
  local elevate=()
  [ "$(id -u)" = 0 ] || elevate=(sudo)
  echo "lockstep: installing $* with apt-get" >&2
  "${elevate[@]}" apt-get update -qq >&2 &&
    "${elevate[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq "$@" >&2
}

# Arguments: the name of the installation directory, and a package specification.
install_conda_package() {
  local installer
  installer=$(command -v micromamba mamba conda | head -n 1) && [ -n "$installer" ] || return 1
  echo "lockstep: installing $2 from conda-forge into $tools_directory/$1" >&2
  "$installer" create -y -q -p "$tools_directory/$1" --override-channels -c conda-forge "$2" >&2
}

# Like the JDK packages of Linux distributions, this one then trusts the system's authorities.
install_conda_java() {
  local trust_store
  install_conda_package jdk openjdk=25 || return
  for trust_store in /etc/ssl/certs/java/cacerts /etc/pki/java/cacerts; do
    [ ! -f "$trust_store" ] || ln -sf "$trust_store" "$tools_directory/jdk/lib/jvm/lib/security/"
  done
}

find_java() {
  local candidate on_path
  on_path=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for candidate in "${JAVA_HOME:-}" "${on_path%/bin/java}" /usr/lib/jvm/* \
    "$tools_directory/jdk/lib/jvm"; do
    if grep -qs '^JAVA_VERSION="25' "$candidate/release"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  return 1
}

find_postgres() {
  local candidate on_path
  [ -z "${LOCKSTEP_POSTGRES_BIN:-}" ] || return 0
  on_path=$(readlink -f "$(command -v postgres)" 2>/dev/null || true)
  for candidate in /usr/lib/postgresql/{18,17,16,15}/bin /usr/pgsql-{18,17,16,15}/bin \
    "${on_path%/postgres}" "$tools_directory/postgresql-18/bin"; do
    if [[ $("$candidate/postgres" --version 2>/dev/null) =~ \)\ 1[5-8] ]]; then
      export LOCKSTEP_POSTGRES_BIN=$candidate
      return
    fi
  done
  return 1
}

require_postgres() {
  find_postgres ||
    { install_conda_package postgresql-18 postgresql=18 && find_postgres; } ||
    { install_debian_packages postgresql && find_postgres; } ||
    exit_with_error "install PostgreSQL 15 to 18, or set LOCKSTEP_POSTGRES_BIN to its bin directory"
}

find_java ||
  { install_conda_java && find_java; } ||
  { install_debian_packages openjdk-25-jdk-headless && find_java; } ||
  exit_with_error "install JDK 25, or set JAVA_HOME to it"
