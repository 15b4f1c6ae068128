# Runs of version 4 open, and can be resumed.
RELEASE=963bd93
. "$(dirname "$0")/_runs-of-a-release.sh"
