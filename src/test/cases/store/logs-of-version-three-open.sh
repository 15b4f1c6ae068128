# As logs-of-earlier-releases-open, with the last release whose images do not say how far their checkpoint has come.
RELEASE=fc28437 . "$(dirname "$0")/logs-of-earlier-releases-open.sh"
