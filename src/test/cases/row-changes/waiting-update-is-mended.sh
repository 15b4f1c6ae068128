# As waiting-update-runs-its-code-twice, with row changes.
WAL_LEVEL=logical exec bash "$(dirname "$0")/../replay/waiting-update-runs-its-code-twice.sh"
