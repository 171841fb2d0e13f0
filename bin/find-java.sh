# Sourced by the other scripts: exports JAVA_HOME as a JDK of version 25 or newer.

find_java_home() {
  local candidate java_on_path
  java_on_path=$(readlink -f "$(command -v java)" || true)
  for candidate in "${JAVA_HOME:-}" "${java_on_path%/bin/java}" /usr/lib/jvm/* /opt/java/* \
    "${HOME:-}"/.sdkman/candidates/java/*; do
    if grep -qsE '^JAVA_VERSION="(2[5-9]|[3-9][0-9])' "$candidate/release"; then
      echo "$candidate"
      return
    fi
  done
  echo "seqstore requires JDK 25 or newer: install it, or set JAVA_HOME to its directory" >&2
  return 1
}

JAVA_HOME=$(find_java_home)
export JAVA_HOME
