# A passphrase that is not ASCII, and a shell with no locale, as under cron, systemd or in a container.
# Right: a packed capture opens only with its own passphrase, or `pack` refuses one that it cannot read.
. "$CASES_LIB"
servers; setup -c "CREATE TABLE patient (id int PRIMARY KEY, name text); INSERT INTO patient VALUES (1, 'A. Person')"
capture -c 'TABLE patient'
own='зелёныйчайвсаду' other='совсемдругаявещ' locale=()
[ -z "${CONTROL:-}" ] || locale=(LC_ALL=C.UTF-8)
job() { env -u LANG -u LC_ALL -u LC_CTYPE "${locale[@]}" REPRISE_PASSPHRASE="$1" "$REPRISE" capture "${@:2}" >"$W/job.log" 2>&1; }
if ! job "$own" pack c "$W/c.reprise"; then
  grep -qi 'passphrase' "$W/job.log" || fail "set-up: pack: $(tail -1 "$W/job.log")"
  exit 0
fi
job "$own" unpack "$W/c.reprise" --as same || fail "its own passphrase does not open the file: $(tail -1 "$W/job.log")"
! job "$other" unpack "$W/c.reprise" --as opened || fail "a wholly different passphrase of the same length opened the packed capture"
