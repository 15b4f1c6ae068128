# As logs-of-earlier-releases-open, with a release whose origins name their restore by a random number.
RELEASE=b4a0cc3 . "$(dirname "$0")/logs-of-earlier-releases-open.sh"
