# Runs of version 3 open, and can be resumed.
RELEASE=fc28437
. "$(dirname "$0")/_runs-of-a-release.sh"
